package dev.tidemark.commit.change;

/** Bounds the result rows that the outcome of one staged commit retains for a resubmission. Not thread-safe. */
public final class ResultBudget {
    private static final int MAX_HEAP_BYTES = 256 << 10;

    private long remainingBytes = MAX_HEAP_BYTES;

    /** Counts {@code heapBytes} if they fit, and returns whether they do. */
    boolean tryAdd(long heapBytes) {
        if (heapBytes > remainingBytes) {
            return false;
        }
        remainingBytes -= heapBytes;
        return true;
    }
}
