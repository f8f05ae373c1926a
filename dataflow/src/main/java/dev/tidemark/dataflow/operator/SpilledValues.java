package dev.tidemark.dataflow.operator;

import dev.tidemark.core.ByteWriter;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.Row;
import dev.tidemark.core.Values;
import dev.tidemark.dataflow.sort.ExternalSort;
import dev.tidemark.dataflow.sort.MergeReader;
import dev.tidemark.dataflow.sort.SpillStore;
import java.util.Objects;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A {@link ValueMultiset} in the {@link SpillStore} of its operator. A key is the id of the multiset, the direction and the
 * value. A store is only read forward, so a multiset whose greatest value is needed has a copy in descending order.
 */
final class SpilledValues implements ValueMultiset {
    /** Looking one value up costs about as much as scanning this many. */
    private static final int SCANNED_VALUES_PER_LOOKUP = 1000;

    private static final int MIN_LOOKUP_COUNT = 4;
    private static final long UNKNOWN_COUNT = -1;

    /** The store that the multisets of one operator share. */
    static final class SharedStore {
        private final Execution execution;
        private @Nullable SpillStore store;
        private final ByteWriter key = new ByteWriter(16);
        private long multisetCount;

        SharedStore(Execution execution) {
            this.execution = execution;
        }

        /** Ids ascend in the order in which groups are created and output, so that the output reads the store once. */
        long allocateId() {
            return multisetCount++;
        }

        /** Returns an account for values that are read back into memory. */
        Execution createMemory() {
            return execution.createChild(false);
        }

        /** Returns the key of a multiset that needs no order. */
        Bytes encodeUnorderedKey(long id) {
            return KeyCodec.encode(2 * id);
        }

        SpillStore openStore() {
            if (store == null) {
                store = execution.createStore();
            }
            return store;
        }
    }

    private final SharedStore shared;
    private final long id;
    private final ValueUsage usage;
    private long distinctCount = UNKNOWN_COUNT;

    /** How many more changes maintain {@link #distinctCount} by look-ups, before counting again is cheaper. */
    private long remainingLookupCount;

    SpilledValues(SharedStore shared, long id, ValueUsage usage) {
        this.shared = shared;
        this.id = id;
        this.usage = usage;
    }

    @Override
    public ValueMultiset add(Object value, long diff, Execution memory) {
        if (remainingLookupCount-- > 0) {
            distinctCount -= countPresence(value);
            addEntries(value, diff);
            distinctCount += countPresence(value);
        } else {
            distinctCount = UNKNOWN_COUNT;
            addEntries(value, diff);
        }
        return this;
    }

    private void addEntries(Object value, long diff) {
        Row row = Row.of(value);
        if (usage.needsAscendingOrder()) {
            shared.openStore().add(encodeKey(false, value), row, diff);
        }
        if (usage.needsGreatest()) {
            shared.openStore().add(encodeKey(true, value), row, diff);
        }
        shared.key.resetAndShrink();
    }

    private int countPresence(Object value) {
        return findRows(false, value).moveToNext() ? 1 : 0;
    }

    @Override
    public @Nullable Object findExtreme(boolean greatest) {
        Object extreme = null;
        for (MergeReader rows = findRows(greatest, null); rows.moveToNext(); ) {
            Object value = rows.getRow().get(0);
            // Equal values ascend by encoding in both directions, so the greatest is the last of them.
            if (extreme != null && (!greatest || Values.compare(value, extreme) != 0)) {
                break;
            }
            extreme = rows.getDiff() > 0 ? value : extreme;
        }
        return extreme;
    }

    @Override
    public long getDistinctCount() {
        if (distinctCount == UNKNOWN_COUNT) {
            distinctCount = 0;
            forEachDistinct((_, count) -> distinctCount += count);
        }
        remainingLookupCount = MIN_LOOKUP_COUNT + distinctCount / SCANNED_VALUES_PER_LOOKUP;
        return distinctCount;
    }

    @Override
    public void forEach(ObjLongConsumer<Object> consumer) {
        for (MergeReader rows = findRows(false, null); rows.moveToNext(); ) {
            consumer.accept(Objects.requireNonNull(rows.getRow().get(0)), rows.getDiff());
        }
    }

    /** Returns the entries of one direction that equal {@code value}, or all of them if it is null. */
    private MergeReader findRows(boolean descending, @Nullable Object value) {
        return shared.openStore()
                .findRows(Bytes.wrap(encodeKey(descending, value).toByteArray()));
    }

    private ByteWriter encodeKey(boolean descending, @Nullable Object value) {
        ByteWriter key = shared.key;
        key.reset();
        KeyCodec.writeValue(key, 2 * id + (descending ? 1 : 0));
        if (value != null) {
            ExternalSort.writeKey(key, value, descending);
        }
        return key;
    }
}
