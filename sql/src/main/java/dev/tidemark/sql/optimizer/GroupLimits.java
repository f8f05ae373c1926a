package dev.tidemark.sql.optimizer;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.tidemark.core.Values;
import dev.tidemark.sql.catalog.TableKind;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expression.Column;
import dev.tidemark.sql.logical.ColumnSets;
import dev.tidemark.sql.logical.EquiCondition;
import dev.tidemark.sql.logical.PlanningContext;
import dev.tidemark.sql.logical.Projection;
import dev.tidemark.sql.logical.Relation;
import dev.tidemark.sql.logical.Relations;
import dev.tidemark.sql.plan.AccessPath;
import dev.tidemark.sql.plan.AggregateCall;
import dev.tidemark.sql.plan.Plan.JoinKind;
import dev.tidemark.sql.plan.Probe;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Adds a top-k below an operator that one row of each group decides: EXISTS, DISTINCT, min or max. */
final class GroupLimits {
    /** Smaller groups cost less to read whole than to seek in every partition. */
    private static final int MIN_QUERY_GROUP_SIZE = 64;

    /** A write reads each group separately, and the sequencer folds it more easily if it carries whole groups. */
    private static final int MIN_WRITE_GROUP_SIZE = 1024;

    private static final int MAX_EXTREME_COUNT = 4;

    private final PlanningContext context;
    private final Statistics statistics;
    private final boolean isQuery;
    private final BitSet existenceCountIds = new BitSet();

    GroupLimits(PlanningContext context, Statistics statistics, boolean isQuery) {
        this.context = context;
        this.statistics = statistics;
        this.isQuery = isQuery;
    }

    /** Prepares for the operators of {@code statement}, over whose rows {@code outputs} are evaluated. */
    void analyzeStatement(Relation statement, List<? extends Expression> outputs) {
        existenceCountIds.or(ExistenceCounts.findColumns(statement, outputs));
    }

    /** Returns a replacement for the optimized right input of a join with {@code conditions}. */
    Relation limitJoinInput(JoinKind kind, Relation input, List<Expression> conditions) {
        if (input instanceof Relation.Aggregate aggregate) {
            return isQuery ? input : limitAggregate(aggregate);
        }
        if (kind != JoinKind.SEMI && kind != JoinKind.ANTI) {
            return input;
        }
        BitSet inputIds = Relations.getOutputIds(input);
        List<Column> keys = new ArrayList<>();
        List<AggregateCall.Ordering> orders = new ArrayList<>();
        for (Expression condition : conditions) {
            if (EquiCondition.match(condition, inputIds) instanceof EquiCondition key
                    && key.inner() instanceof Column column) {
                keys.add(column);
            } else if (orders.isEmpty()
                    && findDecidingOrder(condition, inputIds) instanceof AggregateCall.Ordering order) {
                orders.add(order);
            } else {
                return input;
            }
        }
        return limitScan(input, Relations.removeDuplicates(keys), Iterables.getOnlyElement(orders, null));
    }

    /** Any row exceeds a bound if the greatest one does. Returns null unless {@code condition} bounds a column of {@code inputIds}. */
    private static AggregateCall.@Nullable Ordering findDecidingOrder(Expression condition, BitSet inputIds) {
        if (!(condition instanceof Expression.Comparison comparison)) {
            return null;
        }
        boolean isLeftInner = ColumnSets.readsAny(comparison.left(), inputIds);
        if (isLeftInner == ColumnSets.readsAny(comparison.right(), inputIds)
                || !(ColumnSets.findPlainColumn(isLeftInner ? comparison.left() : comparison.right())
                        instanceof Column column)) {
            return null;
        }
        return switch (comparison.operator()) {
            case GREATER, GREATER_OR_EQUAL -> new AggregateCall.Ordering(column, isLeftInner, false);
            case LESS, LESS_OR_EQUAL -> new AggregateCall.Ordering(column, !isLeftInner, false);
            case EQUAL, NOT_EQUAL, NOT_DISTINCT -> null;
        };
    }

    /** Returns a replacement for the optimized {@code aggregate}. A write lists no groups, so it gains only where a join names them. */
    Relation limitAllGroups(Relation.Aggregate aggregate) {
        return isQuery ? limitAggregate(aggregate) : aggregate;
    }

    /** Returns a replacement for {@code aggregate}, which is not optimized yet, if it is a min or max for each row of a domain. */
    Relation.Aggregate limitCorrelatedExtreme(Relation.Aggregate aggregate) {
        AggregateCall.Ordering order = findExtremeOrder(aggregate);
        if (order == null
                || aggregate.keys().isEmpty()
                || context.findDomain(aggregate.keys().getFirst()) == null) {
            return aggregate;
        }
        return (Relation.Aggregate) Relations.mapInputs(
                aggregate, input -> Relations.keepFirstRow(input, aggregate.keys(), List.of(order)));
    }

    /** Returns a replacement for the optimized {@code aggregate}, which has no keys, if it is the min or max of a key of a view. */
    Relation limitViewExtreme(Relation.Aggregate aggregate) {
        AggregateCall.Ordering order = isQuery ? findExtremeOrder(aggregate) : null;
        Expression key = order == null ? null : LimitOrders.resolveAlias(aggregate.input(), order.key());
        return order != null
                        && key != null
                        && LimitOrders.findScan(aggregate.input(), key) instanceof Relation.Scan scan
                        && scan.table().kind() == TableKind.VIEW_FRAGMENT
                        && scan.table().hasCompleteKey(List.of(scan.columns().indexOf(key)))
                ? Relations.mapInputs(aggregate, input -> Relations.keepFirstRow(input, List.of(), List.of(order)))
                : aggregate;
    }

    private Relation limitAggregate(Relation.Aggregate aggregate) {
        // A group's key is the least of its equal values.
        if (aggregate.keys().stream().anyMatch(key -> Values.canDiffer(key.type()))) {
            return aggregate;
        }
        if (aggregate.columns().stream().allMatch(column -> existenceCountIds.get(column.index()))) {
            return Relations.mapInputs(aggregate, input -> limitScan(input, aggregate.keys(), null));
        }
        List<Relation> firstRows = new ArrayList<>();
        for (AggregateCall call : Relations.removeDuplicates(aggregate.calls())) {
            if (firstRows.size() == MAX_EXTREME_COUNT
                    || !(findExtremeOrder(call) instanceof AggregateCall.Ordering order)
                    || !(limitScan(aggregate.input(), aggregate.keys(), order) instanceof Relation.TopK rows)
                    || rows.equals(aggregate.input())) {
                return aggregate;
            }
            firstRows.add(rows);
        }
        List<Column> columns = Relations.getOutputs(aggregate.input());
        Relation input = firstRows.size() == 1
                ? firstRows.getFirst()
                : Projection.createUnion(
                                firstRows.stream()
                                        .map(rows -> context.renumberColumns(new Projection(rows, columns)))
                                        .toList(),
                                columns)
                        .relation();
        return Relations.mapInputs(aggregate, _ -> input);
    }

    /** Returns the order whose first row has the result of each call of {@code aggregate}, or null. */
    private static AggregateCall.@Nullable Ordering findExtremeOrder(Relation.Aggregate aggregate) {
        return aggregate.calls().stream().distinct().count() == 1
                ? findExtremeOrder(aggregate.calls().getFirst())
                : null;
    }

    private static AggregateCall.@Nullable Ordering findExtremeOrder(AggregateCall call) {
        boolean isGreatest = call.function().equals("max");
        return (isGreatest || call.function().equals("min"))
                        && call.filter() == null
                        && ColumnSets.findPlainColumn(call.arguments().getFirst()) instanceof Column column
                        && !Values.canDiffer(column.type())
                ? new AggregateCall.Ordering(column, isGreatest, false)
                : null;
    }

    /** Keeps the first row in {@code order}, or any row if it is null, of each group, if the groups are large and an index has them. */
    private Relation limitScan(Relation rows, List<Column> groupColumns, AggregateCall.@Nullable Ordering order) {
        if (!statistics.isEnabled()
                || groupColumns.isEmpty()
                || !(ScanSelection.match(rows) instanceof ScanSelection selection)) {
            return rows;
        }
        Relation.Scan scan = selection.scan();
        List<Integer> groupPositions = Lists.transform(groupColumns, scan.columns()::indexOf);
        AccessPath path = selection.selectAssumedPath();
        for (List<Integer> key : scan.table().listKeyOrders()) {
            int width = (int) key.stream()
                    .takeWhile(position -> groupPositions.contains(position)
                            || path.getEqualityColumns().contains(position))
                    .count();
            List<Integer> prefix = List.copyOf(key.subList(0, width));
            if (width == key.size()
                    || !prefix.containsAll(groupPositions)
                    || scan.table().isUniqueKey(prefix)
                    || !scan.table().hasCompleteKey(prefix)
                    || !key.containsAll(path.getColumns())) {
                continue;
            }
            Column next = scan.columns().get(key.get(width));
            if (order == null || order.key().equals(next)) {
                Double groupSize = statistics.requireCount(
                        new Probe.RowsPerKey(scan.table().id(), prefix));

                boolean descending = order != null && order.descending();
                return groupSize != null && groupSize >= (isQuery ? MIN_QUERY_GROUP_SIZE : MIN_WRITE_GROUP_SIZE)
                        ? Relations.keepFirstRow(
                                rows, groupColumns, List.of(new AggregateCall.Ordering(next, descending, false)))
                        : rows;
            }
        }
        return rows;
    }
}
