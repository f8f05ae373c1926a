package dev.tidemark.sql.binder;

import com.google.common.collect.Streams;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.SqlType;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.expression.DeferredErrors;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expression.Column;
import dev.tidemark.sql.expression.Expression.Constant;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.function.KeyConflicts;
import dev.tidemark.sql.logical.EquiCondition;
import dev.tidemark.sql.logical.PlanningContext;
import dev.tidemark.sql.logical.Predicates;
import dev.tidemark.sql.logical.Projection;
import dev.tidemark.sql.logical.Relation;
import dev.tidemark.sql.logical.RelationProperties;
import dev.tidemark.sql.logical.Relations;
import dev.tidemark.sql.logical.RowOrders;
import dev.tidemark.sql.plan.AggregateCall;
import dev.tidemark.sql.plan.Plan.JoinKind;
import dev.tidemark.sql.syntax.DataStatement;
import dev.tidemark.sql.syntax.ExpressionNode;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Binds ON CONFLICT as a join of the proposed rows with the table: an anti join for DO NOTHING, and a left join for DO UPDATE. */
final class ConflictBinder {
    private static final Expression NO_ROW = new Constant(null, SqlType.RECORD);

    private final PlanningContext planning;
    private final RowOrders rowOrders;
    private final WriteTarget target;
    private final TableDefinition table;
    private final DataStatement.OnConflict node;
    private final List<List<Integer>> keys;

    ConflictBinder(BindContext context, WriteTarget target, DataStatement.OnConflict node) {
        this.planning = context.getPlanning();
        this.rowOrders = context.getRowOrders();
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
        table.uniqueConstraints().stream()
                .filter(constraint -> node.constraintName() == null || !constraint.indexOnly())
                .forEach(constraint -> keysByName.put(constraint.name(), constraint.columns()));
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
        boolean mayRepeatKeys = !RelationProperties.hasExactlyOneRow(proposed.relation());
        Projection checked = mayRepeatKeys ? checkInLastColumn(proposed) : checkInFilter(proposed);
        if (node.assignments().isEmpty()) {
            return bindDoNothing(checked, mayRepeatKeys);
        }
        if (!mayRepeatKeys) {
            return bindDoUpdate(checked, List.of());
        }
        if (node.where() != null || mayChangeKey()) {
            return bindDoUpdateInOrder(checked);
        }
        // Even for constant rows, a change of an existing row replaces its result out of order.
        RowOrders.Ordered ordered =
                target.hasReturningClause() && RowOrders.getKind(checked.relation()) != RowOrders.Kind.UNSPECIFIED
                        ? rowOrders.deriveTotalOrder(checked.relation())
                        : new RowOrders.Ordered(checked.relation(), List.of());

        Projection grouped = refuseRepeatedKeys(new Projection(
                ordered.relation(), Relations.concat(checked.columns(), listSortColumns(ordered.order()))));
        int width = checked.columns().size();
        return bindDoUpdate(
                new Projection(grouped.relation(), grouped.columns().subList(0, width)),
                replaceSortColumns(ordered.order(), grouped.columns().stream().skip(width)));
    }

    /** The optimizer may move a filter below whatever removes rows from {@code proposed}, so this must have exactly one row. */
    private Projection checkInFilter(Projection proposed) {
        return new Projection(
                Relations.createFilter(
                        proposed.relation(),
                        Expressions.splitConjuncts(target.checkNewRow(proposed.columns(), Expressions.TRUE))),
                proposed.columns());
    }

    /** The column is computed for exactly the proposed rows, because they are numbered before any join with the table. */
    private Projection checkInLastColumn(Projection proposed) {
        List<Expression> values = new ArrayList<>(proposed.columns());
        values.add(target.checkNewRow(proposed.columns(), values.removeLast()));
        return planning.materialize(proposed.relation(), values);
    }

    private static List<Column> listSortColumns(List<AggregateCall.Ordering> order) {
        return order.stream().map(key -> (Column) key.key()).toList();
    }

    private static List<AggregateCall.Ordering> replaceSortColumns(
            List<AggregateCall.Ordering> order, Stream<Column> columns) {
        return Streams.zip(
                        order.stream(),
                        columns,
                        (key, column) -> new AggregateCall.Ordering(column, key.descending(), key.nullsFirst()))
                .toList();
    }

    /** Proposed rows with a unique {@code number}, and the {@code order} in which they take effect. */
    private record NumberedRows(Projection rows, Column number, List<AggregateCall.Ordering> order) {}

    private NumberedRows numberRows(Projection proposed) {
        Column number = planning.createColumn(SqlType.INT8);
        RowOrders.Ordered rows = RowOrders.arrivesInOrder(proposed.relation())
                ? new RowOrders.Ordered(proposed.relation(), Relations.createOrder(List.of(number)))
                : rowOrders.deriveTotalOrder(proposed.relation());
        return new NumberedRows(
                new Projection(new Relation.Ordinal(rows.relation(), null, number), proposed.columns()),
                number,
                rows.order());
    }

    private BoundWrite bindDoNothing(Projection proposed, boolean mayRepeatKeys) {
        NumberedRows numbered = mayRepeatKeys && !keys.isEmpty() ? numberRows(proposed) : null;
        Relation rows = numbered == null ? proposed.relation() : numbered.rows().relation();
        for (List<Integer> key : keys) {
            Relation.Scan existing = planning.createScan(table);
            rows = new Relation.Join(
                    JoinKind.ANTI,
                    rows,
                    existing,
                    EquiCondition.equateAll(selectColumns(proposed, key), existing.getColumns(key), false));
        }
        Projection inserted = new Projection(rows, proposed.columns());
        if (numbered != null && keys.size() > 1) {
            return skipConflictsInOrder(inserted, numbered.order());
        }
        if (numbered != null) {
            inserted = keepFirstOfEachKey(inserted, numbered);
        }
        return target.finishWrite(
                target.deriveReturningOrder(inserted.relation()),
                null,
                WriteTarget.RowVersion.of(inserted.columns()),
                List.of());
    }

    private Projection keepFirstOfEachKey(Projection rows, NumberedRows numbered) {
        Projection groups = groupByKey(rows, numbered.number());
        return new Projection(
                Relations.keepFirstRow(groups.relation(), groups.columns(), numbered.order()), rows.columns());
    }

    /** With several constraints, whether a row is skipped depends on which earlier rows were, so one function sees all rows. */
    private BoundWrite skipConflictsInOrder(Projection rows, List<AggregateCall.Ordering> order) {
        // Positions in the function's output would all change with an early row, unlike the sort keys.
        List<AggregateCall.Ordering> returningOrder = target.hasReturningClause() ? order : List.of();
        List<Column> fields = Relations.concat(rows.columns(), listSortColumns(returningOrder));
        Projection inserted = expandGroups(
                new Projection(rows.relation(), List.of()),
                fields,
                order,
                KeyConflicts.SKIP_FUNCTION,
                keys,
                planning.createColumnsFor(fields));
        int width = rows.columns().size();
        return target.finishWrite(
                new RowOrders.Ordered(
                        inserted.relation(),
                        replaceSortColumns(
                                returningOrder, inserted.columns().stream().skip(width))),
                null,
                WriteTarget.RowVersion.of(inserted.columns().subList(0, width)),
                List.of());
    }

    /** Returns the {@code columns} that {@code function} computes from the array of the {@code fields} of each group's rows, and from {@code conflictKeys}. */
    private Projection expandGroups(
            Projection groups,
            List<? extends Expression> fields,
            List<AggregateCall.Ordering> order,
            String function,
            List<List<Integer>> conflictKeys,
            List<Column> columns) {
        Column array = planning.createColumn(SqlType.RECORD.toArrayType());
        AggregateCall collect =
                new AggregateCall("array_agg", List.of(BoundWrite.createRow(fields)), false, null, array.type(), order);
        Relation arrays = new Relation.Aggregate(
                groups.relation(), Relations.removeDuplicates(groups.columns()), List.of(array), List.of(collect));
        return new Projection(
                new Relation.FlatMap(
                        arrays, function, List.of(array, KeyConflicts.encodeKeys(conflictKeys)), false, columns),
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

    /** Returns {@code proposed}, or fails if two of its rows have the same key. */
    private Projection refuseRepeatedKeys(Projection proposed) {
        Column rowNumber = planning.createColumn(SqlType.INT8);
        Projection groups = groupByKey(
                new Projection(new Relation.Ordinal(proposed.relation(), null, rowNumber), proposed.columns()),
                rowNumber);
        return Guards.refuseRepeatedKeys(planning, groups, proposed.columns(), KeyConflicts.REPEATED_KEY);
    }

    /** Returns false if each column of the key is unassigned, or gets its own value from the existing or the proposed row. */
    private boolean mayChangeKey() {
        if (keys.getFirst().stream()
                .anyMatch(position -> table.columns().get(position).isGenerated())) {
            return true;
        }
        List<String> keyNames = keys.getFirst().stream()
                .map(position -> table.columns().get(position).name())
                .toList();
        return node.assignments().stream()
                .anyMatch(assignment -> IntStream.range(
                                0, assignment.columnNames().size())
                        .anyMatch(index -> {
                            String name = assignment.columnNames().get(index);
                            ExpressionNode value = assignment.value() instanceof ExpressionNode.RowConstructor row
                                            && index < row.elements().size()
                                    ? row.elements().get(index)
                                    : assignment.value();
                            return keyNames.contains(name)
                                    && !(value instanceof ExpressionNode.ColumnReference column
                                            && column.name().equals(name));
                        }));
    }

    /** Returns the proposed rows, each followed by the existing row with its key or by NULLs. */
    private Projection joinExistingRows(Projection proposed) {
        Relation.Scan existing = planning.createScan(table);
        List<Expression> conditions = EquiCondition.equateAll(
                selectColumns(proposed, keys.getFirst()), existing.getColumns(keys.getFirst()), false);
        return new Projection(
                new Relation.Join(JoinKind.LEFT, proposed.relation(), existing, conditions),
                Relations.concat(proposed.columns(), existing.columns()));
    }

    /** Binds DO UPDATE for {@code proposed} rows that cannot affect each other. */
    private BoundWrite bindDoUpdate(Projection proposed, List<AggregateCall.Ordering> returningOrder) {
        Projection joined = joinExistingRows(proposed);
        List<Column> existing = getExistingColumns(joined);
        Expression isNew = createIsNew(existing);
        Map<Integer, Expression> assigned = bindAssignments(joined);
        Relation applied = node.where() == null
                ? joined.relation()
                : target.getDeferred()
                        .applyFilter(joined.relation(), new Expression.Or(List.of(isNew, bindWhere(joined))));
        Projection newRow = target.computeRow(
                applied,
                IntStream.range(0, existing.size())
                        .<Expression>mapToObj(position -> new Expression.Case(
                                List.of(isNew),
                                List.of(proposed.columns().get(position)),
                                assigned.getOrDefault(position, existing.get(position))))
                        .toList());
        return finishDoUpdate(existing, newRow, assigned.keySet(), returningOrder);
    }

    /** What a proposed row does depends on the earlier ones with its key, or on all earlier ones if an update can change the key. One function sees those in order. */
    private BoundWrite bindDoUpdateInOrder(Projection proposed) {
        NumberedRows numbered = numberRows(proposed);
        Projection joined = joinExistingRows(numbered.rows());
        List<Column> existing = getExistingColumns(joined);
        int width = existing.size();
        Map<Integer, Expression> assigned = bindAssignments(joined);
        Expression isUpdated =
                new Expression.And(List.of(new Expression.Not(createIsNew(existing)), bindWhere(joined)));
        Expression updatedRow = BoundWrite.createRow(IntStream.range(0, width)
                .mapToObj(position -> assigned.getOrDefault(position, existing.get(position)))
                .toList());
        List<AggregateCall.Ordering> returningOrder = target.hasReturningClause() ? numbered.order() : List.of();
        List<Expression> fields = List.of(
                BoundWrite.createRow(proposed.columns()),
                createOldRow(existing),
                DeferredErrors.deferErrors(new Expression.Case(List.of(isUpdated), List.of(updatedRow), NO_ROW)),
                BoundWrite.createRow(AggregateCall.getSortKeys(returningOrder)));
        Projection rows =
                new Projection(target.getDeferred().attachColumns(joined.relation(), fields), proposed.columns());
        Projection changes = expandGroups(
                mayChangeKey() ? new Projection(rows.relation(), List.of()) : groupByKey(rows, numbered.number()),
                fields,
                numbered.order(),
                KeyConflicts.UPDATE_FUNCTION,
                keys,
                planning.createColumnsFor(
                        Relations.concat(Relations.concat(existing, existing), listSortColumns(returningOrder))));
        return finishDoUpdate(
                getExistingColumns(changes),
                new Projection(changes.relation(), changes.columns().subList(0, width)),
                assigned.keySet(),
                replaceSortColumns(returningOrder, changes.columns().stream().skip(2L * width)));
    }

    private Expression bindWhere(Projection joined) {
        return node.where() == null
                ? Expressions.TRUE
                : createErrorDeferral()
                        .apply(createBinder("WHERE", joined.columns()).bindCondition(node.where(), "WHERE"));
    }

    private Map<Integer, Expression> bindAssignments(Projection joined) {
        Map<Integer, Expression> assigned =
                target.bindAssignments(node.assignments(), createBinder("UPDATE", joined.columns()));
        UnaryOperator<Expression> deferral = createErrorDeferral();
        assigned.replaceAll((_, value) -> deferral.apply(value));
        return target.addGeneratedValues(assigned, getExistingColumns(joined));
    }

    /** A row that is inserted evaluates neither SET nor WHERE. */
    private UnaryOperator<Expression> createErrorDeferral() {
        return target.getDeferred().createErrorDeferral(Expressions.TRUE);
    }

    private BoundWrite finishDoUpdate(
            List<Column> existing,
            Projection newRow,
            Set<Integer> assignedPositions,
            List<AggregateCall.Ordering> returningOrder) {
        return target.finishWrite(
                new RowOrders.Ordered(newRow.relation(), returningOrder),
                new WriteTarget.RowVersion(existing, createOldRow(existing)),
                target.checkUpdatedRow(newRow.columns(), assignedPositions),
                List.of());
    }

    private List<Column> getExistingColumns(Projection joined) {
        return joined.columns()
                .subList(table.columns().size(), 2 * table.columns().size());
    }

    private Expression createOldRow(List<Column> existing) {
        return new Expression.Case(List.of(createIsNew(existing)), List.of(NO_ROW), BoundWrite.createRow(existing));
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
