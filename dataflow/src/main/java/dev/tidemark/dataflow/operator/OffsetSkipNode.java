package dev.tidemark.dataflow.operator;

import dev.tidemark.core.Row;
import dev.tidemark.core.Update;
import dev.tidemark.dataflow.source.Cursors;
import dev.tidemark.dataflow.source.PartitionedSource;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.sql.plan.Accumulation;
import dev.tidemark.sql.plan.LinearPlan;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Lets the replicas count most of the rows that a query's OFFSET skips, instead of sending them.
 *
 * <p>One partition supplies a row that very likely precedes the window. If the exact count of the rows up to it confirms that, they
 * are output as that many copies of the row, which the {@link TopKNode} directly above discards.
 *
 * @param scan a bare scan in a total order that an index has
 * @param allRows yields the same window without skipping
 */
record OffsetSkipNode(TopRowsNode scan, Node allRows) implements Node {
    /** Skipping fewer rows of each partition does not pay for two round trips. */
    private static final int MIN_SAMPLE_ROW_COUNT = 32;

    private static final int MAX_SAMPLE_ROW_COUNT = 4096;

    /** The replicas send the first rows of each partition, so a longer remainder is read by {@link #allRows}. */
    private static final int MAX_REMAINING_ROW_COUNT = 8192;

    /** The standard deviations by which a sample stays below the partition's share of the offset. */
    private static final double SAMPLE_MARGIN = 3.5;

    @Override
    public Operator start(Execution execution) {
        RowWindow.Bounds bounds = scan.window().evaluateBounds(execution.getContext());
        if (execution.isLive()
                || !(execution.getSource() instanceof PartitionedSource source)
                || computeSampleSize(bounds.start(), source) < MIN_SAMPLE_ROW_COUNT
                || bounds.end() - bounds.start() > MAX_REMAINING_ROW_COUNT / 2) {
            return allRows.start(execution);
        }
        ReadSpec selection = scan.access()
                .createFilteredSpec(scan.access().evaluateAccessPath(execution.getContext()), execution.getContext());
        return AccessPathEvaluator.isEmpty(selection.condition())
                        || (selection.filter() != null && LinearPlan.canFailForAnyRow(selection.filter()))
                ? allRows.start(execution)
                : new SkipOperator(execution, source, selection, bounds);
    }

    private static int computeSampleSize(long offset, PartitionedSource source) {
        double share = (double) offset / source.getPartitionCount();
        return (int) Math.min(MAX_SAMPLE_ROW_COUNT, share - SAMPLE_MARGIN * Math.sqrt(share));
    }

    private final class SkipOperator implements Operator {
        private final Execution execution;
        private final PartitionedSource source;
        private final ReadSpec selection;
        private final RowWindow.Bounds bounds;
        private @Nullable Row lastSkippedRow;
        private long skippedRowCount;

        SkipOperator(Execution execution, PartitionedSource source, ReadSpec selection, RowWindow.Bounds bounds) {
            this.execution = execution;
            this.source = source;
            this.selection = selection;
            this.bounds = bounds;
        }

        @Override
        public UpdateCursor loadRows(@Nullable List<Row> keys, long timestamp) {
            return Cursors.defer(Cursors.EMPTY, () -> {
                boolean hasSkipped = true;
                while (hasSkipped) {
                    hasSkipped = trySkipRows(timestamp);
                }
                long remainingCount = bounds.end() - skippedRowCount;
                if (lastSkippedRow == null || remainingCount > MAX_REMAINING_ROW_COUNT) {
                    return allRows.start(execution).loadRows(keys, timestamp);
                }
                return Cursors.concatenate(List.of(
                        UpdateCursor.of(List.of(new Update(lastSkippedRow, skippedRowCount))),
                        source.read(scan.createTopRowsSpec(createInterval(null), remainingCount, false), timestamp)));
            });
        }

        private boolean trySkipRows(long timestamp) {
            int sampleSize = computeSampleSize(bounds.start() - skippedRowCount, source);
            if (sampleSize < MIN_SAMPLE_ROW_COUNT) {
                return false;
            }
            List<Row> sample = scan.sortHints(
                    source.readPartition(scan.createTopRowsSpec(createInterval(null), sampleSize, false), timestamp, 0),
                    lastSkippedRow,
                    execution);
            if (sample.isEmpty()) {
                return false;
            }
            Row last = sample.get(Math.min(sampleSize, sample.size()) - 1);
            long rowCount = countRows(createInterval(last), timestamp);
            if (skippedRowCount + rowCount > bounds.start()) {
                return false;
            }
            skippedRowCount += rowCount;
            lastSkippedRow = last;
            return true;
        }

        private ReadSpec createInterval(@Nullable Row last) {
            return new OrderInterval(scan.access().getTable(), scan.order(), lastSkippedRow, last)
                    .restrictRead(selection);
        }

        private long countRows(ReadSpec rows, long timestamp) {
            long[] rowCount = {0};
            source.read(
                            rows.withReduction(new ReadSpec.Accumulate(
                                    new Accumulation(rows.filter(), List.of(), List.of()), null)),
                            timestamp)
                    .drain(update -> rowCount[0] += update.diff() * update.row().getLong(0));
            return rowCount[0];
        }

        @Override
        public UpdateCursor advance(long afterTimestamp, long timestamp) {
            throw new IllegalStateException("a query does not advance");
        }
    }
}
