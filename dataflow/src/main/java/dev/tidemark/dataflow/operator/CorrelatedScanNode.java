package dev.tidemark.dataflow.operator;

import com.google.common.collect.Range;
import com.google.common.collect.RangeMap;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeMap;
import com.google.common.collect.TreeRangeSet;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlException;
import dev.tidemark.dataflow.source.Cursors;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.sql.expression.Evaluator;
import dev.tidemark.sql.function.ExpressionCompiler;
import dev.tidemark.sql.optimizer.CorrelatedAccess;
import dev.tidemark.sql.plan.AccessPath;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the right input of a join through a {@link CorrelatedAccess}. The keys of a load are whole left rows. It tracks the
 * union of their index ranges, and returns each stored row once.
 */
final class CorrelatedScanNode implements Node {
    /** With more disjoint ranges than this, one read of their span replaces them. Keys do not count, because one read takes many. */
    private static final int MAX_RANGE_COUNT = 256;

    private static final int RANGE_BYTES = 200;

    private final TableAccess access;
    private final List<AccessPath> paths;
    private final List<AccessPathEvaluator> evaluators;
    private final Evaluator[] leftOperands;
    private final int maxRangeCount;

    CorrelatedScanNode(TableAccess access, CorrelatedAccess correlated) {
        this.access = access;
        this.paths = correlated.paths();
        this.evaluators = paths.stream().map(AccessPathEvaluator::new).toList();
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
        private final List<TrackedPath> trackedPaths = IntStream.range(0, paths.size())
                .mapToObj(index -> new TrackedPath(paths.get(index).getColumns(), evaluators.get(index)))
                .toList();

        /** Counts the loads of all paths. A row belongs to the first load that covers it. */
        private long loadCount;

        CorrelatedScanOperator(Execution execution) {
            this.execution = execution;
        }

        @Override
        public UpdateCursor loadRows(@Nullable List<Row> leftRows, long timestamp) {
            return Cursors.concatenate(trackedPaths.stream()
                    .map(path -> path.loadRows(Objects.requireNonNull(leftRows), timestamp))
                    .toList());
        }

        @Override
        public UpdateCursor advance(long afterTimestamp, long timestamp) {
            return Cursors.concatenate(trackedPaths.stream()
                    .map(path -> path.readChanges(afterTimestamp, timestamp))
                    .toList());
        }

        private final class TrackedPath {
            private final List<Integer> columns;
            private final AccessPathEvaluator evaluator;
            private final RangeMap<Bytes, Long> loadsByRange = TreeRangeMap.create();
            private int rangeCount;

            TrackedPath(List<Integer> columns, AccessPathEvaluator evaluator) {
                this.columns = columns;
                this.evaluator = evaluator;
            }

            UpdateCursor loadRows(List<Row> leftRows, long timestamp) {
                Set<Bytes> keys = new HashSet<>();
                RangeSet<Bytes> ranges = TreeRangeSet.create();
                // An IN list multiplies the keys of each row, so they are counted row by row.
                long countedBytes = 0;
                for (Row row : leftRows) {
                    addCondition(evaluateCondition(row), keys, ranges);
                    long addedBytes = (long) RANGE_BYTES
                                    * (keys.size() + ranges.asRanges().size())
                            - countedBytes;
                    execution.reserveBytes(addedBytes);
                    countedBytes += addedBytes;
                }
                long load = loadCount++;
                List<KeyCondition> conditions = trackRanges(ranges, load);
                // No range ends inside a key of all columns.
                keys.removeIf(key -> loadsByRange.get(key) != null);
                keys.forEach(key -> loadsByRange.put(createPrefixRange(key), load));
                execution.reserveBytes((long) RANGE_BYTES * (keys.size() + conditions.size()) - countedBytes);
                if (!keys.isEmpty()) {
                    conditions.add(new KeyCondition.Equal(columns, keys));
                }
                UpdateCursor rows = Cursors.openAll(
                        conditions,
                        condition -> execution
                                .getSource()
                                .read(access.createSpec(condition, execution.getContext()), timestamp));
                return trackedPaths.size() == 1 ? rows : selectOwnRows(rows);
            }

            /** Changes are few, so one read of their span is cheaper than one for each range. */
            UpdateCursor readChanges(long afterTimestamp, long timestamp) {
                return loadsByRange.asMapOfRanges().isEmpty()
                        ? Cursors.EMPTY
                        : selectOwnRows(execution
                                .getSource()
                                .readChanges(
                                        access.createSpec(createCondition(loadsByRange.span()), execution.getContext()),
                                        afterTimestamp,
                                        timestamp));
            }

            /** Returns the reads of the parts of {@code ranges} that are not tracked yet. */
            private List<KeyCondition> trackRanges(RangeSet<Bytes> ranges, long load) {
                removeTracked(ranges);
                if (!ranges.isEmpty() && rangeCount + ranges.asRanges().size() > maxRangeCount) {
                    ranges.add(ranges.span());
                    removeTracked(ranges);
                }
                rangeCount += ranges.asRanges().size();
                ranges.asRanges().forEach(range -> loadsByRange.put(range, load));
                return ranges.asRanges().stream()
                        .map(this::createCondition)
                        .collect(Collectors.toCollection(ArrayList::new));
            }

            private void removeTracked(RangeSet<Bytes> ranges) {
                if (!ranges.isEmpty()) {
                    ranges.removeAll(loadsByRange
                            .subRangeMap(ranges.span())
                            .asMapOfRanges()
                            .keySet());
                }
            }

            private UpdateCursor selectOwnRows(UpdateCursor updates) {
                return execution.mapUpdates(updates, (update, output) -> {
                    long load = findLoad(update.row());
                    if (load != Long.MAX_VALUE
                            && trackedPaths.stream()
                                    .noneMatch(other -> other != this && other.findLoad(update.row()) < load)) {
                        output.add(update);
                    }
                });
            }

            private long findLoad(Row row) {
                return Objects.requireNonNullElse(
                        loadsByRange.get(KeyCodec.encodeColumns(row, columns)), Long.MAX_VALUE);
            }

            private void addCondition(KeyCondition condition, Set<Bytes> keys, RangeSet<Bytes> ranges) {
                switch (condition) {
                    case KeyCondition.All _, KeyCondition.Computed _, KeyCondition.Hashed _ ->
                        ranges.add(createPrefixRange(Bytes.EMPTY));
                    case KeyCondition.Equal equal when equal.columns().equals(columns) -> keys.addAll(equal.keys());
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
                    return evaluator.evaluate(leftRow, execution.getContext());
                } catch (SqlException e) {
                    e.throwIfAbort();
                    // The join reports this error for each pair that reaches it, which may be any.
                    return KeyCondition.ALL;
                }
            }

            private KeyCondition createCondition(Range<Bytes> range) {
                return new KeyCondition.Range(columns, range.lowerEndpoint(), range.upperEndpoint());
            }
        }
    }

    private static Range<Bytes> createPrefixRange(Bytes prefix) {
        return Range.closedOpen(prefix, KeyCodec.getPrefixEnd(prefix));
    }
}
