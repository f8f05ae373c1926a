package dev.tidemark.systemtests.operations;

import static dev.tidemark.systemtests.fixture.Queries.executeAll;
import static dev.tidemark.systemtests.operations.SampleDatabase.queryText;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.tidemark.core.VersionRange;
import dev.tidemark.server.admin.AdminClient;
import dev.tidemark.server.backup.BackupRecord;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.catalog.TableKind;
import dev.tidemark.sql.catalog.ViewDefinition;
import dev.tidemark.systemtests.fixture.CommandResult;
import dev.tidemark.systemtests.fixture.TestCluster;
import dev.tidemark.worker.partition.Manifest;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowingConsumer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Opens the data directory and the backup that each release has written. To record those of a new release, run {@code
 * bin/test -pl system-tests -am -Dtest=ReleaseCompatibilityTest#recordRelease -Dtidemark.release=VERSION}.
 */
class ReleaseCompatibilityTest {
    /** Beside the fixed RPC port of {@link ReleaseArchive}, for a client that connects while the node starts. */
    private static final int SQL_PORT = 9870;

    /** The process that has bound this port may use the fixed ones, so the tests of several checkouts take turns. */
    private static final int RESERVATION_PORT = 9873;

    @AutoClose
    private static ServerSocket reservation;

    @TempDir
    Path directory;

    @BeforeAll
    static void reserveFixedPorts() {
        reservation = await("port " + RESERVATION_PORT + " is unused")
                .atMost(Duration.ofMinutes(20))
                .ignoreException(BindException.class)
                .until(
                        () -> new ServerSocket(RESERVATION_PORT, 1, InetAddress.getLoopbackAddress()),
                        ServerSocket::isBound);
    }

    @ParameterizedTest
    @MethodSource("listArchives")
    void opensTheFilesOfARelease(Path archive) throws Exception {
        ReleaseArchive files = new ReleaseArchive(directory);
        files.unpackFiles(archive);
        boolean isFirstRelease = archive.endsWith("0.1.0.tar.gz");
        boolean hasAdditions = Files.exists(files.getLogArchive());
        ThrowingConsumer<Connection> verifier =
                isFirstRelease ? SampleDatabase::verifyFirstRelease : SampleDatabase::verify;
        try (TestCluster cluster = files.startCluster();
                Connection connection = cluster.connect()) {
            verifier.accept(connection);
            if (!isFirstRelease) {
                SampleDatabase.verifyOutcomes(connection);
            }
            if (hasAdditions) {
                SampleDatabaseAdditions.verifySlot(connection);
                SampleDatabaseAdditions.verify(connection);
            }
        }
        try (TestCluster cluster = TestCluster.start(1);
                Connection connection = cluster.connect()) {
            BackupTest.runBackupCommand("restore", files.getBackup(), cluster).getSuccessfulOutput();
            verifier.accept(connection);
            if (!isFirstRelease && !archive.endsWith("0.2.0.tar.gz")) {
                SampleDatabase.verifyOutcomes(connection);
            }
            if (hasAdditions) {
                SampleDatabaseAdditions.verify(connection);
            }
        }
    }

    @Test
    void replaysTheLogArchiveOfRelease5() throws Exception {
        ReleaseArchive files = new ReleaseArchive(directory);
        files.unpackFiles(ReleaseArchive.ARCHIVE_DIRECTORY.resolve("0.5.0.tar.gz"));
        Path exported = directory.resolve("exported");

        CommandResult.runTidemark("backup", "export", exported, "--until", "latest", "--archive", files.getLogArchive())
                .getSuccessfulOutput();

        assertThat(Archives.readTables(exported))
                .containsKeys("parcels", "scans")
                .isEqualTo(Archives.readTables(files.getBackup()));
    }

    /** A keyspace that is built again is complete only since a later timestamp, and rebuilt view storage has new ids. */
    @ParameterizedTest
    @CsvSource({"0.3.0, false", "0.4.0, true"})
    void keepsIndexesAndViewsSinceRelease4(String release, boolean isKept) throws Exception {
        ReleaseArchive files = new ReleaseArchive(directory);
        files.unpackFiles(ReleaseArchive.ARCHIVE_DIRECTORY.resolve(release + ".tar.gz"));
        Manifest before = files.readManifest();
        // A manifest has no views.
        Catalog saved =
                ((BackupRecord.Header) Archives.readRecords(files.getBackup()).getFirst()).catalog();
        assertThat(saved.views()).isNotEmpty();
        try (TestCluster cluster = files.startCluster()) {
            waitUntilDurable(cluster);
            assertThat(readCatalog(cluster).views().equals(saved.views())).isEqualTo(isKept);
        }
        Manifest after = files.readManifest();

        assertThat(after.catalog().clusterVersion()).isEqualTo(VersionRange.SUPPORTED.max());
        assertThat(after.catalog().tables().equals(before.catalog().tables())).isEqualTo(isKept);
        assertThat(listIndexStarts(after).equals(listIndexStarts(before))).isEqualTo(isKept);
    }

    /** Returns since when each index and local accumulation of a user's table is complete, by id. */
    private static Map<Integer, Long> listIndexStarts(Manifest manifest) {
        return manifest.catalog().tables().values().stream()
                .filter(table -> table.kind() == TableKind.BASE)
                .flatMap(table -> Stream.concat(
                        table.indexes().stream().map(TableDefinition.Index::id),
                        table.accumulations().stream().map(TableDefinition.LocalAccumulation::id)))
                .filter(manifest.keyspaces()::containsKey)
                .collect(Collectors.toMap(
                        id -> id, id -> manifest.keyspaces().get(id).completeSince()));
    }

    private static void waitUntilDurable(TestCluster cluster) {
        long timestamp = cluster.getReport().lastTimestamp();
        TestCluster.waitUntil(
                "the worker has stored all rows",
                () -> cluster.getReport().nodes().get(1).heartbeat().partitions().stream()
                        .allMatch(partition -> partition.durableTimestamp() >= timestamp));
    }

    /** A wrong retraction has deleted row 0 of {@code documents}, and a stage of {@code imports} has a diff of -2. */
    @Test
    void repairsWhatInvalidStagesHaveDamaged() throws Exception {
        try (TestCluster cluster = startOnDamagedFiles("0.3.0-invalid-stages");
                Connection connection = cluster.connect()) {
            assertThat(queryText(connection, "SELECT count(*), min(id) FROM documents"))
                    .isEqualTo("10000 1");
            assertThat(queryText(connection, "SELECT count(*) FROM imports")).isEqualTo("10000");
            assertThat(queryText(connection, "SELECT id FROM documents WHERE owner_id = 0"))
                    .isEmpty();
            assertThat(queryText(connection, "SELECT * FROM owner_counts")).isEqualTo("1 10000");
            assertThat(queryText(connection, "INSERT INTO documents VALUES (0, 0, 0, 'again') RETURNING id"))
                    .isEqualTo("0");
            assertThatThrownBy(() -> executeAll(connection, "INSERT INTO documents VALUES (-1, 0, 1, 'copy')"))
                    .hasMessageContaining("documents_code_key");
            waitForLogMessages(
                    cluster,
                    "table documents may be damaged: in partition-",
                    "table imports may be damaged",
                    "its constraint documents_code_key differ");
        }
    }

    /** The last transaction retracts a row of {@code holds} wrongly, and inserts a row that no view of {@code sales} can evaluate. */
    @Test
    void appliesTheEntryThatStoppedTheNode() throws Exception {
        try (TestCluster cluster = startOnDamagedFiles("0.3.0-invalid-entry");
                Connection connection = cluster.connect()) {
            assertThat(queryText(connection, "SELECT * FROM holds")).isEqualTo("2 7");
            assertThat(queryText(connection, "SELECT id FROM holds WHERE priority = 7"))
                    .isEqualTo("2");
            assertThat(queryText(connection, "SELECT * FROM hold_counts")).isEqualTo("7 1");
            assertThat(queryText(connection, "SELECT id FROM sales")).isEqualTo("1");
            for (String view : List.of("tagged_sales", "priced_sales", "matching_sales")) {
                assertThatThrownBy(() -> queryText(connection, "SELECT * FROM " + view))
                        .isInstanceOf(SQLException.class);
            }
            executeAll(connection, "DELETE FROM sales");
            assertThat(queryText(connection, "SELECT * FROM matching_sales")).isEqualTo("0");
            waitForLogMessages(cluster, "table holds may be damaged");
        }
    }

    @Test
    void admitsClientsOnlyAfterConvertingTheDefinitionsAndOutcomesOfRelease2() throws Exception {
        ReleaseArchive files = new ReleaseArchive(directory);
        files.unpackFiles(ReleaseArchive.ARCHIVE_DIRECTORY.resolve("outcomes").resolve("0.2.0-definitions.tar.gz"));
        Future<String> firstOutcome = ForkJoinPool.commonPool().submit(ReleaseCompatibilityTest::lookUpAtFirstLogin);
        try (TestCluster cluster = files.startCluster("sql-port=" + SQL_PORT)) {
            assertThat(firstOutcome.get()).isEqualTo("committed 1");
            Catalog catalog = readCatalog(cluster);
            assertThat(catalog.clusterVersion()).isEqualTo(VersionRange.SUPPORTED.max());
            assertThat(catalog.views().values()).hasSize(50).noneMatch(ViewDefinition::isOutdated);
            assertThat(cluster.runClusterCommand("status").getSuccessfulOutput())
                    .contains("cluster version: %d; nodes [1] support %s"
                            .formatted(catalog.clusterVersion(), VersionRange.SUPPORTED));
            assertThat(cluster.runClusterCommand("status", "--json").getSuccessfulOutput())
                    .containsIgnoringWhitespaces(
                            "\"supported_versions\": {\"1\": {\"min\": " + VersionRange.SUPPORTED.min());
            try (Connection connection = cluster.connect()) {
                assertThat(queryText(connection, "INSERT INTO rates (price) VALUES (1) RETURNING fee, cutoff"))
                        .isEqualTo("1.23 2027-01-01 00:00:00.25");
                for (String sql :
                        List.of("INSERT INTO rates (id) VALUES (1)", "ALTER TABLE rates ALTER fee TYPE numeric")) {
                    assertThatThrownBy(() -> executeAll(connection, sql)).hasMessageContaining("may have rounded");
                }
                cluster.waitForLogMessage(1, "ALTER TABLE rates ALTER price SET DEFAULT 1.23");
                executeAll(connection, "ALTER TABLE rates ALTER price SET DEFAULT 1.234");
                executeAll(
                        connection,
                        "SET tidemark.request_id = 'timed:1700000000000:past'",
                        "INSERT INTO payments VALUES (1)");
                executeAll(
                        connection,
                        "SET tidemark.request_id = 'timed:4100000000000:future'",
                        "INSERT INTO payments VALUES (2)");
                assertThat(queryText(connection, "SELECT count(*) FROM payments"))
                        .isEqualTo("2");
            }

            cluster.killNodes(1);
            cluster.startStoppedNodes();

            try (Connection connection = cluster.connect()) {
                assertThat(queryText(connection, "INSERT INTO rates (id) VALUES (2) RETURNING price"))
                        .isEqualTo("1.234");
            }
        }
    }

    /** Logs in as early as the gateway allows. The outcome can be found only after its conversion. */
    private static String lookUpAtFirstLogin() throws SQLException {
        String url = "jdbc:postgresql://127.0.0.1:" + SQL_PORT + "/tidemark?user=tidemark";
        try (Connection connection = await().atMost(Duration.ofMinutes(5))
                .pollInterval(Duration.ofMillis(20))
                .ignoreExceptionsInstanceOf(SQLException.class)
                .until(() -> DriverManager.getConnection(url), Objects::nonNull)) {
            return queryText(connection, "SELECT status, row_count FROM tidemark.outcome('timed:1700000000000:past')");
        }
    }

    private static Catalog readCatalog(TestCluster cluster) {
        try (AdminClient client = new AdminClient(cluster.getLocalCluster().getNode(1)::loadConfig)) {
            return client.getState().catalog();
        }
    }

    @Test
    void returnsStoredRowsOnlyUnderTheirColumnNames() throws Exception {
        ReleaseArchive files = new ReleaseArchive(directory);
        files.unpackFiles(ReleaseArchive.ARCHIVE_DIRECTORY.resolve("outcomes").resolve("0.3.0-result-rows.tar.gz"));
        try (TestCluster cluster = files.startCluster();
                Connection connection = cluster.connect()) {
            assertThat(resubmitRoute(connection, "target", "changed_routes", "target"))
                    .isEqualTo("Rome");
            for (String name : List.of("routes", "changed_routes", "early_routes")) {
                assertThat(resubmitRoute(connection, name, name, "*")).as(name).isEqualTo("TM001");
            }
        }
    }

    /** Returns the result row, or the SQLSTATE. */
    private static String resubmitRoute(Connection connection, String requestId, String tableName, String columns) {
        try {
            executeAll(connection, "SET tidemark.request_id = '" + requestId + "'");
            return queryText(
                    connection, "INSERT INTO %s VALUES (1, 'Oslo', 'Rome') RETURNING %s".formatted(tableName, columns));
        } catch (SQLException e) {
            return e.getSQLState();
        }
    }

    @Test
    @EnabledIfSystemProperty(named = "tidemark.release", matches = ".+")
    void recordRelease() throws Exception {
        ReleaseArchive files = new ReleaseArchive(directory);
        try (TestCluster cluster = files.startCluster("archive=" + Files.createDirectory(files.getLogArchive()));
                Connection connection = cluster.connect()) {
            SampleDatabase.create(connection);
            // The base backup holds the first part, and the archived log the second.
            Archives.waitUntilRestorable(cluster);
            SampleDatabaseAdditions.create(connection);
            Archives.waitUntilRestorable(cluster);
            BackupTest.runBackupCommand("create", files.getBackup(), cluster).getSuccessfulOutput();
            waitUntilDurable(cluster);
        }
        files.packFiles(System.getProperty("tidemark.release"));
    }

    private TestCluster startOnDamagedFiles(String name) throws Exception {
        ReleaseArchive files = new ReleaseArchive(directory);
        files.unpackFiles(ReleaseArchive.ARCHIVE_DIRECTORY.resolve("damaged").resolve(name + ".tar.gz"));
        TestCluster cluster = files.startCluster();
        cluster.allowDamagedTables();
        return cluster;
    }

    private static void waitForLogMessages(TestCluster cluster, String... messages) {
        for (String message : messages) {
            cluster.waitForLogMessage(1, message);
        }
    }

    static Stream<Path> listArchives() throws IOException {
        return Files.list(ReleaseArchive.ARCHIVE_DIRECTORY).filter(Files::isRegularFile);
    }
}
