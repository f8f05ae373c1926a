package dev.tidemark.commit.sequencer;

import dev.tidemark.commit.change.TooLargeException;
import dev.tidemark.commit.format.EncodedChange;
import dev.tidemark.core.ByteWriter;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.WorkBudget;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongPredicate;

/**
 * Finds the recent changes of one table by the hash of some columns, so that an equality read does not scan them all.
 *
 * <p>Reads fill it on demand, with the changes since their timestamp. Each change is thus decoded once however many reads
 * follow, and not at all if none does. Like {@link ChangeRing}, it links entries backward in time and never removes them.
 */
final class ColumnIndex {
    private static final int SLOTS_PER_BUCKET = 4;

    private final ChangeRing ring;
    private final int slotMask;
    private final long[] sequences;
    private final int[] hashes;
    private final long[] previousInBucket;
    private final BucketHeads buckets;
    private final ByteWriter keys = new ByteWriter(64);
    private int[] columns = {};
    private long oldestEntry = 1;
    private long nextEntry = 1;

    /** The index holds the table's changes from this sequence to {@link #lastSequence}, both inclusive. */
    private long firstSequence = Long.MAX_VALUE;

    private long lastSequence = ChangeRing.NONE;

    /** {@code slotCount} must be a power of two. A change takes a second slot if it alters the indexed columns. */
    ColumnIndex(ChangeRing ring, int slotCount) {
        this.ring = ring;
        slotMask = slotCount - 1;
        sequences = new long[slotCount];
        hashes = new int[slotCount];
        previousInBucket = new long[slotCount];
        buckets = new BucketHeads(Math.ceilDiv(slotCount, SLOTS_PER_BUCKET));
    }

    /** Empties the index, and makes it an index of {@code newColumns}. */
    void reset(List<Integer> newColumns) {
        columns = newColumns.stream().mapToInt(Integer::intValue).toArray();
        firstSequence = Long.MAX_VALUE;
    }

    /**
     * Makes the index hold the table's changes from {@code minSequence} to {@code newestSequence}.
     *
     * @throws TooLargeException if they do not fit
     */
    void indexChanges(long minSequence, long newestSequence, WorkBudget scanBudget) {
        boolean continues = firstSequence <= minSequence && minSequence <= lastSequence + 1;
        LongArrayList added =
                ring.listTableChanges(continues ? lastSequence + 1 : minSequence, newestSequence, scanBudget);
        if (!continues) {
            oldestEntry = nextEntry;
            firstSequence = minSequence;
        }
        for (int index = added.size() - 1; index >= 0; index--) {
            addChange(added.getLong(index));
        }
        lastSequence = ring.getNewestSequence();
        if (firstSequence > minSequence) {
            throw new TooLargeException();
        }
    }

    /**
     * Passes {@code visitor} each change from {@code minSequence} on that has a key with {@code hash} before or after it,
     * until {@code visitor} returns true. Returns whether it did.
     */
    boolean findChange(int hash, long minSequence, LongPredicate visitor) {
        for (long entry = buckets.getNewest(hash, nextEntry);
                entry >= oldestEntry && sequences[getSlot(entry)] >= minSequence;
                entry = previousInBucket[getSlot(entry)]) {
            if (hashes[getSlot(entry)] == hash && visitor.test(sequences[getSlot(entry)])) {
                return true;
            }
        }
        return false;
    }

    private void addChange(long sequence) {
        EncodedChange change = ring.getChange(sequence);
        keys.reset();
        boolean hasOldKey = change.writeOldKey(keys, columns);
        int oldEnd = keys.getLength();
        boolean hasNewKey = change.writeNewKey(keys, columns);
        byte[] array = keys.getArray();
        if (hasOldKey) {
            addEntry(sequence, Bytes.computeHash(array, 0, oldEnd));
        }
        if (hasNewKey && !(hasOldKey && Arrays.equals(array, 0, oldEnd, array, oldEnd, keys.getLength()))) {
            addEntry(sequence, Bytes.computeHash(array, oldEnd, keys.getLength() - oldEnd));
        }
    }

    private void addEntry(long sequence, int hash) {
        int slot = getSlot(nextEntry);
        if (nextEntry - oldestEntry > slotMask) {
            firstSequence = sequences[slot] + 1;
            oldestEntry++;
        }
        sequences[slot] = sequence;
        hashes[slot] = hash;
        previousInBucket[slot] = buckets.replaceNewest(hash, nextEntry++);
    }

    private int getSlot(long entry) {
        return (int) entry & slotMask;
    }
}
