package dev.tidemark.systemtests.commit;

import static dev.tidemark.systemtests.fixture.Queries.executeAll;
import static dev.tidemark.systemtests.fixture.Queries.readLong;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.systemtests.fixture.TestCluster;
import dev.tidemark.systemtests.fixture.ThreeNodeFixture;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;

/** An INSERT that starts after another was acknowledged gets a higher identity value, on any gateway. */
class IdentityOrderTest extends ThreeNodeFixture {
    @Test
    void statementsBatchesAndCopyNumberTheirRowsConsecutively() throws SQLException, IOException {
        try (Connection first = cluster.connect(1);
                Connection second = cluster.connect(2);
                Connection third = cluster.connect(3)) {
            executeAll(first, "CREATE TABLE notices (id serial PRIMARY KEY, amount int)");
            for (Connection connection : List.of(first, second, third, first)) {
                long lastId = readLong(connection, "SELECT coalesce(max(id), 0) FROM notices");
                assertThat(insertRow(connection, "notices")).isEqualTo(lastId + 1);
                try (PreparedStatement insert =
                        connection.prepareStatement("INSERT INTO notices (amount) VALUES (1), (2)")) {
                    for (int count = 0; count < 40; count++) {
                        insert.addBatch();
                    }
                    insert.executeBatch();
                }
                connection
                        .unwrap(PGConnection.class)
                        .getCopyAPI()
                        .copyIn("COPY notices (amount) FROM STDIN", new StringReader("7\n".repeat(3_000)));
            }

            assertThat(readLong(second, "SELECT count(*) FROM notices")).isEqualTo(4 * 3_081);
            assertThat(readLong(second, "SELECT max(id) FROM notices")).isEqualTo(4 * 3_081);
        }
    }

    /** The INSERT that the paused leader's gateway receives is the first thing that the node sees when it resumes. */
    @Test
    void valuesAscendAcrossADeposedLeaderAndARestart() throws Exception {
        List<Long> ids = new ArrayList<>();
        int leaderId = cluster.getLeaderId();
        try (Connection onLeader = cluster.connect(leaderId);
                Connection onFollower = cluster.connect(leaderId % NODE_COUNT + 1);
                ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            executeAll(onLeader, "CREATE TABLE alerts (id bigint GENERATED ALWAYS AS IDENTITY)");
            ids.add(insertRow(onFollower, "alerts"));
            ids.add(insertRow(onLeader, "alerts"));
            Future<Long> lateId;
            cluster.pauseNode(leaderId);
            try {
                ids.add(insertRow(onFollower, "alerts"));
                lateId = executor.submit(() -> insertRow(onLeader, "alerts"));
            } finally {
                cluster.resumeNode(leaderId);
            }
            ids.add(lateId.get());
        }
        cluster.killNodes(1, 2, 3);
        cluster.startStoppedNodes();
        for (int nodeId = NODE_COUNT; nodeId > 0; nodeId--) {
            try (Connection connection = cluster.connect(nodeId)) {
                ids.add(insertRow(connection, "alerts"));
            }
        }

        assertThat(ids).isSorted().doesNotHaveDuplicates();
    }

    @Test
    void cacheOptsOutAndSurvivesARestore(@TempDir Path directory) throws Exception {
        String readCache =
                "SELECT seqcache FROM pg_sequence WHERE seqrelid = pg_get_serial_sequence('scans', 'id')::regclass";
        List<Long> ids = new ArrayList<>();
        try (Connection first = cluster.connect(1);
                Connection second = cluster.connect(2)) {
            executeAll(first, "CREATE TABLE scans (id int GENERATED ALWAYS AS IDENTITY (CACHE 50) PRIMARY KEY)");
            for (Connection connection : List.of(first, second, first)) {
                ids.add(insertRow(connection, "scans"));
            }
            assertThat(ids.get(2)).isEqualTo(ids.get(0) + 1).isLessThan(ids.get(1));

            executeAll(second, "ALTER TABLE scans ALTER COLUMN id SET CACHE 1");
            ids.add(insertRow(first, "scans"));
            assertThat(ids.getLast()).isGreaterThan(ids.get(1));
            executeAll(second, "ALTER TABLE scans ALTER COLUMN id SET CACHE 7");
        }
        Path backup = directory.resolve("backup");
        cluster.runBackupCommand("create", backup).getSuccessfulOutput();

        try (TestCluster target = TestCluster.start(1)) {
            target.runBackupCommand("restore", backup).getSuccessfulOutput();
            try (Connection connection = target.connect()) {
                assertThat(readLong(connection, readCache)).isEqualTo(7);
                assertThat(insertRow(connection, "scans")).isGreaterThan(ids.getLast());
            }
        }
    }

    private static long insertRow(Connection connection, String table) throws SQLException {
        return readLong(connection, "INSERT INTO " + table + " DEFAULT VALUES RETURNING id");
    }
}
