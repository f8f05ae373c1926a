package dev.tidemark.worker.replication;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.tidemark.core.FailStop;
import dev.tidemark.log.LogEntry;
import dev.tidemark.log.LogFeed;
import dev.tidemark.worker.partition.PartitionReplica;
import dev.tidemark.worker.read.FrontierWaiters;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The apply thread of the serving replicas. They share one cursor, so the log sends each entry to a worker once. */
public final class SharedFollower implements AutoCloseable {
    private static final long POLL_TIMEOUT_MILLIS = 50;

    private final LogFeed feed;
    private final EntryApplier applier;
    private final FrontierWaiters waiters;
    private final Thread thread =
            Thread.ofPlatform().name("worker-apply").daemon().unstarted(this::run);
    /** Held while entries are applied. It is fair, so that a busy apply thread cannot starve a membership change. */
    private final ReentrantLock lock = new ReentrantLock(true);

    private final ReplayAdmission replayAdmission = new ReplayAdmission();
    private final Semaphore membershipChanges = new Semaphore(0);
    private final Map<PartitionReplica, Runnable> truncationListeners = new HashMap<>();
    private volatile List<PartitionReplica> members = List.of();
    private volatile boolean closed;

    public SharedFollower(LogFeed feed, EntryApplier applier, FrontierWaiters waiters) {
        this.feed = feed;
        this.applier = applier;
        this.waiters = waiters;
        thread.start();
    }

    /** Returns the limit of the replays that precede {@link #addReplica}. */
    ReplayAdmission getReplayAdmission() {
        return replayAdmission;
    }

    /** Returns the timestamp that all members have applied, or null if there is none. */
    @Nullable
    Long findFrontier() {
        return members.isEmpty() ? null : waiters.getFrontier();
    }

    /** Becomes the apply thread of {@code replica}, until it is removed or the log no longer has its next entry. */
    void addReplica(PartitionReplica replica, Runnable truncationListener) {
        changeMembers(() -> truncationListeners.put(replica, truncationListener));
    }

    /** Returns once no further entry will be applied to {@code replica}. */
    void removeReplica(PartitionReplica replica) {
        changeMembers(() -> truncationListeners.remove(replica));
    }

    @Override
    public void close() {
        closed = true;
        membershipChanges.release();
        Uninterruptibles.joinUninterruptibly(thread);
    }

    private void changeMembers(Runnable change) {
        lock.lock();
        try {
            change.run();
            members = new ArrayList<>(truncationListeners.keySet());
            if (!members.isEmpty()) {
                waiters.setFrontier(getOldestTimestamp(members));
            }
        } finally {
            lock.unlock();
        }
        membershipChanges.release();
    }

    private void run() {
        try {
            while (!closed) {
                membershipChanges.acquire();
                membershipChanges.drainPermits();
                List<PartitionReplica> replicas = members;
                if (!replicas.isEmpty()) {
                    followLog(replicas);
                }
            }
        } catch (Throwable e) {
            FailStop.halt("applying the log failed", e);
        }
    }

    private void followLog(List<PartitionReplica> replicas) throws InterruptedException {
        Set<Integer> partitions =
                replicas.stream().map(PartitionReplica::getPartition).collect(Collectors.toSet());
        long overrideTerm = replicas.stream()
                .mapToLong(PartitionReplica::getOverrideTerm)
                .min()
                .orElseThrow();
        try (LogFeed.Cursor cursor = feed.openCursor(getOldestTimestamp(replicas), overrideTerm, partitions)) {
            while (!closed && members == replicas) {
                LogFeed.Batch batch = cursor.poll(POLL_TIMEOUT_MILLIS);
                lock.lock();
                try {
                    if (members == replicas) {
                        applyBatch(batch, cursor.getOverrideTerm(), replicas);
                    }
                } finally {
                    lock.unlock();
                }
            }
        }
    }

    private void applyBatch(LogFeed.Batch batch, long overrideTerm, List<PartitionReplica> replicas) {
        switch (batch) {
            case LogFeed.Batch.Entries(List<LogEntry> entries) -> {
                for (int start = 0; start < entries.size(); ) {
                    List<LogEntry> group = applier.selectGroup(entries.subList(start, entries.size()), replicas.size());
                    for (LogEntry entry : group) {
                        // A member that is inside an entry, or ahead of one after an override that it lacks, may have
                        // applied lost entries.
                        if (releaseMembers(
                                replicas,
                                member -> member.getAppliedTimestamp() > entry.previousTimestamp()
                                        && (member.getAppliedTimestamp() < entry.lastTimestamp()
                                                || member.getOverrideTerm() < overrideTerm))) {
                            return;
                        }
                    }
                    applier.applyGroup(group, replicas);
                    waiters.setFrontier(group.getLast().lastTimestamp());
                    start += group.size();
                }
                if (entries.isEmpty()) {
                    replicas.forEach(PartitionReplica::checkpointIfDue);
                }
            }
            case LogFeed.Batch.Truncated _, LogFeed.Batch.Diverged _ -> {
                long oldestTimestamp = getOldestTimestamp(replicas);
                releaseMembers(replicas, member -> member.getAppliedTimestamp() == oldestTimestamp);
            }
        }
    }

    /** Returns to their supervisors the members whose applied timestamp the log does not continue, and returns whether there were any. */
    private boolean releaseMembers(List<PartitionReplica> replicas, Predicate<PartitionReplica> isNotContinued) {
        boolean hasReleased = false;
        for (PartitionReplica replica : replicas) {
            if (isNotContinued.test(replica)) {
                Runnable listener = Objects.requireNonNull(truncationListeners.get(replica));
                removeReplica(replica);
                listener.run();
                hasReleased = true;
            }
        }
        return hasReleased;
    }

    private static long getOldestTimestamp(List<PartitionReplica> replicas) {
        return replicas.stream()
                .mapToLong(PartitionReplica::getAppliedTimestamp)
                .min()
                .orElseThrow();
    }
}
