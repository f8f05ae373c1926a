package dev.tidemark.worker.store;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.function.IntPredicate;

/** Maps key hashes to the non-zero nodes of a {@link Memtable}, by linear probing. One thread writes, and any reads. */
final class NodeHashTable {
    private static final VarHandle SLOTS = MethodHandles.arrayElementVarHandle(long[].class);

    /** Each slot is 0, or 32 bits of a hash followed by a node. At most half are in use. */
    private volatile long[] slots = new long[4];

    private int nodeCount;

    void add(long keyHash, int node) {
        if (++nodeCount > slots.length / 2) {
            long[] larger = new long[2 * slots.length];
            for (long slot : slots) {
                if (slot != 0) {
                    insertSlot(larger, slot);
                }
            }
            slots = larger;
        }
        insertSlot(slots, keyHash << Integer.SIZE | node);
    }

    /** Returns the node with {@code keyHash} that satisfies {@code holdsKey}, or 0. */
    int find(long keyHash, IntPredicate holdsKey) {
        long[] array = slots;
        int mask = array.length - 1;
        for (int index = (int) keyHash & mask; ; index = (index + 1) & mask) {
            long slot = (long) SLOTS.getAcquire(array, index);
            if (slot == 0 || ((int) (slot >>> Integer.SIZE) == (int) keyHash && holdsKey.test((int) slot))) {
                return (int) slot;
            }
        }
    }

    long getByteCount() {
        return (long) slots.length * Long.BYTES;
    }

    private static void insertSlot(long[] array, long slot) {
        int mask = array.length - 1;
        int index = (int) (slot >>> Integer.SIZE) & mask;
        while (array[index] != 0) {
            index = (index + 1) & mask;
        }
        SLOTS.setRelease(array, index, slot);
    }
}
