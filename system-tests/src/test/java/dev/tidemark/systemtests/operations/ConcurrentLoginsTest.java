package dev.tidemark.systemtests.operations;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.server.local.Layout;
import dev.tidemark.systemtests.fixture.CommandResult;
import dev.tidemark.systemtests.fixture.TestCluster;
import java.nio.file.Files;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ConcurrentLoginsTest {
    @Test
    void everyOneOfManyTlsLoginsSucceedsBesideWrites() throws Exception {
        try (TestCluster cluster = TestCluster.start(Layout.assignRoles(3, null, null, null), true)) {
            String password =
                    Files.readString(cluster.getLocalCluster().getCredentials().getPasswordFile());
            String url = cluster.getJdbcUrl() + "&sslResponseTimeout=60000&password=" + password.strip();

            String report = CommandResult.runTidemark(
                            "workload", "run", "logins", "--url", url, "--sessions", "200", "--warmup", "0")
                    .getSuccessfulOutput();

            assertThat(report).containsPattern("login +200 ");
        }
    }
}
