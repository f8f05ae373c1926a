package dev.tidemark.systemtests.operations;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.systemtests.fixture.CommandResult;
import dev.tidemark.systemtests.fixture.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Arrays;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupTest {
    @TempDir
    Path directory;

    @Test
    void restoresOneTimestampIntoAClusterOfAnotherSize() throws Exception {
        Path file = directory.resolve("backup");
        try (TestCluster source = TestCluster.start(3);
                Connection connection = source.connect()) {
            SampleDatabase.create(connection);
            connection
                    .createStatement()
                    .execute("CREATE TABLE arrivals (id int PRIMARY KEY); CREATE TABLE transfers (id int PRIMARY KEY)");
            AtomicBoolean running = new AtomicBoolean(true);
            FutureTask<Boolean> writer = new FutureTask<>(() -> insertPairs(connection, running));
            Thread.ofVirtual().start(writer);
            runBackupCommand("create", file, source).getSuccessfulOutput();
            running.set(false);
            writer.get();
            assertThat(runBackupCommand("create", file, source).errorOutput()).contains("exists");
            assertThat(runBackupCommand("restore", file, source).errorOutput()).contains("restore into a new cluster");
        }
        try (TestCluster target = TestCluster.start(1, "partitions=5");
                Connection connection = target.connect()) {
            byte[] contents = Files.readAllBytes(file);
            Path damagedFile = Files.write(directory.resolve("damaged"), Arrays.copyOf(contents, contents.length - 1));
            assertThat(runBackupCommand("restore", damagedFile, target).errorOutput())
                    .contains("it is truncated");
            contents[contents.length / 2] ^= 1;
            Files.write(damagedFile, contents);
            assertThat(runBackupCommand("restore", damagedFile, target).errorOutput())
                    .contains("cannot use the backup");

            assertThat(runBackupCommand("restore", file, target).getSuccessfulOutput())
                    .contains("restored and verified");
            SampleDatabase.verify(connection);
            assertThat(SampleDatabase.queryText(connection, "SELECT count(*), max(id) FROM arrivals"))
                    .doesNotContain("null")
                    .isEqualTo(SampleDatabase.queryText(connection, "SELECT max(id), count(*) FROM transfers"));
        }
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
        return CommandResult.runTidemark(
                "backup", command, file, "--data-dir", cluster.getLocalCluster().getDirectory());
    }
}
