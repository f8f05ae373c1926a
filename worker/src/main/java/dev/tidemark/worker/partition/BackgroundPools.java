package dev.tidemark.worker.partition;

import com.sun.management.OperatingSystemMXBean;
import dev.tidemark.core.disk.Volume;
import dev.tidemark.core.memory.MemoryPool;
import dev.tidemark.worker.store.BackgroundThrottle;
import dev.tidemark.worker.store.BulkThrottle;
import dev.tidemark.worker.store.DiskSpace;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The threads, the memory limits and the disk space that the replicas of one worker share. Each kind of task has its own pool, so that a
 * long merge never delays a staged commit or a checkpoint. The queues are bounded by their producers: one task per
 * layer, staged table or replica, and staged chunks by {@link #reserveChunkMemory}. No budget counts a memtable after its flush, so
 * a task that no statement waits for retains layers only while it runs.
 */
public final class BackgroundPools implements AutoCloseable {
    private static final long MAX_MEMTABLE_BYTES = 64 << 20;
    private static final long MIN_MEMTABLE_BYTES = 1 << 20;
    private static final long MAX_SMALL_MERGE_BYTES = 8 << 20;

    /** A commit may wait for a smaller sort, which must therefore not queue behind those of other stages. */
    static final long MAX_SMALL_SORT_BYTES = 512 << 10;

    /** A statement that deletes a smaller range is probably an expiry, which must keep up with the inserts. */
    private static final long MAX_PRIORITY_RANGE_ROW_COUNT = 250_000;

    // The processors that a BulkThrottle guarantees. Large writes and builds also cause merges, and use the disk.
    private static final double SCAN_GUARANTEE = 1.5;
    private static final double WRITING_GUARANTEE = 1;

    private static final int LIMITED_SORT_THREAD_DIVISOR = 4;
    private static final long EXPEDITED_FLUSH_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Sorting chunks takes about this many times their size, with the buffers of one keyspace. */
    private static final int SORT_MEMORY_FACTOR = 3;

    /** The share of the worker's memory for each thread of a pool, which may hold several copies of the largest row. */
    private static final long THREAD_MEMORY_BYTES = 48 << 20;

    private static final OperatingSystemMXBean OPERATING_SYSTEM =
            ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);

    private final ExecutorService apply;
    private final ExecutorService smallSorts;
    private final ResizablePool largeSorts;
    /** Writes memtables to the page cache. It never syncs, so the apply thread does not wait behind the write-back of a large run. */
    final ExecutorService flushes;

    private final ExecutorService rangeSums;
    private final ExecutorService checkpoints;
    private final ExecutorService smallMerges;
    private final ExecutorService largeMerges;
    private final ExecutorService builds;
    final ExecutorService catchUps;
    private final ExecutorService deletions;
    /** The changes that a queued check compares expire, so it must not wait behind the build of an index. */
    private final ExecutorService checks;

    final BackgroundThrottle throttle;
    final BulkThrottle buildThrottle;
    private final BulkThrottle scanThrottle;
    private final BulkThrottle writeThrottle;
    final MemoryPool statementMemory;
    private final DiskSpace diskSpace;
    private final long memoryBytes;
    private final int chunkMemoryBytes;
    private final Semaphore chunkMemory;
    private final AtomicLong unsortedBytes = new AtomicLong();
    private final AtomicLong queuedChunkBytes = new AtomicLong();
    private final AtomicInteger checkpointWaiterCount = new AtomicInteger();
    private final AtomicInteger overdueCheckpointCount = new AtomicInteger();
    private volatile boolean hasForegroundLoad;
    private volatile long expeditedFlushEndNanos = System.nanoTime();
    private volatile long maxSmallRangeBytes = 512 << 10;
    private volatile boolean retainsSortedChunks = true;
    private volatile long memtableLimitBytes = MIN_MEMTABLE_BYTES;

    public BackgroundPools(int processorCount, long memoryBytes, MemoryPool statementMemory, Volume volume) {
        this.diskSpace = new DiskSpace(volume);
        this.statementMemory = statementMemory;
        int threadCount = limitThreadCount(processorCount, memoryBytes);
        this.apply = Executors.newFixedThreadPool(
                threadCount,
                Thread.ofPlatform().name("worker-apply-", 0).daemon().factory());
        this.smallSorts = createPriorityPool("worker-small-sort-", Math.max(2, threadCount));
        this.rangeSums = createPriorityPool("worker-range-", Math.max(2, threadCount));
        this.largeSorts = new ResizablePool("worker-stage-", Math.max(2, threadCount), LIMITED_SORT_THREAD_DIVISOR);
        this.flushes = createBulkPool("worker-flush-", 2);
        this.checkpoints = createBulkPool("worker-checkpoint-", 2);
        this.smallMerges = createBulkPool("worker-small-merge-", Math.max(1, threadCount / 2));
        this.largeMerges = createBulkPool("worker-large-merge-", Math.max(1, threadCount / 3));
        this.builds = createBulkPool("worker-build-", Math.max(1, threadCount / 2));
        this.catchUps = createPriorityPool("worker-catch-up-", Math.max(2, threadCount / 3));
        this.deletions = createBulkPool("worker-deletion-", Math.max(1, threadCount / 3));
        this.checks = createBulkPool("worker-check-", Math.max(1, threadCount / 2));
        this.throttle = new BackgroundThrottle(processorCount);
        this.buildThrottle = new BulkThrottle(processorCount, WRITING_GUARANTEE, System.nanoTime());
        this.scanThrottle = new BulkThrottle(processorCount, SCAN_GUARANTEE, System.nanoTime());
        this.writeThrottle = new BulkThrottle(processorCount, WRITING_GUARANTEE, System.nanoTime());
        this.memoryBytes = memoryBytes;
        this.chunkMemoryBytes = (int) Math.min(Integer.MAX_VALUE, memoryBytes / 4);
        this.chunkMemory = new Semaphore(chunkMemoryBytes);
    }

    /** Returns how many of {@code processorCount} threads of one pool the worker's {@code memoryBytes} suffice for. */
    public static int limitThreadCount(int processorCount, long memoryBytes) {
        return Math.min(processorCount, Math.clamp(memoryBytes / THREAD_MEMORY_BYTES, 2, Integer.MAX_VALUE));
    }

    public DiskSpace getDiskSpace() {
        return diskSpace;
    }

    /** Returns the limit of the long scans of queries. */
    public BulkThrottle getScanThrottle() {
        return scanThrottle;
    }

    /** Returns the limit of the long scans of writes, and of the large sorts that they cause. */
    public BulkThrottle getWriteThrottle() {
        return writeThrottle;
    }

    /** Returns the threads that apply a large entry to several replicas at once. */
    public Executor getApplyPool() {
        return apply;
    }

    /** Returns the threads that write the tombstones of range deletions into indexes. */
    public Executor getDeletionPool() {
        return deletions;
    }

    /** Returns the threads that sync runs and replace manifests. */
    public Executor getCheckpointPool() {
        return checkpoints;
    }

    /** Returns the threads that build new indexes and aggregates. */
    public Executor getBuildPool() {
        return builds;
    }

    /** Returns the threads that search for stale commits. */
    public Executor getCheckPool() {
        return checks;
    }

    /** Sets the size of the rows of one partition up to which a range deletion changes the memtables of indexes and aggregates, and adds no layer. */
    public void setMaxSmallRangeBytes(long byteCount) {
        maxSmallRangeBytes = byteCount;
    }

    /** Sets whether a small stage keeps its chunks when a validation or a checkpoint sorts them, so that its commit adds no layer. */
    public void setRetainsSortedChunks(boolean retainsChunks) {
        retainsSortedChunks = retainsChunks;
    }

    boolean retainsSortedChunks() {
        return retainsSortedChunks;
    }

    long getMaxSmallRangeBytes() {
        return maxSmallRangeBytes;
    }

    /** Divides the memory among the replicas. Each may fill one set of memtables while it writes another, and keep half as much in small runs. */
    public void setReplicaCount(int replicaCount) {
        long share = 2 * (memoryBytes - chunkMemoryBytes) / (5L * Math.max(1, replicaCount));
        memtableLimitBytes = Math.clamp(share, MIN_MEMTABLE_BYTES, MAX_MEMTABLE_BYTES);
    }

    /** Tells whether small statements are running, so that bulk work should leave them most of the processors and of the disk. {@code backlogLevel} is the greatest of any replica. */
    public void setForegroundLoad(boolean isPresent, int backlogLevel) {
        hasForegroundLoad = isPresent;
        throttle.updateLimit(isPresent, backlogLevel);
        double utilization = isPresent ? OPERATING_SYSTEM.getCpuLoad() : 0;
        for (BulkThrottle bulkThrottle : List.of(scanThrottle, writeThrottle, buildThrottle)) {
            bulkThrottle.updateLimit(isPresent, utilization, System.nanoTime());
        }
        // The apply thread would block once the queued sorts have reserved all of their memory.
        largeSorts.setLimited(isPresent && chunkMemory.availablePermits() > chunkMemoryBytes / 2);
    }

    /** Waits for the running tasks, so the replicas must be closed first. */
    @Override
    public void close() {
        largeSorts.close();
        List.of(
                        apply,
                        smallSorts,
                        rangeSums,
                        flushes,
                        checkpoints,
                        smallMerges,
                        largeMerges,
                        builds,
                        catchUps,
                        deletions,
                        checks)
                .forEach(ExecutorService::close);
    }

    /** Returns whether checkpoints should write slowly, which keeps the syncs of a log on the same disk fast. */
    boolean mayPaceCheckpoints() {
        return hasForegroundLoad && checkpointWaiterCount.get() == 0;
    }

    /** Like {@link #mayPaceCheckpoints}, and also false while a checkpoint is overdue. */
    boolean mayPaceWriteBack() {
        return mayPaceCheckpoints() && overdueCheckpointCount.get() == 0;
    }

    /** Stops the pacing of all write-backs until {@code checkpoint} completes, because any of them may be ahead in the queue. */
    void markCheckpointOverdue(CompletableFuture<?> checkpoint) {
        overdueCheckpointCount.incrementAndGet();
        checkpoint.whenComplete((_, _) -> overdueCheckpointCount.decrementAndGet());
    }

    /** Exempts the flushes of all replicas from the throttle for a moment, because memtables are full and any of them may be ahead in the queue. */
    void expediteFlushes() {
        expeditedFlushEndNanos = System.nanoTime() + EXPEDITED_FLUSH_NANOS;
    }

    boolean areFlushesUrgent() {
        return !mayPaceCheckpoints() || System.nanoTime() - expeditedFlushEndNanos < 0;
    }

    /** Blocks until {@code checkpoint}, or its flush, has completed or failed. No checkpoint is paced meanwhile, because it may be ahead in the queue. */
    void awaitCheckpoint(CompletableFuture<?> checkpoint) {
        checkpointWaiterCount.incrementAndGet();
        checkpoint.handle((_, _) -> true).join();
        checkpointWaiterCount.decrementAndGet();
    }

    /** Starts all queued sorts that there are threads for, because the apply thread is about to wait for some. */
    void expediteSorts() {
        largeSorts.setLimited(false);
    }

    Executor getSortPool(long inputBytes) {
        return inputBytes <= MAX_SMALL_SORT_BYTES ? smallSorts : largeSorts;
    }

    /** Returns the threads that add up the {@code rowCount} rows of one partition that a range deletion removes from aggregates. */
    Executor getRangeSumPool(long rowCount) {
        return rowCount <= MAX_PRIORITY_RANGE_ROW_COUNT ? rangeSums : largeSorts;
    }

    Executor getMergePool(long inputBytes) {
        return inputBytes <= MAX_SMALL_MERGE_BYTES ? smallMerges : largeMerges;
    }

    long getMemtableLimitBytes() {
        return memtableLimitBytes;
    }

    long getHeapRunLimitBytes() {
        return memtableLimitBytes / 2;
    }

    /** Accounts for chunks that wait for their batch to fill, and returns whether all such chunks are within their share. */
    boolean addUnsortedBytes(long byteCount) {
        return unsortedBytes.addAndGet(byteCount) <= chunkMemoryBytes / 2;
    }

    /** Returns whether such chunks take twice their share, so that even the smallest batches must be sorted. */
    boolean hasExcessUnsortedBytes() {
        return unsortedBytes.get() > chunkMemoryBytes;
    }

    /** Accounts for chunks that wait to be derived or are being sorted. */
    void addQueuedChunkBytes(long byteCount) {
        queuedChunkBytes.addAndGet(byteCount);
    }

    /** Returns the size of the applied chunks that are not in runs yet. */
    long getUnwrittenChunkBytes() {
        return unsortedBytes.get() + queuedChunkBytes.get();
    }

    /** Blocks while too many chunks wait to be sorted, and returns the action that releases the reservation. */
    Runnable reserveChunkMemory(long byteCount) {
        int permits = (int) Math.min(SORT_MEMORY_FACTOR * byteCount, chunkMemoryBytes);
        chunkMemory.acquireUninterruptibly(permits);
        return () -> chunkMemory.release(permits);
    }

    private static ExecutorService createPriorityPool(String namePrefix, int threadCount) {
        return Executors.newFixedThreadPool(threadCount, BulkThreads.createPriorityFactory(namePrefix));
    }

    private static ExecutorService createBulkPool(String namePrefix, int threadCount) {
        return Executors.newFixedThreadPool(threadCount, BulkThreads.createFactory(namePrefix));
    }
}
