package dev.tidemark.dataflow.operator;

import com.google.common.collect.Lists;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlType;
import dev.tidemark.core.Update;
import dev.tidemark.dataflow.source.Cursors;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.TopValues;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.physical.TableRead;
import dev.tidemark.sql.plan.Accumulation;
import dev.tidemark.sql.plan.AggregateLayout;
import dev.tidemark.sql.plan.LinearPlan;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Computes the extremes or the top rows of each group of a scan, where rows can be retracted, without moving each row to the gateway.
 *
 * <p>The first operator of each {@link FallbackNode} reads everything, so that the sequencer can fold a small statement, and gives up if that is
 * much. The next ones read {@link TopValues} of increasing capacity, and give up once too many known values of a group are retracted.
 * The last reads everything.
 */
final class SummarizedScans {
    /** A commit request carries no more rows. */
    private static final int MAX_UNSUMMARIZED_ROW_COUNT = 8192;

    private static final int SLACK_DIVISOR = 4;
    private static final int CAPACITY_GROWTH_FACTOR = 16;

    /** The summaries of many pages together are exact for more values than one has. */
    private static final int GROUP_CAPACITY_FACTOR = 2;

    /** With a longer window, a page would hold few more rows than its summaries. */
    private static final int MAX_WINDOW_END = 100;

    private SummarizedScans() {}

    /**
     * Returns an equivalent of {@code topK}, whose input is the scan {@code read} and whose order is total.
     *
     * @param measurer is applied to each further scan
     */
    static Node createTopRows(
            TopKNode topK, TableRead read, List<SqlType> types, UnaryOperator<Node> measurer, boolean isWrite) {
        TableAccess access = new TableAccess(read);
        List<Expression> columns = LinearPlan.createColumns(types);
        List<Expression> keys = new ArrayList<>(Lists.transform(topK.groupColumns(), columns::get));
        keys.add(new Expression.Tuple(columns, SqlType.RECORD));
        Accumulation accumulation = new Accumulation(read.filter(), keys, List.of(), 1);
        List<Node> alternatives = new ArrayList<>();
        alternatives.add(topK.withInput(limitRows(topK.input())));
        for (int factor : List.of(1, CAPACITY_GROWTH_FACTOR)) {
            alternatives.add(execution -> {
                RowWindow.Bounds bounds = topK.window().evaluateBounds(execution.getContext());
                if (bounds.end() > MAX_WINDOW_END) {
                    return topK.start(execution);
                }
                // An update is two entries of a summary.
                int capacity = 2 * (int) bounds.end()
                        + factor * Math.max(1, execution.getLimits().topRowsSlack() / (2 * SLACK_DIVISOR));
                Node summaries = ScanNode.createForSummaries(
                        access, accumulation, new ReadSpec.Summary(capacity, List.of(false), topK.order()));
                return new SummarizedTopRowsOperator(
                        execution, measurer.apply(summaries), topK, bounds, GROUP_CAPACITY_FACTOR * capacity);
            });
        }
        alternatives.add(topK);
        return new FallbackNode(List.copyOf(alternatives), isWrite);
    }

    /**
     * Returns the aggregate {@code layout}, whose value keys are only those of extremes, over the rows of {@code access} that pass {@code filter}.
     *
     * @param additiveRows the scan of all values
     * @param measurer is applied to each further scan
     */
    static Node createAggregate(
            TableAccess access,
            @Nullable Expression filter,
            AggregateLayout layout,
            Node additiveRows,
            UnaryOperator<Node> measurer,
            boolean isWrite) {
        AggregateLayout separated = layout.separateExtremes();
        Accumulation accumulation =
                new Accumulation(filter, separated.keys(), separated.sums(), separated.countExtremeOnlyKeys());
        List<Boolean> directions = separated.outputs().stream()
                .<Boolean>mapMulti((output, consumer) -> {
                    if (output instanceof AggregateLayout.Extreme extreme
                            && extreme.keyIndex() >= layout.groupWidth()) {
                        consumer.accept(extreme.greatest());
                    }
                })
                .toList();
        List<Node> alternatives = new ArrayList<>();
        alternatives.add(
                new ReduceNode(limitRows(additiveRows), layout, layout.keys().size(), true));
        for (int factor : List.of(1, CAPACITY_GROWTH_FACTOR)) {
            alternatives.add(execution -> {
                int capacity = factor * Math.max(1, execution.getLimits().topRowsSlack() / SLACK_DIVISOR);
                Node summaries = ScanNode.createForSummaries(
                        access, accumulation, new ReadSpec.Summary(capacity, directions, List.of()));
                return new ReduceNode(measurer.apply(summaries), separated, GROUP_CAPACITY_FACTOR * capacity)
                        .start(execution);
            });
        }
        alternatives.add(new ReduceNode(additiveRows, layout, layout.keys().size(), true));
        return new FallbackNode(List.copyOf(alternatives), isWrite);
    }

    /** A summary cannot spill, so it stops growing when the operator has filled its memory. */
    static void addSummary(TopValues target, Row summary, long multiplier, int capacity, Execution memory) {
        long previousBytes = target.estimateHeapBytes();
        target.addSummary(summary, multiplier, capacity);
        while (memory.shouldSpill() && target.getSize() > 1 && target.estimateHeapBytes() > previousBytes) {
            target.truncateValues(target.getSize() - 1);
        }
        memory.reserveBytes(target.estimateHeapBytes() - previousBytes);
    }

    private static Node limitRows(Node input) {
        return execution -> {
            long[] remainingCount = {
                Math.min(MAX_UNSUMMARIZED_ROW_COUNT, execution.getLimits().maxJoinKeyCount())
            };
            return new LinearNode(input) {
                @Override
                UpdateCursor transformUpdates(UpdateCursor updates, Execution unused) {
                    return Cursors.create(
                            () -> {
                                List<Update> batch = updates.next();
                                remainingCount[0] -= batch == null ? 0 : batch.size();
                                if (remainingCount[0] < 0) {
                                    throw new FallbackNode.FallbackException("the scan has too many distinct values");
                                }
                                return batch;
                            },
                            updates::close);
                }
            }.start(execution);
        };
    }
}
