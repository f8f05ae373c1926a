package dev.tidemark.worker.store;

import dev.tidemark.core.ByteReader;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Returns the sum of delta runs as entries with one timestamp, and omits the keys whose deltas cancel. */
final class DeltaCursor extends Cursor {
    /** Skipping this many keys takes about as long as a look-up. */
    static final int MAX_SKIPPED_KEY_COUNT = 32;

    private final Cursor sums;
    private final long commitTimestamp;
    private final boolean resolvesDiffLists;
    private final @Nullable UnchangedValues unchangedValues;

    /** Returns the value of an entry that leaves {@code key} as the older layers have it, or null for a tombstone. */
    interface UnchangedValues {
        byte @Nullable [] findValue(byte[] key);
    }

    /** With {@code resolvesDiffLists}, a value is the insertion in the key's {@link DiffList}, or else a tombstone. */
    DeltaCursor(Cursor deltas, ValueKind kind, long commitTimestamp, boolean resolvesDiffLists) {
        this(deltas, kind, commitTimestamp, resolvesDiffLists, null);
    }

    /**
     * With {@code unchangedValues}, a move ends after {@link #MAX_SKIPPED_KEY_COUNT} omitted keys, at an entry that changes nothing. Whole
     * runs can cancel, as in an index that an UPDATE leaves as it is, and a reader of one key must not pass over the rest of them.
     */
    DeltaCursor(
            Cursor deltas,
            ValueKind kind,
            long commitTimestamp,
            boolean resolvesDiffLists,
            @Nullable UnchangedValues unchangedValues) {
        this.unchangedValues = unchangedValues;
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
        for (int skippedCount = 0; sums.isTombstone(); skippedCount++) {
            if (unchangedValues != null && skippedCount == MAX_SKIPPED_KEY_COUNT) {
                setEntry(sums);
                timestamp = commitTimestamp;
                setValue(unchangedValues.findValue(copyKey()));
                return true;
            }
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
