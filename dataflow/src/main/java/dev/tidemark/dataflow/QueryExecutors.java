package dev.tidemark.dataflow;

import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * The threads that statements use besides their own.
 *
 * @param compute for tasks that wait for no other task, such as sorting or encoding. A statement queues only a few.
 * @param joinHelpers for tasks that last as long as a join. It rejects a task unless a thread is free.
 */
public record QueryExecutors(Executor compute, Executor joinHelpers) implements AutoCloseable {
    /** Leaves all work to the statement's thread. */
    public static final QueryExecutors INLINE = new QueryExecutors(Runnable::run, _ -> {
        throw new RejectedExecutionException("this executor has no threads");
    });

    private static final long KEEP_ALIVE_SECONDS = 10;

    /** Joins get half of {@code processorCount}, so that other work keeps the rest. */
    public static QueryExecutors start(int processorCount) {
        return new QueryExecutors(
                Executors.newFixedThreadPool(
                        processorCount,
                        Thread.ofPlatform().name("query-compute-", 0).daemon().factory()),
                new ThreadPoolExecutor(
                        0,
                        Math.max(1, processorCount / 2),
                        KEEP_ALIVE_SECONDS,
                        TimeUnit.SECONDS,
                        new SynchronousQueue<>(),
                        Thread.ofPlatform().name("join-helper-", 0).daemon().factory()));
    }

    /** Lets the submitted tasks finish, without waiting for them. */
    @Override
    public void close() {
        if (compute instanceof ExecutorService service) {
            service.shutdown();
        }
        if (joinHelpers instanceof ExecutorService service) {
            service.shutdown();
        }
    }
}
