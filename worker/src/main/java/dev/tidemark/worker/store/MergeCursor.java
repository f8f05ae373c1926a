package dev.tidemark.worker.store;

import java.util.List;

/**
 * Interleaves cursors by key. For equal keys it returns all entries of an earlier input before those of a later one. Only
 * the current input holds a large key whole.
 */
final class MergeCursor extends Cursor {
    private final Cursor[] inputs;
    /** The indexes of the inputs that have an entry, sorted by that entry. Inputs are few, so this beats a heap. */
    private final int[] order;

    private final boolean skipsEqualKeys;
    private int activeCount;

    /** Whether the first input is known to have a smaller key than the second. */
    private boolean isFirstKeyUnique;

    MergeCursor(List<Cursor> inputs) {
        this(inputs, false);
    }

    /** With {@code skipsEqualKeys}, only the earliest input with a key supplies it. No input may then repeat a key. */
    MergeCursor(List<Cursor> inputs, boolean skipsEqualKeys) {
        this.skipsEqualKeys = skipsEqualKeys;
        this.inputs = inputs.toArray(Cursor[]::new);
        this.order = new int[this.inputs.length];
    }

    /** Returns the index of the input that supplied the current entry. */
    int getInputIndex() {
        return order[0];
    }

    @Override
    boolean seek(byte[] targetKey, int targetLength, long targetTimestamp) {
        activeCount = 0;
        for (int index = 0; index < inputs.length; index++) {
            inputs[index].restoreKey();
            if (inputs[index].seek(targetKey, targetLength, skipsEqualKeys ? Long.MAX_VALUE : targetTimestamp)) {
                System.arraycopy(order, 0, order, 1, activeCount++);
                order[0] = index;
                repositionInput(0);
            } else {
                inputs[index].releaseKey();
            }
        }
        return loadEntry();
    }

    @Override
    public boolean next() {
        while (skipsEqualKeys
                && !isFirstKeyUnique
                && activeCount > 1
                && compareKeys(inputs[order[0]], inputs[order[1]]) == 0) {
            inputs[order[1]].restoreKey();
            advanceInput(1);
        }
        advanceInput(0);
        return loadEntry();
    }

    private void advanceInput(int position) {
        if (inputs[order[position]].next()) {
            repositionInput(position);
        } else {
            inputs[order[position]].releaseKey();
            System.arraycopy(order, position + 1, order, position, --activeCount - position);
            isFirstKeyUnique = false;
        }
    }

    private void repositionInput(int startPosition) {
        int movedIndex = order[startPosition];
        Cursor moved = inputs[movedIndex];
        int position = startPosition;
        isFirstKeyUnique = false;
        while (position + 1 < activeCount) {
            int otherIndex = order[position + 1];
            int comparison = compareKeys(moved, inputs[otherIndex]);
            if (comparison < 0 || (comparison == 0 && movedIndex < otherIndex)) {
                isFirstKeyUnique = position == 0 && comparison < 0;
                break;
            }
            order[position++] = otherIndex;
        }
        order[position] = movedIndex;
        if (moved.keyLength > RETAINED_KEY_BYTES) {
            moved.releaseKey();
        }
    }

    /** The key of {@code other} may be released. */
    private static int compareKeys(Cursor moved, Cursor other) {
        if (other.keyLength <= RETAINED_KEY_BYTES) {
            return Keys.compare(moved.key, moved.keyLength, other.key, other.keyLength);
        }
        int comparison =
                Keys.compare(moved.key, Math.min(moved.keyLength, RETAINED_KEY_BYTES), other.key, RETAINED_KEY_BYTES);
        if (comparison == 0) {
            other.restoreKey();
            comparison = Keys.compare(moved.key, moved.keyLength, other.key, other.keyLength);
            other.releaseKey();
        }
        return comparison;
    }

    private boolean loadEntry() {
        if (activeCount == 0) {
            return false;
        }
        Cursor first = inputs[order[0]];
        if (first.keyLength > RETAINED_KEY_BYTES) {
            first.restoreKey();
        }
        setEntry(first);
        return true;
    }
}
