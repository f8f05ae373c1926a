package dev.tidemark.commit.sequencer;

import dev.tidemark.commit.format.EncodedChange;
import dev.tidemark.commit.format.RowChange;
import dev.tidemark.commit.protocol.ChangeCursor;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.WorkBudget;
import it.unimi.dsi.fastutil.HashCommon;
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

    /** The share of the memory per change; a quarter of it goes to the slots, and the rest to encoded rows. */
    private static final int BYTES_PER_CHANGE = 256;

    /** The difference between two positions that have the same offset in consecutive passes through the data. */
    private static final long LAP = 1L << Integer.SIZE;

    private static final int SHORTCUT_SPACING = 16;
    private static final int SEARCH_CACHE_SIZE = 256;

    /** A change joins a run only if its predecessor is this recent, and so in the processor's cache. */
    private static final int MAX_RUN_GAP = 16_384;

    // The offsets of the fields in a slot. They are adjacent, because visiting a change is normally a cache miss.
    /** The table id in the high half and the hash of the key in the low half. */
    private static final int IDENTITY = 0;

    private static final int PREVIOUS_IN_BUCKET = 1;
    /** The offset in {@link #data} in the low half, and in the high half how often the ring had wrapped around. */
    private static final int DATA_POSITION = 2;

    /**
     * A <em>run</em> is consecutive changes of one key in a bucket, as a hot row produces. Each change has its position in its
     * run, and a shortcut to an earlier change of the run, so that a search does not visit them all.
     */
    private static final int RUN_POSITION = 3;

    private static final int SHORTCUT = 4;
    private static final int TIMESTAMP = 5;
    private static final int PREVIOUS_IN_TABLE = 6;

    /** The size of a cache line. */
    private static final int SLOT_LENGTH = 8;

    private final int slotMask;
    private final long[] slots;
    private final BucketHeads buckets;
    private final byte[] data;
    /** Recent results of {@link #findFirstSequenceAfter}, by the hash of the timestamp. Many requests share their timestamp. */
    private final long[] searchedTimestamps = new long[SEARCH_CACHE_SIZE];

    private final long[] foundSequences = new long[SEARCH_CACHE_SIZE];
    private final EvictionListener listener;
    private long oldestSequence = NONE + 1;
    private long nextSequence = NONE + 1;
    private long firstSpeculativeSequence = Long.MAX_VALUE;
    private long dataEnd;

    /** What {@link #listener} last learned. It need not learn of each row of a statement. */
    private int evictedTableId;

    private long evictedTimestamp = Long.MIN_VALUE;

    /** Learns of the changes that the ring no longer holds. */
    interface EvictionListener {
        void recordEviction(int tableId, long timestamp);
    }

    /** Learns of a removed change, and of the previous one of its table. */
    interface RemovalListener {
        void recordRemoval(int tableId, long previousSequence);
    }

    ChangeRing(long maxBytes, EvictionListener listener) {
        this(Math.toIntExact(maxBytes / BYTES_PER_CHANGE), Math.toIntExact(maxBytes / 4 * 3), listener);
    }

    ChangeRing(int maxChangeCount, int dataBytes, EvictionListener listener) {
        int slotCount = Integer.highestOneBit(maxChangeCount);
        slotMask = slotCount - 1;
        slots = new long[slotCount * SLOT_LENGTH];
        buckets = BucketHeads.createForSlots(slotCount);
        data = new byte[dataBytes];
        this.listener = listener;
        Arrays.fill(searchedTimestamps, Long.MIN_VALUE);
    }

    /**
     * Appends the current change of {@code changes} after the change {@code previousSequence} of its table, and returns the
     * table's newest sequence.
     */
    long append(long timestamp, ChangeCursor changes, long previousSequence) {
        if (changes.getLength() > data.length) {
            listener.recordEviction(changes.getTableId(), timestamp);
            return previousSequence;
        }
        int slot = fillSlot(changes.getTableId(), changes.getKeyHash(), timestamp, changes.getLength());
        changes.copyChange(data, (int) slots[slot + DATA_POSITION]);
        slots[slot + PREVIOUS_IN_TABLE] = previousSequence;
        linkRun(slot);
        return nextSequence++;
    }

    /** Appends a change that has only a hash. No method but {@link #containsHash} may be used on its table. */
    void appendMarker(int tableId, int keyHash, long timestamp) {
        fillSlot(tableId, keyHash, timestamp, 0);
        nextSequence++;
    }

    /** Loads the head of a bucket into the cache. The result is meaningless. */
    int prefetchBucket(int tableId, int keyHash) {
        return (int) buckets.getNewest(keyHash + tableId, nextSequence);
    }

    void startSpeculation() {
        firstSpeculativeSequence = nextSequence;
    }

    void endSpeculation() {
        firstSpeculativeSequence = Long.MAX_VALUE;
    }

    /** Returns whether {@link #removeChangesAfter} may still remove the change {@code sequence}. */
    boolean isSpeculative(long sequence) {
        return sequence >= firstSpeculativeSequence;
    }

    /** Removes the changes after {@code timestamp}, newest first. Later changes get their sequences again. Evicted ones do not return. */
    void removeChangesAfter(long timestamp, RemovalListener removalListener) {
        while (isAfter(nextSequence - 1, timestamp)) {
            int slot = getSlot(--nextSequence);
            int tableId = (int) (slots[slot + IDENTITY] >>> Integer.SIZE);
            buckets.replaceNewest((int) slots[slot + IDENTITY] + tableId, slots[slot + PREVIOUS_IN_BUCKET]);
            dataEnd = slots[slot + DATA_POSITION];
            removalListener.recordRemoval(tableId, slots[slot + PREVIOUS_IN_TABLE]);
        }
        Arrays.fill(searchedTimestamps, Long.MIN_VALUE);
        evictedTimestamp = Long.MIN_VALUE;
    }

    long getOldestSequence() {
        return oldestSequence;
    }

    long getNewestSequence() {
        return nextSequence - 1;
    }

    /** Returns the lowest sequence from which on all changes are in the ring and later than {@code afterTimestamp}. */
    long findFirstSequenceAfter(long afterTimestamp) {
        int cacheIndex = (int) HashCommon.mix(afterTimestamp) & (SEARCH_CACHE_SIZE - 1);
        if (searchedTimestamps[cacheIndex] == afterTimestamp) {
            return Math.max(oldestSequence, foundSequences[cacheIndex]);
        }
        // Most reads are recent, so the search starts at the newest changes, which are in the processor's cache.
        long distance = 1;
        while (isAfter(nextSequence - distance, afterTimestamp)) {
            distance *= 2;
        }
        long sequence = nextSequence;
        for (distance /= 2; distance > 0; distance /= 2) {
            sequence -= isAfter(sequence - distance, afterTimestamp) ? distance : 0;
        }
        // Timestamps never decrease, so the result is final once a later change exists.
        if (sequence < nextSequence) {
            searchedTimestamps[cacheIndex] = afterTimestamp;
            foundSequences[cacheIndex] = sequence;
        }
        return sequence;
    }

    /**
     * Adds to {@code sequences} a table's changes from its {@code newestSequence} back to {@code minSequence}, which must be in the ring.
     *
     * <p>Each is charged to {@code scanBudget}.
     */
    void collectTableChanges(long minSequence, long newestSequence, WorkBudget scanBudget, LongArrayList sequences) {
        for (long sequence = newestSequence;
                sequence >= minSequence;
                sequence = slots[getSlot(sequence) + PREVIOUS_IN_TABLE]) {
            scanBudget.chargeSteps(FoldBudgets.STEPS_PER_CHANGE);
            sequences.add(sequence);
        }
    }

    /** The same for the changes whose key has {@code keyHash}. */
    void collectHashChanges(
            int tableId, int keyHash, long minSequence, WorkBudget scanBudget, LongArrayList sequences) {
        for (long sequence =
                        findHash(buckets.getNewest(keyHash + tableId, nextSequence), tableId, keyHash, minSequence);
                sequence != NONE;
                sequence = findHash(slots[getSlot(sequence) + PREVIOUS_IN_BUCKET], tableId, keyHash, minSequence)) {
            scanBudget.chargeSteps(FoldBudgets.STEPS_PER_CHANGE);
            sequences.add(sequence);
        }
    }

    int getKeyHash(long sequence) {
        return (int) slots[getSlot(sequence) + IDENTITY];
    }

    /** Returns whether a change from {@code minSequence} on, which must be in the ring, has a key with {@code keyHash}. */
    boolean containsHash(int tableId, int keyHash, long minSequence) {
        return findHash(buckets.getNewest(keyHash + tableId, nextSequence), tableId, keyHash, minSequence) != NONE;
    }

    /**
     * The same for any of the first {@code hashCount} of {@code keyHashes}, which it overwrites. It advances the searches of all buckets together, without a
     * branch that depends on a loaded value, so that the processor overlaps their cache misses.
     */
    boolean containsAnyHash(int tableId, int[] keyHashes, int hashCount, long minSequence) {
        long[] sequences = new long[hashCount];
        for (int index = 0; index < hashCount; index++) {
            sequences[index] = buckets.getNewest(keyHashes[index] + tableId, nextSequence);
        }
        boolean isFound = false;
        for (int count = hashCount; count > 0 && !isFound; ) {
            int remainingCount = 0;
            for (int index = 0; index < count; index++) {
                long sequence = sequences[index];
                sequences[remainingCount] = sequence;
                keyHashes[remainingCount] = keyHashes[index];
                remainingCount += (int) ((minSequence - 1 - sequence) >>> (Long.SIZE - 1));
            }
            count = remainingCount;
            for (int index = 0; index < count; index++) {
                int slot = getSlot(sequences[index]);
                isFound |= slots[slot + IDENTITY] == ChangeCursor.combineIdentity(tableId, keyHashes[index]);
                sequences[index] = slots[slot + PREVIOUS_IN_BUCKET];
            }
        }
        return isFound;
    }

    /** Returns the newest change of {@code key} from {@code minSequence} on, which must be in the ring, or {@link #NONE}. */
    long findNewest(int tableId, Bytes key, long minSequence) {
        return findKey(buckets.getNewest(key.hashCode() + tableId, nextSequence), tableId, key, minSequence);
    }

    /** Returns the net change of {@code key} from {@code minSequence} on, which must be in the ring, or null. */
    @Nullable
    RowChange findChange(int tableId, Bytes key, long minSequence) {
        long newest = findNewest(tableId, key, minSequence);
        if (newest == NONE) {
            return null;
        }
        long oldest = newest;
        for (long sequence = newest;
                sequence != NONE;
                sequence = findKey(slots[getSlot(oldest) + PREVIOUS_IN_BUCKET], tableId, key, minSequence)) {
            oldest = findOldestInRun(sequence, minSequence);
        }
        return new RowChange(
                key, getChange(oldest).readOldRow(), getChange(newest).readNewRow());
    }

    /** Returns a view of a change, which is valid until the next one is appended. */
    EncodedChange getChange(long sequence) {
        return new EncodedChange(data, (int) slots[getSlot(sequence) + DATA_POSITION]);
    }

    int getSlotCount() {
        return slotMask + 1;
    }

    /** Returns whether the ring holds the change {@code sequence}, and its timestamp is after {@code afterTimestamp}. */
    boolean isAfter(long sequence, long afterTimestamp) {
        return sequence >= oldestSequence && slots[getSlot(sequence) + TIMESTAMP] > afterTimestamp;
    }

    /** Returns the index in {@link #slots} of the first field of a change. */
    private int getSlot(long sequence) {
        return ((int) sequence & slotMask) * SLOT_LENGTH;
    }

    /** Evicts changes until there is a free slot and {@code length} contiguous bytes, assigns both and returns the slot. */
    private int fillSlot(int tableId, int keyHash, long timestamp, int length) {
        long position = length <= data.length - (int) dataEnd ? dataEnd : (dataEnd & -LAP) + LAP;
        dataEnd = position + length;
        while (oldestSequence < nextSequence) {
            int oldestSlot = getSlot(oldestSequence);
            if (nextSequence - oldestSequence <= slotMask && dataEnd - slots[oldestSlot + DATA_POSITION] <= LAP) {
                break;
            }
            int oldestTableId = (int) (slots[oldestSlot + IDENTITY] >>> Integer.SIZE);
            if (oldestTableId != evictedTableId || slots[oldestSlot + TIMESTAMP] != evictedTimestamp) {
                evictedTableId = oldestTableId;
                evictedTimestamp = slots[oldestSlot + TIMESTAMP];
                listener.recordEviction(evictedTableId, evictedTimestamp);
            }
            oldestSequence++;
        }
        int slot = getSlot(nextSequence);
        slots[slot + TIMESTAMP] = timestamp;
        slots[slot + IDENTITY] = ChangeCursor.combineIdentity(tableId, keyHash);
        slots[slot + DATA_POSITION] = position;
        slots[slot + PREVIOUS_IN_BUCKET] = buckets.replaceNewest(keyHash + tableId, nextSequence);
        return slot;
    }

    private void linkRun(int slot) {
        long previous = slots[slot + PREVIOUS_IN_BUCKET];
        boolean continuesRun = previous >= Math.max(oldestSequence, nextSequence - MAX_RUN_GAP)
                && slots[getSlot(previous) + IDENTITY] == slots[slot + IDENTITY]
                && getChange(previous).hasSameKey(getChange(nextSequence));
        long previousPosition = continuesRun ? slots[getSlot(previous) + RUN_POSITION] : 0;
        slots[slot + RUN_POSITION] = continuesRun ? previousPosition % SHORTCUT_SPACING + 1 : 0;
        if (continuesRun) {
            slots[slot + SHORTCUT] =
                    previousPosition % SHORTCUT_SPACING == 0 ? previous : slots[getSlot(previous) + SHORTCUT];
        }
    }

    private long findOldestInRun(long newest, long minSequence) {
        long sequence = newest;
        for (int slot = getSlot(sequence);
                slots[slot + RUN_POSITION] > 0 && slots[slot + PREVIOUS_IN_BUCKET] >= minSequence;
                slot = getSlot(sequence)) {
            sequence =
                    slots[slot + SHORTCUT] >= minSequence ? slots[slot + SHORTCUT] : slots[slot + PREVIOUS_IN_BUCKET];
        }
        return sequence;
    }

    /** Searches a bucket backward from {@code startSequence}, inclusive. */
    private long findKey(long startSequence, int tableId, Bytes key, long minSequence) {
        long sequence = findHash(startSequence, tableId, key.hashCode(), minSequence);
        while (sequence != NONE && !getChange(sequence).hasKey(key)) {
            sequence = findHash(slots[getSlot(sequence) + PREVIOUS_IN_BUCKET], tableId, key.hashCode(), minSequence);
        }
        return sequence;
    }

    private long findHash(long startSequence, int tableId, int keyHash, long minSequence) {
        long identity = ChangeCursor.combineIdentity(tableId, keyHash);
        for (long sequence = startSequence;
                sequence >= minSequence;
                sequence = slots[getSlot(sequence) + PREVIOUS_IN_BUCKET]) {
            if (slots[getSlot(sequence) + IDENTITY] == identity) {
                return sequence;
            }
        }
        return NONE;
    }
}
