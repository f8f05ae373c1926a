package dev.tidemark.sql.value;

import dev.tidemark.core.Limits;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.WorkBudget;
import java.util.concurrent.Semaphore;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the memory of the values that one thread holds while it evaluates an expression. Past {@link Limits#MAX_EVALUATION_BYTES}
 * the evaluation fails, which depends only on its inputs, so all replicas agree. Below that, evaluations of large values run
 * a few at a time, so their sum stays bounded however many threads there are.
 */
public final class ValueMeter {
    /** Functions need not announce a smaller allocation. */
    private static final int MIN_RESERVED_BYTES = 16 << 10;

    /** A shared thread gives up before it computes a large value, and so before it would wait for a permit. */
    private static final int BYTES_PER_STEP = 8;

    /** A value is copied as text, into a line and as bytes. */
    private static final int ENCODING_COPY_COUNT = 3;

    private static final long LARGE_BYTES = 1 << 20;
    private static final long HUGE_BYTES = 16 << 20;

    /** The heap of one element of an array or of a parsed JSON document, besides its characters. */
    private static final int ELEMENT_BYTES = 64;

    /** Only virtual threads take these permits, because the pools of platform threads are small. */
    private static final Semaphore LARGE_PERMITS =
            new Semaphore(Runtime.getRuntime().availableProcessors(), true);

    /** Platform threads have a separate permit: one of them may be the carrier that a waiting virtual thread needs. */
    private static final Semaphore VIRTUAL_HUGE_PERMIT = new Semaphore(1, true);

    private static final Semaphore PLATFORM_HUGE_PERMIT = new Semaphore(1, true);
    private static final ThreadLocal<ValueMeter> CURRENT = ThreadLocal.withInitial(ValueMeter::new);

    private int depth;

    /** The operands that the open evaluations have computed, and what the innermost has announced. */
    private long heldBytes;

    private boolean holdsLargePermit;
    private @Nullable Semaphore hugePermit;

    private ValueMeter() {}

    /** Returns the result of {@code function}, which counts until the evaluation that encloses this one ends. */
    public static <A, B, R extends @Nullable Object> R evaluate(BiFunction<A, B, R> function, A first, B second) {
        ValueMeter meter = CURRENT.get();
        long outerBytes = meter.heldBytes;
        meter.depth++;
        try {
            R value = function.apply(first, second);
            meter.heldBytes = outerBytes + Row.estimateValueBytes(value);
            meter.admitBytes(meter.heldBytes);
            return value;
        } finally {
            if (--meter.depth == 0) {
                meter.reset();
            }
        }
    }

    /** Passes {@code row} to {@code encoder}, which copies it and must not block. Large rows are copied a few at a time. */
    public static void encodeRow(Row row, Consumer<Row> encoder) {
        long rowBytes = row.estimateHeapBytes();
        if (rowBytes < LARGE_BYTES) {
            encoder.accept(row);
            return;
        }
        evaluate(
                (_, _) -> {
                    reserveBytes(Math.min(ENCODING_COPY_COUNT * rowBytes, Limits.MAX_EVALUATION_BYTES));
                    encoder.accept(row);
                    return true;
                },
                row,
                encoder);
    }

    /** Announces that the current function is about to allocate a value of {@code byteCount} bytes, or has grown one to that. */
    public static void reserveBytes(long byteCount) {
        if (byteCount >= MIN_RESERVED_BYTES) {
            WorkBudget.chargeActive(byteCount / BYTES_PER_STEP);
            ValueMeter meter = CURRENT.get();
            meter.admitBytes(meter.heldBytes + byteCount);
        }
    }

    /** As {@link #reserveBytes}, for {@code elementCount} separate objects. */
    public static void reserveElements(long elementCount) {
        reserveBytes(elementCount * ELEMENT_BYTES);
    }

    /** Permits are taken in one order, and held only while the thread computes, so waiting for them cannot deadlock. */
    private void admitBytes(long byteCount) {
        if (byteCount < LARGE_BYTES) {
            return;
        }
        if (byteCount > Limits.MAX_EVALUATION_BYTES) {
            throw new SqlException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "the values that are computed for one row exceed the limit of " + Limits.MAX_EVALUATION_BYTES
                            + " bytes");
        }
        boolean isVirtual = Thread.currentThread().isVirtual();
        if (depth > 0 && isVirtual && !holdsLargePermit) {
            LARGE_PERMITS.acquireUninterruptibly();
            holdsLargePermit = true;
        }
        if (depth > 0 && byteCount >= HUGE_BYTES && hugePermit == null) {
            hugePermit = isVirtual ? VIRTUAL_HUGE_PERMIT : PLATFORM_HUGE_PERMIT;
            hugePermit.acquireUninterruptibly();
        }
    }

    private void reset() {
        heldBytes = 0;
        if (hugePermit != null) {
            hugePermit.release();
            hugePermit = null;
        }
        if (holdsLargePermit) {
            LARGE_PERMITS.release();
            holdsLargePermit = false;
        }
    }
}
