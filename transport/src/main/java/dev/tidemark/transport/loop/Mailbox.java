package dev.tidemark.transport.loop;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** An unbounded queue that any thread fills and one thread at a time waits on, with the timer of its {@link CarrierLoop}. */
public final class Mailbox<T> {
    private final Queue<T> items = new ConcurrentLinkedQueue<>();
    private volatile @Nullable Thread consumer;

    public void add(T item) {
        items.add(item);
        LockSupport.unpark(consumer);
    }

    /** Returns the next item. It returns null after {@code timeoutNanos}, and may do so earlier. */
    public @Nullable T poll(long timeoutNanos) {
        if (items.isEmpty() && timeoutNanos > 0) {
            consumer = Thread.currentThread();
            if (items.isEmpty()) {
                CarrierLoop.parkNanos(timeoutNanos);
            }
            consumer = null;
        }
        return items.poll();
    }
}
