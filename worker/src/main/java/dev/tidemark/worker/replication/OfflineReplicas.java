package dev.tidemark.worker.replication;

import dev.tidemark.core.Update;
import dev.tidemark.core.disk.Volume;
import dev.tidemark.core.memory.MemoryPool;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.log.LogEntry;
import dev.tidemark.worker.partition.BackgroundPools;
import dev.tidemark.worker.partition.PartitionReplica;
import dev.tidemark.worker.store.Cursor;
import dev.tidemark.worker.store.RunDirectory;
import dev.tidemark.worker.table.StoredTable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One replica of every partition outside a cluster, which its owner feeds with log entries. One thread uses it. */
public final class OfflineReplicas implements AutoCloseable {
    private static final long MAINTENANCE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final int PAGE_BYTES = 256 << 10;

    private final BackgroundPools pools;
    private final EntryApplier applier;
    private final List<PartitionReplica> replicas = new ArrayList<>();
    private long lastMaintenanceNanos = System.nanoTime();

    /** {@code volume} is that of the replicas' directories. */
    public OfflineReplicas(Volume volume, long memoryBytes) {
        pools = new BackgroundPools(
                Runtime.getRuntime().availableProcessors(), memoryBytes, new MemoryPool(memoryBytes), volume);
        applier = new EntryApplier(_ -> {}, pools.getApplyPool());
    }

    /** Opens the checkpoint in {@code directory} as the next partition. */
    public void addReplica(Path directory) throws IOException {
        replicas.add(PartitionReplica.open(replicas.size(), directory, pools));
        pools.setReplicaCount(replicas.size());
    }

    /** Applies {@code entry} to the replicas that lack it, for which it must be the next one. */
    public void applyEntry(LogEntry entry) throws IOException {
        applier.applyEntry(entry, replicas);
        if (System.nanoTime() - lastMaintenanceNanos >= MAINTENANCE_INTERVAL_NANOS) {
            for (PartitionReplica replica : replicas) {
                replica.runMaintenance();
            }
            lastMaintenanceNanos = System.nanoTime();
        }
        for (PartitionReplica replica : replicas) {
            if (replica.getFailure().isDone()) {
                throw new IOException("partition " + replica.getPartition() + " has failed: "
                        + replica.getFailure().join());
            }
        }
    }

    /** Returns the rows of an existing table at {@code timestamp}, which is in the last applied entry or precedes it directly. */
    public UpdateCursor readRows(int tableId, long timestamp) {
        return new UpdateCursor() {
            private int partition;
            private @Nullable PartitionScan scan;

            @Override
            public @Nullable List<Update> next() {
                if (scan == null && partition < replicas.size()) {
                    scan = new PartitionScan(replicas.get(partition++), tableId, timestamp);
                }
                List<Update> page = scan == null ? null : scan.readPage();
                if (page != null && page.isEmpty()) {
                    close();
                }
                return page;
            }

            @Override
            public void close() {
                if (scan != null) {
                    scan.pin.close();
                    scan = null;
                }
            }
        };
    }

    @Override
    public void close() {
        replicas.forEach(PartitionReplica::close);
        pools.close();
    }

    private static final class PartitionScan {
        private final RunDirectory.Pin pin;
        private final StoredTable table;
        private final Cursor cursor;
        private boolean hasEntry;

        PartitionScan(PartitionReplica replica, int tableId, long timestamp) {
            table = Objects.requireNonNull(replica.resolveTable(tableId));
            pin = Objects.requireNonNull(replica.getDirectory().tryPin());
            try {
                cursor = table.getKeyspace().openSnapshot(timestamp).openCursor();
                hasEntry = cursor.seek(new byte[0]);
            } catch (RuntimeException failure) {
                pin.close();
                throw failure;
            }
        }

        /** Returns no rows only at the end. */
        List<Update> readPage() {
            List<Update> page = new ArrayList<>();
            for (int byteCount = 0; hasEntry && byteCount < PAGE_BYTES; hasEntry = cursor.next()) {
                if (cursor.copyValue() instanceof byte[] encoded) {
                    page.add(new Update(table.decodeRow(encoded), 1));
                    byteCount += encoded.length;
                }
            }
            return page;
        }
    }
}
