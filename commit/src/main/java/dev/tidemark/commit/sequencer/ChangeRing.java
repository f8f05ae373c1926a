package dev.tidemark.commit.sequencer;

import dev.tidemark.commit.change.TooLargeException;
import dev.tidemark.commit.format.RowChange;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Row;
import dev.tidemark.core.codec.ByteReader;
import dev.tidemark.core.codec.ByteWriter;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A fixed amount of memory that holds the most recent row changes. Each has a <em>sequence</em> number, and links to the
 * previous change of its table and to the previous one whose key has the same hash bucket.
 *
 * <p>It consists of primitive arrays, so the garbage collector never traces or moves a change. Links point backward in time
 * and are never removed: a search ends at the first change that is too old.
 */
final class ChangeRing {
    /** The sequence of no change. It is lower than any other. */
    static final long NONE = 0;

    /** The share of the memory per change; about a fifth of it goes to the arrays, and the rest to encoded rows. */
    private static final int BYTES_PER_CHANGE = 256;

    private static final int SHORTCUT_SPACING = 16;

    /** A change joins a run only if its predecessor is this recent, and so in the processor's cache. */
    private static final int MAX_RUN_GAP = 4096;

    private final int slotMask;
    private final long[] timestamps;
    private final int[] tableIds;
    private final int[] keyHashes;
    private final long[] dataPositions;
    private final long[] previousInTable;
    private final long[] previousInBucket;
    private final long[] newestInBucket;

    /**
     * A <em>run</em> is consecutive changes of one key in a bucket, as a hot row produces. Each change has its position in its
     * run, and a shortcut to an earlier change of the run, so that a search does not visit them all.
     */
    private final int[] runPositions;

    private final long[] shortcuts;
    private final boolean[] hasSuccessorInRun;
    private final byte[] data;
    private final ByteWriter scratch = new ByteWriter(256);
    private final EvictionListener listener;
    private long oldestSequence = NONE + 1;
    private long nextSequence = NONE + 1;
    private long dataEnd;

    /** Learns of the changes that the ring no longer holds. */
    interface EvictionListener {
        void recordEviction(int tableId, long timestamp);
    }

    ChangeRing(long maxBytes, EvictionListener listener) {
        int slotCount = Integer.highestOneBit(Math.toIntExact(maxBytes / BYTES_PER_CHANGE));
        slotMask = slotCount - 1;
        timestamps = new long[slotCount];
        tableIds = new int[slotCount];
        keyHashes = new int[slotCount];
        dataPositions = new long[slotCount];
        previousInTable = new long[slotCount];
        previousInBucket = new long[slotCount];
        newestInBucket = new long[slotCount];
        runPositions = new int[slotCount];
        shortcuts = new long[slotCount];
        hasSuccessorInRun = new boolean[slotCount];
        data = new byte[Math.toIntExact(maxBytes / 4 * 3)];
        this.listener = listener;
    }

    /** Appends {@code change} after the change {@code previousSequence} of its table, and returns the table's newest sequence. */
    long append(int tableId, long timestamp, RowChange change, long previousSequence) {
        scratch.reset();
        scratch.writeBytes(change.key().getArray());
        writeRow(change.oldRow());
        writeRow(change.newRow());
        int length = scratch.getLength();
        if (length > data.length) {
            listener.recordEviction(tableId, timestamp);
            return previousSequence;
        }
        long position = reserve(length);
        System.arraycopy(scratch.getArray(), 0, data, (int) (position % data.length), length);
        int slot = getSlot(nextSequence);
        int bucket = getBucket(tableId, change.key());
        timestamps[slot] = timestamp;
        tableIds[slot] = tableId;
        keyHashes[slot] = change.key().hashCode();
        dataPositions[slot] = position;
        previousInTable[slot] = previousSequence;
        previousInBucket[slot] = newestInBucket[bucket];
        linkRun(slot, newestInBucket[bucket], tableId, change.key());
        newestInBucket[bucket] = nextSequence;
        return nextSequence++;
    }

    long getNewestSequence() {
        return nextSequence - 1;
    }

    /** Returns the lowest sequence from which on all changes are in the ring and later than {@code afterTimestamp}. */
    long findFirstSequenceAfter(long afterTimestamp) {
        // Most reads are recent, so the search starts at the newest changes, which are in the processor's cache.
        long distance = 1;
        while (isAfter(nextSequence - distance, afterTimestamp)) {
            distance *= 2;
        }
        long sequence = nextSequence;
        for (distance /= 2; distance > 0; distance /= 2) {
            sequence -= isAfter(sequence - distance, afterTimestamp) ? distance : 0;
        }
        return sequence;
    }

    /**
     * Returns a table's changes from its {@code newestSequence} back to {@code minSequence}, which must be in the ring.
     *
     * @throws TooLargeException if they are more than {@code maxCount}
     */
    LongArrayList listTableChanges(long minSequence, long newestSequence, int maxCount) {
        LongArrayList sequences = new LongArrayList();
        for (long sequence = newestSequence; sequence >= minSequence; sequence = previousInTable[getSlot(sequence)]) {
            if (sequences.size() == maxCount) {
                throw new TooLargeException();
            }
            sequences.add(sequence);
        }
        return sequences;
    }

    /** Returns the net change of {@code key} from {@code minSequence} on, which must be in the ring, or null. */
    @Nullable
    RowChange findChange(int tableId, Bytes key, long minSequence) {
        long newest = NONE;
        long oldest = NONE;
        for (long sequence = newestInBucket[getBucket(tableId, key)];
                sequence >= minSequence;
                sequence = previousInBucket[getSlot(sequence)]) {
            if (hasKey(sequence, tableId, key)) {
                newest = Math.max(newest, sequence);
                sequence = findOldestInRun(sequence, minSequence);
                oldest = sequence;
            }
        }
        if (newest == NONE) {
            return null;
        }
        return newest == oldest
                ? readChange(newest)
                : new RowChange(
                        key, readChange(oldest).oldRow(), readChange(newest).newRow());
    }

    /** Returns true only if the key has both an earlier change from {@code minSequence} on, and a later one. */
    boolean isIntermediate(long sequence, long minSequence) {
        int slot = getSlot(sequence);
        return hasSuccessorInRun[slot] && runPositions[slot] > 0 && previousInBucket[slot] >= minSequence;
    }

    Bytes readKey(long sequence) {
        return Bytes.wrap(openReader(sequence).readBytes());
    }

    RowChange readChange(long sequence) {
        ByteReader reader = openReader(sequence);
        return new RowChange(Bytes.wrap(reader.readBytes()), readRow(reader), readRow(reader));
    }

    int getSlotCount() {
        return slotMask + 1;
    }

    /** Returns whether the ring holds the change {@code sequence}, and its timestamp is after {@code afterTimestamp}. */
    boolean isAfter(long sequence, long afterTimestamp) {
        return sequence >= oldestSequence && timestamps[getSlot(sequence)] > afterTimestamp;
    }

    private int getSlot(long sequence) {
        return (int) sequence & slotMask;
    }

    /** Evicts changes until there is a free slot and {@code length} contiguous bytes, and returns the position of those. */
    private long reserve(int length) {
        int contiguousLength = data.length - (int) (dataEnd % data.length);
        long position = length <= contiguousLength ? dataEnd : dataEnd + contiguousLength;
        dataEnd = position + length;
        while (oldestSequence < nextSequence) {
            int slot = getSlot(oldestSequence);
            if (nextSequence - oldestSequence <= slotMask && dataEnd - dataPositions[slot] <= data.length) {
                break;
            }
            listener.recordEviction(tableIds[slot], timestamps[slot]);
            oldestSequence++;
        }
        return position;
    }

    private void linkRun(int slot, long previous, int tableId, Bytes key) {
        boolean continuesRun =
                previous >= Math.max(oldestSequence, nextSequence - MAX_RUN_GAP) && hasKey(previous, tableId, key);
        int previousPosition = continuesRun ? runPositions[getSlot(previous)] : 0;
        runPositions[slot] = continuesRun ? previousPosition % SHORTCUT_SPACING + 1 : 0;
        hasSuccessorInRun[slot] = false;
        if (continuesRun) {
            hasSuccessorInRun[getSlot(previous)] = true;
            shortcuts[slot] = previousPosition % SHORTCUT_SPACING == 0 ? previous : shortcuts[getSlot(previous)];
        }
    }

    private long findOldestInRun(long newest, long minSequence) {
        long sequence = newest;
        for (int slot = getSlot(sequence);
                runPositions[slot] > 0 && previousInBucket[slot] >= minSequence;
                slot = getSlot(sequence)) {
            sequence = shortcuts[slot] >= minSequence ? shortcuts[slot] : previousInBucket[slot];
        }
        return sequence;
    }

    private boolean hasKey(long sequence, int tableId, Bytes key) {
        int slot = getSlot(sequence);
        if (keyHashes[slot] != key.hashCode() || tableIds[slot] != tableId) {
            return false;
        }
        ByteReader reader = openReader(sequence);
        int length = reader.readCount();
        return Arrays.equals(
                data, reader.getPosition(), reader.getPosition() + length, key.getArray(), 0, key.getLength());
    }

    private int getBucket(int tableId, Bytes key) {
        return (key.hashCode() + tableId) & slotMask;
    }

    private ByteReader openReader(long sequence) {
        int offset = (int) (dataPositions[getSlot(sequence)] % data.length);
        return new ByteReader(data, offset, data.length - offset);
    }

    /** An absent row takes no bytes, which no encoded row does. */
    private void writeRow(@Nullable Row row) {
        scratch.writeBytes(row == null ? Bytes.EMPTY.getArray() : row.getEncoded());
    }

    private static @Nullable Row readRow(ByteReader reader) {
        byte[] encoded = reader.readBytes();
        return encoded.length == 0 ? null : Row.wrapEncoded(encoded);
    }
}
