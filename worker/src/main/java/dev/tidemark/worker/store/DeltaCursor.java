package dev.tidemark.worker.store;

import com.google.common.base.Verify;
import dev.tidemark.core.ByteReader;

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

    private void resolveDiffList() {
        ByteReader list = readValue();
        int listOffset = valueOffset - list.getPosition();
        valueLength = TOMBSTONE;
        while (list.hasRemaining()) {
            long diff = list.readSigned();
            int length = list.readCount();
            int offset = list.skip(length);
            if (diff != -1) {
                Verify.verify(
                        diff == 1 && isTombstone(),
                        "the stage committed at %s has a diff of %s or two insertions for one key",
                        commitTimestamp,
                        diff);
                valueOffset = listOffset + offset;
                valueLength = length;
            }
        }
    }
}
