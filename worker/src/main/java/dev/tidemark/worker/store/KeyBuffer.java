package dev.tidemark.worker.store;

import java.util.Arrays;

/** A reusable copy of a cursor's key, which stays valid when the cursor moves. Not thread-safe. */
final class KeyBuffer {
    byte[] array = new byte[32];
    int length;

    void copyFrom(Cursor cursor) {
        length = cursor.keyLength;
        array = Keys.ensureCapacity(array, length);
        System.arraycopy(cursor.key, 0, array, 0, length);
    }

    boolean matchesKey(Cursor cursor) {
        return length == cursor.keyLength && Keys.compare(array, length, cursor.key, length) == 0;
    }

    byte[] toByteArray() {
        return Arrays.copyOf(array, length);
    }
}
