package dev.tidemark.systemtests.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.commit.format.Topology.Role;
import dev.tidemark.commit.outcome.OutcomeHorizon;
import dev.tidemark.log.raft.RaftLog;
import dev.tidemark.server.config.NodeConfig;
import dev.tidemark.server.local.LocalNode;
import dev.tidemark.server.node.NodeStatus;
import dev.tidemark.systemtests.fixture.CommandResult;
import dev.tidemark.systemtests.fixture.Queries;
import dev.tidemark.systemtests.fixture.TestCluster;
import dev.tidemark.transport.Empty;
import dev.tidemark.transport.NettyTransport;
import dev.tidemark.transport.NodeAddress;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ForceRejoinTest {
    /** Node 1 keeps running with what it has cached from the lost entries, and node 2 restarts from a checkpoint that contains them. The archive has them too. */
    @Test
    void continuesFromTheSurvivingLogWhenOtherNodesAreAhead(@TempDir Path directory) throws Exception {
        Set<Role> serving = Set.of(Role.GATEWAY, Role.WORKER);
        Set<Role> log = Set.of(Role.LOG);
        Path archive = Files.createDirectory(directory.resolve("archive"));
        try (TestCluster cluster = TestCluster.start(
                List.of(serving, serving, log, log, log), false, "partitions=2", "archive=" + archive)) {
            execute(cluster, 1, "CREATE TABLE events (id bigint GENERATED ALWAYS AS IDENTITY, amount int)");
            execute(cluster, 1, "CREATE TABLE accounts (id int PRIMARY KEY, balance int)");
            execute(cluster, 1, "CREATE INDEX ON accounts (balance)");
            execute(cluster, 1, "CREATE PUBLICATION accounts FOR TABLE accounts");
            execute(cluster, 1, "SELECT tidemark.create_slot('earlier', 'accounts')");
            execute(cluster, 1, "INSERT INTO accounts SELECT n, 1 FROM generate_series(1, 100) n");
            long expiryTimestamp = cluster.getReport().lastTimestamp() - 5 * OutcomeHorizon.MAX_ID_LEAD_MICROS;
            cluster.expireOutcomes(expiryTimestamp);
            Archives.waitUntilRestorable(cluster);
            // Without node 4, a commit proves that node 3 has everything so far.
            cluster.killNodes(4);
            execute(cluster, 1, "UPDATE accounts SET balance = 2");
            cluster.startStoppedNodes();
            cluster.killNodes(3);
            execute(cluster, 1, "INSERT INTO events (amount) VALUES (0)");
            execute(cluster, 1, "UPDATE accounts SET balance = 3 WHERE id <= 50");
            execute(cluster, 1, "CREATE TABLE lost AS SELECT 1 AS id");
            assertThat(queryLong(cluster, 2, "SELECT count(*) FROM lost")).isOne();
            long lostTimestamp = Archives.waitUntilRestorable(cluster).archivedTimestamp();
            stopWorkerAndWipeMajority(cluster);

            Path configFile = cluster.getLocalCluster().getDirectory().resolve("conf/node-1.properties");
            assertThat(CommandResult.runTidemark("cluster", "status", "--config", configFile)
                            .getSuccessfulOutput())
                    .as("the status of a remote cluster without a leader")
                    .contains("waiting for ["
                            + cluster.getLocalCluster().getNode(4).loadConfig().address());

            forceRejoin(cluster);

            queryLong(cluster, 1, "SELECT count(*) FROM accounts");
            for (String read :
                    List.of("SUBSCRIBE accounts WITH (snapshot false) AS OF %d UP TO %<d", "TABLE accounts AS OF %d")) {
                assertThatThrownBy(() -> {
                            try (Connection connection = cluster.connect(1)) {
                                Queries.listRows(connection, read.formatted(lostTimestamp));
                            }
                        })
                        .isInstanceOfSatisfying(
                                SQLException.class,
                                e -> assertThat(e.getSQLState()).isEqualTo("72000"))
                        .hasMessageContaining("force-rejoin");
            }
            // The lost entries may have expired the outcome of an id with this time.
            long idMillis = (expiryTimestamp + OutcomeHorizon.MAX_ID_LEAD_MICROS) / 1_000 - 1;
            assertThat(queryLong(
                            cluster,
                            1,
                            "SELECT count(*) FROM tidemark.outcome('timed:%d:a') WHERE status = 'unknown'"
                                    .formatted(idMillis)))
                    .isOne();
            execute(cluster, 2, "SELECT tidemark.create_slot('later', 'accounts')");
            assertThat(
                            queryLong(
                                    cluster,
                                    1,
                                    "SELECT count(*) FROM pg_replication_slots WHERE (slot_name = 'earlier') = (invalidation_reason IS NOT DISTINCT FROM 'force_rejoin')"))
                    .isEqualTo(2);
            execute(cluster, 2, "CREATE TABLE lost (name text)");
            for (int nodeId = 1; nodeId <= 2; nodeId++) {
                execute(cluster, nodeId, "INSERT INTO events (amount) SELECT generate_series(1, 5)");
                assertThat(queryLong(cluster, nodeId, "SELECT count(*) FROM accounts WHERE balance = 2"))
                        .isEqualTo(100);
                assertThat(queryLong(cluster, nodeId, "SELECT sum(balance) FROM accounts"))
                        .isEqualTo(200);
                assertThat(queryLong(cluster, nodeId, "SELECT count(name) FROM lost"))
                        .isZero();
            }
            assertThat(queryLong(cluster, 1, "SELECT count(DISTINCT id) FROM events"))
                    .isEqualTo(10);
            verifyArchive(cluster, lostTimestamp, directory.resolve("exported"));
        }
    }

    /** The archive holds lost entries up to {@code lostTimestamp}. Only a restore of that time includes them. */
    private static void verifyArchive(TestCluster cluster, long lostTimestamp, Path file) throws Exception {
        Archives.waitUntilRestorable(cluster);
        CommandResult lost = Archives.exportBackup(cluster, lostTimestamp, file);
        lost.getSuccessfulOutput();
        Map<String, List<String>> lostTables = Archives.readTables(file);
        assertThat(lostTables.get("accounts"))
                .hasSize(100)
                .filteredOn(row -> row.endsWith(", 3]"))
                .hasSize(50);
        assertThat(lostTables.get("events")).hasSize(1);
        assertThat(lostTables.get("lost")).containsExactly("[1]");
        Matcher warning = Pattern.compile("warning: force-rejoin.* --until (\\d+) excludes")
                .matcher(lost.errorOutput());
        assertThat(warning.find()).as(lost.errorOutput()).isTrue();

        for (String time : List.of(warning.group(1), "latest")) {
            Archives.exportBackup(cluster, time, file).getSuccessfulOutput();
            Map<String, List<String>> tables = Archives.readTables(file);
            assertThat(tables.get("accounts")).hasSize(100).allMatch(row -> row.endsWith(", 2]"));
            assertThat(tables.get("events")).hasSize(time.equals("latest") ? 10 : 0);
            assertThat(tables.get("lost")).isEqualTo(time.equals("latest") ? List.of() : null);
        }
    }

    @Test
    void continuesAfterPartitionsMovedInTheLostEntries() throws Exception {
        Set<Role> log = Set.of(Role.LOG);
        List<Set<Role>> layout = List.of(Set.of(Role.GATEWAY, Role.WORKER), Set.of(Role.WORKER), log, log, log);
        try (TestCluster cluster = TestCluster.start(layout, false, "partitions=4", "replication-factor=1")) {
            cluster.killNodes(4);
            execute(cluster, 1, "CREATE TABLE accounts AS SELECT n AS id, 2 AS balance FROM generate_series(1, 100) n");
            cluster.startStoppedNodes();
            cluster.killNodes(3);
            Path configFile = cluster.getLocalCluster().getDirectory().resolve("conf/node-1.properties");
            CommandResult.runTidemark("cluster", "drain", 2, "--config", configFile)
                    .getSuccessfulOutput();
            execute(cluster, 1, "UPDATE accounts SET balance = 3");
            cluster.wipeNode(4);
            cluster.wipeNode(5);
            for (int nodeId = 3; nodeId <= 5; nodeId++) {
                cluster.launchNode(nodeId);
            }
            waitUntilOverrideIsNeeded(cluster);

            forceRejoin(cluster);

            assertThat(queryLong(cluster, 1, "SELECT sum(balance) FROM accounts"))
                    .isEqualTo(200);
        }
    }

    @Test
    void continuesAfterTheLostEntriesDiscardedRelationsAndHistory() throws Exception {
        Set<Role> log = Set.of(Role.LOG);
        List<Set<Role>> layout = List.of(Set.of(Role.GATEWAY), Set.of(Role.WORKER), log, log, log);
        try (TestCluster cluster = TestCluster.start(layout, false, "partitions=2", "replication-factor=1")) {
            execute(cluster, 1, "CREATE TABLE accounts (id int PRIMARY KEY, code int UNIQUE)");
            execute(cluster, 1, "INSERT INTO accounts SELECT n, n FROM generate_series(1, 100) n");
            execute(
                    cluster,
                    1,
                    "CREATE MATERIALIZED VIEW pairs AS SELECT count(*) FROM accounts a JOIN accounts b ON a.id = b.code");
            cluster.waitUntilLogSnapshotContains(3, "pairs");
            // Without node 4, a commit proves that node 3 has everything so far.
            cluster.killNodes(4);
            execute(cluster, 1, "INSERT INTO accounts VALUES (101, 101)");
            cluster.startStoppedNodes();
            cluster.killNodes(3);
            execute(cluster, 1, "DROP TABLE accounts CASCADE");
            execute(cluster, 1, "CREATE TABLE lost AS SELECT 1 AS id");
            assertThat(queryLong(cluster, 1, "SELECT count(*) FROM lost")).isOne();
            cluster.killNodes(1);
            cluster.discardHistory();
            cluster.launchNode(1);
            stopWorkerAndWipeMajority(cluster);

            forceRejoin(cluster);

            execute(cluster, 1, "INSERT INTO accounts VALUES (102, 102), (103, 1) ON CONFLICT DO NOTHING");
            assertThat(queryLong(cluster, 1, "SELECT count(*) FROM accounts")).isEqualTo(102);
            assertThat(queryLong(cluster, 1, "SELECT * FROM pairs")).isEqualTo(102);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void overriddenReplicaWaitsForAPausedSurvivor(boolean isPausedAtOverride) throws Exception {
        Set<Role> log = Set.of(Role.LOG);
        List<Set<Role>> layout = List.of(Set.of(Role.GATEWAY), Set.of(Role.WORKER), log, log, log);
        try (TestCluster cluster = TestCluster.start(layout, false, "partitions=2", "replication-factor=1")) {
            // Without node 4, a commit proves that node 3 has everything so far.
            cluster.killNodes(4);
            execute(cluster, 1, "CREATE TABLE accounts AS SELECT 7 AS balance");
            cluster.killNodes(3);
            stopWorkerAndWipeMajority(cluster);

            if (isPausedAtOverride) {
                cluster.pauseNode(3);
                CommandResult result = cluster.runClusterCommand("force-rejoin", "--accept-data-loss", 4);
                assertThat(result.exitStatus()).isOne();
                assertThat(result.errorOutput())
                        .contains("[%s] do not answer"
                                .formatted(cluster.getLocalCluster()
                                        .getNode(3)
                                        .loadConfig()
                                        .address()));
            } else {
                // The command would override the survivor too, and so let it lead before it is paused.
                NodeConfig config = cluster.getLocalCluster().getNode(4).loadConfig();
                try (NettyTransport transport = config.createTransport(new NodeAddress("test", 0), 1)) {
                    transport
                            .call(config.address(), RaftLog.OVERRIDE_REJOIN_GATE, Empty.INSTANCE, 30_000)
                            .join();
                }
                cluster.waitForLogMessage(4, "rejoins under");
                cluster.pauseNode(3);
            }

            String expectedDetail = "waiting for ["
                    + cluster.getLocalCluster().getNode(3).loadConfig().address() + "]";
            TestCluster.waitUntil(
                    "node 4 waits for node 3",
                    () -> cluster.describeNodes().stream()
                            .anyMatch(node -> node.id() == 4 && node.detail().contains(expectedDetail)));
            cluster.resumeNode(3);
            forceRejoin(cluster);
            assertThat(queryLong(cluster, 1, "SELECT balance FROM accounts")).isEqualTo(7);
        }
    }

    /** Node 2 restarts from a checkpoint with all that it has applied. */
    private static void stopWorkerAndWipeMajority(TestCluster cluster) throws IOException {
        LocalNode.stopAll(List.of(cluster.getLocalCluster().getNode(2)));
        cluster.wipeNode(4);
        cluster.wipeNode(5);
        for (int nodeId = 2; nodeId <= 5; nodeId++) {
            cluster.launchNode(nodeId);
        }
        waitUntilOverrideIsNeeded(cluster);
    }

    private static void waitUntilOverrideIsNeeded(TestCluster cluster) {
        TestCluster.waitUntil(
                "the log replicas wait for an operator",
                () -> cluster.describeNodes().stream()
                                .filter(node -> node.detail().contains("override"))
                                .count()
                        == 3);
    }

    private static void forceRejoin(TestCluster cluster) throws IOException, InterruptedException {
        assertThat(cluster.runClusterCommand("force-rejoin", "--accept-data-loss", 3)
                        .getSuccessfulOutput())
                .contains("commits again");
        TestCluster.waitUntil(
                "all nodes serve",
                () -> cluster.describeNodes().stream().allMatch(node -> node.state() == NodeStatus.State.SERVING));
    }

    private static void execute(TestCluster cluster, int nodeId, String sql) throws SQLException {
        try (Connection connection = cluster.connect(nodeId)) {
            Queries.executeAll(connection, sql);
        }
    }

    private static long queryLong(TestCluster cluster, int nodeId, String sql) throws SQLException {
        try (Connection connection = cluster.connect(nodeId)) {
            return Queries.readLong(connection, sql);
        }
    }
}
