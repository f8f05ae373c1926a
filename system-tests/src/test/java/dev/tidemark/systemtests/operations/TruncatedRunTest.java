package dev.tidemark.systemtests.operations;

import static dev.tidemark.systemtests.fixture.Queries.executeAll;
import static dev.tidemark.systemtests.fixture.Queries.readLong;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.tidemark.server.local.LocalNode;
import dev.tidemark.systemtests.fixture.TestCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 900, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class TruncatedRunTest {
    private static final int NODE_COUNT = 3;
    private static final int ROW_COUNT = 1_000;
    private static final int PAYLOAD_BYTES = 1_000;

    @Test
    void nodeSurvivesTheTruncationOfAnOpenRun() throws Exception {
        try (TestCluster cluster = TestCluster.start(NODE_COUNT, "partitions=1");
                Connection connection = cluster.connect(1)) {
            executeAll(
                    connection,
                    "CREATE TABLE scans (id int PRIMARY KEY, payload text)",
                    "INSERT INTO scans SELECT n, n::text || repeat('x', %d) FROM generate_series(1, %d) n"
                            .formatted(PAYLOAD_BYTES, ROW_COUNT));
            LocalNode node = cluster.getLocalCluster().getNode(NODE_COUNT);
            Path partitionDirectory = node.getDataDirectory().resolve("worker/partition-0");

            TestCluster.waitUntil("a checkpoint contains the rows", () -> truncateRun(partitionDirectory));
            Throwable readFailure = catchThrowable(() -> assertReplicasHaveAllRows(connection));

            assertThat(node.findProcess()).as("process of node %d", node.id()).isPresent();
            assertThat(readFailure).isNull();
        }
    }

    /** Returns false if the run of {@code scans} is missing or newer than the manifest, so that it may be incomplete. */
    private static boolean truncateRun(Path partitionDirectory) {
        try (DirectoryStream<Path> runs = Files.newDirectoryStream(partitionDirectory, "*.run")) {
            FileTime checkpointTime = Files.getLastModifiedTime(partitionDirectory.resolve("manifest"));
            for (Path run : runs) {
                if (Files.size(run) > ROW_COUNT * PAYLOAD_BYTES
                        && Files.getLastModifiedTime(run).compareTo(checkpointTime) <= 0) {
                    try (FileChannel channel = FileChannel.open(run, StandardOpenOption.WRITE)) {
                        channel.truncate(0);
                    }
                    return true;
                }
            }
            return false;
        } catch (NoSuchFileException _) {
            return false;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void assertReplicasHaveAllRows(Connection connection) throws SQLException {
        for (int replicaIndex = 0; replicaIndex < NODE_COUNT; replicaIndex++) {
            executeAll(connection, "SET tidemark.read_replica = " + replicaIndex);
            assertThat(readLong(connection, "SELECT count(DISTINCT payload) FROM scans"))
                    .isEqualTo(ROW_COUNT);
        }
    }
}
