package dev.tidemark.worker.store;

import java.util.List;

/** Interleaves cursors by key. For equal keys it returns all entries of an earlier input before those of a later one. */
final class MergeCursor extends Cursor {
    private final Cursor[] inputs;
    /** The indexes of the inputs that have an entry, sorted by that entry. Inputs are few, so this beats a heap. */
    private final int[] order;

    private int activeCount;

    MergeCursor(List<Cursor> inputs) {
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
            if (inputs[index].seek(targetKey, targetLength, targetTimestamp)) {
                System.arraycopy(order, 0, order, 1, activeCount++);
                order[0] = index;
                repositionFirstInput();
            }
        }
        return loadEntry();
    }

    @Override
    public boolean next() {
        if (inputs[order[0]].next()) {
            repositionFirstInput();
        } else {
            System.arraycopy(order, 1, order, 0, --activeCount);
        }
        return loadEntry();
    }

    private void repositionFirstInput() {
        int movedIndex = order[0];
        Cursor moved = inputs[movedIndex];
        int position = 0;
        while (position + 1 < activeCount) {
            int otherIndex = order[position + 1];
            Cursor other = inputs[otherIndex];
            int comparison = Keys.compare(moved.key, moved.keyLength, other.key, other.keyLength);
            if (comparison < 0 || (comparison == 0 && movedIndex < otherIndex)) {
                break;
            }
            order[position++] = otherIndex;
        }
        order[position] = movedIndex;
    }

    private boolean loadEntry() {
        if (activeCount == 0) {
            return false;
        }
        setEntry(inputs[order[0]]);
        return true;
    }
}
