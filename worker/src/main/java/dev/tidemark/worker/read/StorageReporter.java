package dev.tidemark.worker.read;

import dev.tidemark.commit.protocol.StorageProtocol;
import dev.tidemark.worker.store.Keyspace;
import dev.tidemark.worker.store.Memtable;
import dev.tidemark.worker.store.Run;
import dev.tidemark.worker.table.DeltaTarget;
import dev.tidemark.worker.table.StoredTable;
import java.util.Objects;
import java.util.stream.IntStream;

/** Answers {@link StorageProtocol#GET_REPORT}. It reads only metadata on the heap. */
public final class StorageReporter {
    private StorageReporter() {}

    public static StorageProtocol.Report createReport(ReplicaLookup replicas) {
        return new StorageProtocol.Report(IntStream.range(0, replicas.getPartitionCount())
                .mapToObj(replicas::findServingReplica)
                .filter(Objects::nonNull)
                .map(replica -> new StorageProtocol.Replica(
                        replica.getPartition(),
                        replica.listTables().stream()
                                .flatMap(table -> table.getDeltaTargets().stream())
                                .map(StorageReporter::describeKeyspace)
                                .toList()))
                .toList());
    }

    private static StorageProtocol.Keyspace describeKeyspace(DeltaTarget target) {
        Keyspace keyspace = target.getKeyspace();
        return new StorageProtocol.Keyspace(
                target.getId(),
                sumBytes(keyspace),
                target instanceof StoredTable table
                        ? sumBytes(table.getHistory().keyspace())
                        : 0,
                keyspace.getReadCounter(true).sumReads(),
                keyspace.getReadCounter(false).sumReads());
    }

    private static long sumBytes(Keyspace keyspace) {
        return keyspace.getLayers().stream()
                .mapToLong(layer -> layer instanceof Memtable
                        ? (layer.getEntryCount() == 0 ? 0 : layer.getUnwrittenBytes())
                        : layer.getRuns().stream().mapToLong(Run::getByteCount).sum())
                .sum();
    }
}
