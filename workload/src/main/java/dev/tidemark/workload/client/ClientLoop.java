package dev.tidemark.workload.client;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Constructor;
import java.lang.reflect.InaccessibleObjectException;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * One platform thread that runs the virtual threads of many sessions, and polls their timers and {@link LoopSocket}s. A thread per
 * session sleeps twice for each request, and the server pays for one of the wake-ups. Here all requests share one sleep of about
 * 0.1 ms, which is part of their latency. See journal/load-generator.md. Thread-safe.
 */
public final class ClientLoop implements ThreadFactory, AutoCloseable {
    /** The kernel adds its timer slack of another 50 µs. */
    private static final long POLL_INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(50);

    private static final long TIMEOUT_CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final ThreadLocal<@Nullable ClientLoop> CURRENT = new ThreadLocal<>();

    private final Queue<Runnable> runQueue = new ConcurrentLinkedQueue<>();
    private final Thread.Builder threadBuilder = createThreadBuilder(runQueue::add);
    private final Selector selector;
    private final Thread carrier;
    /** Confined to the loop and its virtual threads, as are the attachments of the selector's keys. */
    private final Queue<Sleeper> sleepers = new PriorityQueue<>(Comparator.comparingLong(Sleeper::deadlineNanos));

    private volatile boolean isClosed;

    private record Sleeper(Thread thread, long deadlineNanos) {}

    /** Starts the loop's thread. */
    public ClientLoop() {
        try {
            selector = Selector.open();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        carrier = Thread.ofPlatform().name("client-loop").daemon().start(this::runUntilClosed);
    }

    /** As {@link LockSupport#parkNanos} until {@code deadlineNanos}, but on a loop it wakes no timer thread. */
    public static void parkUntil(long deadlineNanos) {
        if (CURRENT.get() instanceof ClientLoop loop) {
            loop.sleepers.add(new Sleeper(Thread.currentThread(), deadlineNanos));
            LockSupport.park();
        } else {
            LockSupport.parkNanos(deadlineNanos - System.nanoTime());
        }
    }

    /** Waits until {@code channel} may be ready for {@code operation}, or until {@code deadlineNanos}. Any thread may call this. */
    static void awaitChannel(SocketChannel channel, int operation, long deadlineNanos) throws IOException {
        if (CURRENT.get() instanceof ClientLoop loop) {
            SelectionKey key =
                    channel.register(loop.selector, operation, new Sleeper(Thread.currentThread(), deadlineNanos));
            LockSupport.park();
            key.attach(null);
        } else {
            try (Selector own = Selector.open()) {
                channel.register(own, operation);
                own.select(Math.max(1, TimeUnit.NANOSECONDS.toMillis(deadlineNanos - System.nanoTime())));
            }
        }
    }

    /** Returns an unstarted virtual thread of this loop. It must not compute for long, because nothing preempts it. */
    @Override
    public synchronized Thread newThread(Runnable task) {
        return threadBuilder.unstarted(() -> {
            CURRENT.set(this);
            task.run();
        });
    }

    /** All threads of this loop must have ended. Their sockets stay open. */
    @Override
    public void close() {
        isClosed = true;
        Uninterruptibles.joinUninterruptibly(carrier);
    }

    private void runUntilClosed() {
        try (selector) {
            long timeoutCheckNanos = System.nanoTime();
            while (!isClosed) {
                selector.selectNow(ClientLoop::wakeSocketWaiter);
                long nowNanos = System.nanoTime();
                while (sleepers.peek() instanceof Sleeper first && first.deadlineNanos <= nowNanos) {
                    LockSupport.unpark(sleepers.remove().thread);
                }
                if (nowNanos - timeoutCheckNanos >= TIMEOUT_CHECK_INTERVAL_NANOS) {
                    timeoutCheckNanos = nowNanos;
                    wakeTimedOutWaiters(nowNanos);
                }
                for (Runnable slice = runQueue.poll(); slice != null; slice = runQueue.poll()) {
                    slice.run();
                }
                LockSupport.parkNanos(nowNanos + POLL_INTERVAL_NANOS - System.nanoTime());
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void wakeSocketWaiter(SelectionKey key) {
        if (key.attachment() instanceof Sleeper waiter) {
            LockSupport.unpark(waiter.thread);
        } else {
            // The server has closed an idle connection, or sent a notice. Each poll would report that again.
            key.interestOps(0);
        }
    }

    private void wakeTimedOutWaiters(long nowNanos) {
        for (SelectionKey key : selector.keys()) {
            if (key.attachment() instanceof Sleeper waiter && waiter.deadlineNanos <= nowNanos) {
                LockSupport.unpark(waiter.thread);
            }
        }
    }

    /** JDK 25 has no public method that sets the scheduler of a virtual thread. */
    private static Thread.Builder createThreadBuilder(Executor scheduler) {
        try {
            Constructor<?> constructor = Thread.ofVirtual().getClass().getDeclaredConstructor(Executor.class);
            constructor.setAccessible(true);
            return (Thread.Builder) constructor.newInstance(scheduler);
        } catch (ReflectiveOperationException | InaccessibleObjectException e) {
            throw new IllegalStateException(
                    "the workload needs JDK 25 with --add-opens=java.base/java.lang=ALL-UNNAMED", e);
        }
    }
}
