package dev.tidemark.systemtests.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.tidemark.server.admin.NodeSummary;
import dev.tidemark.server.local.Layout;
import dev.tidemark.server.local.LocalNode;
import dev.tidemark.server.node.NodeStatus;
import dev.tidemark.systemtests.fixture.CommandResult;
import dev.tidemark.systemtests.fixture.Queries;
import dev.tidemark.systemtests.fixture.TestCluster;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterCommandsTest {
    @Test
    void reportsAndRestartsNodesThatAreDown() throws Exception {
        try (TestCluster cluster = TestCluster.start(3)) {
            CounterLoad load = new CounterLoad(cluster, 1);
            JsonNode nodes = readStatus(cluster);
            assertThat(nodes.findValuesAsText("state")).containsExactly("serving", "serving", "serving");
            assertThat(nodes.findValuesAsText("log_leader")).containsExactlyInAnyOrder("true", "false", "false");
            assertThat(nodes.get(1).get("roles")).hasToString("[\"gateway\",\"log\",\"worker\"]");
            assertThat(nodes.get(1).get("sql_port").asInt()).isEqualTo(cluster.getSqlPort(2));

            cluster.wipeNode(2);
            assertThat(readStatus(cluster).get(1).get("state").asText()).isEqualTo("stopped");
            assertThat(cluster.runClusterCommand("start").getSuccessfulOutput()).startsWith("postgresql://");
            assertThat(readStatus(cluster).get(0).get("pid"))
                    .isEqualTo(nodes.get(0).get("pid"));

            cluster.pauseNode(3);
            assertThat(readStatus(cluster).get(2).get("state").asText()).isEqualTo("unreachable");
            cluster.resumeNode(3);
            load.stopAndVerify();

            cluster.runClusterCommand("stop").getSuccessfulOutput();
            assertThat(readStatus(cluster).findValuesAsText("state")).containsOnly("stopped");
            assertThat(cluster.runClusterCommand("start", "--nodes", 5).errorOutput())
                    .contains("--nodes is 5", "has 3");
            cluster.runClusterCommand("start").getSuccessfulOutput();
            load.stopAndVerify();
        }
    }

    @Test
    void restartsEveryNodeWithoutFailingStatementsOnOtherGateways() throws Exception {
        try (TestCluster cluster = TestCluster.start(Layout.assignRoles(4, 3, 3, 1), false)) {
            CounterLoad load = new CounterLoad(cluster, 1);
            for (int nodeId = 2; nodeId <= 4; nodeId++) {
                LocalNode.stopAll(List.of(cluster.getLocalCluster().getNode(nodeId)));
                cluster.startStoppedNodes();
            }
            load.stopAndVerify();
            List<Long> pids =
                    cluster.describeNodes().stream().map(NodeSummary::pid).toList();
            cluster.runClusterCommand("restart").getSuccessfulOutput();
            assertThat(cluster.describeNodes())
                    .extracting(NodeSummary::pid)
                    .doesNotContainNull()
                    .doesNotContainAnyElementsOf(pids);
            load.stopAndVerify();
        }
    }

    @Test
    void forceRejoinRecoversTheLogAfterEveryReplicaLostItsStateFile() throws Exception {
        try (TestCluster cluster = TestCluster.start(3)) {
            CounterLoad load = new CounterLoad(cluster, 1);
            load.stopAndVerify();
            cluster.killNodes(1, 2, 3);
            for (LocalNode node : cluster.getLocalCluster().getNodes()) {
                Files.delete(node.getDataDirectory().resolve("log/replica.state"));
                cluster.launchNode(node.id());
            }
            TestCluster.waitUntil(
                    "all replicas wait for an operator",
                    () -> cluster.describeNodes().stream()
                            .allMatch(node -> node.detail().contains("override the rejoin gate")));

            for (int nodeId = 1; nodeId <= 3; nodeId++) {
                cluster.runClusterCommand("force-rejoin", "--accept-data-loss", nodeId)
                        .getSuccessfulOutput();
            }
            cluster.startStoppedNodes();
            load.stopAndVerify();
        }
    }

    @Test
    void dataDirectoryThatIsAFileIsAnInvalidSetting(@TempDir Path parent) throws Exception {
        try (TestCluster cluster = TestCluster.start(1)) {
            CommandResult result = CommandResult.runTidemark(
                    "node",
                    "--config",
                    cluster.getLocalCluster().getDirectory().resolve("conf/node-1.properties"),
                    "--data-dir",
                    Files.createFile(parent.resolve("file")));
            assertThat(result.errorOutput()).contains("'data-dir'", "not a directory");
            assertThat(result.exitStatus()).isOne();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"../node-1", "../other"})
    void stopsANodeWhosePidFileWasDeleted(String dataDirectory) throws Exception {
        try (TestCluster cluster = TestCluster.start(1, "1:data-dir=" + dataDirectory)) {
            LocalNode node = cluster.getLocalCluster().getNode(1);
            ProcessHandle process = node.findProcess().orElseThrow();
            Files.delete(Objects.requireNonNull(node.loadConfig().pidFile()));
            try {
                cluster.runClusterCommand("stop").getSuccessfulOutput();
                assertThatThrownBy(() -> cluster.connect(1).close()).hasMessageContaining("refused");
            } finally {
                process.destroyForcibly();
            }
        }
    }

    @Test
    void fullDiskAtTheStartGivesTheExitStatusOfAFailedWrite() throws Exception {
        try (TestCluster cluster = TestCluster.start(1)) {
            LocalNode node = cluster.getLocalCluster().getNode(1);
            cluster.killNodes(1);
            Path lockFile = node.getDataDirectory().resolve("lock");
            Files.delete(lockFile);
            Files.createSymbolicLink(lockFile, Path.of("/dev/full"));
            CommandResult result = CommandResult.runTidemark(
                    "node", "--config", cluster.getLocalCluster().getDirectory().resolve("conf/node-1.properties"));
            Files.delete(lockFile);
            assertThat(result.errorOutput()).contains("No space left on device");
            assertThat(result.exitStatus()).isEqualTo(70);
        }
    }

    @Test
    void servesHealthAndMetrics() throws Exception {
        try (TestCluster cluster = TestCluster.start(Layout.assignRoles(2, 1, 1, 1), false)) {
            CounterLoad load = new CounterLoad(cluster, 1);
            assertThat(sendGet(cluster, 1, "/health").statusCode()).isEqualTo(200);
            assertThat(cluster.runClusterCommand("top", "--count", 1).getSuccessfulOutput())
                    .contains("log(leader)", "sequencer.transactions /s");
            try (Connection connection = cluster.connect()) {
                assertThatThrownBy(() -> Queries.executeAll(connection, "SELECT 1 / 0"))
                        .hasMessageContaining("division by zero");
            }
            assertThat(sendGet(cluster, 1, "/metrics").body()
                            + sendGet(cluster, 2, "/metrics").body())
                    .contains(listDocumentedMetrics());
            load.stopAndVerify();
            cluster.killNodes(2);
            TestCluster.waitUntil(
                    "node 1 misses the log",
                    () -> cluster.describeNodes().getFirst().state() == NodeStatus.State.STARTING);
            assertThat(sendGet(cluster, 1, "/health").statusCode()).isEqualTo(503);
        }
    }

    /** Returns the names in the first column of the manual's table of metrics. */
    private static List<String> listDocumentedMetrics() throws IOException {
        List<String> names =
                Files.readAllLines(Path.of(System.getProperty("tidemark.home"), "docs", "monitoring.md")).stream()
                        .dropWhile(line -> !line.startsWith("| Metric"))
                        .skip(1)
                        .takeWhile(line -> line.startsWith("|"))
                        .flatMap(line -> Pattern.compile("`(\\w+)`")
                                .matcher(line.substring(0, line.indexOf('|', 1)))
                                .results())
                        .map(match -> "tidemark_" + match.group(1))
                        .toList();
        assertThat(names).contains("tidemark_sequencer_folds_total", "tidemark_log_size_bytes");
        return names;
    }

    private static JsonNode readStatus(TestCluster cluster) throws Exception {
        return new ObjectMapper()
                .readTree(cluster.runClusterCommand("status", "--json").getSuccessfulOutput())
                .get("nodes");
    }

    private static HttpResponse<String> sendGet(TestCluster cluster, int nodeId, String path) throws Exception {
        URI uri = URI.create("http://"
                + cluster.getLocalCluster().getNode(nodeId).loadConfig().httpAddress() + path);
        try (HttpClient client =
                HttpClient.newBuilder().proxy(HttpClient.Builder.NO_PROXY).build()) {
            return client.send(HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.ofString());
        }
    }
}
