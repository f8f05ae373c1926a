package dev.tidemark.systemtests.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.Zstd;
import com.google.common.primitives.Bytes;
import dev.tidemark.server.backup.BackupRecord;
import dev.tidemark.systemtests.fixture.CommandResult;
import dev.tidemark.systemtests.fixture.Queries;
import dev.tidemark.systemtests.fixture.TestCluster;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Arrays;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupTest {
    static final String ACCEPT_PERMANENT_IDS = "SELECT * FROM tidemark.accept_permanent_ids()";
    static final String END_REQUEST = "RESET tidemark.request_id";
    private static final String HIRE = "INSERT INTO drivers VALUES ('Ada', 'SECRET-licence', 0) RETURNING licence";
    private static final String SHIFT = "UPDATE drivers SET shift = shift + 1";

    @TempDir
    Path directory;

    @Test
    void restoresOneTimestampIntoAClusterOfAnotherSize() throws Exception {
        Path file = directory.resolve("backup");
        String timedId = "timed:" + System.currentTimeMillis() + ":a";
        String sessionId;
        try (TestCluster source = TestCluster.start(3);
                Connection connection = source.connect()) {
            SampleDatabase.create(connection);
            sessionId = SampleDatabase.queryText(connection, "SHOW tidemark.session_id");
            Queries.executeAll(
                    connection,
                    "CREATE TABLE drivers (name text, licence text DEFAULT 'SECRET-default', shift int)",
                    formatRequest("hire", HIRE),
                    formatRequest(timedId, HIRE),
                    END_REQUEST,
                    "ALTER TABLE drivers ADD COLUMN phone text DEFAULT 'SECRET-phone'",
                    "ALTER TABLE drivers DROP COLUMN licence, DROP COLUMN phone",
                    "CREATE UNIQUE INDEX ON depots (upper(name)) WHERE id > 1",
                    formatRequest("shift", SHIFT),
                    formatRequest(timedId + "shift", SHIFT),
                    END_REQUEST);
            assertThat(lookUpStatus(connection, "fenced")).isEqualTo("not_committed");
            connection
                    .createStatement()
                    .execute("CREATE TABLE arrivals (id int PRIMARY KEY); CREATE TABLE transfers (id int PRIMARY KEY)");
            AtomicBoolean running = new AtomicBoolean(true);
            FutureTask<Boolean> writer = new FutureTask<>(() -> insertPairs(connection, running));
            Thread.ofVirtual().start(writer);
            runBackupCommand("create", file, source).getSuccessfulOutput();
            assertThat(Files.getPosixFilePermissions(file)).isEqualTo(PosixFilePermissions.fromString("rw-------"));
            running.set(false);
            writer.get();
            Queries.executeAll(connection, formatRequest(timedId + "late", SHIFT));
            assertThat(runBackupCommand("create", file, source).errorOutput()).contains("exists");
            assertThat(runBackupCommand("restore", file, source).errorOutput()).contains("restore into a new cluster");
        }
        try (TestCluster target = TestCluster.start(1, "partitions=5");
                Connection connection = target.connect()) {
            byte[] contents = Files.readAllBytes(file);
            assertThat(decompressBackup(file)).contains("Ada").doesNotContain("SECRET");
            Path damagedFile = Files.write(directory.resolve("damaged"), Arrays.copyOf(contents, contents.length - 1));
            assertThat(runBackupCommand("restore", damagedFile, target).errorOutput())
                    .contains("it is truncated");
            Files.write(damagedFile, Bytes.concat(contents, contents));
            assertThat(CommandResult.runTidemark("backup", "verify", damagedFile)
                            .errorOutput())
                    .contains("further data follows its end");
            contents[contents.length / 2] ^= 1;
            Files.write(damagedFile, contents);
            assertThat(runBackupCommand("restore", damagedFile, target).errorOutput())
                    .contains("cannot use the backup");

            assertThat(SampleDatabase.queryText(
                            connection, "SELECT status FROM tidemark.session_outcomes('%s')".formatted(sessionId)))
                    .isEqualTo("unknown");
            assertThat(runBackupCommand("restore", file, target).getSuccessfulOutput())
                    .contains("restored and verified");
            SampleDatabase.verifyOutcomes(connection);
            verifyRequests(connection, timedId);
            SampleDatabase.verify(connection);
            assertThat(SampleDatabase.queryText(
                            connection, "INSERT INTO depots (name) VALUES ('North') RETURNING name"))
                    .isEqualTo("North");
            assertThatThrownBy(() -> Queries.executeAll(connection, "INSERT INTO depots (name) VALUES ('South')"))
                    .hasMessageContaining("depots_upper_idx");
            assertThat(SampleDatabase.queryText(connection, "SELECT count(*), max(id) FROM arrivals"))
                    .doesNotContain("null")
                    .isEqualTo(SampleDatabase.queryText(connection, "SELECT max(id), count(*) FROM transfers"));
        }
    }

    /** Returns all bytes of a backup, followed by the decompressed data of its blocks. */
    private static String decompressBackup(Path file) throws IOException {
        ByteArrayOutputStream expanded = new ByteArrayOutputStream();
        expanded.writeBytes(Files.readAllBytes(file));
        for (BackupRecord record : Archives.readRecords(file)) {
            if (record instanceof BackupRecord.CompressedRows block) {
                expanded.writeBytes(Zstd.decompress(block.data().getArray(), block.byteCount()));
            }
        }
        return expanded.toString(StandardCharsets.ISO_8859_1);
    }

    private static void verifyRequests(Connection connection, String timedId) throws SQLException {
        Queries.executeAll(connection, formatRequest("shift", SHIFT), formatRequest(timedId + "shift", SHIFT));
        assertRefusal(connection, formatRequest("hire", HIRE), "TM001");
        assertRefusal(connection, formatRequest("shift", "DELETE FROM drivers"), "TM002");
        assertRefusal(connection, formatRequest("fenced", SHIFT), "55000");
        assertRefusal(connection, formatRequest(timedId + "late", SHIFT), "TM003");
        assertThat(lookUpStatus(connection, timedId)).isEqualTo("committed");
        assertThat(lookUpStatus(connection, timedId + "late")).isEqualTo("unknown");
        Queries.executeAll(connection, formatRequest(createIdAfterRestoreFence(connection), SHIFT), END_REQUEST);
        assertThat(SampleDatabase.queryText(connection, "SELECT * FROM drivers"))
                .isEqualTo("Ada 3, Ada 3");
    }

    static void assertRefusal(Connection connection, String sql, String expectedState) {
        assertThatThrownBy(() -> Queries.executeAll(connection, sql))
                .isInstanceOfSatisfying(
                        SQLException.class,
                        error -> assertThat(error.getSQLState()).as(sql).isEqualTo(expectedState));
    }

    static String formatRequest(String requestId, String sql) {
        return "SET LOCAL tidemark.request_id = '" + requestId + "'; " + sql;
    }

    /** Returns the earliest timed id that a restored cluster accepts. It leads the cluster's time by less than 60 s. */
    static String createIdAfterRestoreFence(Connection connection) throws SQLException {
        long retainedSince =
                Queries.readLong(connection, "SELECT retained_since FROM tidemark.outcome('timed:1:probe')");
        return "timed:" + Math.ceilDiv(retainedSince, 1_000) + ":new";
    }

    static String lookUpStatus(Connection connection, String requestId) throws SQLException {
        return SampleDatabase.queryText(connection, "SELECT status FROM tidemark.outcome('" + requestId + "')");
    }

    /** Keeps two tables equal at every timestamp. A backup reads one of them first and the other later. */
    private static boolean insertPairs(Connection connection, AtomicBoolean running) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            for (int id = 1; running.get(); id++) {
                statement.execute(
                        "INSERT INTO arrivals VALUES (%d); INSERT INTO transfers VALUES (%1$d)".formatted(id));
            }
        }
        return true;
    }

    static CommandResult runBackupCommand(String command, Path file, TestCluster cluster) throws Exception {
        return cluster.runBackupCommand(command, file);
    }
}
