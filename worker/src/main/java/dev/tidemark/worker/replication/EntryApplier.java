package dev.tidemark.worker.replication;

import dev.tidemark.commit.format.ControlRecord;
import dev.tidemark.commit.format.LogFormat;
import dev.tidemark.commit.format.Topology;
import dev.tidemark.log.LogEntry;
import dev.tidemark.worker.partition.PartitionReplica;
import dev.tidemark.worker.store.LargeDecodings;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/**
 * Applies log entries to the replicas that lack them, and reports the topologies that they carry. The number of threads follows the bytes
 * that wait to be applied, so a worker that keeps up uses one, and one that lags uses up to one for each replica.
 *
 * @param bytesPerThread the work for which another thread is woken
 */
public record EntryApplier(Consumer<Topology> topologyListener, Executor pool, int bytesPerThread) {
    /** About half a millisecond of work. */
    private static final int DEFAULT_BYTES_PER_THREAD = 16 << 10;

    /** Reads wait for a whole group, so it is limited to this many times {@link #bytesPerThread} for each replica. */
    private static final int MAX_GROUP_FACTOR = 2;

    public EntryApplier(Consumer<Topology> topologyListener, Executor pool) {
        this(topologyListener, pool, DEFAULT_BYTES_PER_THREAD);
    }

    /**
     * Returns the first entries of {@code backlog} that {@link #applyGroup} should apply together. That is only the first one if it has
     * control records, or if one thread would apply the group anyway.
     */
    List<LogEntry> selectGroup(List<LogEntry> backlog, int replicaCount) {
        long byteCount = 0;
        int entryCount = 0;
        while (entryCount < backlog.size()
                && backlog.get(entryCount).control().getLength() == 0
                && byteCount < (long) MAX_GROUP_FACTOR * bytesPerThread * replicaCount) {
            byteCount += countSectionBytes(backlog.get(entryCount++));
        }
        return backlog.subList(0, countThreads(byteCount, replicaCount) > 1 ? entryCount : 1);
    }

    /** Applies a result of {@link #selectGroup}. Each replica passes through its entries without waiting for the others. */
    void applyGroup(List<LogEntry> group, List<PartitionReplica> replicas) {
        if (group.size() == 1) {
            applyEntry(group.getFirst(), replicas);
            return;
        }
        long byteCount =
                group.stream().mapToLong(EntryApplier::countSectionBytes).sum();
        runOnThreads(
                replicas,
                countThreads(byteCount, replicas.size()),
                replica -> group.forEach(entry -> applyEntry(entry, List.of(replica))));
    }

    void applyEntry(LogEntry entry, List<PartitionReplica> replicas) {
        List<ControlRecord> controlRecords =
                LargeDecodings.decode(entry.control().getLength(), () -> LogFormat.decodeControl(entry.control()));
        List<PartitionReplica> pending = new ArrayList<>(replicas);
        pending.removeIf(replica -> replica.getAppliedTimestamp() >= entry.lastTimestamp()
                || replica.getFailure().isDone());
        pending.forEach(PartitionReplica::checkpointIfDue);
        runOnThreads(
                pending,
                countThreads(estimateWorkBytes(entry, controlRecords), pending.size()),
                replica -> replica.startEntry(entry, controlRecords));
        pending.forEach(replica -> replica.finishEntry(entry, controlRecords));
        for (ControlRecord record : controlRecords) {
            if (record instanceof ControlRecord.TopologyChanged changed) {
                topologyListener.accept(changed.topology());
            }
        }
    }

    private int countThreads(long byteCount, int replicaCount) {
        return (int) Math.min(replicaCount, byteCount / bytesPerThread);
    }

    /** The calling thread is one of {@code threadCount}. It takes every replica that no other has, so it never waits for one to wake up. */
    private void runOnThreads(List<PartitionReplica> replicas, int threadCount, Consumer<PartitionReplica> action) {
        if (threadCount <= 1) {
            replicas.forEach(action);
            return;
        }
        CompletableFuture<?>[] results = new CompletableFuture<?>[replicas.size()];
        Arrays.setAll(results, _ -> new CompletableFuture<>());
        AtomicInteger nextIndex = new AtomicInteger();
        Runnable loop = () -> {
            for (int index = nextIndex.getAndIncrement(); index < results.length; index = nextIndex.getAndIncrement()) {
                try {
                    action.accept(replicas.get(index));
                    results[index].complete(null);
                } catch (Throwable e) {
                    results[index].completeExceptionally(e);
                }
            }
        };
        for (int count = 1; count < threadCount; count++) {
            pool.execute(loop);
        }
        loop.run();
        CompletableFuture.allOf(results).join();
    }

    /** Staged chunks do not count, because applying them only queues them until their stage commits, which may take any time. */
    private static long estimateWorkBytes(LogEntry entry, List<ControlRecord> controlRecords) {
        boolean hasChunks = false;
        for (ControlRecord record : controlRecords) {
            if (record instanceof ControlRecord.StageCommitted) {
                return Long.MAX_VALUE;
            }
            hasChunks |= record instanceof ControlRecord.ChunkAppended;
        }
        return hasChunks ? 0 : countSectionBytes(entry);
    }

    private static long countSectionBytes(LogEntry entry) {
        long byteCount = 0;
        for (LogEntry.Section section : entry.sections()) {
            byteCount += section.data().getLength();
        }
        return byteCount;
    }
}
