package dev.tidemark.worker.store;

/** Moves with its input, and derives each of its entries from the current entry of that input. */
abstract class AdapterCursor extends Cursor {
    final Cursor input;

    AdapterCursor(Cursor input) {
        this.input = input;
    }

    /** Sets the entry of this cursor from that of {@link #input}, or returns false to end the iteration there. */
    abstract boolean loadEntry();

    @Override
    boolean seek(byte[] targetKey, int targetLength, long targetTimestamp) {
        return input.seek(targetKey, targetLength, targetTimestamp) && loadEntry();
    }

    @Override
    public final boolean next() {
        return input.next() && loadEntry();
    }
}
