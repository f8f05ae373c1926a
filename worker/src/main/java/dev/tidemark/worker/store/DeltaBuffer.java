package dev.tidemark.worker.store;

import dev.tidemark.core.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/** Collects the unordered deltas of one run. Callers encode them in place, so that no delta allocates. Not thread-safe. */
public final class DeltaBuffer {
    private static final int ESTIMATED_ENTRY_BYTES = 32;

    private final ByteWriter data;
    /** For each entry, the offset of its key and then that of its value, which ends where the next key starts. */
    private final IntArrayList offsets;

    private final LongArrayList keyPrefixes;

    /** Creates a buffer for the deltas of about {@code updateBytes} of encoded updates. */
    public DeltaBuffer(int updateBytes) {
        int expectedCount = updateBytes / ESTIMATED_ENTRY_BYTES;
        data = new ByteWriter(updateBytes + updateBytes / 4);
        offsets = new IntArrayList(2 * expectedCount + 1);
        keyPrefixes = new LongArrayList(expectedCount);
    }

    public void clear() {
        data.reset();
        offsets.clear();
        keyPrefixes.clear();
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

    /** Returns the bytes of the keys and deltas. */
    int getByteCount() {
        return data.getLength();
    }

    int getEntryCount() {
        return keyPrefixes.size();
    }

    /** Returns a cursor over the sum of each key whose deltas do not cancel. Only {@link #clear} may follow. */
    Cursor sortEntries(ValueKind kind) {
        offsets.add(data.getLength());
        int entryCount = getEntryCount();
        long[] prefixes = keyPrefixes.elements();
        int[] order = PrefixSort.sortPrefixes(prefixes, entryCount);
        for (int start = 0, end = 1; start < entryCount; start = end++) {
            while (end < entryCount && prefixes[end] == prefixes[start]) {
                end++;
            }
            if (end - start > 1) {
                sortByKey(order, start, end);
            }
        }
        return new SumCursor(order, kind);
    }

    /** Sorts a copy, because the merge sort of a range would copy everything before the range too. */
    private void sortByKey(int[] order, int start, int end) {
        int[] range = Arrays.copyOfRange(order, start, end);
        IntArrays.mergeSort(range, this::compareKeys);
        System.arraycopy(range, 0, order, start, range.length);
    }

    private int compareKeys(int left, int right) {
        int[] bounds = offsets.elements();
        byte[] array = data.getArray();
        return Arrays.compareUnsigned(
                array, bounds[2 * left], bounds[2 * left + 1], array, bounds[2 * right], bounds[2 * right + 1]);
    }

    private final class SumCursor extends Cursor {
        private final int[] order;
        private final int[] bounds = offsets.elements();
        private final long[] prefixes = keyPrefixes.elements();
        private final byte[] array = data.getArray();
        private final ValueKind kind;
        private int position;

        SumCursor(int[] order, ValueKind kind) {
            this.order = order;
            this.kind = kind;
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
            while (position < order.length) {
                int first = 2 * order[position++];
                value = array;
                valueOffset = bounds[first + 1];
                valueLength = bounds[first + 2] - valueOffset;
                keyLength = valueOffset - bounds[first];
                key = Keys.ensureCapacity(key, keyLength);
                System.arraycopy(array, bounds[first], key, 0, keyLength);
                while (repeatsPreviousKey()) {
                    int other = 2 * order[position++];
                    setValue(kind.addDeltas(
                            copyValue(), Arrays.copyOfRange(array, bounds[other + 1], bounds[other + 2])));
                }
                if (!isTombstone()) {
                    return true;
                }
            }
            return false;
        }

        private boolean repeatsPreviousKey() {
            return position < order.length
                    && prefixes[position] == prefixes[position - 1]
                    && compareKeys(order[position], order[position - 1]) == 0;
        }
    }
}
