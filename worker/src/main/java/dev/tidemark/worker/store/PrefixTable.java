package dev.tidemark.worker.store;

import dev.tidemark.core.KeyCodec;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;

/**
 * Maps each {@link ScanPrefix} to the chain of the keys of a {@link VersionBuffer} that have it. Prefixes with equal 32-bit hashes share
 * a chain. One thread writes, and any reads.
 */
final class PrefixTable {
    /** The key index that ends a chain. */
    static final int NONE = -1;

    /** A longer chain is not worth sorting for each scan. */
    static final int MAX_SHORT_CHAIN_LENGTH = 16;

    private static final VarHandle SLOTS = MethodHandles.arrayElementVarHandle(long[].class);
    private static final int MIN_SLOT_COUNT = 4;

    /** Each slot is 0, or 32 bits of a hash followed by one more than the last key index of its chain. At most half are in use. */
    private volatile long[] slots = new long[MIN_SLOT_COUNT];

    /** For each key index, the previous one of its chain and the length of the chain up to it. It is replaced by larger copies. */
    private volatile int[] links = new int[2];

    private volatile boolean hasLongChain;
    private int prefixCount;

    /** Adds the new {@code key}, whose first version is already published. */
    void addKey(byte[] key, int keyLength, int keyIndex) {
        int prefixLength = KeyCodec.measurePrefix(key, keyLength);
        if (prefixLength == 0) {
            return;
        }
        if (prefixCount >= slots.length / 2) {
            growSlots();
        }
        if (2 * keyIndex >= links.length) {
            links = Arrays.copyOf(links, 4 * keyIndex);
        }
        int hash = (int) Keys.getHash(key, prefixLength);
        int slotIndex = findSlotIndex(slots, hash);
        int previousIndex = getKeyIndex(slots[slotIndex]);
        int length = previousIndex == NONE ? 1 : getChainLength(previousIndex) + 1;
        prefixCount += previousIndex == NONE ? 1 : 0;
        links[2 * keyIndex] = previousIndex;
        links[2 * keyIndex + 1] = length;
        if (length == MAX_SHORT_CHAIN_LENGTH + 1) {
            hasLongChain = true;
        }
        SLOTS.setRelease(slots, slotIndex, (long) hash << Integer.SIZE | (keyIndex + 1));
    }

    /** Returns the index of the last key with {@code prefix}, or {@link #NONE}. */
    int findLastKeyIndex(ScanPrefix prefix) {
        long[] array = slots;
        int hash = (int) prefix.hash();
        long slot = (long) SLOTS.getAcquire(array, findSlotIndex(array, hash));
        // The writer may have given an empty slot to another prefix since the search.
        return getHash(slot) == hash ? getKeyIndex(slot) : NONE;
    }

    int getPreviousKeyIndex(int keyIndex) {
        return links[2 * keyIndex];
    }

    /** Returns the number of keys in the chain that ends with {@code keyIndex}. */
    int getChainLength(int keyIndex) {
        return links[2 * keyIndex + 1];
    }

    boolean hasLongChain() {
        return hasLongChain;
    }

    long getByteCount() {
        return (long) slots.length * Long.BYTES + (long) links.length * Integer.BYTES;
    }

    private void growSlots() {
        long[] larger = new long[2 * slots.length];
        for (long slot : slots) {
            if (slot != 0) {
                larger[findSlotIndex(larger, getHash(slot))] = slot;
            }
        }
        slots = larger;
    }

    /** Returns the index of the slot that has {@code hash}, or of the empty one that would get it. */
    private static int findSlotIndex(long[] array, int hash) {
        int mask = array.length - 1;
        for (int index = hash & mask; ; index = (index + 1) & mask) {
            long slot = (long) SLOTS.getAcquire(array, index);
            if (slot == 0 || getHash(slot) == hash) {
                return index;
            }
        }
    }

    private static int getHash(long slot) {
        return (int) (slot >>> Integer.SIZE);
    }

    private static int getKeyIndex(long slot) {
        return (int) slot - 1;
    }
}
