package dev.tidemark.dataflow.operator;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.codec.KeyCodec;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.sql.expression.Evaluator;
import dev.tidemark.sql.expression.ExpressionCompiler;
import dev.tidemark.sql.optimizer.CorrelatedAccess;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Reads the right input of a join through a {@link CorrelatedAccess}. The keys of a load are whole left rows. It tracks the
 * union of their index ranges, and returns each stored row once.
 */
final class CorrelatedScanNode implements Node {
    /** With more disjoint ranges than this, one read of their span replaces them. */
    private static final int MAX_RANGE_COUNT = 256;

    private final TableAccess access;
    private final AccessPathEvaluator path;
    private final List<Integer> columns;
    private final Evaluator[] leftOperands;
    private final int maxRangeCount;

    CorrelatedScanNode(TableAccess access, CorrelatedAccess correlated) {
        this.access = access;
        this.path = new AccessPathEvaluator(correlated.path());
        this.columns = correlated.path().getColumns();
        this.leftOperands = ExpressionCompiler.compileAll(correlated.leftOperands());
        // The span of ranges within different join keys would include all keys between them.
        this.maxRangeCount = correlated.refinesKeys() ? Integer.MAX_VALUE : MAX_RANGE_COUNT;
    }

    @Override
    public Operator start(Execution execution) {
        return new CorrelatedScanOperator(execution);
    }

    private final class CorrelatedScanOperator implements Operator {
        private final Execution execution;
        private final RangeSet<Bytes> trackedRanges = TreeRangeSet.create();

        CorrelatedScanOperator(Execution execution) {
            this.execution = execution;
        }

        @Override
        public UpdateCursor loadRows(@Nullable List<Row> leftRows, long timestamp) {
            RangeSet<Bytes> newRanges = TreeRangeSet.create();
            Objects.requireNonNull(leftRows).forEach(row -> addRanges(row, newRanges));
            newRanges.removeAll(trackedRanges);
            if (!newRanges.isEmpty()
                    && newRanges.asRanges().size() + trackedRanges.asRanges().size() > maxRangeCount) {
                newRanges.add(newRanges.span());
                newRanges.removeAll(trackedRanges);
            }
            trackedRanges.addAll(newRanges);
            return Cursors.openAll(
                    newRanges.asRanges(), range -> execution.getSource().read(createSpec(range), timestamp));
        }

        /** Changes are few, so one read of their span is cheaper than one for each range. */
        @Override
        public UpdateCursor advance(long afterTimestamp, long timestamp) {
            if (trackedRanges.isEmpty()) {
                return Cursors.EMPTY;
            }
            return execution.mapUpdates(
                    execution.getSource().readChanges(createSpec(trackedRanges.span()), afterTimestamp, timestamp),
                    (update, output) -> {
                        if (trackedRanges.contains(KeyCodec.encodeColumns(update.row(), columns))) {
                            output.add(update);
                        }
                    });
        }

        private void addRanges(Row leftRow, RangeSet<Bytes> ranges) {
            switch (evaluateCondition(leftRow)) {
                case KeyCondition.All _ -> ranges.add(createPrefixRange(Bytes.EMPTY));
                case KeyCondition.Equal equal -> equal.keys().forEach(key -> ranges.add(createPrefixRange(key)));
                case KeyCondition.Range range -> {
                    if (!AccessPathEvaluator.isEmpty(range)) {
                        ranges.add(Range.closedOpen(range.lower(), range.upper()));
                    }
                }
            }
        }

        private KeyCondition evaluateCondition(Row leftRow) {
            try {
                ExpressionCompiler.evaluateAll(leftOperands, leftRow, execution.getContext());
                return path.evaluate(leftRow, execution.getContext());
            } catch (SqlException _) {
                // The join reports this error for each pair that reaches it, which may be any.
                return KeyCondition.ALL;
            }
        }

        private ReadSpec createSpec(Range<Bytes> range) {
            return access.createSpec(
                    new KeyCondition.Range(columns, range.lowerEndpoint(), range.upperEndpoint()),
                    execution.getContext());
        }
    }

    private static Range<Bytes> createPrefixRange(Bytes prefix) {
        return Range.closedOpen(prefix, KeyCodec.getPrefixEnd(prefix));
    }
}
