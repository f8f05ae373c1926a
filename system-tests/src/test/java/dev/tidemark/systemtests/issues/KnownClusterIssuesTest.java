package dev.tidemark.systemtests.issues;

import static dev.tidemark.core.ExpectedFailure.allowFailure;
import static dev.tidemark.systemtests.fixture.Queries.executeAll;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.server.local.LocalNode;
import dev.tidemark.server.support.Polling;
import dev.tidemark.systemtests.fixture.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.Connection;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Open bugs that show when a node stops, starts or loses its disk space. */
@Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class KnownClusterIssuesTest {

    @Test
    void twoOfThreeNodesCommitAfterOneOfThemWasPaused() throws Exception {
        try (TestCluster cluster = TestCluster.start(3)) {
            int leaderId = cluster.getLeaderId();
            int pausedId = leaderId % 3 + 1;
            try (Connection writer = cluster.connect(pausedId % 3 + 1)) {
                cluster.pauseNode(pausedId);
                Polling.waitUntil(
                        Duration.ofSeconds(15),
                        () -> cluster.getReport().logReplicas().size() == 2);
                executeAll(writer, "CREATE TABLE tasks (id int)");

                cluster.killNodes(leaderId);
                cluster.resumeNode(pausedId);
                writer.setNetworkTimeout(Runnable::run, 8_000);

                allowFailure("K572", () -> KnownIssueFixture.assertSuccess(writer, "INSERT INTO tasks VALUES (1)"));
            }
        }
    }

    /** Every write to {@code /dev/full} fails with ENOSPC. */
    @Test
    void nodeKeepsRunningWithoutSpaceForTheSnapshotOfItsLog() throws Exception {
        try (TestCluster cluster = TestCluster.start(1);
                Connection writer = cluster.connect()) {
            LocalNode node = cluster.getLocalCluster().getNode(1);
            Path link = Files.createSymbolicLink(node.getDataDirectory().resolve("full"), Path.of("/dev/full"));
            Files.move(link, node.getDataDirectory().resolve("log/snapshot.tmp"), StandardCopyOption.ATOMIC_MOVE);

            boolean hasExited = Polling.waitUntil(Duration.ofSeconds(20), () -> {
                KnownIssueFixture.executeForSqlState(writer, "CREATE TABLE tasks (id int)", "DROP TABLE tasks");
                return node.findProcess().isEmpty();
            });

            allowFailure(
                    "K574",
                    () -> assertThat(hasExited).as("the node has exited").isFalse());
        }
    }
}
