package dev.tidemark.worker.partition;

import dev.tidemark.commit.disk.HistoryUsage;
import dev.tidemark.commit.disk.WorkerUsage;
import dev.tidemark.sql.catalog.SystemTables;
import dev.tidemark.worker.store.Horizon;
import dev.tidemark.worker.store.Keyspace;
import dev.tidemark.worker.store.Layer;
import dev.tidemark.worker.store.Run;
import dev.tidemark.worker.store.RunLayer;
import dev.tidemark.worker.table.DeltaTarget;
import dev.tidemark.worker.table.StoredTable;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/** Sums what the replicas of a worker store. It reads only metadata on the heap, and so never waits for a disk. Not thread-safe. */
public final class SpaceMeter {
    private final Map<Integer, Long> byteCountsByTableId = new HashMap<>();
    private final SortedMap<Long, Long> historyBytesByTimestamp = new TreeMap<>();
    private final Map<String, Long> heldBytesBySlot = new HashMap<>();
    private Horizon horizon = Horizon.INITIAL;
    private long unwrittenBytes;
    private long maxKeyspaceBytes;

    private SpaceMeter() {}

    /** See {@link WorkerUsage} for {@code timestamp} and {@code exhaustedPartitions}. */
    public static WorkerUsage measureReplicas(
            List<PartitionReplica> replicas, BackgroundPools pools, long timestamp, Set<Integer> exhaustedPartitions) {
        SpaceMeter meter = new SpaceMeter();
        replicas.forEach(replica -> replica.measureSpace(meter));
        return new WorkerUsage(
                timestamp,
                replicas.size(),
                meter.unwrittenBytes + pools.getUnwrittenChunkBytes(),
                replicas.stream()
                        .mapToLong(replica -> replica.getDirectory().getReleasedBytes()
                                + replica.getRetainedCheckpoints().measureReleasedBytes(replica.getDirectory()))
                        .sum(),
                meter.byteCountsByTableId.values().stream()
                        .mapToLong(Long::longValue)
                        .sum(),
                meter.maxKeyspaceBytes,
                meter.byteCountsByTableId.isEmpty() ? 0 : Collections.max(meter.byteCountsByTableId.values()),
                HistoryUsage.summarize(meter.historyBytesByTimestamp),
                exhaustedPartitions,
                meter.heldBytesBySlot);
    }

    /** Sets the horizon of the replica whose tables are added next. */
    void setHorizon(Horizon replicaHorizon) {
        horizon = replicaHorizon;
        horizon.getHolds().timestampsBySlot().keySet().forEach(slotName -> heldBytesBySlot.putIfAbsent(slotName, 0L));
    }

    void addTable(StoredTable table) {
        for (DeltaTarget target : table.getDeltaTargets()) {
            long keyspaceBytes = target.getKeyspace().estimateLiveBytes();
            maxKeyspaceBytes = Math.max(maxKeyspaceBytes, keyspaceBytes);
            byteCountsByTableId.merge(table.getId(), keyspaceBytes, Long::sum);
            target.getKeyspace().measureDeletedBytes((timestamp, byteCount) -> addHistory(table, timestamp, byteCount));
            for (Layer layer : target.getKeyspace().getLayers()) {
                unwrittenBytes += layer.getUnwrittenBytes();
                if (layer instanceof RunLayer stored && stored.superseded() instanceof Run superseded) {
                    addHistory(table, layer.getMaxTimestamp(), superseded.getByteCount());
                }
            }
        }
        // A deleted row stays in the rows too, but the history has its size.
        for (Layer layer : table.getHistory().keyspace().getLayers()) {
            unwrittenBytes += layer.getUnwrittenBytes();
            addHistory(table, layer.getMaxTimestamp(), sumRunBytes(layer));
        }
    }

    void addDroppedTable(StoredTable table, long dropTimestamp) {
        for (Keyspace keyspace : List.of(table.getKeyspace(), table.getHistory().keyspace())) {
            keyspace.getLayers().forEach(layer -> addHistory(table, dropTimestamp, sumRunBytes(layer)));
        }
    }

    void addHeldBytes(String slotName, long byteCount) {
        heldBytesBySlot.merge(slotName, byteCount, Long::sum);
    }

    private void addHistory(StoredTable table, long timestamp, long byteCount) {
        if (byteCount > 0) {
            historyBytesByTimestamp.merge(timestamp, byteCount, Long::sum);
            horizon.getHolds().timestampsBySlot().forEach((slotName, heldTimestamps) -> {
                if (table.getId() != SystemTables.STATEMENT_CHANGES.id()
                        && timestamp <= horizon.since()
                        && timestamp > heldTimestamps.getOrDefault(table.getId(), Long.MAX_VALUE)) {
                    addHeldBytes(slotName, byteCount);
                }
            });
        }
    }

    private static long sumRunBytes(Layer layer) {
        return layer.getRuns().stream().mapToLong(Run::getByteCount).sum();
    }
}
