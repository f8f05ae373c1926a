package dev.tidemark.sql.binder;

import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.sql.catalog.Privilege;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expression.Column;
import dev.tidemark.sql.expression.Expression.Constant;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.logical.Projection;
import dev.tidemark.sql.logical.Relation;
import dev.tidemark.sql.syntax.DataStatement;
import dev.tidemark.sql.syntax.ExpressionNode;
import dev.tidemark.sql.syntax.QueryNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Binds INSERT and COPY FROM: converts the given values, and completes each row with defaults. */
final class InsertBinder {
    private final BindContext context;
    private final Scope outer;
    private final WriteTarget target;
    private final TableDefinition table;
    private final ExpressionBinder defaultBinder;

    /** The values of the specified columns, by position. */
    private final Map<Integer, Expression> values = new HashMap<>();

    InsertBinder(BindContext context, DataStatement.Target node, Scope outer) {
        this.context = context;
        this.outer = outer;
        target = new WriteTarget(context, node, outer);
        table = target.getTable();
        target.requirePrivilege(Privilege.INSERT);
        defaultBinder = target.createBinder("DEFAULT expressions", List.of());
    }

    BoundWrite bindInsert(DataStatement.Insert insert) {
        List<Integer> positions = RelationNames.getColumns(table, insert.columnNames());
        QueryNode source = insert.source();
        Relation rows = Relation.UNIT;
        if (source != null) {
            rows = source.isBodyOnly() && source.body() instanceof QueryNode.ValuesList list
                    ? bindValues(insert, list, positions)
                    : bindQuery(insert, source, positions);
        }
        return bindProposedRows(insert, rows);
    }

    /** The values are converted within {@code source}, so that its literals and parameters get the types of their columns. */
    Binder.PastInsert bindPastInsert(
            DataStatement.Insert insert, BoundQuery source, Map<Integer, Set<Integer>> sourceColumns) {
        List<Integer> positions = RelationNames.getColumns(table, insert.columnNames());
        checkWidth(insert.columnNames(), source.outputs().size(), positions);
        List<Expression> outputs = IntStream.range(0, source.outputs().size())
                .mapToObj(index -> convertValue(
                        insert, positions.get(index), source.outputs().get(index)))
                .toList();
        List<Column> input = context.getPlanning()
                .createColumns(outputs.stream().map(Expression::type).toList());
        for (int index = 0; index < input.size(); index++) {
            values.put(positions.get(index), input.get(index));
        }
        return new Binder.PastInsert(
                bindProposedRows(insert, new Relation.Input(input)),
                new BoundQuery(source.relation(), source.names(), outputs, source.order(), source.origins()),
                sourceColumns);
    }

    private BoundWrite bindProposedRows(DataStatement.Insert insert, Relation rows) {
        Projection proposed = completeRows(rows);
        if (!(insert.onConflict() instanceof DataStatement.OnConflict conflict)) {
            return finishInsert(proposed);
        }
        if (!conflict.keys().isEmpty() || conflict.constraintName() != null) {
            target.requirePrivilege(Privilege.SELECT);
        }
        if (!conflict.assignments().isEmpty()) {
            target.requirePrivilege(Privilege.UPDATE);
        }
        BoundWrite write = new ConflictBinder(context, target, conflict).bindConflicts(proposed);
        context.getWriteParts().addConflictTable(write.tableId());
        return write;
    }

    /** Binds the insertion of {@code rows}, whose columns already have the types of those at {@code positions}. */
    BoundWrite bindRows(Projection rows, List<Integer> positions) {
        for (int index = 0; index < positions.size(); index++) {
            values.put(positions.get(index), rows.columns().get(index));
        }
        return finishInsert(completeRows(rows.relation()));
    }

    private Relation bindQuery(DataStatement.Insert insert, QueryNode source, List<Integer> positions) {
        BoundQuery query = context.getSessionCalls()
                .bindInsertedQuery(source, () -> new QueryBinder(context).bindQuery(source, outer))
                .moveOrderToRelation(context);
        checkWidth(insert.columnNames(), query.outputs().size(), positions);
        for (int index = 0; index < query.outputs().size(); index++) {
            values.put(
                    positions.get(index),
                    target.expandSequenceCalls(convertValue(
                            insert, positions.get(index), query.outputs().get(index))));
        }
        return insert.target().returning().isEmpty()
                ? query.relation()
                : context.getRowOrders().sortRows(query.relation());
    }

    /** A column that is DEFAULT in only some rows gets a second column that marks those rows. */
    private Relation bindValues(DataStatement.Insert insert, QueryNode.ValuesList list, List<Integer> positions) {
        int width = ValuesBinder.getWidth(list);
        checkWidth(insert.columnNames(), width, positions);
        ValuesBinder binder = new ValuesBinder(context, outer);
        long[] defaultCounts = IntStream.range(0, width)
                .mapToLong(index -> list.rows().stream()
                        .filter(row -> row.get(index) instanceof ExpressionNode.Default)
                        .count())
                .toArray();
        List<Integer> mixedIndexes = IntStream.range(0, width)
                .filter(index -> defaultCounts[index] > 0
                        && defaultCounts[index] < list.rows().size())
                .boxed()
                .toList();
        List<List<Expression>> rows = new ArrayList<>();
        for (List<ExpressionNode> nodes : list.rows()) {
            // As in PostgreSQL, casts in the row type a parameter before its columns do.
            Iterator<Expression> bound = binder.getExpressionBinder()
                    .bindAll(nodes.stream()
                            .filter(node -> !(node instanceof ExpressionNode.Default))
                            .toList())
                    .iterator();
            List<Expression> row = new ArrayList<>();
            for (int index = 0; index < width; index++) {
                int position = positions.get(index);
                row.add(
                        nodes.get(index) instanceof ExpressionNode.Default
                                ? new Constant(
                                        null, table.columns().get(position).type())
                                : binder.expandSequenceCalls(convertValue(insert, position, bound.next())));
            }
            mixedIndexes.forEach(index ->
                    row.add(nodes.get(index) instanceof ExpressionNode.Default ? Expressions.TRUE : Expressions.FALSE));
            rows.add(row);
        }
        Projection relation = binder.buildRelation(rows);
        for (int index = 0; index < width; index++) {
            int position = positions.get(index);
            Column value = relation.columns().get(index);
            if (defaultCounts[index] == 0) {
                values.put(position, value);
            } else if (mixedIndexes.contains(index)) {
                Column isDefault = relation.columns().get(width + mixedIndexes.indexOf(index));
                values.put(
                        position,
                        new Expression.Case(
                                List.of(isDefault), List.of(target.createDefault(position, defaultBinder)), value));
            }
        }
        return relation.relation();
    }

    static void checkWidth(List<String> columnNames, int width, List<Integer> positions) {
        if (width > positions.size()) {
            throw new SqlException(SqlState.SYNTAX_ERROR, "INSERT has more expressions than target columns");
        }
        if (width < columnNames.size()) {
            throw new SqlException(SqlState.SYNTAX_ERROR, "INSERT has more target columns than expressions");
        }
    }

    private Expression convertValue(DataStatement.Insert insert, int position, Expression value) {
        return target.convertInsertedValue(position, value, insert.overridingSystemValue());
    }

    private Projection completeRows(Relation rows) {
        Map<Integer, Expression> row = new TreeMap<>(values);
        IntStream.range(0, table.columns().size())
                .forEach(position -> row.computeIfAbsent(position, _ -> target.createDefault(position, defaultBinder)));
        return target.computeRow(
                rows, List.copyOf(target.addGeneratedValues(row, List.of()).values()));
    }

    private BoundWrite finishInsert(Projection row) {
        return target.finishWrite(
                target.deriveReturningOrder(row.relation()),
                null,
                new WriteTarget.RowVersion(
                        row.columns(), target.checkNewRow(row.columns(), BoundWrite.createRow(row.columns()))),
                List.of());
    }
}
