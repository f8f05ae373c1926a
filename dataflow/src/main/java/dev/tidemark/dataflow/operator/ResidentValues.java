package dev.tidemark.dataflow.operator;

import com.google.common.base.Verify;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Jsonb;
import dev.tidemark.core.PaddedText;
import dev.tidemark.core.Row;
import dev.tidemark.core.Values;
import dev.tidemark.dataflow.source.LargeRowCursor;
import dev.tidemark.dataflow.source.RowOrder;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/** A {@link ValueMultiset} in memory. It moves to the store of its operator when it grows large or memory is scarce. */
final class ResidentValues implements ValueMultiset {
    private static final int ENTRY_BYTES = 96;
    private static final int MIN_PRUNED_SIZE = 64;

    /** Past this size, appending to a store and sorting it is faster than a tree. */
    private static final int MAX_SIZE = 4096;

    private final NavigableMap<Object, Long> counts = new TreeMap<>(RowOrder::compareRepresentations);
    private final SpilledValues.SharedStore store;
    private final long id;
    private final ValueUsage usage;
    private final boolean keepsOnlyExtremes;
    private int pruneThreshold = MIN_PRUNED_SIZE;
    private boolean pruned;
    private long distinctCount;

    /** If {@code insertOnly}, all retractions must be added before any insertion. */
    ResidentValues(SpilledValues.SharedStore store, ValueUsage usage, boolean insertOnly) {
        this.store = store;
        this.id = store.allocateId();
        this.usage = usage;
        this.keepsOnlyExtremes = insertOnly && !usage.needsAllValues();
    }

    @Override
    public ValueMultiset add(Object value, long diff, Execution memory) {
        changeCount(value, diff, memory);
        boolean maySpill = !keepsOnlyExtremes && counts.size() > 1;
        if (!maySpill || (counts.size() <= MAX_SIZE && !memory.shouldSpill())) {
            return this;
        }
        SpilledValues spilled = new SpilledValues(store, id, usage);
        while (counts.pollFirstEntry() instanceof Map.Entry<Object, Long> entry) {
            memory.reserveBytes(-estimateBytes(entry.getKey()));
            spilled.add(entry.getKey(), entry.getValue(), memory);
        }
        return spilled;
    }

    private void changeCount(Object value, long diff, Execution memory) {
        Verify.verify(diff > 0 || !pruned, "retraction after values were discarded");
        int previousSize = counts.size();
        counts.merge(value, diff, (left, right) -> left + right == 0 ? null : left + right);
        int sizeChange = counts.size() - previousSize;
        if (sizeChange == 0) {
            return;
        }
        memory.reserveBytes(sizeChange * estimateBytes(value));
        if (!keepsOnlyExtremes) {
            distinctCount += hasEqualNeighbor(value) ? 0 : sizeChange;
        } else if (counts.size() > pruneThreshold
                || (diff > 0 && estimateBytes(value) > LargeRowCursor.MIN_ROW_BYTES)) {
            discardInnerValues(memory);
        }
    }

    @Override
    public @Nullable Object findExtreme(boolean greatest) {
        for (Map.Entry<Object, Long> entry : (greatest ? counts.reversed() : counts).entrySet()) {
            if (entry.getValue() > 0) {
                return entry.getKey();
            }
        }
        return null;
    }

    @Override
    public long getDistinctCount() {
        return distinctCount;
    }

    @Override
    public void forEach(ObjLongConsumer<Object> consumer) {
        counts.forEach(consumer::accept);
    }

    /** Release 0.2.0 stored a {@code bpchar} as a String, which equals the {@link PaddedText} of later ones. */
    private boolean hasEqualNeighbor(Object value) {
        return !(value instanceof Long)
                && (Values.compare(value, counts.lowerKey(value)) == 0
                        || Values.compare(value, counts.higherKey(value)) == 0);
    }

    private void discardInnerValues(Execution memory) {
        Object least = usage.needsLeast() ? findExtreme(false) : null;
        Object greatest = usage.needsGreatest() ? findExtreme(true) : null;
        pruned |= counts.entrySet().removeIf(entry -> {
            boolean inner = entry.getValue() > 0 && entry.getKey() != least && entry.getKey() != greatest;
            memory.reserveBytes(inner ? -estimateBytes(entry.getKey()) : 0);
            return inner;
        });
        pruneThreshold = MIN_PRUNED_SIZE + 2 * counts.size();
    }

    private static long estimateBytes(Object value) {
        return switch (value) {
            case String text -> ENTRY_BYTES + Row.estimateValueBytes(text) - Row.estimateValueBytes(null);
            case Jsonb jsonb -> ENTRY_BYTES + 3L * jsonb.getText().length();
            case PaddedText padded -> ENTRY_BYTES + padded.text().length();
            case Bytes bytes -> ENTRY_BYTES + bytes.getLength();
            case Row row -> Execution.estimateBytes(row);
            default -> ENTRY_BYTES;
        };
    }
}
