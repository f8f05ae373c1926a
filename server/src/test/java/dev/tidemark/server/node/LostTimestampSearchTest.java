package dev.tidemark.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.commit.cluster.ClusterState;
import dev.tidemark.commit.format.ControlRecord;
import dev.tidemark.commit.format.Topology;
import dev.tidemark.transport.InMemoryNetwork;
import dev.tidemark.transport.NodeAddress;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LostTimestampSearchTest {
    private static final Topology.Node LOG = new Topology.Node(1, new NodeAddress("log", 1), Set.of(Topology.Role.LOG));
    private static final Topology.Node WORKER =
            new Topology.Node(2, new NodeAddress("worker", 1), Set.of(Topology.Role.WORKER));
    private static final ClusterState STATE = ClusterState.INITIAL.applyRecords(
            100,
            List.of(new ControlRecord.TopologyChanged(
                    new Topology(1, Map.of(1, LOG, 2, WORKER), List.of(List.of(2))))));

    @ParameterizedTest
    @CsvSource({"500, 300", "300, 500"})
    void findsTheHighestTimestampAlthoughTheFirstCallFails(long workerTimestamp, long archiveTimestamp) {
        try (InMemoryNetwork network = new InMemoryNetwork()) {
            LostTimestampSearch leader =
                    new LostTimestampSearch(network.startNode(LOG.address()), Duration.ofMinutes(1));
            leader.registerSources(_ -> 0, createFlakySource(archiveTimestamp));
            new LostTimestampSearch(network.startNode(WORKER.address()), Duration.ZERO)
                    .registerSources(createFlakySource(workerTimestamp), _ -> 0);

            assertThat(leader.findLostTimestamp(STATE).join()).isEqualTo(500);
        }
    }

    @Test
    void endsWithoutNodesThatAreDown() {
        try (InMemoryNetwork network = new InMemoryNetwork()) {
            LostTimestampSearch leader =
                    new LostTimestampSearch(network.startNode(new NodeAddress("leader", 1)), Duration.ofMillis(500));

            assertThat(leader.findLostTimestamp(STATE))
                    .succeedsWithin(Duration.ofSeconds(30))
                    .isEqualTo(0L);
        }
    }

    private static LostTimestampSearch.Source createFlakySource(long timestamp) {
        AtomicBoolean hasFailed = new AtomicBoolean();
        return _ -> {
            if (!hasFailed.getAndSet(true)) {
                throw new IOException("the first read fails");
            }
            return timestamp;
        };
    }
}
