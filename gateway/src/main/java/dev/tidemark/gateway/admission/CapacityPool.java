package dev.tidemark.gateway.admission;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/** A bounded resource of one gateway, granted in arrival order. Any thread may call it. */
public final class CapacityPool {
    private final String resourceName;
    private final int capacity;
    private final long maxWaitMillis;
    private final Semaphore permits;
    private final Counter refusals;

    public CapacityPool(String resourceName, int capacity, long maxWaitMillis, MeterRegistry meters) {
        this.resourceName = resourceName;
        this.capacity = capacity;
        this.maxWaitMillis = maxWaitMillis;
        this.permits = new Semaphore(capacity, true);
        this.refusals = meters.counter("tidemark.gateway.admission.refusals", "resource", resourceName);
        Gauge.builder("tidemark.gateway.admission.used", permits, free -> capacity - free.availablePermits())
                .tag("resource", resourceName)
                .register(meters);
        Gauge.builder("tidemark.gateway.admission.waiting", permits, Semaphore::getQueueLength)
                .tag("resource", resourceName)
                .register(meters);
    }

    public int getCapacity() {
        return capacity;
    }

    /** Blocks until {@code count} units are free, or throws 53000 after the maximum wait. */
    public void acquire(int count) {
        if (count > capacity) {
            throw new SqlException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "the request needs %d %s, but the gateway's limit is %d".formatted(count, resourceName, capacity));
        }
        if (!Uninterruptibles.tryAcquireUninterruptibly(permits, count, maxWaitMillis, TimeUnit.MILLISECONDS)) {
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
    }
}
