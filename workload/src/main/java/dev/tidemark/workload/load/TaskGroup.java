package dev.tidemark.workload.load;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Runs each task on its own thread, and rethrows the first failure when they are awaited. Confined to one thread. */
public final class TaskGroup {
    /**
     * The kernel wakes these directly for a timer or a socket, while a virtual thread of the JDK's scheduler would need a second
     * wake-up and then queue behind others, which counts as the server's latency.
     */
    public static final ThreadFactory PLATFORM_THREADS =
            Thread.ofPlatform().name("task").daemon().factory();

    private final List<Thread> threads = new ArrayList<>();
    private final AtomicReference<@Nullable Throwable> firstFailure = new AtomicReference<>();

    /** A task that can fail with any exception. */
    public interface Task {
        void run() throws Exception;
    }

    /** Starts a task on one of the {@link #PLATFORM_THREADS}. */
    public void startTask(Task task) {
        startTask(PLATFORM_THREADS, task);
    }

    /** Starts a task on a thread from {@code threadFactory}. */
    public void startTask(ThreadFactory threadFactory, Task task) {
        Thread thread = threadFactory.newThread(() -> {
            try {
                task.run();
            } catch (Throwable e) {
                firstFailure.compareAndSet(null, e);
            }
        });
        threads.add(thread);
        thread.start();
    }

    /** Returns whether a task has failed. Any thread may call this. */
    public boolean hasFailed() {
        return firstFailure.get() != null;
    }

    /** Waits until every task has ended. */
    public void awaitTasks() throws SQLException {
        threads.forEach(Uninterruptibles::joinUninterruptibly);
        Throwable failure = firstFailure.get();
        if (failure != null) {
            Throwables.throwIfInstanceOf(failure, SQLException.class);
            Throwables.throwIfUnchecked(failure);
            throw new IllegalStateException(failure.getMessage(), failure);
        }
    }
}
