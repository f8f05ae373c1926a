package dev.tidemark.worker.store;

import java.nio.ByteBuffer;
import java.util.Arrays;

/** Prefixes each key of its input with the one timestamp that they share, as the keys of a time-ordered keyspace are. */
final class TimeOrderedCursor extends AdapterCursor {
    private final long prefix;

    TimeOrderedCursor(Cursor input, long prefix) {
        super(input);
        this.prefix = prefix;
        this.key = ByteBuffer.allocate(Long.BYTES).putLong(prefix).array();
    }

    @Override
    boolean seek(byte[] targetKey, int targetLength, long targetTimestamp) {
        int comparison = Long.compareUnsigned(Keys.getPrefix(targetKey, 0, targetLength), prefix);
        byte[] suffix = comparison == 0 && targetLength > Long.BYTES
                ? Arrays.copyOfRange(targetKey, Long.BYTES, targetLength)
                : NO_BYTES;
        return comparison <= 0 && super.seek(suffix, suffix.length, targetTimestamp);
    }

    @Override
    boolean loadEntry() {
        byte[] prefixedKey = Keys.ensureCapacity(key, Long.BYTES + input.keyLength);
        System.arraycopy(input.key, 0, prefixedKey, Long.BYTES, input.keyLength);
        setEntry(input);
        key = prefixedKey;
        keyLength += Long.BYTES;
        return true;
    }
}
