package dev.tidemark.worker.store;

import dev.tidemark.core.ByteWriter;

/** Presents an entry that no layer stores to code that reads the current entry of a cursor. It cannot move. */
public final class SingleEntryCursor extends Cursor {
    /** The value stays in the array of {@code newValue}. */
    public void setEntry(byte[] newKey, long newTimestamp, ByteWriter newValue) {
        key = newKey;
        keyLength = newKey.length;
        timestamp = newTimestamp;
        value = newValue.getArray();
        valueLength = newValue.getLength();
    }

    @Override
    boolean seek(byte[] targetKey, int targetLength, long targetTimestamp) {
        throw new UnsupportedOperationException("a single entry cannot be searched");
    }

    @Override
    public boolean next() {
        return false;
    }
}
