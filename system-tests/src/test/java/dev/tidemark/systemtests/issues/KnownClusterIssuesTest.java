package dev.tidemark.systemtests.issues;

import static dev.tidemark.core.ExpectedFailure.allowFailure;
import static dev.tidemark.core.ExpectedFailure.expectFailure;
import static dev.tidemark.systemtests.fixture.Queries.executeAll;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.sun.net.httpserver.HttpServer;
import dev.tidemark.server.archive.ArchiveLocation;
import dev.tidemark.server.archive.ObjectStore;
import dev.tidemark.server.local.LocalNode;
import dev.tidemark.server.support.Polling;
import dev.tidemark.systemtests.fixture.TestCluster;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.Connection;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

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

    @Test
    void uploadToTheArchiveOutlastsBriefServerErrors(@TempDir Path directory) throws Exception {
        int errorCount = 6;
        AtomicInteger requestCount = new AtomicInteger();
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", exchange -> {
            try (exchange) {
                exchange.getRequestBody().readAllBytes();
                exchange.sendResponseHeaders(requestCount.incrementAndGet() <= errorCount ? 503 : 200, -1);
            }
        });
        server.start();
        URI url = URI.create("http://127.0.0.1:" + server.getAddress().getPort() + "/bucket");
        Path credentials =
                Files.writeString(directory.resolve("credentials"), "access-key-id=test\nsecret-access-key=test\n");
        try (ObjectStore store = new ArchiveLocation.Bucket(url, credentials).openStore()) {
            expectFailure(
                    "K576",
                    () -> assertThatCode(() -> store.writeObject("part", new byte[100]))
                            .doesNotThrowAnyException());
        } finally {
            server.stop(0);
        }
    }
}
