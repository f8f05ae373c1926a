package dev.tidemark.dataflow.operator;

import dev.tidemark.core.Row;
import dev.tidemark.core.Update;
import dev.tidemark.dataflow.source.Cursors;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.UpdateCursor;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Reads a superset of the first rows of each group of a scan, where an index orders the rows by group and sort column.
 *
 * <p>A query leaves that to the replicas. A dataflow that advances reads small groups whole, many in one request, and large
 * groups one by one, like a {@link TopRowsNode}. The first load decides which.
 *
 * @param groupColumns the table's columns that define the groups
 */
record GroupedTopRowsNode(TopRowsNode topRows, List<Integer> groupColumns) implements Node {
    /** So few groups are read one by one without looking at their size. */
    private static final int MAX_UNPROBED_GROUP_COUNT = 4;

    private static final int SAMPLED_GROUP_COUNT = 3;

    /** The rows past the limit that a write carries of one group. Unlike the head of a queue, an extreme is rarely deleted between a read and its commit. */
    private static final int GROUP_SLACK_ROW_COUNT = 2;

    /** Groups with more rows than this on average, beyond the limit, are large. */
    private static final int MAX_SMALL_GROUP_ROW_COUNT = 100;

    @Override
    public Operator start(Execution execution) {
        return new GroupedTopRowsOperator(execution);
    }

    private final class GroupedTopRowsOperator implements Operator {
        private final Execution execution;
        private final TableAccess access = topRows.access();
        private final long limit;
        private final List<Operator> groupReaders = new ArrayList<>();
        private @Nullable Operator wholeGroupReader;
        private boolean hasLargeGroups;

        GroupedTopRowsOperator(Execution execution) {
            this.execution = execution;
            this.limit = topRows.window().evaluateBounds(execution.getContext()).end();
        }

        @Override
        public UpdateCursor loadRows(@Nullable List<Row> keys, long timestamp) {
            KeyCondition condition = keys == null
                    ? access.evaluateAccessPath(execution.getContext())
                    : access.createLookup(keys, execution.getContext());
            if (limit <= TopRowsNode.MAX_LIMIT && readsGroupsOnReplicas(condition)) {
                ReadSpec.TopRows firstRows = new ReadSpec.TopRows(topRows.order(), limit, false, null, groupColumns);
                return AccessPathEvaluator.isEmpty(condition)
                        ? Cursors.EMPTY
                        : execution
                                .getSource()
                                .read(
                                        access.createFilteredSpec(condition, execution.getContext())
                                                .withReduction(firstRows),
                                        timestamp);
            }
            if (limit > TopRowsNode.MAX_LIMIT
                    || !(condition instanceof KeyCondition.Equal equal
                            && equal.columns().containsAll(groupColumns))) {
                return loadWholeGroups(keys, timestamp);
            }
            return Cursors.defer(Cursors.EMPTY, () -> loadGroups(keys, equal, timestamp));
        }

        /** A gateway caches the first rows of single groups, and a transaction depends on less if it reads them one by one. */
        private boolean readsGroupsOnReplicas(KeyCondition condition) {
            return condition instanceof KeyCondition.Equal equal
                            && equal.columns().containsAll(groupColumns)
                    ? execution.readsCommittedSnapshot() && equal.keys().size() > MAX_UNPROBED_GROUP_COUNT
                    : !execution.isLive();
        }

        private UpdateCursor loadGroups(@Nullable List<Row> keys, KeyCondition.Equal condition, long timestamp) {
            if (wholeGroupReader != null) {
                return loadWholeGroups(keys, timestamp);
            }
            if (!hasLargeGroups && condition.keys().size() > MAX_UNPROBED_GROUP_COUNT) {
                List<Update> rows = areSampledGroupsLarge(condition, timestamp)
                        ? null
                        : execution.tryCollect(
                                loadWholeGroups(keys, timestamp),
                                Math.min(1 << 18, condition.keys().size() * (MAX_SMALL_GROUP_ROW_COUNT + limit)));
                if (rows != null) {
                    return UpdateCursor.of(rows);
                }
                wholeGroupReader = null;
                hasLargeGroups = true;
            }
            int slack = Math.min(
                    GROUP_SLACK_ROW_COUNT,
                    Math.ceilDiv(
                            execution.getLimits().topRowsSlack(),
                            Math.max(1, condition.keys().size())));
            List<Operator> readers = condition.keys().stream()
                    .map(key -> topRows.start(
                            execution, new KeyCondition.Equal(condition.columns(), Set.of(key)), limit, slack))
                    .toList();
            if (execution.isLive()) {
                groupReaders.addAll(readers);
            }
            return Cursors.openAll(readers, reader -> reader.loadRows(null, timestamp));
        }

        /** Spares large groups the attempt to read them whole, which would also put all their rows into the read set. */
        private boolean areSampledGroupsLarge(KeyCondition.Equal condition, long timestamp) {
            long maxRowCount = MAX_SMALL_GROUP_ROW_COUNT + limit;
            return condition.keys().stream().limit(SAMPLED_GROUP_COUNT).allMatch(key -> {
                ReadSpec group = access.createFilteredSpec(
                        new KeyCondition.Equal(condition.columns(), Set.of(key)), execution.getContext());
                ReadSpec hint = topRows.createTopRowsSpec(group, maxRowCount + 1, true);
                return execution.tryCollect(execution.getSource().read(hint, timestamp), maxRowCount) == null;
            });
        }

        private UpdateCursor loadWholeGroups(@Nullable List<Row> keys, long timestamp) {
            if (wholeGroupReader == null) {
                wholeGroupReader = ScanNode.createForRows(access).start(execution);
            }
            return wholeGroupReader.loadRows(keys, timestamp);
        }

        @Override
        public UpdateCursor advance(long afterTimestamp, long timestamp) {
            List<Operator> readers = new ArrayList<>(groupReaders);
            if (wholeGroupReader != null) {
                readers.add(wholeGroupReader);
            }
            return Cursors.openAll(readers, reader -> reader.advance(afterTimestamp, timestamp));
        }
    }
}
