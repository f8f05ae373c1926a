package dev.tidemark.dataflow.operator;

import dev.tidemark.core.Bytes;
import dev.tidemark.core.Row;
import dev.tidemark.core.Update;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.sql.expression.StatementContext;
import dev.tidemark.sql.plan.AggregateLayout;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Computes aggregates from additive rows, whether replicas, a materialized view or a projection produced them.
 *
 * @param keyWidth the number of key columns of the additive rows, which may exceed that of the layout
 * @param monotonic whether a load of committed rows yields any retractions before all insertions, so that min and max
 *     need not keep every value. The uncommitted changes of a transaction arrive last.
 * @param summaryCapacity if positive, the additive rows have a {@link ReadSpec.Summary}, and a group keeps this many values of each extreme
 */
record ReduceNode(
        Node input,
        AggregateLayout layout,
        int keyWidth,
        boolean monotonic,
        int summaryCapacity,
        List<ValueUsage> usages,
        List<Integer> groupColumns)
        implements Node {
    private static final int SUM_BYTES = 56;
    private static final int SUMMARY_BYTES = 96;

    ReduceNode(Node input, AggregateLayout layout, int keyWidth, boolean monotonic) {
        this(input, layout, keyWidth, monotonic, 0);
    }

    ReduceNode(Node summaries, AggregateLayout layout, int summaryCapacity) {
        this(summaries, layout, layout.keys().size(), false, summaryCapacity);
    }

    private ReduceNode(Node input, AggregateLayout layout, int keyWidth, boolean monotonic, int summaryCapacity) {
        this(
                input,
                layout,
                keyWidth,
                monotonic,
                summaryCapacity,
                IntStream.range(0, layout.keys().size())
                        .mapToObj(index -> ValueUsage.of(layout, index))
                        .toList(),
                IntStream.range(0, layout.groupWidth()).boxed().toList());
    }

    @Override
    public Operator start(Execution execution) {
        return new ReduceOperator(execution);
    }

    @Override
    public void collectInitialReads(StatementContext context, List<ReadSpec> reads) {
        input.collectInitialReads(context, reads);
    }

    private boolean hasExtremes() {
        return usages.stream().anyMatch(usage -> usage.needsLeast() || usage.needsGreatest());
    }

    private final class ReduceOperator extends GroupingOperator<AggregateGroup> {
        private final int inputWidth = keyWidth + 1 + layout.sums().size() + (summaryCapacity > 0 ? 1 : 0);
        private final AggregateGroup.Shape shape;

        ReduceOperator(Execution execution) {
            super(execution, input, groupColumns);
            shape = new AggregateGroup.Shape(
                    layout,
                    keyWidth,
                    usages,
                    monotonic && hasExtremes() && execution.readsCommittedSnapshot(),
                    summaryCapacity,
                    new SpilledValues.SharedStore(execution));
        }

        @Override
        boolean hasFixedSizeGroups() {
            return usages.stream().noneMatch(ValueUsage::needsAnyValue);
        }

        @Override
        boolean hasImplicitGroup() {
            return layout.groupWidth() == 0;
        }

        @Override
        @Nullable
        Row findUngroupedError(Row row) {
            return ErrorRows.isError(row, inputWidth)
                    ? ErrorRows.createPadded(
                            row, layout.groupWidth(), layout.outputs().size(), ErrorRows.getError(row))
                    : null;
        }

        @Override
        AggregateGroup createGroup(Row firstRow) {
            return new AggregateGroup(shape, firstRow.slice(0, layout.groupWidth()));
        }

        @Override
        long estimateGroupBytes(Bytes key) {
            return super.estimateGroupBytes(key)
                    + (long) SUM_BYTES * layout.sums().size()
                    + (summaryCapacity > 0 ? (long) SUMMARY_BYTES * layout.countExtremeOnlyKeys() : 0);
        }

        @Override
        void addRow(AggregateGroup group, Row row, long diff, Execution memory) {
            group.add(row, diff, memory);
        }

        @Override
        boolean isEmpty(AggregateGroup group) {
            return group.isEmpty();
        }

        @Override
        List<Update> computeOutput(AggregateGroup group) {
            return group.computeOutput();
        }
    }
}
