package dev.tidemark.sql.binder;

import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.SqlType;
import dev.tidemark.sql.catalog.ColumnDefinition;
import dev.tidemark.sql.catalog.Privilege;
import dev.tidemark.sql.catalog.SequenceDefinition;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.catalog.ViewDefinition;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expression.Column;
import dev.tidemark.sql.expression.Expression.Constant;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.expression.Intrinsics;
import dev.tidemark.sql.function.Functions;
import dev.tidemark.sql.logical.Projection;
import dev.tidemark.sql.logical.Relation;
import dev.tidemark.sql.logical.Relations;
import dev.tidemark.sql.logical.RowOrders;
import dev.tidemark.sql.plan.AggregateCall;
import dev.tidemark.sql.plan.SortKey;
import dev.tidemark.sql.plan.StatementPlan;
import dev.tidemark.sql.syntax.DataStatement;
import dev.tidemark.sql.syntax.ExpressionNode;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The table of one write, with the logic that INSERT, UPDATE and DELETE share. */
final class WriteTarget {
    private final BindContext context;
    private final DataStatement.Target node;
    private final Scope outer;
    private final TableDefinition table;
    private final DeferredColumns deferred;

    WriteTarget(BindContext context, DataStatement.Target node, Scope outer) {
        this.context = context;
        this.node = node;
        this.outer = outer;
        if (context.getSystemCatalog().hasRelation(node.table())) {
            throw new SqlException(
                    SqlState.INSUFFICIENT_PRIVILEGE, "permission denied: \"" + node.table() + "\" is a system catalog");
        }
        if (RelationNames.findView(context.getCatalog(), node.table()) instanceof ViewDefinition view) {
            throw view.materialized()
                    ? new SqlException(
                            SqlState.WRONG_OBJECT_TYPE, "cannot change materialized view \"" + view.name() + "\"")
                    : SqlException.createUnsupported("writing to a view");
        }
        table = RelationNames.getTable(context.getCatalog(), node.table());
        deferred = new DeferredColumns(context);
        if (hasReturningClause()) {
            requirePrivilege(Privilege.SELECT);
        }
    }

    void requirePrivilege(Privilege privilege) {
        context.requirePrivilege(table.id(), privilege);
    }

    TableDefinition getTable() {
        return table;
    }

    /** Returns the name by which the statement refers to the table. */
    String getName() {
        return Objects.requireNonNullElse(node.alias(), table.name());
    }

    boolean hasReturningClause() {
        return !node.returning().isEmpty();
    }

    DeferredColumns getDeferred() {
        return deferred;
    }

    List<Scope.Field> createFields(List<Column> row) {
        context.noteScan(new Relation.Scan(table, row));
        return Scope.createFields(getName(), table, row);
    }

    ExpressionBinder createBinder(String clauseName, List<Scope.Field> fields) {
        return createBinder(clauseName, fields, null);
    }

    /** See {@link Clause#rowIdentity}. */
    ExpressionBinder createBinder(String clauseName, List<Scope.Field> fields, @Nullable List<Expression> rowIdentity) {
        return new ExpressionBinder(
                context, outer.createChild(fields), new Clause(clauseName, deferred, false, rowIdentity));
    }

    /** Returns the value of the column at {@code position} in a row that does not specify it. */
    Expression createDefault(int position, ExpressionBinder binder) {
        ColumnDefinition column = table.columns().get(position);
        if (column.sequenceId() instanceof Integer sequenceId) {
            return context.castForColumn(
                    context.getCatalog().sequences().get(sequenceId) instanceof SequenceDefinition sequence
                            ? deferred.addSequenceValue(
                                    sequence.name() != null
                                            ? sequence
                                            : sequence.withName(table.name() + "_" + column.name() + "_seq"))
                            : applyNumbering(deferred.addOrdinal(sequenceId), column.getNumbering()),
                    column);
        }
        if (column.hidden() && table.primaryKey().contains(position)) {
            return Intrinsics.createRowId(context.getCatalog().selectStatementStart(), deferred.addOrdinal(null));
        }
        ColumnDefaults.checkUsable(table, column);
        // A generated column gets its value from addGeneratedValues.
        Expression value = column.findEffectiveDefault();
        return value == null || column.isGenerated()
                ? new Constant(null, column.type())
                : SessionCalls.expandStoredCalls(binder.seedVolatileCalls(value), context.getCatalog(), deferred);
    }

    private Expression applyNumbering(Expression sequenceValue, ColumnDefinition.Numbering numbering) {
        if (numbering.firstValue() == 1 && numbering.increment() == 1) {
            return sequenceValue;
        }
        Functions functions = context.getFunctions();
        Expression offset = functions.resolveOperator(
                "*",
                functions.resolveOperator("-", sequenceValue, new Constant(1L, SqlType.INT8)),
                new Constant(numbering.increment(), SqlType.INT8));
        return functions.resolveOperator("+", offset, new Constant(numbering.firstValue(), SqlType.INT8));
    }

    Expression convertInsertedValue(int position, Expression value, boolean overridesSystemValue) {
        ColumnDefinition column = table.columns().get(position);
        if (column.isGenerated() || (column.generatedAlways() && !overridesSystemValue)) {
            throw SqlError.of(
                            SqlState.GENERATED_ALWAYS,
                            "cannot insert a non-DEFAULT value into column \"" + column.name() + "\"")
                    .withHint(
                            column.isGenerated()
                                    ? "It is a generated column."
                                    : "Use OVERRIDING SYSTEM VALUE to override.")
                    .toException();
        }
        return context.castForColumn(value, column);
    }

    /** Returns the new value of each assigned column, by position. */
    Map<Integer, Expression> bindAssignments(List<DataStatement.Assignment> assignments, ExpressionBinder binder) {
        Map<Integer, Supplier<Expression>> conversions = new LinkedHashMap<>();
        for (DataStatement.Assignment assignment : assignments) {
            List<Integer> positions = assignment.columnNames().stream()
                    .map(name -> RelationNames.getColumn(table, name))
                    .toList();
            List<Supplier<Expression>> assigned = bindAssignedValues(assignment, positions, binder);
            for (int index = 0; index < positions.size(); index++) {
                if (conversions.put(positions.get(index), assigned.get(index)) != null) {
                    throw new SqlException(
                            SqlState.SYNTAX_ERROR,
                            "multiple assignments to same column \""
                                    + assignment.columnNames().get(index) + "\"");
                }
            }
        }
        // As in PostgreSQL, casts in all values type a parameter before the columns do.
        Map<Integer, Expression> values = new TreeMap<>();
        conversions.forEach((position, conversion) -> values.put(position, conversion.get()));
        return values;
    }

    /** Returns the conversion of each value to the type of its column. */
    private List<Supplier<Expression>> bindAssignedValues(
            DataStatement.Assignment assignment, List<Integer> positions, ExpressionBinder binder) {
        if (assignment.isRow() && assignment.value() instanceof ExpressionNode.Subquery subquery) {
            List<Expression> row = checkValueCount(binder.bindRow(subquery), positions);
            return IntStream.range(0, row.size())
                    .mapToObj(index -> createConversion(positions.get(index), row.get(index)))
                    .toList();
        }
        List<ExpressionNode> nodes = checkValueCount(
                assignment.isRow() && assignment.value() instanceof ExpressionNode.RowConstructor row
                        ? row.elements()
                        : List.of(assignment.value()),
                positions);
        return IntStream.range(0, nodes.size())
                .<Supplier<Expression>>mapToObj(index -> nodes.get(index) instanceof ExpressionNode.Default
                        ? () -> createDefault(positions.get(index), binder)
                        : createConversion(positions.get(index), binder.bind(nodes.get(index))))
                .toList();
    }

    private static <T> List<T> checkValueCount(List<T> values, List<Integer> positions) {
        if (values.size() != positions.size()) {
            throw new SqlException(SqlState.SYNTAX_ERROR, "number of columns does not match number of values");
        }
        return values;
    }

    private Supplier<Expression> createConversion(int position, Expression value) {
        ColumnDefinition column = table.columns().get(position);
        if (column.generatedAlways()) {
            throw new SqlException(
                    SqlState.GENERATED_ALWAYS, "column \"" + column.name() + "\" can only be updated to DEFAULT");
        }
        return () -> expandSequenceCalls(context.castForColumn(value, column));
    }

    /** See {@link SessionCalls#expandSequenceCalls}. */
    Expression expandSequenceCalls(Expression value) {
        return context.getSessionCalls().expandSequenceCalls(value, context, deferred);
    }

    /**
     * Adds to {@code values}, the new values by position, the generated columns that they name or affect.
     *
     * @param oldRow supplies the columns that {@code values} lacks
     */
    Map<Integer, Expression> addGeneratedValues(Map<Integer, Expression> values, List<Column> oldRow) {
        for (int position = 0; position < table.columns().size(); position++) {
            ColumnDefinition column = table.columns().get(position);
            if (column.isGenerated() && (values.containsKey(position) || column.isGeneratedFrom(values.keySet()))) {
                List<Expression> row = IntStream.range(0, table.columns().size())
                        .mapToObj(index -> values.get(index) instanceof Expression value ? value : oldRow.get(index))
                        .toList();
                values.put(position, Expressions.substituteColumns(Objects.requireNonNull(column.defaultValue()), row));
            }
        }
        return values;
    }

    /** Returns {@code relation} with a column for each of {@code values}. */
    Projection computeRow(Relation relation, List<Expression> values) {
        return context.getPlanning().materialize(deferred.attachColumns(relation, values), values);
    }

    /** Returns {@code value}, unless the new {@code row} violates a constraint. */
    Expression checkNewRow(List<Column> row, Expression value) {
        return Guards.checkConstraints(table, row, IntStream.range(0, row.size()), value);
    }

    /** Returns {@code row} with a value that fails if it violates a constraint. Only the columns at {@code assignedPositions} can have become NULL. */
    RowVersion checkUpdatedRow(List<Column> row, Set<Integer> assignedPositions) {
        return new RowVersion(
                row,
                Guards.checkConstraints(
                        table, row, assignedPositions.stream().mapToInt(Integer::intValue), BoundWrite.createRow(row)));
    }

    /** The row before or after a change: its {@code columns} for RETURNING, and the {@code value} that the plan outputs. */
    record RowVersion(List<Column> columns, Expression value) {
        static RowVersion of(List<Column> columns) {
            return new RowVersion(columns, BoundWrite.createRow(columns));
        }
    }

    /** Adds the RETURNING clause. It sees the new row, or else the old one, as the table, both as {@code old} and {@code new}, and {@code otherFields}. */
    BoundWrite finishWrite(
            Relation relation,
            @Nullable RowVersion oldRow,
            @Nullable RowVersion newRow,
            List<Scope.Field> otherFields) {
        return finishWrite(new RowOrders.Ordered(relation, List.of()), oldRow, newRow, otherFields);
    }

    /** Returns {@code relation} with the keys by which RETURNING must sort it, if changes of tables may add rows out of order. */
    RowOrders.Ordered deriveReturningOrder(Relation relation) {
        return hasReturningClause() && RowOrders.mayChangeOutOfOrder(relation)
                ? context.getRowOrders().deriveTotalOrder(relation)
                : new RowOrders.Ordered(relation, List.of());
    }

    /** As {@link #finishWrite(Relation, RowVersion, RowVersion, List)}, with the RETURNING rows in the order of {@code ordered}. */
    BoundWrite finishWrite(
            RowOrders.Ordered ordered,
            @Nullable RowVersion oldRow,
            @Nullable RowVersion newRow,
            List<Scope.Field> otherFields) {
        List<Column> row =
                Objects.requireNonNull(newRow != null ? newRow : oldRow).columns();
        return finishWrite(ordered, oldRow, newRow, () -> Relations.concat(createFields(row), otherFields));
    }

    /** As {@link #finishWrite}. RETURNING sees {@code sourceFields} first, and then {@code row} as the table. */
    BoundWrite finishMerge(
            Relation relation, List<Column> row, RowVersion oldRow, RowVersion newRow, List<Scope.Field> sourceFields) {
        return finishWrite(
                new RowOrders.Ordered(relation, List.of()),
                oldRow,
                newRow,
                () -> Relations.concat(sourceFields, createFields(row)));
    }

    private BoundWrite finishWrite(
            RowOrders.Ordered ordered,
            @Nullable RowVersion oldRow,
            @Nullable RowVersion newRow,
            Supplier<List<Scope.Field>> returnedFields) {
        Relation relation = ordered.relation();
        BoundWrite write = BoundWrite.create(
                table.id(), relation, oldRow == null ? null : oldRow.value(), newRow == null ? null : newRow.value());
        if (node.returning().isEmpty()) {
            return write;
        }
        Projection nulls = context.getPlanning()
                .materialize(
                        relation,
                        table.columns().stream()
                                .map(column -> new Constant(null, column.type()))
                                .toList());
        SelectList list = bindReturning(
                returnedFields.get(),
                oldRow == null ? nulls.columns() : oldRow.columns(),
                newRow == null ? nulls.columns() : newRow.columns(),
                deferred);
        List<Expression> values = Relations.mapAll(list.outputs(), context::resolveUnknown);
        Relation attached = deferred.attachColumns(nulls.relation(), values);
        // A subquery of RETURNING can make constant rows depend on a table.
        RowOrders.Ordered returned = ordered.order().isEmpty()
                ? deriveReturningOrder(attached)
                : new RowOrders.Ordered(attached, ordered.order());
        List<SortKey> order = new ArrayList<>();
        returned.order()
                .forEach(key ->
                        order.add(new SortKey(values.size() + order.size(), key.descending(), key.nullsFirst())));
        return new BoundWrite(
                table.id(),
                returned.relation(),
                Relations.concat(
                        write.outputs().subList(0, StatementPlan.Write.RETURNING_ROW),
                        List.of(BoundWrite.createRow(
                                Relations.concat(values, AggregateCall.getSortKeys(returned.order()))))),
                Binder.describeColumns(list.names(), values, list.origins()),
                order);
    }

    /** Binds RETURNING over {@code row} only for the types of its parameters, which PostgreSQL infers before those of an UPDATE's SET clause. */
    void inferReturningTypes(List<Column> row, List<Scope.Field> otherFields) {
        if (hasReturningClause() && context.hasUntypedParameters()) {
            bindReturning(Relations.concat(createFields(row), otherFields), row, row, new DeferredColumns(context));
        }
    }

    private SelectList bindReturning(
            List<Scope.Field> returnedFields, List<Column> oldRow, List<Column> newRow, DeferredColumns subqueries) {
        List<Scope.Field> fields = new ArrayList<>(returnedFields);
        addVersionFields("old", oldRow, fields);
        addVersionFields("new", newRow, fields);
        return SelectList.bindItems(
                node.returning(),
                new ExpressionBinder(
                        context, outer.createChild(fields), Clause.createRowClause("RETURNING", subqueries)));
    }

    /** Adds {@code row} as the relation {@code name}, unless one of {@code fields} has taken that name. Only an absent row has no primary key. */
    private void addVersionFields(String name, List<Column> row, List<Scope.Field> fields) {
        if (fields.stream().noneMatch(field -> name.equals(field.relationName()))) {
            Scope.createFields(name, table, row)
                    .forEach(field -> fields.add(field.toQualifiedOnly()
                            .toOptional(row.get(table.primaryKey().getFirst()))));
        }
    }
}
