package dev.tidemark.commit.disk;

import dev.tidemark.commit.format.Topology;
import dev.tidemark.transport.NodeAddress;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Builds the disk reports of nodes whose data is one table in partitions of equal size. */
public final class TestDisks {
    public static final long MIB = 1 << 20;
    public static final long GIB = 1 << 30;
    public static final int PARTITION_COUNT = 12;

    private TestDisks() {}

    /** Returns three nodes with all roles and all partitions. */
    public static Topology createTopology() {
        Map<Integer, Topology.Node> nodes = IntStream.rangeClosed(1, 3)
                .boxed()
                .collect(Collectors.toMap(
                        id -> id,
                        id -> new Topology.Node(id, new NodeAddress("node", id), EnumSet.allOf(Topology.Role.class))));
        return new Topology(1, nodes, Collections.nCopies(PARTITION_COUNT, List.of(1, 2, 3)));
    }

    public static WorkerUsage createUsage(long timestamp, int replicaCount, long storedBytes, HistoryUsage history) {
        return new WorkerUsage(
                timestamp,
                replicaCount,
                0,
                0,
                storedBytes,
                storedBytes / Math.max(1, replicaCount),
                storedBytes,
                history,
                Set.of(),
                Map.of());
    }

    public static DiskReport createReport(String volumeId, long totalBytes, long freeBytes, WorkerUsage usage) {
        DiskReport.VolumeStatus volume = new DiskReport.VolumeStatus(volumeId, totalBytes, freeBytes);
        return new DiskReport(volume, new DiskReport.WorkerStatus(volume, usage));
    }
}
