package dev.tidemark.sql.binder;

import com.google.common.collect.Streams;
import dev.tidemark.core.SqlType;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.expression.DeferredErrors;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expression.Column;
import dev.tidemark.sql.expression.Expression.Constant;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.function.KeyConflicts;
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
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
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
    private final List<ConflictKey> conflictKeys;

    /** The values of those keys that are not plain columns. A proposed row has them after the columns of the table. */
    private final List<Expression> computedValues = new ArrayList<>();

    /** The positions of each of {@link #conflictKeys} in a proposed row. */
    private final List<List<Integer>> keys;

    ConflictBinder(BindContext context, WriteTarget target, DataStatement.OnConflict node) {
        this.planning = context.getPlanning();
        this.rowOrders = context.getRowOrders();
        this.target = target;
        this.table = target.getTable();
        this.node = node;
        this.conflictKeys = ConflictKey.inferKeys(context, table, target.getName(), node);
        this.keys = conflictKeys.stream()
                .map(key -> key.listValues().stream().map(this::assignPosition).toList())
                .toList();
    }

    private int assignPosition(Expression keyValue) {
        if (keyValue instanceof Column column) {
            return column.index();
        }
        computedValues.add(keyValue);
        return getProposedWidth() - 1;
    }

    private int getProposedWidth() {
        return table.columns().size() + computedValues.size();
    }

    /** Returns {@code row}, followed by its {@link #computedValues}. */
    private List<Expression> appendComputedValues(List<? extends Expression> row) {
        List<Expression> values = List.copyOf(row);
        return Relations.concat(
                values, Relations.mapAll(computedValues, value -> Expressions.substituteColumns(value, values)));
    }

    private List<Column> selectTableColumns(Projection rows) {
        return rows.columns().subList(0, table.columns().size());
    }

    private List<Expression> matchKey(int keyIndex, Projection proposed, Relation.Scan existing) {
        return conflictKeys.get(keyIndex).matchRow(selectColumns(proposed, keys.get(keyIndex)), existing.columns());
    }

    /** As in PostgreSQL, a proposed row must satisfy the NOT NULL and CHECK constraints even if it conflicts. */
    BoundWrite bindConflicts(Projection proposed) {
        boolean mayRepeatKeys = !RelationProperties.hasExactlyOneRow(proposed.relation());
        Projection valid = mayRepeatKeys ? checkInLastColumn(proposed) : checkInFilter(proposed);
        Projection checked = computedValues.isEmpty()
                ? valid
                : planning.materialize(valid.relation(), appendComputedValues(valid.columns()));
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
        for (int keyIndex = 0; keyIndex < keys.size(); keyIndex++) {
            Relation.Scan existing = planning.createScan(table);
            rows = new Relation.Join(JoinKind.ANTI, rows, existing, matchKey(keyIndex, proposed, existing));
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
                WriteTarget.RowVersion.of(selectTableColumns(inserted)),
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
                WriteTarget.RowVersion.of(selectTableColumns(inserted)),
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
                .filter(position -> position >= table.columns().size()
                        || !table.columns().get(position).notNull())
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

    /**
     * Returns false if each column that the key reads is unassigned, or gets its own value from the existing or the proposed row and
     * is combined with no other.
     */
    private boolean mayChangeKey() {
        ConflictKey key = conflictKeys.getFirst();
        return Relations.concat(key.keys(), Expressions.splitConjuncts(key.predicate())).stream()
                .map(part -> Expressions.collectColumns(part).stream()
                        .mapToObj(table.columns()::get)
                        .toList())
                .anyMatch(columns -> columns.stream()
                        .anyMatch(column -> column.isGenerated() || mayAssign(column.name(), columns.size() > 1)));
    }

    /** Returns whether the column {@code columnName} is assigned. Its own values count only if {@code includesOwnValues}. */
    private boolean mayAssign(String columnName, boolean includesOwnValues) {
        return node.assignments().stream()
                .anyMatch(assignment -> IntStream.range(
                                0, assignment.columnNames().size())
                        .anyMatch(index -> {
                            String name = assignment.columnNames().get(index);
                            ExpressionNode value = assignment.value() instanceof ExpressionNode.RowConstructor row
                                            && index < row.elements().size()
                                    ? row.elements().get(index)
                                    : assignment.value();
                            return name.equals(columnName)
                                    && (includesOwnValues
                                            || !(value instanceof ExpressionNode.ColumnReference column
                                                    && column.name().equals(name)));
                        }));
    }

    /** Returns the proposed rows, each followed by the existing row with its key or by NULLs. */
    private Projection joinExistingRows(Projection proposed) {
        Relation.Scan existing = planning.createScan(table);

        return new Projection(
                new Relation.Join(JoinKind.LEFT, proposed.relation(), existing, matchKey(0, proposed, existing)),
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
        // The function needs all three rows in one layout, but not the computed values of the existing one.
        List<Expression> padding = Relations.mapAll(computedValues, value -> new Constant(null, value.type()));
        List<Expression> paddedRow = Relations.concat(existing, padding);
        Map<Integer, Expression> assigned = bindAssignments(joined);
        Expression isUpdated =
                new Expression.And(List.of(new Expression.Not(createIsNew(existing)), bindWhere(joined)));
        Expression updatedRow = BoundWrite.createRow(appendComputedValues(IntStream.range(0, existing.size())
                .mapToObj(position -> assigned.getOrDefault(position, existing.get(position)))
                .toList()));
        List<AggregateCall.Ordering> returningOrder = target.hasReturningClause() ? numbered.order() : List.of();
        List<Expression> fields = List.of(
                BoundWrite.createRow(proposed.columns()),
                createOldRow(paddedRow),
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
                        Relations.concat(Relations.concat(paddedRow, paddedRow), listSortColumns(returningOrder))));
        return finishDoUpdate(
                getExistingColumns(changes),
                new Projection(changes.relation(), selectTableColumns(changes)),
                assigned.keySet(),
                replaceSortColumns(returningOrder, changes.columns().stream().skip(2L * getProposedWidth())));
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
                .subList(
                        getProposedWidth(), getProposedWidth() + table.columns().size());
    }

    private Expression createOldRow(List<? extends Expression> existing) {
        return new Expression.Case(List.of(createIsNew(existing)), List.of(NO_ROW), BoundWrite.createRow(existing));
    }

    private Expression createIsNew(List<? extends Expression> existing) {
        return new Expression.IsNull(existing.get(table.primaryKey().getFirst()));
    }

    /** {@code columns} are those of the proposed row followed by those of the existing one. */
    private ExpressionBinder createBinder(String clauseName, List<Column> columns) {
        int width = table.columns().size();
        return target.createBinder(
                clauseName,
                Scope.combineFields(
                        target.createFields(columns.subList(getProposedWidth(), getProposedWidth() + width)),
                        Scope.createFields("excluded", table, columns.subList(0, width))));
    }

    private static List<Column> selectColumns(Projection rows, List<Integer> positions) {
        return positions.stream().map(rows.columns()::get).toList();
    }
}
