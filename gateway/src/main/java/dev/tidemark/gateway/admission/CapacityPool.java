package dev.tidemark.gateway.admission;

import dev.tidemark.core.Cancellation;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.memory.MemoryPool;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** A bounded resource of one gateway, granted in arrival order. Any thread may call it. */
public final class CapacityPool {
    /** What the stack and the statement of a waiter add to an idle session. */
    private static final long WAITER_BYTES = 6 << 10;

    private final String resourceName;
    private final int capacity;
    private final long maxWaitMillis;
    private final Semaphore permits;
    private final Queue<Waiter> waiters = new ConcurrentLinkedQueue<>();
    private final AtomicInteger pendingGrantCount = new AtomicInteger();
    private final Counter refusals;
    private final @Nullable MemoryPool memory;
    private volatile long lastGrantNanos = System.nanoTime();

    /** {@code granted} completes with true if the units were taken for the waiter, and with false if it gave up. */
    private record Waiter(int count, CompletableFuture<Boolean> granted) {}

    /**
     * @param memory absent in a pool for small statements, where {@code maxWaitMillis} bounds a whole wait. Otherwise the timeout starts again
     *     whenever this queue advances, or that of {@code memory}, in which the holders of the units may be.
     */
    public CapacityPool(
            String resourceName, int capacity, long maxWaitMillis, @Nullable MemoryPool memory, MeterRegistry meters) {
        this.memory = memory;
        this.resourceName = resourceName;
        this.capacity = capacity;
        this.maxWaitMillis = maxWaitMillis;
        this.permits = new Semaphore(capacity);
        this.refusals = meters.counter("tidemark.gateway.admission.refusals", "resource", resourceName);
        Gauge.builder("tidemark.gateway.admission.used", permits, free -> capacity - free.availablePermits())
                .tag("resource", resourceName)
                .register(meters);
        Gauge.builder("tidemark.gateway.admission.waiting", waiters, Queue::size)
                .tag("resource", resourceName)
                .register(meters);
    }

    public int getCapacity() {
        return capacity;
    }

    boolean isForSmallStatements() {
        return memory == null;
    }

    boolean hasWaiters() {
        return !waiters.isEmpty();
    }

    /** Takes {@code count} units if that needs no wait. */
    boolean tryAcquire(int count) {
        return waiters.isEmpty() && permits.tryAcquire(count);
    }

    /** Blocks until {@code count} units are free, or throws 53000 after the maximum wait. */
    public void acquire(int count, Cancellation cancellation) {
        if (count > capacity) {
            throw new SqlException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "the request needs %d %s, but the gateway's limit is %d".formatted(count, resourceName, capacity));
        }
        if (!tryAcquire(count) && !waitForUnits(count, cancellation)) {
            refusals.increment();
            throw SqlError.of(
                            SqlState.INSUFFICIENT_RESOURCES,
                            "the gateway is overloaded: its limit of %d %s was in use for %d ms"
                                    .formatted(capacity, resourceName, maxWaitMillis))
                    .withHint("The statement did not run. Retry it after a delay.")
                    .toException();
        }
    }

    public void release(int count) {
        permits.release(count);
        if (!waiters.isEmpty()) {
            grantUnits();
        }
    }

    private boolean waitForUnits(int count, Cancellation cancellation) {
        CompletableFuture<Boolean> granted = new CompletableFuture<>();
        waiters.add(new Waiter(count, granted));
        grantUnits();
        countWaiterBytes(WAITER_BYTES);
        try {
            for (long waitMillis = maxWaitMillis;
                    waitMillis > 0 && !granted.isDone();
                    waitMillis = getExtensionMillis()) {
                cancellation.await(granted.copy().completeOnTimeout(false, waitMillis, TimeUnit.MILLISECONDS));
            }
            granted.complete(false);
            return granted.join();
        } catch (SqlException e) {
            granted.complete(false);
            if (granted.join()) {
                permits.release(count);
            }
            throw e;
        } finally {
            countWaiterBytes(-WAITER_BYTES);
            // A waiter that gives up may have been in front of smaller requests.
            grantUnits();
        }
    }

    private void countWaiterBytes(long byteCount) {
        if (memory != null) {
            memory.addQueuedBytes(byteCount);
        }
    }

    private long getExtensionMillis() {
        long nowNanos = System.nanoTime();
        return memory == null
                ? 0
                : maxWaitMillis
                        - TimeUnit.NANOSECONDS.toMillis(
                                Math.min(nowNanos - lastGrantNanos, nowNanos - memory.getLastGrantNanos()));
    }

    /** One thread grants on behalf of all callers. With a lock they would form a convoy, each waiting to be rescheduled. */
    private void grantUnits() {
        if (pendingGrantCount.getAndIncrement() == 0) {
            for (int servedCount = 1; servedCount != 0; servedCount = pendingGrantCount.addAndGet(-servedCount)) {
                grantAvailableUnits();
            }
        }
    }

    private void grantAvailableUnits() {
        for (Waiter first = waiters.peek(); first != null; first = waiters.peek()) {
            if (!first.granted().isDone()) {
                if (!permits.tryAcquire(first.count())) {
                    return;
                }
                lastGrantNanos = System.nanoTime();
                if (!first.granted().complete(true)) {
                    permits.release(first.count());
                }
            }
            waiters.remove();
        }
    }
}
