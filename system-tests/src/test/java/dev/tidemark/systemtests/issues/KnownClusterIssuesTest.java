package dev.tidemark.systemtests.issues;

import static dev.tidemark.core.ExpectedFailure.allowFailure;
import static dev.tidemark.systemtests.fixture.Queries.executeAll;

import dev.tidemark.server.support.Polling;
import dev.tidemark.systemtests.fixture.TestCluster;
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
}
