package dev.tidemark.worker.store;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;

/** Maps each key of a {@link VersionBuffer} to its newest version, by linear probing. One thread writes, and any reads. */
final class VersionHashTable {
    private static final VarHandle SLOTS = MethodHandles.arrayElementVarHandle(long[].class);
    private static final int MIN_SLOT_COUNT = 4;

    private final VersionBuffer versions;
    private final int expectedKeyCount;
    /** Each slot is 0, or 32 bits of a hash followed by a version. At most half are in use. */
    private volatile long[] slots = new long[MIN_SLOT_COUNT];

    private int keyCount;

    VersionHashTable(VersionBuffer versions, int expectedKeyCount) {
        this.versions = versions;
        this.expectedKeyCount = expectedKeyCount;
    }

    /** Returns the newest version of {@code key}, or {@link VersionBuffer#NONE}. */
    int findVersion(byte[] key, int keyLength, long keyHash) {
        long[] array = slots;
        int mask = array.length - 1;
        for (int index = (int) keyHash & mask; ; index = (index + 1) & mask) {
            long slot = (long) SLOTS.getAcquire(array, index);
            if (slot == 0 || (getHash(slot) == (int) keyHash && versions.compareKey((int) slot, key, keyLength) == 0)) {
                return (int) slot;
            }
        }
    }

    /** Makes {@code version} the successor of {@code previous}, the result of {@link #findVersion} for its key. */
    void replaceVersion(long keyHash, int previous, int version) {
        if (previous == VersionBuffer.NONE && ++keyCount > slots.length / 2) {
            growSlots();
        }
        replaceSlot(slots, previous, keyHash << Integer.SIZE | version);
    }

    /** Loads the slots of {@code keyHashes} and their versions in loops whose cache misses overlap. The result only keeps the loads. */
    long prefetchVersions(long[] keyHashes) {
        long[] array = slots;
        long[] firstSlots = new long[keyHashes.length];
        for (int index = 0; index < keyHashes.length; index++) {
            firstSlots[index] = array[(int) keyHashes[index] & (array.length - 1)];
        }
        long sum = 0;
        for (int index = 0; index < keyHashes.length; index++) {
            long slot = firstSlots[index];
            sum += slot != 0 && getHash(slot) == (int) keyHashes[index] ? versions.prefetchVersion((int) slot) : 0;
        }
        return sum;
    }

    long getByteCount() {
        return (long) slots.length * Long.BYTES;
    }

    private void growSlots() {
        long[] larger = new long[Math.max(2 * slots.length, 4 * Integer.highestOneBit(expectedKeyCount))];
        for (long slot : slots) {
            if (slot != 0) {
                replaceSlot(larger, VersionBuffer.NONE, slot);
            }
        }
        slots = larger;
    }

    private static void replaceSlot(long[] array, int previous, long slot) {
        int mask = array.length - 1;
        int index = getHash(slot) & mask;
        while ((int) array[index] != previous) {
            index = (index + 1) & mask;
        }
        SLOTS.setRelease(array, index, slot);
    }

    private static int getHash(long slot) {
        return (int) (slot >>> Integer.SIZE);
    }
}
