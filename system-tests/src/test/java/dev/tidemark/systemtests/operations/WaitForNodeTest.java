package dev.tidemark.systemtests.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.commit.format.Topology.Role;
import dev.tidemark.server.admin.AdminClient;
import dev.tidemark.server.admin.MembershipChange;
import dev.tidemark.systemtests.fixture.TestCluster;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;

class WaitForNodeTest {
    /** A gateway has no partition and no vote, so only its heartbeats show that it is down. */
    @Test
    void waitsForAKilledNodeUntilItRestarts() throws Exception {
        List<Set<Role>> layout = List.of(Set.of(Role.values()), Set.of(Role.GATEWAY));
        try (TestCluster cluster = TestCluster.start(layout, false, "partitions=1");
                AdminClient client = new AdminClient(cluster.getLocalCluster().getNode(1)::loadConfig)) {
            cluster.runClusterCommand("wait-for-node", 2).getSuccessfulOutput();
            cluster.killNodes(2);
            TestCluster.waitUntil(
                    "node 2 has missed its heartbeats",
                    () -> !cluster.getReport().nodes().get(2).isLive());

            FutureTask<Void> wait = new FutureTask<>(() -> new MembershipChange(client).waitUntilJoined(2), null);
            Thread.startVirtualThread(wait);

            assertThatThrownBy(() -> wait.get(3, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);
            cluster.startStoppedNodes();
            assertThat(wait).succeedsWithin(Duration.ofMinutes(2));
        }
    }
}
