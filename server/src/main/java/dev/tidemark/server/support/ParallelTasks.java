package dev.tidemark.server.support;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Runs tasks on a pool, and bounds the bytes that unfinished tasks hold. After a failure, no further task starts. */
public final class ParallelTasks implements AutoCloseable {
    private final ExecutorService pool;
    private final int maxBytes;
    private final Semaphore freeBytes;
    private final AtomicReference<@Nullable Throwable> firstFailure = new AtomicReference<>();

    /** One unit of work. */
    public interface Task {
        void run() throws IOException;
    }

    public ParallelTasks(int threadCount, int maxBytes) {
        pool = Executors.newFixedThreadPool(
                threadCount, Thread.ofPlatform().name("task-", 0).daemon().factory());
        this.maxBytes = maxBytes;
        freeBytes = new Semaphore(maxBytes);
    }

    /** Blocks until {@code byteCount} more bytes fit. It throws the failure of an earlier task, if any. */
    public void submitTask(long byteCount, Task task) throws IOException {
        throwFailure();
        int permitCount = Math.clamp(byteCount, 1, maxBytes);
        freeBytes.acquireUninterruptibly(permitCount);
        pool.execute(() -> {
            try {
                if (firstFailure.get() == null) {
                    task.run();
                }
            } catch (IOException | RuntimeException | Error failure) {
                firstFailure.compareAndSet(null, failure);
            } finally {
                freeBytes.release(permitCount);
            }
        });
    }

    /** Waits for all submitted tasks, and throws the first failure. */
    public void awaitTasks() throws IOException {
        freeBytes.acquireUninterruptibly(maxBytes);
        freeBytes.release(maxBytes);
        throwFailure();
    }

    /** Waits for the running tasks, and discards the others. */
    @Override
    public void close() {
        firstFailure.compareAndSet(null, new IllegalStateException("the tasks are closed"));
        pool.close();
    }

    private void throwFailure() throws IOException {
        if (firstFailure.get() instanceof Throwable failure) {
            Throwables.throwIfUnchecked(failure);
            throw (IOException) failure;
        }
    }
}
