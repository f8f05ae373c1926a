package dev.tidemark.worker.partition;

import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Runs bulk tasks on all of its threads, or on a few while small statements need the processors. A lower priority alone does not protect
 * those when every partition starts a task at the same moment. Any thread may use it.
 */
public final class ResizablePool implements Executor, AutoCloseable {
    private final ThreadPoolExecutor executor;
    private final int maxThreadCount;
    private final int limitedThreadCount;

    /** While it is limited, the pool uses {@code maxThreadCount / divisor} threads, and at least one. Its queue is unbounded. */
    public ResizablePool(String namePrefix, int maxThreadCount, int divisor) {
        this.maxThreadCount = maxThreadCount;
        limitedThreadCount = Math.max(1, maxThreadCount / divisor);
        executor = new ThreadPoolExecutor(
                maxThreadCount,
                maxThreadCount,
                0,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                BulkThreads.createFactory(namePrefix));
    }

    /** Running tasks finish in either case. */
    public synchronized void setLimited(boolean isLimited) {
        int threadCount = isLimited ? limitedThreadCount : maxThreadCount;
        if (threadCount < executor.getCorePoolSize()) {
            executor.setCorePoolSize(threadCount);
            executor.setMaximumPoolSize(threadCount);
        } else if (threadCount > executor.getCorePoolSize()) {
            executor.setMaximumPoolSize(threadCount);
            executor.setCorePoolSize(threadCount);
        }
    }

    @Override
    public void execute(Runnable task) {
        executor.execute(task);
    }

    @Override
    public void close() {
        executor.close();
    }
}
