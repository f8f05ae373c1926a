package dev.tidemark.systemtests.operations;

import static dev.tidemark.systemtests.fixture.Queries.executeAll;
import static dev.tidemark.systemtests.fixture.Queries.executeUpdate;
import static dev.tidemark.systemtests.fixture.Queries.readLong;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.commit.format.Topology.Role;
import dev.tidemark.server.local.SettingOverride;
import dev.tidemark.systemtests.fixture.TestCluster;
import dev.tidemark.transport.NodeAddress;
import dev.tidemark.transport.UnusedPorts;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Node 4 has another host name than the log replicas, so it uses the protocols for separate machines. */
class SeparateHostsTest {
    private static final int REMOTE_NODE_ID = 4;
    private static final int ROW_COUNT = 100_000;

    @Test
    void remoteGatewayCommitsAndReadsFreshRowsEvenIfCutOffFromTheLeader() throws Exception {
        Set<Role> allRoles = Set.of(Role.values());
        try (TestCluster cluster = TestCluster.start(
                List.of(allRoles, allRoles, allRoles, Set.of(Role.GATEWAY, Role.WORKER)),
                false,
                "initial-workers=4",
                REMOTE_NODE_ID + ":host=localhost")) {
            try (Connection remote = cluster.connect(REMOTE_NODE_ID)) {
                executeAll(
                        remote,
                        "CREATE TABLE counters (id int PRIMARY KEY, total bigint, label text)",
                        "INSERT INTO counters SELECT id, 0, repeat('x', 40) FROM generate_series(1, %d) id"
                                .formatted(ROW_COUNT));
            }
            assertWritesAreVisible(cluster);

            NodeAddress leader = cluster.getLocalCluster()
                    .getNode(cluster.getLeaderId())
                    .loadConfig()
                    .address();
            cluster.killNodes(REMOTE_NODE_ID);
            cluster.getLocalCluster()
                    .applyOverrides(List.of(SettingOverride.parse("%d:peer-routes=%s=127.0.0.1:%d"
                            .formatted(REMOTE_NODE_ID, leader, UnusedPorts.allocateRange(1)))));
            cluster.startStoppedNodes();
            assertWritesAreVisible(cluster);
        }
    }

    private static void assertWritesAreVisible(TestCluster cluster) throws SQLException {
        try (Connection local = cluster.connect(1);
                Connection remote = cluster.connect(REMOTE_NODE_ID)) {
            long expected = readLong(local, "SELECT total FROM counters WHERE id = 1");
            for (int index = 0; index < 100; index++) {
                executeUpdate(index % 2 == 0 ? local : remote, "UPDATE counters SET total = total + 1 WHERE id = 1");
                assertThat(readLong(index % 2 == 0 ? remote : local, "SELECT total FROM counters WHERE id = 1"))
                        .isEqualTo(++expected);
            }
            long sum = readLong(remote, "SELECT sum(total) FROM counters");
            assertThat(executeUpdate(remote, "UPDATE counters SET total = total + 1"))
                    .isEqualTo(ROW_COUNT);
            assertThat(readLong(local, "SELECT sum(total) FROM counters")).isEqualTo(sum + ROW_COUNT);
        }
    }
}
