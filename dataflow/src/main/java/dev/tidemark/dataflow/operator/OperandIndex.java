package dev.tidemark.dataflow.operator;

import com.google.common.collect.Iterators;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Update;
import dev.tidemark.dataflow.sort.MergeReader;
import dev.tidemark.dataflow.sort.SpillStore;
import dev.tidemark.dataflow.source.Cursors;
import dev.tidemark.dataflow.source.UpdateCursor;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The rows of the matched input of {@link JoinThresholds}, ordered by join key and operand. It holds only the join keys whose
 * thresholds have changed, so the first change of a key reads all its rows, and later ones only the affected rows.
 */
final class OperandIndex {
    private static final int KEY_BYTES = 96;

    private final JoinThresholds thresholds;
    private final JoinKeys joinKeys;
    private final Execution execution;
    private final Set<Bytes> indexedKeys = new HashSet<>();
    private final SpillStore store;

    /** {@code joinKeys} are those of the matched input. */
    OperandIndex(JoinThresholds thresholds, JoinKeys joinKeys, Execution execution) {
        this.thresholds = thresholds;
        this.joinKeys = joinKeys;
        this.execution = execution;
        store = execution.createStore();
    }

    /** As {@link JoinThresholds#findAffectedRanges}. It also returns null if the index has no room for {@code key}. */
    @Nullable
    List<RangeSet<Bytes>> findAffectedRanges(Bytes key, RowBucket changes) {
        boolean hasRoom = indexedKeys.size() < execution.getLimits().maxJoinKeyCount() || indexedKeys.contains(key);
        return hasRoom && changes.getUnlistedCount() == 0
                ? thresholds.findAffectedRanges(changes.getEntries(), execution.getContext())
                : null;
    }

    /** Applies an update of the matched input, whose join key is {@code key}. */
    void applyUpdate(@Nullable Bytes key, Update update) {
        if (key == null || !indexedKeys.contains(key)) {
            return;
        }
        for (int index = 0; index < thresholds.getOperandCount(); index++) {
            Bytes operand = thresholds.encodeOperand(index, update.row(), execution.getContext());
            if (operand != null) {
                store.add(encodeStoreKey(key, index, operand), update.row(), update.diff());
            }
        }
    }

    /**
     * Returns, once each, the rows that have an operand in the ranges of their join key. The index must not change while the cursor is read.
     *
     * @param loader returns at least the rows of the given join keys, which the index lacks
     */
    UpdateCursor openAffectedRows(
            Map<Bytes, List<RangeSet<Bytes>>> rangesByKey, Function<Set<Bytes>, UpdateCursor> loader) {
        return Cursors.defer(Cursors.EMPTY, () -> {
            Set<Bytes> newKeys = new LinkedHashSet<>();
            List<Supplier<Iterator<Update>>> reads = new ArrayList<>();
            rangesByKey.forEach((key, ranges) -> {
                for (int index = 0; index < ranges.size(); index++) {
                    List<RangeSet<Bytes>> earlierRanges = ranges.subList(0, index);
                    for (Range<Bytes> range : ranges.get(index).asRanges()) {
                        reads.add(() -> iterateRange(key, range, earlierRanges));
                        if (indexedKeys.add(key)) {
                            execution.reserveBytes(KEY_BYTES + key.getLength());
                            newKeys.add(key);
                        }
                    }
                }
            });
            if (!newKeys.isEmpty()) {
                loader.apply(newKeys).drain(update -> {
                    execution.getEnvironment().getCancellation().throwIfCancelled();
                    Bytes key = joinKeys.encodeKey(update.row());
                    applyUpdate(newKeys.contains(key) ? key : null, update);
                });
            }
            return Cursors.fromIterator(Iterators.concat(Iterators.transform(reads.iterator(), Supplier::get)));
        });
    }

    /** Returns the rows in {@code range} of the operand that follows those of {@code earlierRanges}, without the rows in any of these. */
    private Iterator<Update> iterateRange(Bytes key, Range<Bytes> range, List<RangeSet<Bytes>> earlierRanges) {
        int operandIndex = earlierRanges.size();
        MergeReader rows = store.findRows(
                encodeStoreKey(key, operandIndex, range.lowerEndpoint()),
                encodeStoreKey(key, operandIndex, range.upperEndpoint()));
        return Iterators.filter(
                rows.iterateUpdates(),
                update -> IntStream.range(0, operandIndex)
                        .noneMatch(index -> thresholds.encodeOperand(index, update.row(), execution.getContext())
                                        instanceof Bytes operand
                                && earlierRanges.get(index).contains(operand)));
    }

    private static Bytes encodeStoreKey(Bytes key, int operandIndex, Bytes operand) {
        return Bytes.wrap(com.google.common.primitives.Bytes.concat(
                key.getArray(), new byte[] {(byte) operandIndex}, operand.getArray()));
    }
}
