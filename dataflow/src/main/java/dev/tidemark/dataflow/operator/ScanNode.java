package dev.tidemark.dataflow.operator;

import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
import dev.tidemark.core.Row;
import dev.tidemark.dataflow.source.Accumulator;
import dev.tidemark.dataflow.source.Cursors;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.StatementContext;
import dev.tidemark.sql.function.ConstantFolder;
import dev.tidemark.sql.physical.PhysicalPlan;
import dev.tidemark.sql.plan.Accumulation;
import dev.tidemark.sql.plan.SortKey;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Reads a stored table. Unless the replicas accumulate the rows, the caller evaluates the scan's filter again, because
 * replicas skip it for primary keys and pass the rows for which it fails.
 *
 * @param specs creates the read of the rows that satisfy a condition of {@code access}
 */
record ScanNode(TableAccess access, BiFunction<KeyCondition, StatementContext, ReadSpec> specs) implements Node {
    /** With more keys than this, filtering the table's changes locally is cheaper than sending the keys again. */
    private static final int MAX_RESENT_KEY_COUNT = 1024;

    static ScanNode createForRows(TableAccess access) {
        return new ScanNode(access, access::createSpec);
    }

    static ScanNode createForComputedKeys(PhysicalPlan.ComputedLookup lookup) {
        TableAccess rows = new TableAccess(lookup.read());
        return new ScanNode(
                new TableAccess(lookup.keyRead()),
                (condition, context) -> rows.createFilteredSpec(
                        condition instanceof KeyCondition.All
                                ? rows.evaluateAccessPath(context)
                                : new KeyCondition.Computed(lookup.keys(), condition),
                        context));
    }

    /**
     * Returns a scan whose rows the replicas reduce to additive rows.
     *
     * @param extremeKeyCount the {@link Accumulation#extremeKeyCount} to use in executions that retract no row
     */
    static Node createForAccumulation(TableAccess access, Accumulation accumulation, int extremeKeyCount) {
        ScanNode retractable = createAccumulatingScan(access, accumulation);
        if (extremeKeyCount == 0) {
            return retractable;
        }
        ScanNode insertOnly = createAccumulatingScan(
                access,
                new Accumulation(accumulation.filter(), accumulation.keys(), accumulation.sums(), extremeKeyCount));
        return new SnapshotChoiceNode(retractable, insertOnly);
    }

    /** Returns a scan that yields a superset of the rows whose {@code projection} is within {@code window} in {@code order}. */
    static ScanNode createForTopRows(
            TableAccess access, List<Expression> projection, List<SortKey> order, RowWindow window) {
        return new ScanNode(access, (condition, context) -> {
            ReadSpec rows = access.createFilteredSpec(condition, context);
            long limit = window.evaluateBounds(context).end();
            if (limit > TopRowsNode.MAX_LIMIT) {
                return rows;
            }
            List<Expression> bound = projection.stream()
                    .map(expression -> ConstantFolder.bindContext(expression, context))
                    .toList();
            return new ReadSpec(
                    rows.tableId(), condition, rows.filter(), new ReadSpec.TopRows(order, limit, false, bound));
        });
    }

    private static ScanNode createAccumulatingScan(TableAccess access, Accumulation accumulation) {
        return new ScanNode(access, (condition, context) -> {
            Accumulation bound = bindAccumulation(accumulation, context);
            return new ReadSpec(
                    access.getTable().id(), condition, bound.filter(), new ReadSpec.Accumulate(bound, null));
        });
    }

    static Accumulation bindAccumulation(Accumulation unbound, StatementContext context) {
        return new Accumulation(
                unbound.filter() == null ? null : ConstantFolder.bindContext(unbound.filter(), context),
                bindExpressions(unbound.keys(), context),
                bindExpressions(unbound.sums(), context),
                unbound.extremeKeyCount());
    }

    private static List<Expression> bindExpressions(List<Expression> unbound, StatementContext context) {
        for (Expression expression : unbound) {
            if (!(expression instanceof Expression.Column)) {
                return unbound.stream()
                        .map(element -> ConstantFolder.bindContext(element, context))
                        .toList();
            }
        }
        return unbound;
    }

    @Override
    public Operator start(Execution execution) {
        return new ScanOperator(execution);
    }

    @Override
    public void collectInitialReads(StatementContext context, List<ReadSpec> reads) {
        KeyCondition condition = access.evaluateAccessPath(context);
        if (!(condition instanceof KeyCondition.All) && !AccessPathEvaluator.isEmpty(condition)) {
            reads.add(specs.apply(condition, context));
        }
    }

    private final class ScanOperator implements Operator {
        private final Execution execution;

        /** The read of all rows, if they are tracked. */
        private @Nullable ReadSpec completeSpec;

        /** The union of the loads by key, without the columns of {@link #lists}. */
        private KeyCondition.@Nullable Equal trackedKeys;

        private List<KeyCondition.Equal> lists = List.of();

        /** The keys of those loads, if there are lists and their combinations are few enough to be sent again. */
        private final Set<Row> resentKeys = new HashSet<>(0);

        ScanOperator(Execution execution) {
            this.execution = execution;
        }

        @Override
        public UpdateCursor loadRows(@Nullable List<Row> keys, long timestamp) {
            if (keys == null) {
                return readRows(trackAllRows(), timestamp);
            }
            StatementContext context = execution.getContext();
            lists = access.evaluateLists(context);
            KeyCondition.Equal lookup = access.createLookup(keys, lists, context);
            if (execution.isLive()) {
                trackKeys(keys, lookup);
            }
            if (lists.isEmpty()) {
                return readRows(specs.apply(lookup, context), timestamp);
            }
            Iterator<UpdateCursor> reads = Iterators.transform(
                    access.splitKeys(keys, lists).iterator(),
                    part -> readRows(specs.apply(access.createLookup(part, context), context), timestamp));
            // The first read starts now, and each other one when its predecessor ends.
            return Cursors.concatenate(
                    List.of(reads.next(), Cursors.flatten(() -> reads.hasNext() ? reads.next() : null, () -> {})));
        }

        private UpdateCursor readRows(ReadSpec spec, long timestamp) {
            return AccessPathEvaluator.isEmpty(spec.condition())
                    ? Cursors.EMPTY
                    : execution.getSource().read(spec, timestamp);
        }

        @Override
        public void resume() {
            trackAllRows();
        }

        @Override
        public UpdateCursor advance(long afterTimestamp, long timestamp) {
            ReadSpec spec = completeSpec;
            if (trackedKeys != null) {
                if (!isResendable(trackedKeys)) {
                    return filterChangesLocally(
                            specs.apply(trackedKeys, execution.getContext()), afterTimestamp, timestamp);
                }
                spec = specs.apply(
                        lists.isEmpty()
                                ? new KeyCondition.Equal(trackedKeys.columns(), Set.copyOf(trackedKeys.keys()))
                                : access.createLookup(List.copyOf(resentKeys), execution.getContext()),
                        execution.getContext());
            }
            return spec == null || AccessPathEvaluator.isEmpty(spec.condition())
                    ? Cursors.EMPTY
                    : execution.getSource().readChanges(spec, afterTimestamp, timestamp);
        }

        private ReadSpec trackAllRows() {
            completeSpec = specs.apply(access.evaluateAccessPath(execution.getContext()), execution.getContext());
            return completeSpec;
        }

        private void trackKeys(List<Row> keys, KeyCondition.Equal lookup) {
            if (trackedKeys == null) {
                trackedKeys = new KeyCondition.Equal(lookup.columns(), new HashSet<>());
            }
            trackedKeys.keys().addAll(lookup.keys());
            if (!lists.isEmpty() && isResendable(trackedKeys)) {
                resentKeys.addAll(keys);
            }
        }

        private boolean isResendable(KeyCondition.Equal lookup) {
            return TableAccess.countCombinations(lookup.keys().size(), lists) <= MAX_RESENT_KEY_COUNT;
        }

        private UpdateCursor filterChangesLocally(ReadSpec spec, long afterTimestamp, long timestamp) {
            ReadSpec allKeys = new ReadSpec(spec.tableId(), KeyCondition.ALL, spec.filter(), null);
            List<KeyCondition> conditions = new ArrayList<>(List.of(spec.condition()));
            lists.forEach(list ->
                    conditions.add(specs.apply(list, execution.getContext()).condition()));
            UpdateCursor changes = execution.mapUpdates(
                    execution.getSource().readChanges(allKeys, afterTimestamp, timestamp), (update, output) -> {
                        if (Iterables.all(conditions, condition -> condition.matches(update.row()))) {
                            output.add(update);
                        }
                    });
            return spec.reduction() instanceof ReadSpec.Accumulate reduction
                    ? new Accumulator(reduction).accumulate(changes)
                    : changes;
        }
    }
}
