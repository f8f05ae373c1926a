package dev.tidemark.gateway.admission;

import dev.tidemark.core.Cancellation;
import dev.tidemark.core.memory.MemoryPool;
import dev.tidemark.gateway.cluster.Platform;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.SequencedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Limits how many large writes of one gateway evaluate or catch up at once, and admits the oldest first. Each further one would slow
 * the others down, and so give them more to catch up on. See journal/large-write-queue.md. Thread-safe.
 *
 * <p>Each table has one queue for each {@link Kind}, so writes that do not finish delay only those of their own queue. A queue that stands
 * still stops counting its oldest running write, so no cycle of waits through locks, reservations or memory lasts.
 */
public final class LargeWriteQueue {
    /** The tables share the limit of a kind, but each may run this many. */
    private static final int MIN_RUNNING_COUNT = 2;

    /** The time for which a queue stands still before a write is overdue. It doubles with each overdue write that still runs. */
    private static final long MIN_STALL_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final int MAX_STALL_DOUBLING_COUNT = 5;
    private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final Platform platform;
    private final MemoryPool memory;
    private final int maxRunningCount;
    private final Map<Key, TableQueue> queues = new HashMap<>();
    private final int[] queueCountsByKind = new int[Kind.values().length];
    private long permitCount;

    /** The kinds of large writes, which differ in their usual duration. */
    public enum Kind {
        /** At least {@link BulkRateLimit#MIN_BULK_BYTES} of text or parameters. Most of its time is round trips. */
        BATCH(8, 1),

        /** At least {@link #MIN_LARGE_BATCH_BYTES} of them. */
        LARGE_BATCH(1, 1),

        /** At least {@link #MIN_HUGE_BATCH_BYTES} of them. It takes seconds, and much of the heap. */
        HUGE_BATCH(0.5, 8),

        /** Many rows from a short text. */
        SCAN(1, 1);

        private static final int MIN_LARGE_BATCH_BYTES = 64 << 10;
        private static final int MIN_HUGE_BATCH_BYTES = 1 << 20;

        private final double limitFactor;
        private final int stallFactor;

        Kind(double limitFactor, int stallFactor) {
            this.limitFactor = limitFactor;
            this.stallFactor = stallFactor;
        }

        /** Returns the kind of a write with {@code inputBytes} of text, parameters or COPY data, if it is large. */
        public static Kind fromInputBytes(long inputBytes) {
            if (inputBytes < BulkRateLimit.MIN_BULK_BYTES) {
                return SCAN;
            }
            return inputBytes < MIN_LARGE_BATCH_BYTES
                    ? BATCH
                    : inputBytes < MIN_HUGE_BATCH_BYTES ? LARGE_BATCH : HUGE_BATCH;
        }
    }

    /** Identifies one queue. */
    public record Key(int tableId, Kind kind) {}

    /** The position of one write, which waits or runs until it is closed. */
    public final class Permit implements AutoCloseable {
        private final TableQueue queue;
        private final long arrivalTimestamp;
        private final long sequence;
        private final CompletableFuture<Boolean> grant = new CompletableFuture<>();
        private long grantNanos;

        private Permit(TableQueue queue, long arrivalTimestamp, long sequence) {
            this.queue = queue;
            this.arrivalTimestamp = arrivalTimestamp;
            this.sequence = sequence;
        }

        public boolean isGranted() {
            return grant.isDone();
        }

        public void awaitGrant(Cancellation cancellation) {
            platform.awaitCompletion(grant, cancellation);
        }

        @Override
        public void close() {
            completeGrants(removePermit(this));
        }
    }

    private static final class TableQueue {
        private final Key key;
        private final NavigableSet<Permit> waiting =
                new TreeSet<>(Comparator.<Permit>comparingLong(permit -> permit.arrivalTimestamp)
                        .thenComparingLong(permit -> permit.sequence));

        /** In the order of their grants. */
        private final SequencedSet<Permit> running = new LinkedHashSet<>();

        /** Those that run without counting against the limit. */
        private final List<Permit> overdue = new ArrayList<>(0);

        private long lastGrantNanos;

        /** That of the last write that has ended. Writes that are merely slow must not become overdue, or each would slow the others further. */
        private long lastDurationNanos;

        private boolean isWatched;

        TableQueue(Key key) {
            this.key = key;
        }
    }

    /** {@code maxRunningCount} is the limit of all tables for {@link Kind#LARGE_BATCH}, and again for {@link Kind#SCAN}. */
    public LargeWriteQueue(Platform platform, MemoryPool memory, int maxRunningCount) {
        this.platform = platform;
        this.memory = memory;
        this.maxRunningCount = maxRunningCount;
    }

    /** Returns a queue with one permit for each processor, within bounds that cover the round trips and limit the conflicts. */
    public static LargeWriteQueue createDefault(MemoryPool memory) {
        return new LargeWriteQueue(
                Platform.SYSTEM, memory, Math.clamp(Runtime.getRuntime().availableProcessors(), 4, 16));
    }

    public synchronized int countWaiters() {
        return queues.values().stream().mapToInt(queue -> queue.waiting.size()).sum();
    }

    /** Adds a write to the queue {@code key}, behind those with an earlier {@code arrivalTimestamp}. The caller must close the result. */
    public Permit requestPermit(Key key, long arrivalTimestamp) {
        Permit permit;
        List<Permit> granted;
        synchronized (this) {
            TableQueue queue = queues.computeIfAbsent(key, _ -> {
                queueCountsByKind[key.kind().ordinal()]++;
                return new TableQueue(key);
            });
            permit = new Permit(queue, arrivalTimestamp, permitCount++);
            queue.waiting.add(permit);
            granted = takeGrants(queue);
            if (!queue.waiting.isEmpty() && !queue.isWatched) {
                queue.isWatched = true;
                platform.runInBackground(() -> watchQueue(queue));
            }
        }
        completeGrants(granted);
        return permit;
    }

    private synchronized List<Permit> removePermit(Permit permit) {
        TableQueue queue = permit.queue;
        if (queue.running.remove(permit) || queue.overdue.remove(permit)) {
            queue.lastDurationNanos = platform.getNanos() - permit.grantNanos;
        } else {
            queue.waiting.remove(permit);
        }
        List<Permit> granted = takeGrants(queue);
        if (queue.running.isEmpty() && queue.overdue.isEmpty() && queues.remove(queue.key, queue)) {
            queueCountsByKind[queue.key.kind().ordinal()]--;
        }
        return granted;
    }

    private void watchQueue(TableQueue queue) {
        while (true) {
            platform.sleep(POLL_INTERVAL_NANOS, new Cancellation());
            List<Permit> granted;
            synchronized (this) {
                if (queue.waiting.isEmpty()) {
                    queue.isWatched = false;
                    return;
                }
                if (isStalled(queue)) {
                    queue.overdue.add(queue.running.removeFirst());
                }
                granted = takeGrants(queue);
            }
            completeGrants(granted);
        }
    }

    /** The running writes may need the memory of the waiting ones, and would be refused before the usual timeouts have admitted those. */
    private boolean isStalled(TableQueue queue) {
        long stalledNanos = platform.getNanos() - queue.lastGrantNanos;
        long timeoutNanos = Math.max(
                (queue.key.kind().stallFactor * MIN_STALL_NANOS)
                        << Math.min(queue.overdue.size(), MAX_STALL_DOUBLING_COUNT),
                2 * queue.lastDurationNanos);
        return stalledNanos >= Math.min(timeoutNanos, MIN_STALL_NANOS << MAX_STALL_DOUBLING_COUNT)
                || (stalledNanos >= POLL_INTERVAL_NANOS
                        && memory.getWaiterCount() > 0
                        && System.nanoTime() - memory.getLastGrantNanos() >= MIN_STALL_NANOS);
    }

    /** Moves the waiters that fit the limit to the running writes. The caller completes their grants, without the monitor. */
    private List<Permit> takeGrants(TableQueue queue) {
        List<Permit> granted = new ArrayList<>(1);
        while (!queue.waiting.isEmpty() && queue.running.size() < computeLimit(queue.key.kind())) {
            granted.add(queue.waiting.removeFirst());
            queue.running.add(granted.getLast());
            queue.lastGrantNanos = platform.getNanos();
            granted.getLast().grantNanos = queue.lastGrantNanos;
        }
        return granted;
    }

    private int computeLimit(Kind kind) {
        return Math.max(
                MIN_RUNNING_COUNT, (int) (kind.limitFactor * maxRunningCount) / queueCountsByKind[kind.ordinal()]);
    }

    private static void completeGrants(List<Permit> permits) {
        permits.forEach(permit -> permit.grant.complete(true));
    }
}
