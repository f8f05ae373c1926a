package dev.tidemark.systemtests.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.server.local.Layout;
import dev.tidemark.server.local.LocalNode;
import dev.tidemark.systemtests.fixture.TestCluster;
import java.nio.file.Files;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import org.junit.jupiter.api.Test;

class SecureClusterTest {
    @Test
    void requiresTlsAndThePasswordAndLogsNoSecret() throws Exception {
        try (TestCluster cluster = TestCluster.start(Layout.assignRoles(3, null, null, null), true)) {
            String password = Files.readString(
                            cluster.getLocalCluster().getCredentials().getPasswordFile())
                    .strip();
            String url = cluster.getJdbcUrl();
            assertRefused(url, "wrong", "28P01");
            assertRefused(url.replace("verify-full", "disable"), password, "28000");
            try (Connection connection = DriverManager.getConnection(url, "tidemark", password);
                    Statement statement = connection.createStatement()) {
                statement.execute("CREATE TABLE docks (id int PRIMARY KEY)");
                assertThat(statement.executeUpdate("INSERT INTO docks VALUES (1), (2)"))
                        .isEqualTo(2);
                statement.execute("ALTER USER tidemark PASSWORD 'second-secret'");
            }
            DriverManager.getConnection(url, "tidemark", "second-secret").close();
            assertRefused(url, password, "28P01");
            for (LocalNode node : cluster.getLocalCluster().getNodes()) {
                assertThat(node.getLogFile())
                        .content()
                        .contains("started")
                        .doesNotContain(password, "second-secret", "SCRAM-SHA-256$");
            }
        }
    }

    private static void assertRefused(String url, String password, String expectedState) {
        assertThatThrownBy(() -> DriverManager.getConnection(url, "tidemark", password))
                .isInstanceOfSatisfying(
                        SQLException.class,
                        failure -> assertThat(failure.getSQLState()).isEqualTo(expectedState));
    }
}
