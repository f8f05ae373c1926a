package dev.tidemark.systemtests.operations;

import static dev.tidemark.systemtests.fixture.Queries.executeAll;
import static dev.tidemark.systemtests.fixture.Queries.readLong;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.tidemark.commit.format.Topology.Role;
import dev.tidemark.core.ExpectedFailure;
import dev.tidemark.server.local.SettingOverride;
import dev.tidemark.systemtests.fixture.TestCluster;
import dev.tidemark.transport.NodeAddress;
import dev.tidemark.transport.UnusedPorts;
import dev.tidemark.workload.fault.ProxyNetwork;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A gateway keeps running while its heartbeats are blocked and the leader's connections to it are refused. */
class RefusedGatewayTest {
    private static final int GATEWAY_ID = 2;
    private static final ProxyNetwork.Link LINK_TO_LEADER = new ProxyNetwork.Link("2", "1");

    /** Exceeds the 10 s after which the leader probes a silent gateway. */
    private static final Duration OUTAGE_DURATION = Duration.ofSeconds(16);

    @Test
    void keepsItsSnapshotWhileItsTunnelIsDown() throws Exception {
        assertThat(readAfterOutage(true)).isEqualTo("1");
    }

    @Test
    void keepsItsSnapshotBehindARejectingFirewall() throws Exception {
        String result = readAfterOutage(false);

        assertThat(result).isIn("1", "72000");
        ExpectedFailure.allowFailure("K355", () -> assertThat(result).isEqualTo("1"));
    }

    /** Returns what a transaction from before the outage reads afterwards, or the SQLSTATE. */
    private static String readAfterOutage(boolean hasTunnel) throws Exception {
        try (ProxyNetwork network = new ProxyNetwork();
                TestCluster cluster = TestCluster.start(
                        List.of(Set.of(Role.values()), Set.of(Role.GATEWAY)),
                        false,
                        "history-retention-seconds=1",
                        "worker-down-seconds=5",
                        GATEWAY_ID + ":host=127.0.0.2")) {
            restartWithRefusedGateway(cluster, network, hasTunnel);
            try (Connection writer = cluster.connect(1);
                    Connection reader = cluster.connect(GATEWAY_ID)) {
                executeAll(writer, "CREATE TABLE counters AS SELECT 1 AS total");
                executeAll(reader, "BEGIN READ ONLY", "TABLE counters");

                network.blockLinks(List.of(LINK_TO_LEADER));
                executeAll(writer, "UPDATE counters SET total = 2");
                Thread.sleep(OUTAGE_DURATION);
                network.unblockLinks();

                try {
                    return Long.toString(readLong(reader, "SELECT sum(total) FROM counters"));
                } catch (SQLException e) {
                    return e.getSQLState();
                }
            }
        }
    }

    /** Afterwards nothing listens on the gateway's published address, or on the leader's route to it. */
    private static void restartWithRefusedGateway(TestCluster cluster, ProxyNetwork network, boolean hasTunnel)
            throws IOException {
        NodeAddress leader = cluster.getLocalCluster().getNode(1).loadConfig().address();
        NodeAddress gateway =
                cluster.getLocalCluster().getNode(GATEWAY_ID).loadConfig().address();
        int proxyPort = network.startProxy(LINK_TO_LEADER, UnusedPorts.allocateRange(1), leader.port());
        cluster.killNodes(1, GATEWAY_ID);
        cluster.getLocalCluster()
                .applyOverrides(Stream.of(
                                GATEWAY_ID + ":bind-host=127.0.0.1",
                                GATEWAY_ID + ":peer-routes=" + leader + "=127.0.0.1:" + proxyPort,
                                "1:peer-routes="
                                        + (hasTunnel ? gateway + "=127.0.0.1:" + UnusedPorts.allocateRange(1) : ""))
                        .map(SettingOverride::parse)
                        .toList());
        for (int nodeId : List.of(1, GATEWAY_ID)) {
            cluster.launchNode(nodeId);
            TestCluster.waitUntil(
                    "node " + nodeId + " accepts a session",
                    () -> catchThrowable(() -> cluster.connect(nodeId).close()) == null);
        }
    }
}
