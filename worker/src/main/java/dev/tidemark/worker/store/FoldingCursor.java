package dev.tidemark.worker.store;

import org.jspecify.annotations.Nullable;

/** Folds the adjacent entries of its input that have equal keys into one entry. Its timestamps are those of the first. */
final class FoldingCursor extends Cursor {
    /** Combines the values of one key, in the order of the input. Null stands for a tombstone. */
    @FunctionalInterface
    interface Fold {
        byte @Nullable [] apply(byte @Nullable [] first, byte @Nullable [] second);
    }

    private final Cursor input;
    private final Fold fold;
    private final KeyBuffer currentKey = new KeyBuffer();
    private byte[] firstValue = NO_BYTES;
    private boolean inputHasEntry;

    FoldingCursor(Cursor input, Fold fold) {
        this.input = input;
        this.fold = fold;
    }

    @Override
    boolean seek(byte[] targetKey, int targetLength, long targetTimestamp) {
        inputHasEntry = input.seek(targetKey, targetLength, Long.MAX_VALUE);
        return next();
    }

    @Override
    public boolean next() {
        if (!inputHasEntry) {
            return false;
        }
        copyInputEntry();
        inputHasEntry = input.next();
        while (inputHasEntry && currentKey.matchesKey(input)) {
            setValue(fold.apply(copyValue(), input.copyValue()));
            inputHasEntry = input.next();
        }
        return true;
    }

    private void copyInputEntry() {
        currentKey.copyFrom(input);
        setKey(currentKey);
        timestamp = input.timestamp;
        valueLength = input.valueLength;
        mappedBlock = input.mappedBlock;
        if (mappedBlock != null) {
            valueOffset = input.valueOffset;
            return;
        }
        if (valueLength > 0) {
            firstValue = Keys.ensureCapacity(firstValue, valueLength);
            System.arraycopy(input.value, input.valueOffset, firstValue, 0, valueLength);
        }
        value = firstValue;
        valueOffset = 0;
    }
}
