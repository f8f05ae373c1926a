package dev.tidemark.systemtests.operations;

import static dev.tidemark.systemtests.fixture.Queries.executeAll;
import static dev.tidemark.systemtests.fixture.Queries.listRows;
import static dev.tidemark.systemtests.views.ViewMetrics.sumCounter;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.tidemark.commit.cluster.ClusterState;
import dev.tidemark.commit.disk.ChangeSize;
import dev.tidemark.commit.format.ChunkData;
import dev.tidemark.commit.format.ControlRecord;
import dev.tidemark.commit.format.LogFormat;
import dev.tidemark.commit.format.Topology;
import dev.tidemark.commit.protocol.SequencerProtocol;
import dev.tidemark.commit.protocol.SequencerRequest;
import dev.tidemark.commit.protocol.SequencerResponse;
import dev.tidemark.core.ByteWriter;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Row;
import dev.tidemark.server.admin.AdminClient;
import dev.tidemark.server.config.NodeConfig;
import dev.tidemark.server.local.LocalNode;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.systemtests.fixture.CommandResult;
import dev.tidemark.systemtests.fixture.TestCluster;
import dev.tidemark.transport.NettyTransport;
import dev.tidemark.transport.NodeAddress;
import java.sql.Connection;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** A stale commit shows to operators and clients, outlasts a restart, and fails workloads and the fixture. */
class StaleCommitTest {
    private static final String METRIC = "tidemark_worker_stale_commits";

    @Test
    void staleCommitIsReportedUntilItsTableIsDropped() throws Exception {
        TestCluster cluster = TestCluster.start(1);
        try {
            try (Connection connection = cluster.connect()) {
                executeAll(connection, "CREATE TABLE docks (id bigint PRIMARY KEY)");
                assertThat(listRows(connection, "SELECT * FROM tidemark.stale_commits"))
                        .isEmpty();
            }
            assertThat(cluster.runClusterCommand("status").getSuccessfulOutput())
                    .doesNotContain("stale");
            String timestamp = String.valueOf(commitRepeatedKey(cluster));
            waitForStaleCommit(cluster, timestamp, "f");

            LocalNode.stopAll(cluster.getLocalCluster().getNodes());
            cluster.startStoppedNodes();
            waitForStaleCommit(cluster, timestamp, "f");
            assertThat(sumCounter(cluster, METRIC)).isEqualTo(1);
            assertThat(cluster.runClusterCommand("status").getSuccessfulOutput())
                    .contains("a stale commit may have damaged these tables: docks");
            assertThat(cluster.runClusterCommand("status", "--json").getSuccessfulOutput())
                    .containsIgnoringWhitespaces("\"stale_commit_tables\": [\"docks\"]");

            try (Connection connection = cluster.connect()) {
                executeAll(connection, "DROP TABLE docks");
            }
            waitForStaleCommit(cluster, timestamp, "t");
            assertThat(sumCounter(cluster, METRIC)).isZero();
            CommandResult workload = CommandResult.runTidemark(
                    "workload",
                    "init",
                    "freight",
                    "--scale=0.0001",
                    "--url=" + cluster.getLocalCluster().getUrl());
            assertThat(workload.output()).contains("VIOLATION stale_commit", "docks");
            assertThat(workload.exitStatus()).isEqualTo(1);
        } catch (Exception | AssertionError failure) {
            cluster.allowDamagedTables();
            cluster.close();
            throw failure;
        }
        assertThatThrownBy(cluster::close).hasMessageContaining("table docks may be damaged");
    }

    private static void waitForStaleCommit(TestCluster cluster, String timestamp, String isDropped) throws Exception {
        String query = "SELECT table_name, commit_timestamp >= %s, table_dropped, node_id FROM tidemark.stale_commits"
                .formatted(timestamp);
        try (Connection connection = cluster.connect()) {
            await().atMost(Duration.ofMinutes(2))
                    .untilAsserted(() -> assertThat(listRows(connection, query))
                            .containsExactly(List.of("docks", "t", isDropped, "1")));
        }
    }

    /** Commits a stage that inserts one row twice, as only a faulty gateway would, and returns a timestamp before its commit. */
    private static long commitRepeatedKey(TestCluster cluster) {
        NodeConfig config = cluster.getLocalCluster().getNode(1).loadConfig();
        try (AdminClient client = new AdminClient(() -> config);
                NettyTransport transport = config.createTransport(new NodeAddress("test", 0), 1)) {
            ClusterState state = client.getState();
            TableDefinition table = state.catalog().tables().values().stream()
                    .filter(candidate -> candidate.name().equals("docks"))
                    .findFirst()
                    .orElseThrow();
            Row row = Row.of(1L);
            ByteWriter updates = new ByteWriter(64);
            LogFormat.writeUpdate(updates, row, 2);
            int partition = Topology.getPartition(
                    table.encodePrimaryKey(row), state.topology().getPartitionCount());
            ChunkData chunk = new ChunkData(partition, table.id(), Bytes.wrap(updates.toByteArray()));
            Function<SequencerRequest, Long> sender = request -> ((SequencerResponse.Done) transport
                            .call(config.address(), SequencerProtocol.SUBMIT, request, 60_000)
                            .join())
                    .timestamp();
            long stageId = sender.apply(new SequencerRequest.OpenStage(0));
            long timestamp = sender.apply(
                    new SequencerRequest.AppendChunk(stageId, 0, List.of(chunk), List.of(), false, ChangeSize.ZERO));
            client.proposeRecord(new ControlRecord.StageCommitted(stageId));
            return timestamp;
        }
    }
}
