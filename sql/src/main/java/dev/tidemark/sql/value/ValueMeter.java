package dev.tidemark.sql.value;

import dev.tidemark.core.Row;
import dev.tidemark.core.WorkBudget;
import dev.tidemark.core.memory.MemoryContext;
import dev.tidemark.core.memory.MemoryPool;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Counts the values that one thread holds while it evaluates an expression in its {@linkplain MemoryContext#getCurrent current
 * memory context}, before they are allocated. An evaluation therefore waits for memory, or ends in an
 * {@linkplain dev.tidemark.core.SqlException#createAbort abort}. Small values are not counted: their evaluation never blocks, so
 * there is at most one for each platform thread.
 */
public final class ValueMeter {
    /** The size from which values are counted. */
    public static final long LARGE_BYTES = MemoryPool.SMALL_BYTES;

    /** Functions need not announce a smaller allocation. */
    private static final int MIN_RESERVED_BYTES = 16 << 10;

    /** A shared thread gives up before it computes a large value. */
    private static final int BYTES_PER_STEP = 8;

    /** A builder takes up to twice the size of its value, and is then copied. */
    private static final int TEMPORARY_COPY_COUNT = 2;

    /** The heap of one element of an array or of a parsed JSON document, besides its characters. */
    private static final int ELEMENT_BYTES = 64;

    private static final ThreadLocal<ValueMeter> CURRENT = ThreadLocal.withInitial(ValueMeter::new);

    private int depth;

    /** The operands that the open evaluations have computed. */
    private long heldBytes;

    /** The size of the values that the memory context has room for, and what it counts for them with their temporary copies. */
    private long admittedBytes;

    private long acquiredBytes;

    private long announcedBytes;

    private ValueMeter() {}

    /** Returns the meter of the calling thread. */
    public static ValueMeter getCurrent() {
        return CURRENT.get();
    }

    /** Returns the sum of the large allocations that functions have announced on this thread, including those that are freed. */
    public long getAnnouncedBytes() {
        return announcedBytes;
    }

    /** Returns the result of {@code function}, which counts until the evaluation that encloses this one ends. */
    public static <A, B, R extends @Nullable Object> R evaluate(BiFunction<A, B, R> function, A first, B second) {
        ValueMeter meter = CURRENT.get();
        long outerBytes = meter.heldBytes;
        meter.depth++;
        try {
            R value = function.apply(first, second);
            meter.heldBytes = outerBytes + Row.estimateValueBytes(value);
            if (meter.depth > 1) {
                meter.admitBytes(meter.heldBytes);
            }
            return value;
        } finally {
            if (--meter.depth == 0) {
                meter.releaseBytes();
            }
        }
    }

    /** Announces that the current function is about to allocate a value of {@code byteCount} bytes, or has grown one to that. */
    public static void reserveBytes(long byteCount) {
        if (byteCount >= MIN_RESERVED_BYTES) {
            WorkBudget.chargeActive(byteCount / BYTES_PER_STEP);
            ValueMeter meter = CURRENT.get();
            meter.announcedBytes += byteCount;
            meter.admitBytes(meter.heldBytes + byteCount);
            if (meter.depth == 0) {
                meter.releaseBytes();
            }
        }
    }

    /** As {@link #reserveBytes}, for {@code elementCount} separate objects with {@code characterCount} characters in all. */
    public static void reserveElements(long elementCount, long characterCount) {
        reserveBytes(elementCount * ELEMENT_BYTES + characterCount);
    }

    /** Rounds up, so that a value that grows element by element seldom reaches the pool. */
    private void admitBytes(long byteCount) {
        if (byteCount >= LARGE_BYTES && byteCount > admittedBytes) {
            long valueBytes = Math.ceilDiv(byteCount, LARGE_BYTES) * LARGE_BYTES;
            long missingBytes = Math.max(0, valueBytes - acquiredBytes);
            long spareBytes = (1 + TEMPORARY_COPY_COUNT) * valueBytes - acquiredBytes - missingBytes;
            acquiredBytes += MemoryContext.getCurrent().acquireBytes(missingBytes, spareBytes);
            admittedBytes = valueBytes;
        }
    }

    private void releaseBytes() {
        heldBytes = 0;
        if (admittedBytes != 0) {
            MemoryContext.getCurrent().addBytes(-acquiredBytes);
            acquiredBytes = 0;
            admittedBytes = 0;
        }
    }
}
