package dev.tidemark.worker.store;

import dev.tidemark.core.codec.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.stream.IntStream;

/** Collects the unordered deltas of one run. Callers encode them in place, so that no delta allocates. Not thread-safe. */
public final class DeltaBuffer {
    private static final int ESTIMATED_ENTRY_BYTES = 48;

    private final ByteWriter data;
    /** For each entry, the offset of its key and then that of its value, which ends where the next key starts. */
    private final IntArrayList offsets;

    private final LongArrayList keyPrefixes;

    public DeltaBuffer(int expectedCount) {
        data = new ByteWriter(expectedCount * ESTIMATED_ENTRY_BYTES);
        offsets = new IntArrayList(2 * expectedCount + 1);
        keyPrefixes = new LongArrayList(expectedCount);
    }

    /** Starts an entry, and returns the writer for its key. */
    public ByteWriter startKey() {
        offsets.add(data.getLength());
        return data;
    }

    /** Ends the key of the entry, and returns the writer for its delta. */
    public ByteWriter startValue() {
        int keyOffset = offsets.getInt(offsets.size() - 1);
        keyPrefixes.add(Keys.getPrefix(data.getArray(), keyOffset, data.getLength() - keyOffset));
        offsets.add(data.getLength());
        return data;
    }

    public void add(byte[] key, byte[] delta) {
        startKey().writeRaw(key, 0, key.length);
        startValue().writeRaw(delta, 0, delta.length);
    }

    int getEntryCount() {
        return keyPrefixes.size();
    }

    /** Sorts the entries and returns a cursor over them. No entry may be added afterwards. */
    Cursor sortEntries() {
        offsets.add(data.getLength());
        int[] order = IntStream.range(0, getEntryCount()).toArray();
        // Input that is already ascending, as from a scan, costs a merge sort one comparison per entry.
        IntArrays.mergeSort(order, this::compareKeys);
        return new SortedCursor(order);
    }

    private int compareKeys(int left, int right) {
        int comparison = Long.compareUnsigned(keyPrefixes.getLong(left), keyPrefixes.getLong(right));
        if (comparison != 0) {
            return comparison;
        }
        int[] bounds = offsets.elements();
        byte[] array = data.getArray();
        return Arrays.compareUnsigned(
                array, bounds[2 * left], bounds[2 * left + 1], array, bounds[2 * right], bounds[2 * right + 1]);
    }

    private final class SortedCursor extends Cursor {
        private final int[] order;
        private int position;

        SortedCursor(int[] order) {
            this.order = order;
            this.value = data.getArray();
        }

        @Override
        boolean seek(byte[] targetKey, int targetLength, long targetTimestamp) {
            position = 0;
            boolean found = next();
            while (found && compareEntry(targetKey, targetLength, targetTimestamp) < 0) {
                found = next();
            }
            return found;
        }

        @Override
        public boolean next() {
            if (position == order.length) {
                return false;
            }
            int[] bounds = offsets.elements();
            int first = 2 * order[position++];
            valueOffset = bounds[first + 1];
            valueLength = bounds[first + 2] - valueOffset;
            keyLength = valueOffset - bounds[first];
            key = Keys.ensureCapacity(key, keyLength);
            System.arraycopy(value, bounds[first], key, 0, keyLength);
            return true;
        }
    }
}
