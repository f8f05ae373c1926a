package dev.tidemark.gateway.admission;

import dev.tidemark.core.Cancellation;
import dev.tidemark.core.memory.MemoryPool;
import dev.tidemark.transport.Empty;
import dev.tidemark.transport.loop.CarrierLoop;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.concurrent.CompletableFuture;

/**
 * The bulk writes that wait for the {@link BulkRateLimit}, in arrival order. An admitted write holds nothing here, so one that then
 * waits for a lock or a client delays no other. Any thread may call it.
 */
public final class BulkQueue {
    private final BulkRateLimit limit =
            new BulkRateLimit(Runtime.getRuntime().availableProcessors(), System.nanoTime(), System::currentTimeMillis);

    /** Its one permit belongs to the first waiter. */
    private final CapacityPool head;

    BulkQueue(long maxWaitMillis, MemoryPool memory, MeterRegistry meters) {
        head = new CapacityPool("delayed bulk writes", 1, maxWaitMillis, memory, meters);
        meters.gauge(
                "tidemark.gateway.bulk.limit.bytes.per.second",
                limit,
                current -> current.getBytesPerSecond(System.nanoTime()));
    }

    public BulkRateLimit getLimit() {
        return limit;
    }

    /** Admits a write of {@code byteCount} if that needs no wait. */
    boolean tryAdmit(long byteCount) {
        if (!head.tryAcquire(1)) {
            return false;
        }
        boolean isAdmitted = limit.tryAdmit(byteCount, System.nanoTime()) == 0;
        head.release(1);
        return isAdmitted;
    }

    void awaitAdmission(long byteCount, Cancellation cancellation) {
        head.acquire(1, cancellation);
        try {
            for (long delayNanos; (delayNanos = limit.tryAdmit(byteCount, System.nanoTime())) > 0; ) {
                CompletableFuture<Empty> timer = new CompletableFuture<>();
                CarrierLoop.completeOnTimeout(timer, Empty.INSTANCE, delayNanos);
                cancellation.await(timer);
            }
        } finally {
            head.release(1);
        }
    }
}
