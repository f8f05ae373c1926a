package dev.tidemark.dataflow.operator;

import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
import dev.tidemark.core.Row;
import dev.tidemark.core.memory.MemoryContext;
import dev.tidemark.dataflow.DataflowLimits;
import dev.tidemark.dataflow.source.Accumulator;
import dev.tidemark.dataflow.source.Cursors;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.dataflow.source.KeySummary;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.StatementContext;
import dev.tidemark.sql.function.ConstantFolder;
import dev.tidemark.sql.physical.PhysicalPlan;
import dev.tidemark.sql.plan.Accumulation;
import dev.tidemark.sql.plan.SortKey;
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
    /** With more combinations of keys and IN lists than this, a read of changes has only the keys. */
    private static final int MAX_COMBINATION_COUNT = 1024;

    /** Look-ups keep this many times as many keys as a join keeps rows, and then only their hashes. */
    private static final int LOOKUP_KEYS_PER_JOIN_ROW = 4;

    /** The same for the length of those keys, as a fraction of the memory of a statement. */
    private static final int LOOKUP_KEY_MEMORY_DIVISOR = 32;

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

    /** Returns a scan whose rows the replicas reduce to additive rows with {@code summary}. */
    static ScanNode createForSummaries(
            TableAccess access, Accumulation accumulation, ReadSpec.@Nullable Summary summary) {
        return new ScanNode(access, (condition, context) -> {
            Accumulation bound = bindAccumulation(accumulation, context);
            return new ReadSpec(
                    access.getTable().id(), condition, bound.filter(), new ReadSpec.Accumulate(bound, null, summary));
        });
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
        return createForSummaries(access, accumulation, null);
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
        private @Nullable KeySummary trackedKeys;

        private long loadedKeyCount;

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
                trackKeys(keys, lookup, Long.MAX_VALUE, Long.MAX_VALUE);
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

        /** Unlike after loads, it bounds and counts the memory of the keys, because no consumer keeps them. */
        @Override
        public KeyTracker resumeByKeys(LookupTrackers joins) {
            StatementContext context = execution.getContext();
            DataflowLimits limits = execution.getLimits();
            MemoryContext memory = execution.getConcurrentMemory();
            return keys -> {
                List<KeyCondition.Equal> keyLists = keys == null ? List.of() : access.evaluateLists(context);
                KeyCondition.Equal lookup = keys == null ? null : access.createLookup(keys, keyLists, context);
                synchronized (this) {
                    long previousBytes = estimateKeyBytes();
                    if (keys == null || lookup == null) {
                        trackAllRows();
                        trackedKeys = null;
                    } else if (completeSpec == null) {
                        lists = keyLists;
                        trackKeys(
                                keys,
                                lookup,
                                (long) LOOKUP_KEYS_PER_JOIN_ROW * limits.maxJoinRowCount(),
                                limits.maxStatementBytes() / LOOKUP_KEY_MEMORY_DIVISOR);
                    }
                    memory.addBytes(estimateKeyBytes() - previousBytes);
                }
            };
        }

        private long estimateKeyBytes() {
            return trackedKeys == null ? 0 : trackedKeys.estimateHeapBytes();
        }

        @Override
        public UpdateCursor advance(long afterTimestamp, long timestamp) {
            StatementContext context = execution.getContext();
            ReadSpec spec = completeSpec;
            if (trackedKeys != null) {
                spec = specs.apply(
                        combinesLists()
                                ? access.createLookup(List.copyOf(resentKeys), context)
                                : trackedKeys.toCondition(),
                        context);
                if (!lists.isEmpty() && !combinesLists()) {
                    return filterChangesByLists(spec, afterTimestamp, timestamp);
                }
            }
            return spec == null || AccessPathEvaluator.isEmpty(spec.condition())
                    ? Cursors.EMPTY
                    : execution.getSource().readChanges(spec, afterTimestamp, timestamp);
        }

        private ReadSpec trackAllRows() {
            completeSpec = specs.apply(access.evaluateAccessPath(execution.getContext()), execution.getContext());
            return completeSpec;
        }

        private void trackKeys(List<Row> keys, KeyCondition.Equal lookup, long maxKeyCount, long maxKeyBytes) {
            if (trackedKeys == null) {
                trackedKeys = new KeySummary(lookup.columns(), maxKeyCount, maxKeyBytes);
            }
            lookup.keys().forEach(trackedKeys::addKey);
            loadedKeyCount += lookup.keys().size();
            if (combinesLists()) {
                resentKeys.addAll(keys);
            }
        }

        /** Once it is false after a load, it stays false. */
        private boolean combinesLists() {
            return !lists.isEmpty() && TableAccess.countCombinations(loadedKeyCount, lists) <= MAX_COMBINATION_COUNT;
        }

        private UpdateCursor filterChangesByLists(ReadSpec spec, long afterTimestamp, long timestamp) {
            List<KeyCondition> conditions = lists.stream()
                    .map(list -> specs.apply(list, execution.getContext()).condition())
                    .toList();
            UpdateCursor changes = execution.mapUpdates(
                    execution.getSource().readChanges(spec.withReduction(null), afterTimestamp, timestamp),
                    (update, output) -> {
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
