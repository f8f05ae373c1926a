package dev.tidemark.transport;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** Hands items from any thread to an event loop, with one wake-up for all the items that arrive before it runs. */
final class Inbox<T> {
    private final Queue<T> items = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean scheduled = new AtomicBoolean();
    private final Executor eventLoop;
    private final Runnable task;

    /** {@code consumer} runs on {@code eventLoop} after items were added, and takes them with {@link #poll}. */
    Inbox(Executor eventLoop, Runnable consumer) {
        this.eventLoop = eventLoop;
        this.task = () -> {
            scheduled.set(false);
            consumer.run();
        };
    }

    /** Returns false if the event loop has stopped. */
    boolean add(T item) {
        items.add(item);
        if (scheduled.get() || !scheduled.compareAndSet(false, true)) {
            return true;
        }
        try {
            eventLoop.execute(task);
            return true;
        } catch (RejectedExecutionException stopped) {
            items.clear();
            scheduled.set(false);
            return false;
        }
    }

    @Nullable
    T poll() {
        return items.poll();
    }
}
