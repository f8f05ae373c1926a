package dev.tidemark.sql.binder;

import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.SqlType;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.expression.ComparisonOperator;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expression.Column;
import dev.tidemark.sql.expression.Expression.Comparison;
import dev.tidemark.sql.expression.Expression.Constant;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.function.KeyConflicts;
import dev.tidemark.sql.logical.ColumnSets;
import dev.tidemark.sql.logical.EquiCondition;
import dev.tidemark.sql.logical.PlanningContext;
import dev.tidemark.sql.logical.Predicates;
import dev.tidemark.sql.logical.Projection;
import dev.tidemark.sql.logical.Relation;
import dev.tidemark.sql.logical.RelationProperties;
import dev.tidemark.sql.logical.Relations;
import dev.tidemark.sql.plan.AggregateCall;
import dev.tidemark.sql.plan.Plan.JoinKind;
import dev.tidemark.sql.syntax.DataStatement;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Binds ON CONFLICT as a join of the proposed rows with the table: an anti join for DO NOTHING, and a left join for DO UPDATE. */
final class ConflictBinder {
    private static final SqlError REPEATED_KEY = SqlError.of(
                    SqlState.CARDINALITY_VIOLATION, "ON CONFLICT DO UPDATE command cannot affect row a second time")
            .withHint(
                    "Ensure that no rows proposed for insertion within the same command have duplicate constrained values.");

    private final PlanningContext planning;
    private final WriteTarget target;
    private final TableDefinition table;
    private final DataStatement.OnConflict node;
    private final List<List<Integer>> keys;

    ConflictBinder(BindContext context, WriteTarget target, DataStatement.OnConflict node) {
        this.planning = context.getPlanning();
        this.target = target;
        this.table = target.getTable();
        this.node = node;
        this.keys = findKeys();
    }

    /** Returns the columns of each constraint whose conflicts the clause handles. */
    private List<List<Integer>> findKeys() {
        Map<String, List<Integer>> keysByName = new LinkedHashMap<>();
        if (!table.columns().get(table.primaryKey().getFirst()).hidden()) {
            keysByName.put(table.primaryKeyName(), table.primaryKey());
        }
        table.uniqueConstraints().forEach(constraint -> keysByName.put(constraint.name(), constraint.columns()));
        if (node.constraintName() != null) {
            List<Integer> key = keysByName.get(node.constraintName());
            if (key == null) {
                throw new SqlException(
                        SqlState.UNDEFINED_OBJECT,
                        "constraint \"" + node.constraintName() + "\" for table \"" + table.name()
                                + "\" does not exist");
            }
            return List.of(key);
        }
        if (node.columnNames().isEmpty()) {
            if (!node.assignments().isEmpty()) {
                throw new SqlException(
                        SqlState.SYNTAX_ERROR,
                        "ON CONFLICT DO UPDATE requires inference specification or constraint name");
            }
            return List.copyOf(keysByName.values());
        }
        Set<Integer> positions = node.columnNames().stream()
                .map(name -> RelationNames.getColumn(table, name))
                .collect(Collectors.toSet());
        return List.of(keysByName.values().stream()
                .filter(key -> positions.equals(Set.copyOf(key)))
                .findFirst()
                .orElseThrow(() -> new SqlException(
                        SqlState.INVALID_COLUMN_REFERENCE,
                        "there is no unique or exclusion constraint matching the ON CONFLICT specification")));
    }

    /** As in PostgreSQL, a proposed row must satisfy the NOT NULL and CHECK constraints even if it conflicts. */
    BoundWrite bindConflicts(Projection proposed) {
        Projection checked = new Projection(
                Relations.createFilter(
                        proposed.relation(),
                        Expressions.splitConjuncts(target.checkNewRow(proposed.columns(), Expressions.TRUE))),
                proposed.columns());
        boolean mayRepeatKeys = !RelationProperties.hasExactlyOneRow(proposed.relation());
        return node.assignments().isEmpty()
                ? bindDoNothing(checked, mayRepeatKeys)
                : bindDoUpdate(joinExistingRows(checked, mayRepeatKeys));
    }

    private BoundWrite bindDoNothing(Projection proposed, boolean mayRepeatKeys) {
        Column rowNumber = planning.createColumn(SqlType.INT8);
        Relation rows =
                mayRepeatKeys ? new Relation.Ordinal(proposed.relation(), null, rowNumber) : proposed.relation();
        for (List<Integer> key : keys) {
            Relation.Scan existing = planning.createScan(table);
            rows = new Relation.Join(
                    JoinKind.ANTI,
                    rows,
                    existing,
                    EquiCondition.equateAll(selectColumns(proposed, key), existing.getColumns(key), false));
        }
        Projection inserted = new Projection(rows, proposed.columns());
        if (mayRepeatKeys && !keys.isEmpty()) {
            inserted = keys.size() == 1
                    ? keepFirstOfEachKey(inserted, rowNumber)
                    : skipConflictsInOrder(inserted, rowNumber);
        }
        return target.finishWrite(inserted.relation(), null, WriteTarget.RowVersion.of(inserted.columns()), List.of());
    }

    private Projection keepFirstOfEachKey(Projection rows, Column rowNumber) {
        Projection groups = groupByKey(rows, rowNumber);
        return new Projection(
                Relations.keepFirstRow(
                        groups.relation(),
                        groups.columns(),
                        List.of(new AggregateCall.Ordering(rowNumber, false, false))),
                rows.columns());
    }

    /** With several constraints, whether a row is skipped depends on which earlier rows were, so one function sees all rows. */
    private Projection skipConflictsInOrder(Projection rows, Column rowNumber) {
        Column array = planning.createColumn(SqlType.RECORD.toArrayType());
        AggregateCall collect = new AggregateCall(
                "array_agg",
                List.of(BoundWrite.createRow(rows.columns())),
                false,
                null,
                array.type(),
                List.of(new AggregateCall.Ordering(rowNumber, false, false)));
        List<Column> columns = planning.createColumnsFor(rows.columns());
        return new Projection(
                new Relation.FlatMap(
                        new Relation.Aggregate(rows.relation(), List.of(), List.of(array), List.of(collect)),
                        KeyConflicts.FUNCTION,
                        List.of(array, KeyConflicts.encodeKeys(keys)),
                        false,
                        columns),
                columns);
    }

    /** Returns grouping columns that are equal exactly for the rows that conflict with each other. A key with a NULL conflicts with none. */
    private Projection groupByKey(Projection rows, Column rowNumber) {
        List<Integer> key = keys.getFirst();
        List<Expression> nullTests = key.stream()
                .filter(position -> !table.columns().get(position).notNull())
                .<Expression>map(
                        position -> new Expression.IsNull(rows.columns().get(position)))
                .toList();
        List<Expression> groups = new ArrayList<>(selectColumns(rows, key));
        if (!nullTests.isEmpty()) {
            groups.add(new Expression.Case(
                    List.of(Predicates.combineDisjuncts(nullTests)),
                    List.of(rowNumber),
                    new Constant(null, SqlType.INT8)));
        }
        return planning.materialize(rows.relation(), groups);
    }

    /**
     * Keeps the proposed rows for which {@code isApplied} is true, or all if it is null, and fails if one of them is followed by another row with its key.
     * The first columns of {@code rows} are those of the proposed row.
     */
    private Projection refuseRepeatedKeys(Projection rows, Column rowNumber, @Nullable Expression isApplied) {
        Projection groups = groupByKey(rows, rowNumber);
        List<Column> others = Relations.removeDuplicates(rows.columns()).stream()
                .filter(column -> !groups.columns().contains(column))
                .toList();
        List<AggregateCall> calls = new ArrayList<>();
        Relations.concat(others, List.of(rowNumber))
                .forEach(column ->
                        calls.add(new AggregateCall("min", List.of(column), false, isApplied, column.type())));
        calls.add(new AggregateCall("max", List.of(rowNumber), false, null, SqlType.INT8));
        List<Column> results =
                planning.createColumns(calls.stream().map(AggregateCall::type).toList());
        Column firstApplied = results.get(others.size());
        Expression predicate = Guards.raiseIf(
                new Comparison(ComparisonOperator.LESS, firstApplied, results.getLast()),
                REPEATED_KEY,
                Predicates.createIsNotNull(firstApplied));
        Relation grouped =
                new Relation.Aggregate(groups.relation(), Relations.removeDuplicates(groups.columns()), results, calls);
        Map<Integer, Column> renaming = ColumnSets.mapById(others, results);
        return new Projection(
                new Relation.Filter(grouped, List.of(predicate)),
                Relations.mapColumns(rows.columns(), column -> ColumnSets.substituteColumns(column, renaming)));
    }

    /** Returns the proposed rows that take effect, each followed by the existing row with its key or by NULLs. */
    private Projection joinExistingRows(Projection proposed, boolean mayRepeatKeys) {
        Column rowNumber = planning.createColumn(SqlType.INT8);
        Projection left = mayRepeatKeys
                ? new Projection(new Relation.Ordinal(proposed.relation(), null, rowNumber), proposed.columns())
                : proposed;
        if (mayRepeatKeys && node.where() == null) {
            left = refuseRepeatedKeys(left, rowNumber, null);
        }
        Relation.Scan existing = planning.createScan(table);
        Relation rows = new Relation.Join(
                JoinKind.LEFT,
                left.relation(),
                existing,
                EquiCondition.equateAll(
                        selectColumns(left, keys.getFirst()), existing.getColumns(keys.getFirst()), false));
        List<Column> columns = Relations.concat(left.columns(), existing.columns());
        if (node.where() == null) {
            return new Projection(rows, columns);
        }
        Expression isApplied = new Expression.Or(List.of(
                createIsNew(existing.columns()), createBinder("WHERE", columns).bindCondition(node.where(), "WHERE")));
        return mayRepeatKeys
                ? refuseRepeatedKeys(
                        new Projection(target.getDeferred().attachColumns(rows, List.of(isApplied)), columns),
                        rowNumber,
                        isApplied)
                : new Projection(target.getDeferred().applyFilter(rows, isApplied), columns);
    }

    private BoundWrite bindDoUpdate(Projection joined) {
        int width = table.columns().size();
        List<Column> existing = joined.columns().subList(width, 2 * width);
        Expression isNew = createIsNew(existing);
        Map<Integer, Expression> assigned =
                target.bindAssignments(node.assignments(), createBinder("UPDATE", joined.columns()));
        Projection newRow = target.computeRow(
                joined.relation(),
                IntStream.range(0, width)
                        .<Expression>mapToObj(position -> new Expression.Case(
                                List.of(isNew),
                                List.of(joined.columns().get(position)),
                                assigned.getOrDefault(position, existing.get(position))))
                        .toList());
        Expression oldRow = new Expression.Case(
                List.of(isNew), List.of(new Constant(null, SqlType.RECORD)), BoundWrite.createRow(existing));
        return target.finishWrite(
                newRow.relation(),
                new WriteTarget.RowVersion(existing, oldRow),
                target.checkUpdatedRow(newRow.columns(), assigned.keySet()),
                List.of());
    }

    private Expression createIsNew(List<Column> existing) {
        return new Expression.IsNull(existing.get(keys.getFirst().getFirst()));
    }

    /** {@code columns} are those of the proposed row followed by those of the existing one. */
    private ExpressionBinder createBinder(String clauseName, List<Column> columns) {
        int width = table.columns().size();
        return target.createBinder(
                clauseName,
                Scope.combineFields(
                        target.createFields(columns.subList(width, 2 * width)),
                        Scope.createFields("excluded", table, columns.subList(0, width))));
    }

    private static List<Column> selectColumns(Projection rows, List<Integer> positions) {
        return positions.stream().map(rows.columns()::get).toList();
    }
}
