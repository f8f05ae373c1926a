package dev.tidemark.systemtests.operations;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import dev.tidemark.gateway.WireClient;
import dev.tidemark.server.local.Layout;
import dev.tidemark.systemtests.fixture.TestCluster;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class LoginTimeoutTest {
    private static final Duration LOG_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration PAUSE_DURATION = Duration.ofSeconds(3);

    /** It asserts only a lower bound on the duration, which a slow machine cannot violate. */
    @Test
    void stallOfTheGatewayDoesNotCountAsAWaitForTheLog() throws Exception {
        try (TestCluster cluster = TestCluster.start(Layout.assignRoles(2, 1, null, null), false);
                WireClient client = WireClient.openSocket(cluster.getSqlPort(1))) {
            cluster.connect(1).close();
            cluster.killNodes(2);
            Stopwatch stopwatch = Stopwatch.createStarted();
            client.addStartup().send();
            Thread.sleep(Duration.ofSeconds(1));
            cluster.pauseNode(1);
            Thread.sleep(PAUSE_DURATION);
            cluster.resumeNode(1);

            assertThat(client.readUntilReady()).isEqualTo("E(57P03) EOF");
            assertThat(stopwatch.elapsed())
                    .isGreaterThan(LOG_TIMEOUT.plus(PAUSE_DURATION).minusSeconds(1));
        }
    }
}
