package dev.tidemark.systemtests.operations;

import static dev.tidemark.systemtests.fixture.Queries.executeAll;
import static dev.tidemark.systemtests.fixture.Queries.executeUpdate;
import static dev.tidemark.systemtests.fixture.Queries.readLong;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Streams;
import dev.tidemark.server.admin.NodeSummary;
import dev.tidemark.systemtests.fixture.TestCluster;
import dev.tidemark.systemtests.views.ViewMetrics;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** Fills disks that the setting {@code max-disk-mb} limits, which needs no privilege. */
class FullDiskTest {
    private static final int NODE_COUNT = 3;
    static final long DISK_BYTES = 200 << 20;
    /** The rows take 30 MiB, which puts the watermark of growth at 58 MiB. */
    private static final int ROW_COUNT = 30_000;

    private static final long FULL_DISK_FREE_BYTES = 54 << 20;
    /** The rows, the reserve and the log's spare files. */
    private static final long MAX_SETTLED_BYTES = 65 << 20;

    private static final int BATCH_ROW_COUNT = 500;
    /** Its condition is no range, so it stages the rows. */
    private static final String DELETE_AS_ROWS = "DELETE FROM scans WHERE length(payload) > 0";

    private static final String DISK_FULL = "53100";
    private static final String INSERT_SCANS =
            "INSERT INTO scans SELECT n, n %% 100, repeat(md5(n::text), 30) FROM generate_series(%d, %d) n";

    @Test
    void refusesGrowthAndResumesAfterADeletion() throws Exception {
        try (TestCluster cluster = TestCluster.start(NODE_COUNT, "max-disk-mb=" + (DISK_BYTES >> 20));
                Connection connection = cluster.connect(1);
                Connection reader = cluster.connect(2)) {
            executeAll(
                    connection,
                    "CREATE TABLE scans (id int PRIMARY KEY, dock int, payload text)",
                    "CREATE INDEX ON scans (dock)",
                    "CREATE TABLE docks (id int PRIMARY KEY, load int, note text)");
            assertThat(executeWithId(connection, "committed", "INSERT INTO docks VALUES (1, 63, '')"))
                    .isEqualTo(1);
            assertRefused(connection, INSERT_SCANS.formatted(1, 2_000_000));
            fillDisks(cluster, connection);

            for (String growth : List.of(
                    "INSERT INTO docks VALUES (2, 0, '')",
                    "UPDATE docks SET note = repeat('a', 100)",
                    "UPDATE scans SET dock = dock + 1",
                    "CREATE INDEX ON scans (payload)",
                    "CREATE TABLE copies AS SELECT * FROM scans",
                    "CREATE MATERIALIZED VIEW loads AS SELECT dock, count(*) FROM scans GROUP BY dock")) {
                assertRefused(connection, growth);
            }
            assertThat(ViewMetrics.sumCounter(cluster, "tidemark_disk_refusing_writes"))
                    .isEqualTo(NODE_COUNT);
            assertThat(executeUpdate(connection, "UPDATE docks SET load = load + 1"))
                    .isEqualTo(1);
            assertThat(executeWithId(connection, "committed", "INSERT INTO docks VALUES (1, 63, '')"))
                    .isEqualTo(1);
            String refusedInsert = "INSERT INTO docks VALUES (3, 0, '')";
            assertThatThrownBy(() -> executeWithId(connection, "refused", refusedInsert))
                    .hasMessageContaining("DELETE, TRUNCATE or DROP");

            reader.setAutoCommit(false);
            assertThat(readLong(reader, "SELECT count(*) FROM docks")).isEqualTo(1);
            assertThat(executeUpdate(connection, DELETE_AS_ROWS)).isEqualTo(ROW_COUNT);
            TestCluster.waitUntil(
                    "the space of the rows is free",
                    () -> cluster.describeNodes().stream()
                            .allMatch(node -> node.freeDiskBytes() > FULL_DISK_FREE_BYTES + (20 << 20)));
            assertThat(executeWithId(connection, "refused", refusedInsert)).isEqualTo(1);
            SQLException endedHold =
                    catchThrowableOfType(SQLException.class, () -> readLong(reader, "SELECT count(*) FROM scans"));
            assertThat(endedHold.getSQLState()).isEqualTo("72000");
            assertThat(endedHold.getMessage()).contains("low on space");
            assertThat(cluster.describeNodes()).extracting(NodeSummary::pid).doesNotContainNull();
        }
    }

    @Test
    void deletesARangeWithoutSpaceForItsRows() throws Exception {
        try (TestCluster cluster = TestCluster.start(NODE_COUNT, "max-disk-mb=" + (DISK_BYTES >> 20));
                Connection connection = cluster.connect()) {
            executeAll(
                    connection,
                    "CREATE TABLE scans (id int PRIMARY KEY, dock int, payload text)",
                    "CREATE INDEX ON scans (dock)");
            fillDisks(cluster, connection);
            cluster.describeNodes().forEach(node -> resizeBallast(node, 12 << 20));
            TestCluster.waitUntil(
                    "updates are refused",
                    () -> !tryExecute(connection, "UPDATE scans SET dock = 1 - dock WHERE id = 1"));

            assertThat(executeUpdate(connection, "DELETE FROM scans WHERE id > 1000"))
                    .isEqualTo(ROW_COUNT - 1000);

            TestCluster.waitUntil("writes resume", () -> tryExecute(connection, "INSERT INTO scans VALUES (0, 0, '')"));
            assertThat(readLong(connection, "SELECT count(*) FROM scans WHERE dock >= 0"))
                    .isEqualTo(1001);
        }
    }

    @Test
    void startsOnFullDisksAndResumesAfterADrop() throws Exception {
        try (TestCluster cluster = TestCluster.start(NODE_COUNT, "max-disk-mb=" + (DISK_BYTES >> 20))) {
            try (Connection connection = cluster.connect()) {
                executeAll(
                        connection,
                        "CREATE TABLE scans (id int PRIMARY KEY, dock int, payload text)",
                        "CREATE TABLE docks (id int PRIMARY KEY)");
                fillDisks(cluster, connection);
            }
            cluster.killNodes(IntStream.rangeClosed(1, NODE_COUNT).toArray());
            cluster.describeNodes().forEach(node -> resizeBallast(node, 0));
            cluster.startStoppedNodes();

            try (Connection connection = cluster.connect()) {
                assertThat(readLong(connection, "SELECT count(*) FROM scans")).isEqualTo(ROW_COUNT);
                assertRefused(connection, "INSERT INTO docks VALUES (1)");
                executeAll(connection, "DROP TABLE scans");
                TestCluster.waitUntil("writes resume", () -> tryExecute(connection, "INSERT INTO docks VALUES (1)"));
            }
        }
    }

    /** Every write to {@code /dev/full} fails with ENOSPC. */
    @Test
    @EnabledOnOs(OS.LINUX)
    void nodeKeepsRunningWithoutSpaceForTheSnapshotOfItsLog() throws Exception {
        try (TestCluster cluster = TestCluster.start(1);
                Connection writer = cluster.connect()) {
            Path directory = cluster.getLocalCluster().getNode(1).getDataDirectory();
            Path link = directory.resolve("log/snapshot.tmp");
            // The file exists while a snapshot is being written.
            await().ignoreException(FileAlreadyExistsException.class)
                    .until(() -> Files.createSymbolicLink(link, Path.of("/dev/full")), Files::isSymbolicLink);
            TestCluster.waitUntil(
                    "the log replica waits",
                    () -> cluster.describeNodes().getFirst().detail().contains("waits for disk space"));
            executeAll(writer, "CREATE TABLE docks (id int)");

            Files.delete(link);

            TestCluster.waitUntil(
                    "the log replica has stored its snapshot",
                    () -> cluster.describeNodes().getFirst().detail().isEmpty());
            executeAll(writer, "CREATE TABLE tasks (id int)");
        }
    }

    /** Inserts the rows, and takes so much of the other space that no fluctuation lets writes resume. */
    private static void fillDisks(TestCluster cluster, Connection connection) {
        for (int firstId = 1; firstId < ROW_COUNT; firstId += BATCH_ROW_COUNT) {
            String insert = INSERT_SCANS.formatted(firstId, firstId + BATCH_ROW_COUNT - 1);
            if (!tryExecute(connection, insert)) {
                TestCluster.waitUntil("the log has released its space", () -> tryExecute(connection, insert));
            }
        }
        TestCluster.waitUntil("the disks are full, and the log and the history have released their space", () -> {
            boolean isSettled = true;
            for (NodeSummary node : cluster.describeNodes()) {
                long usedBytes = measureUsedBytes(node);
                // A ballast that shrank for a merge's output would let writes resume after that merge.
                long minLength =
                        usedBytes <= MAX_SETTLED_BYTES ? 0 : getBallast(node).length();
                setBallastLength(node, Math.max(minLength, DISK_BYTES - usedBytes - FULL_DISK_FREE_BYTES));
                isSettled &= usedBytes <= MAX_SETTLED_BYTES && node.detail().contains("disks are full");
            }
            return isSettled;
        });
    }

    /** Sizes a sparse file, which counts with its length, so that {@code freeBytes} remain. */
    static void resizeBallast(NodeSummary node, long freeBytes) {
        setBallastLength(node, DISK_BYTES - measureUsedBytes(node) - freeBytes);
    }

    private static void setBallastLength(NodeSummary node, long length) {
        try (RandomAccessFile file = new RandomAccessFile(getBallast(node), "rw")) {
            file.setLength(Math.max(0, length));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns the size of the files other than the ballast. */
    private static long measureUsedBytes(NodeSummary node) {
        File ballast = getBallast(node);
        return Streams.stream(com.google.common.io.Files.fileTraverser().breadthFirst(ballast.getParentFile()))
                .filter(file -> file.isFile() && !file.equals(ballast))
                .mapToLong(File::length)
                .sum();
    }

    private static File getBallast(NodeSummary node) {
        return new File(node.dataDirectory(), "ballast");
    }

    private static long executeWithId(Connection connection, String requestId, String sql) throws SQLException {
        executeAll(connection, "SET tidemark.request_id = '" + requestId + "'");
        try {
            return executeUpdate(connection, sql);
        } finally {
            executeAll(connection, "RESET tidemark.request_id");
        }
    }

    private static void assertRefused(Connection connection, String sql) {
        assertThat(tryExecute(connection, sql)).as("success of %s", sql).isFalse();
    }

    private static boolean tryExecute(Connection connection, String sql) {
        try {
            executeAll(connection, sql);
            return true;
        } catch (SQLException e) {
            assertThat(e.getSQLState()).as(e.getMessage()).isEqualTo(DISK_FULL);
            return false;
        }
    }
}
