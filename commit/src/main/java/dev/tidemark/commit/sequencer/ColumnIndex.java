package dev.tidemark.commit.sequencer;

import dev.tidemark.commit.change.TooLargeException;
import dev.tidemark.commit.format.EncodedChange;
import dev.tidemark.core.ByteWriter;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.WorkBudget;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.objects.Object2IntLinkedOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2IntMap;
import java.util.Arrays;
import java.util.List;
import java.util.Set;

/**
 * Finds the recent changes of one table by the hash of some columns, so that an equality read does not scan them all.
 *
 * <p>Reads fill it on demand, with the changes since their timestamp. Each change is thus decoded once however many reads
 * follow, and not at all if none does. Like {@link ChangeRing}, it links entries backward in time.
 */
final class ColumnIndex {
    private static final int BATCH_SIZE = 64;
    private static final int MAX_GAP = 4_096;

    private final ChangeRing ring;
    private final int slotMask;
    private final long[] sequences;
    private final int[] hashes;
    private final long[] previousInBucket;
    private final BucketHeads buckets;
    private final ByteWriter keys = new ByteWriter(64);
    private final long[] batchSequences = new long[BATCH_SIZE];
    private final int[] batchHashes = new int[BATCH_SIZE];
    private int[] columns = {};
    private long oldestEntry = 1;
    private long nextEntry = 1;

    /** The index holds the table's changes from this sequence to {@link #lastSequence}, both inclusive. */
    private long firstSequence = Long.MAX_VALUE;

    private long lastSequence = ChangeRing.NONE;

    /** The changes from this sequence on were too many for the index, or for a budget of {@link #excessSteps}. */
    private long excessSequence = ChangeRing.NONE;

    private long excessSteps;

    /** {@code slotCount} must be a power of two. A change takes a second slot if it alters the indexed columns. */
    ColumnIndex(ChangeRing ring, int slotCount) {
        this.ring = ring;
        slotMask = slotCount - 1;
        sequences = new long[slotCount];
        hashes = new int[slotCount];
        previousInBucket = new long[slotCount];
        buckets = BucketHeads.createForSlots(slotCount);
    }

    /** Empties the index, and makes it an index of {@code newColumns}. */
    void reset(List<Integer> newColumns) {
        columns = newColumns.stream().mapToInt(Integer::intValue).toArray();
        firstSequence = Long.MAX_VALUE;
        excessSequence = ChangeRing.NONE;
    }

    /**
     * Makes the index hold the table's changes from {@code minSequence} to {@code newestSequence}.
     *
     * @throws TooLargeException if they do not fit
     */
    void indexChanges(long minSequence, long newestSequence, WorkBudget scanBudget) {
        // Filling a short gap keeps the older entries, which requests that have waited longer need.
        if (firstSequence <= lastSequence + 1
                && minSequence - lastSequence <= MAX_GAP
                && lastSequence + 1 >= ring.getOldestSequence()) {
            addNewChanges(newestSequence, scanBudget);
        } else {
            restartAt(ring.getNewestSequence() + 1);
        }
        if (firstSequence > minSequence) {
            rebuildFrom(minSequence, newestSequence, scanBudget);
        }
    }

    /** Afterwards the index is up to date, even if it is empty because this has failed. No later call repeats the work. */
    private void addNewChanges(long newestSequence, WorkBudget scanBudget) {
        try {
            LongArrayList added = new LongArrayList();
            ring.collectTableChanges(lastSequence + 1, newestSequence, scanBudget, added);
            addChanges(added);
            lastSequence = ring.getNewestSequence();
        } catch (RuntimeException | StackOverflowError e) {
            // An index that lacks some of the changes would hide conflicts.
            restartAt(ring.getNewestSequence() + 1);
            throw e;
        }
    }

    private void rebuildFrom(long minSequence, long newestSequence, WorkBudget scanBudget) {
        long budgetSteps = scanBudget.getRemainingSteps();
        if (minSequence <= excessSequence && budgetSteps <= excessSteps) {
            // Finding this out again would cost each late request as much as thousands of others, and make more of them
            // late.
            throw new TooLargeException();
        }
        LongArrayList added = new LongArrayList();
        try {
            ring.collectTableChanges(minSequence, newestSequence, scanBudget, added);
        } catch (WorkBudget.ExhaustedException e) {
            recordExcess(added.isEmpty() ? newestSequence : added.topLong() - 1, budgetSteps);
            throw e;
        }
        restartAt(minSequence);
        try {
            addChanges(added);
        } catch (RuntimeException | StackOverflowError e) {
            restartAt(ring.getNewestSequence() + 1);
            throw e;
        }
        if (firstSequence > minSequence) {
            recordExcess(firstSequence - 1, Long.MAX_VALUE);
            throw new TooLargeException();
        }
    }

    /** Empties the index. The caller must add the changes from {@code sequence} on. */
    private void restartAt(long sequence) {
        oldestEntry = nextEntry;
        firstSequence = sequence;
        lastSequence = ring.getNewestSequence();
    }

    private void recordExcess(long sequence, long budgetSteps) {
        excessSequence = sequence;
        excessSteps = budgetSteps;
    }

    /** Removes the entries of the changes that the ring has just removed. */
    void removeMissingChanges() {
        lastSequence = Math.min(lastSequence, ring.getNewestSequence());
        excessSequence = ChangeRing.NONE;
        while (isAtOrAfter(nextEntry - 1, ring.getNewestSequence() + 1)) {
            int slot = getSlot(--nextEntry);
            buckets.replaceNewest(hashes[slot], previousInBucket[slot]);
        }
    }

    /** {@code added} holds the sequences of the changes, newest first. */
    private void addChanges(LongArrayList added) {
        // Hashing comes first, so that the cache misses of consecutive buckets overlap.
        int count = 0;
        for (int index = added.size() - 1; index >= 0; index--) {
            count = hashChange(added.getLong(index), count);
            if (index == 0 || count + 2 > BATCH_SIZE) {
                for (int batchIndex = 0; batchIndex < count; batchIndex++) {
                    addEntry(batchSequences[batchIndex], batchHashes[batchIndex]);
                }
                count = 0;
            }
        }
    }

    /** Returns whether a change from {@code minSequence} on has a key with {@code hash} before or after it. */
    boolean containsHash(int hash, long minSequence) {
        for (long entry = buckets.getNewest(hash, nextEntry);
                isAtOrAfter(entry, minSequence);
                entry = previousInBucket[getSlot(entry)]) {
            if (hashes[getSlot(entry)] == hash) {
                return true;
            }
        }
        return false;
    }

    /**
     * Returns the primary keys of the changes from {@code minSequence} on that have one of {@code keyHashes}.
     *
     * <p>An entry that has a newer one with its hash and its primary key adds nothing to any search, and is unlinked unless that one is speculative. A search
     * therefore costs the rows that changed, and not the number of their changes.
     */
    Set<Bytes> findPrimaryKeys(int[] keyHashes, long minSequence, WorkBudget scanBudget) {
        Object2IntMap<Bytes> searchesByKey = new Object2IntLinkedOpenHashMap<>();
        int searchNumber = 0;
        for (int hash : keyHashes) {
            searchNumber++;
            int newerSlot = -1;
            for (long entry = buckets.getNewest(hash, nextEntry);
                    isAtOrAfter(entry, minSequence);
                    entry = previousInBucket[getSlot(entry)]) {
                int slot = getSlot(entry);
                if (hashes[slot] != hash) {
                    newerSlot = slot;
                } else if (searchesByKey.put(
                                ring.getChange(sequences[slot]).readKey(),
                                ring.isSpeculative(sequences[slot]) ? 0 : searchNumber)
                        == searchNumber) {
                    previousInBucket[newerSlot] = previousInBucket[slot];
                } else {
                    scanBudget.chargeSteps(FoldBudgets.STEPS_PER_CHANGE);
                    newerSlot = slot;
                }
            }
        }
        return searchesByKey.keySet();
    }

    private boolean isAtOrAfter(long entry, long minSequence) {
        return entry >= oldestEntry && sequences[getSlot(entry)] >= minSequence;
    }

    /** Adds the entries of a change to the batch, which has {@code count}, and returns the new count. */
    private int hashChange(long sequence, int count) {
        int newCount = count;
        EncodedChange change = ring.getChange(sequence);
        keys.reset();
        boolean hasOldKey = change.writeOldKey(keys, columns);
        int oldEnd = keys.getLength();
        boolean hasNewKey = !change.keepsColumns(columns) && change.writeNewKey(keys, columns);
        byte[] array = keys.getArray();
        if (hasOldKey) {
            batchSequences[newCount] = sequence;
            batchHashes[newCount++] = Bytes.computeHash(array, 0, oldEnd);
        }
        if (hasNewKey && !(hasOldKey && Arrays.equals(array, 0, oldEnd, array, oldEnd, keys.getLength()))) {
            batchSequences[newCount] = sequence;
            batchHashes[newCount++] = Bytes.computeHash(array, oldEnd, keys.getLength() - oldEnd);
        }
        return newCount;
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
