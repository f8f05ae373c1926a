package dev.tidemark.worker.read;

import dev.tidemark.worker.partition.BulkThreads;
import dev.tidemark.worker.store.Throttle;
import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Runs the pages that are too long for an event loop or a look-up. A request does not name its statement, so the caller derives a key from it.
 * The statements of each class take turns. Any thread may use it. See journal/worker-priorities.md.
 *
 * <ul>
 *   <li>A statement is <em>short</em> until it has used {@link #MAX_SHORT_STATEMENT_NANOS} on this worker. Its pages run on the priority threads.
 *   <li>After that, its {@link Kind#PRIORITY} pages get every second turn on those threads.
 *   <li>Its other pages run on bulk threads, within the limit of a throttle. Writes have their own of both, because their sorts are charged too.
 * </ul>
 */
final class PageScheduler implements AutoCloseable {
    static final long MAX_SHORT_STATEMENT_NANOS = TimeUnit.MILLISECONDS.toNanos(40);

    /** The throttle lets a page run that has waited this long, so that many scans do not exceed the timeout of the queue. */
    private static final long MAX_THROTTLED_WAIT_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** A write must catch up on all that commits during its scan, so the throttle charges its CPU time divided by this. */
    private static final int WRITE_COST_DIVISOR = 2;

    private static final int MAX_QUEUED_TASK_COUNT = 4096;
    private static final int MAX_STATEMENT_COUNT = 2 * MAX_QUEUED_TASK_COUNT;

    private final LongSupplier cpuClock;
    private final ExecutorService priorityThreads;
    private final BulkPool scans;
    private final BulkPool writeScans;
    private final FairQueue<Task> shortTasks = new FairQueue<>();
    private final FairQueue<Task> longTasks = new FairQueue<>();

    /** The CPU time of the statements, from the least to the most recently served. */
    private final SequencedMap<Long, Long> cpuNanosByKey = new LinkedHashMap<>();

    private boolean isLongTaskNext;

    /** What a page is for. */
    enum Kind {
        /** It is the first of its partition, reads changes or looks up keys. No throttle delays it. */
        PRIORITY,
        WRITE_SCAN,
        SCAN
    }

    private record Task(Kind kind, long statementKey, long queuedNanos, Runnable action) {}

    private record BulkPool(ExecutorService threads, Throttle throttle, FairQueue<Task> tasks) {
        BulkPool(String namePrefix, int threadCount, Throttle throttle) {
            this(createPool(BulkThreads.createFactory(namePrefix), threadCount), throttle, new FairQueue<>());
        }
    }

    /** {@code cpuClock} returns the CPU time of the calling thread in nanoseconds. */
    PageScheduler(int threadCount, Throttle scanThrottle, Throttle writeThrottle, LongSupplier cpuClock) {
        this.cpuClock = cpuClock;
        priorityThreads = createPool(BulkThreads.createPriorityFactory("worker-page-"), threadCount);
        scans = new BulkPool("worker-scan-", threadCount, scanThrottle);
        writeScans = new BulkPool("worker-write-scan-", threadCount, writeThrottle);
    }

    /** Returns a pool that throws {@link RejectedExecutionException} while its queue is full. */
    static ExecutorService createPool(ThreadFactory factory, int threadCount) {
        return new ThreadPoolExecutor(
                threadCount,
                threadCount,
                0,
                TimeUnit.SECONDS,
                new ArrayBlockingQueue<>(MAX_QUEUED_TASK_COUNT),
                factory);
    }

    Executor getExecutor(Kind kind, long statementKey) {
        return action -> addTask(new Task(kind, statementKey, System.nanoTime(), action));
    }

    @Override
    public void close() {
        priorityThreads.close();
        scans.threads().close();
        writeScans.threads().close();
    }

    /** A pool only counts the tasks. It is called first, so that a task that it rejects is in no queue. */
    private synchronized void addTask(Task task) {
        boolean isShort = cpuNanosByKey.getOrDefault(task.statementKey(), 0L) < MAX_SHORT_STATEMENT_NANOS;
        if (task.kind() != Kind.PRIORITY && !isShort) {
            BulkPool pool = task.kind() == Kind.WRITE_SCAN ? writeScans : scans;
            pool.threads().execute(() -> runBulkTask(pool));
            pool.tasks().add(task.statementKey(), task);
        } else {
            priorityThreads.execute(() -> runTask(takePriorityTask()));
            (isShort ? shortTasks : longTasks).add(task.statementKey(), task);
        }
    }

    private synchronized Task takePriorityTask() {
        boolean takesLongTask = shortTasks.peek() == null || (isLongTaskNext && longTasks.peek() != null);
        isLongTaskNext = !takesLongTask;
        return Objects.requireNonNull((takesLongTask ? longTasks : shortTasks).poll());
    }

    private synchronized Task takeBulkTask(BulkPool pool) {
        return Objects.requireNonNull(pool.tasks().poll());
    }

    /** The thread pauses after the response, when it holds neither memory nor runs. */
    private void runBulkTask(BulkPool pool) {
        long startNanos = System.nanoTime();
        Task task = takeBulkTask(pool);
        long costNanos = runTask(task) / (task.kind() == Kind.WRITE_SCAN ? WRITE_COST_DIVISOR : 1);
        pool.throttle().pauseAfterSlice(startNanos, costNanos, () -> isBulkTaskOverdue(pool));
    }

    private synchronized boolean isBulkTaskOverdue(BulkPool pool) {
        return pool.threads().isShutdown()
                || (pool.tasks().peek() instanceof Task next
                        && System.nanoTime() - next.queuedNanos() > MAX_THROTTLED_WAIT_NANOS);
    }

    /** Returns the CPU time of {@code task}. */
    private long runTask(Task task) {
        long startCpuNanos = cpuClock.getAsLong();
        task.action().run();
        long cpuNanos = cpuClock.getAsLong() - startCpuNanos;
        recordCpuTime(task.statementKey(), cpuNanos);
        return cpuNanos;
    }

    private synchronized void recordCpuTime(long statementKey, long cpuNanos) {
        cpuNanosByKey.putLast(statementKey, cpuNanosByKey.getOrDefault(statementKey, 0L) + cpuNanos);
        if (cpuNanosByKey.size() > MAX_STATEMENT_COUNT) {
            cpuNanosByKey.pollFirstEntry();
        }
    }
}
