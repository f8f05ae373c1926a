package dev.tidemark.worker.store;

import dev.tidemark.core.ByteReader;
import java.util.Arrays;

/** Returns the sum of delta runs as entries with one timestamp, and omits the keys whose deltas cancel. */
final class DeltaCursor extends Cursor {
    private final Cursor sums;
    private final long commitTimestamp;
    private final boolean resolvesDiffLists;

    /** With {@code resolvesDiffLists}, a value is the insertion in the key's {@link DiffList}, or else a tombstone. */
    DeltaCursor(Cursor deltas, ValueKind kind, long commitTimestamp, boolean resolvesDiffLists) {
        this.sums = new FoldingCursor(deltas, kind::addDeltas);
        this.commitTimestamp = commitTimestamp;
        this.resolvesDiffLists = resolvesDiffLists;
    }

    @Override
    boolean seek(byte[] targetKey, int targetLength, long targetTimestamp) {
        boolean found = sums.seek(targetKey, targetLength, targetTimestamp) && skipCancelledKeys();
        return found && (compareEntry(targetKey, targetLength, targetTimestamp) >= 0 || next());
    }

    @Override
    public boolean next() {
        return sums.next() && skipCancelledKeys();
    }

    private boolean skipCancelledKeys() {
        while (sums.isTombstone()) {
            if (!sums.next()) {
                return false;
            }
        }
        setEntry(sums);
        timestamp = commitTimestamp;
        if (resolvesDiffLists) {
            resolveDiffList();
        }
        return true;
    }

    /** An invalid stage may insert several values for one key. The greatest wins, so that all replicas stay equal. */
    private void resolveDiffList() {
        ByteReader list = readValue();
        int listOffset = valueOffset - list.getPosition();
        valueLength = TOMBSTONE;
        while (list.hasRemaining()) {
            long diff = list.readSigned();
            int length = list.readCount();
            int offset = list.skip(length);
            int start = listOffset + offset;
            if (diff > 0
                    && (isTombstone()
                            || Arrays.compareUnsigned(
                                            value, start, start + length, value, valueOffset, valueOffset + valueLength)
                                    > 0)) {
                valueOffset = start;
                valueLength = length;
            }
        }
    }
}
