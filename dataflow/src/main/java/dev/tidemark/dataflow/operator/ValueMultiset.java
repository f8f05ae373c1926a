package dev.tidemark.dataflow.operator;

import com.google.common.base.Verify;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Jsonb;
import dev.tidemark.core.Row;
import dev.tidemark.core.Values;
import dev.tidemark.dataflow.source.RowOrder;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/** A sorted multiset of non-null values of one type. Equal values with different representations are separate entries. */
final class ValueMultiset {
    private static final int ENTRY_BYTES = 96;
    private static final int MIN_PRUNED_SIZE = 64;

    private final NavigableMap<Object, Long> counts = new TreeMap<>(RowOrder::compareRepresentations);
    private final boolean keepsOnlyExtremes;
    private int pruneThreshold = MIN_PRUNED_SIZE;
    private boolean pruned;
    private long distinctCount;

    /** If {@code keepsOnlyExtremes}, all retractions must be added before any insertion. */
    ValueMultiset(boolean keepsOnlyExtremes) {
        this.keepsOnlyExtremes = keepsOnlyExtremes;
    }

    void add(Object value, long diff, Execution memory) {
        Verify.verify(diff > 0 || !pruned, "retraction after values were discarded");
        int previousSize = counts.size();
        counts.merge(value, diff, (left, right) -> left + right == 0 ? null : left + right);
        int sizeChange = counts.size() - previousSize;
        if (sizeChange == 0) {
            return;
        }
        memory.reserve(sizeChange * estimateBytes(value));
        if (!keepsOnlyExtremes) {
            distinctCount += hasEqualNeighbor(value) ? 0 : sizeChange;
        } else if (counts.size() > pruneThreshold) {
            discardInnerValues(memory);
        }
    }

    @Nullable
    Object findExtreme(boolean greatest) {
        for (Map.Entry<Object, Long> entry : (greatest ? counts.reversed() : counts).entrySet()) {
            if (entry.getValue() > 0) {
                return entry.getKey();
            }
        }
        return null;
    }

    /** Returns the number of values that differ under SQL equality. */
    long getDistinctCount() {
        return distinctCount;
    }

    /** Passes each value and its count in ascending order; if {@code distinct}, one of each set of equal values, once. */
    void forEach(boolean distinct, ObjLongConsumer<Object> consumer) {
        Object previous = null;
        for (Map.Entry<Object, Long> entry : counts.entrySet()) {
            if (!distinct || Values.compare(previous, entry.getKey()) != 0) {
                consumer.accept(entry.getKey(), distinct ? 1 : entry.getValue());
            }
            previous = entry.getKey();
        }
    }

    private boolean hasEqualNeighbor(Object value) {
        return !(value instanceof Long || value instanceof String)
                && (Values.compare(value, counts.lowerKey(value)) == 0
                        || Values.compare(value, counts.higherKey(value)) == 0);
    }

    private void discardInnerValues(Execution memory) {
        Object least = findExtreme(false);
        Object greatest = findExtreme(true);
        pruned |= counts.entrySet().removeIf(entry -> {
            boolean inner = entry.getValue() > 0 && entry.getKey() != least && entry.getKey() != greatest;
            memory.reserve(inner ? -estimateBytes(entry.getKey()) : 0);
            return inner;
        });
        pruneThreshold = MIN_PRUNED_SIZE + 2 * counts.size();
    }

    private static long estimateBytes(Object value) {
        return switch (value) {
            case String text -> ENTRY_BYTES + text.length();
            case Jsonb jsonb -> ENTRY_BYTES + 3L * jsonb.getText().length();
            case Bytes bytes -> ENTRY_BYTES + bytes.getLength();
            case Row row -> Execution.estimateBytes(row);
            default -> ENTRY_BYTES;
        };
    }
}
