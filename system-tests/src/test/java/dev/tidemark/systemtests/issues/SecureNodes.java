package dev.tidemark.systemtests.issues;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.server.local.Layout;
import dev.tidemark.systemtests.fixture.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.security.GeneralSecurityException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;

/** Clusters of one node with TLS and an initial password. */
final class SecureNodes {
    private SecureNodes() {}

    static TestCluster startSecureNode() throws IOException, GeneralSecurityException {
        return TestCluster.start(Layout.assignRoles(1, null, null, null), true);
    }

    static Connection connectWithInitialPassword(TestCluster cluster) throws IOException, SQLException {
        String password =
                Files.readString(cluster.getLocalCluster().getCredentials().getPasswordFile());
        return DriverManager.getConnection(cluster.getJdbcUrl(), "tidemark", password.strip());
    }

    static Connection connectAsUser(TestCluster cluster, String userName, String password) throws SQLException {
        return DriverManager.getConnection(
                cluster.getJdbcUrl().replace("user=tidemark", "user=" + userName), userName, password);
    }

    static void assertInitialPasswordIsRefused(TestCluster cluster) {
        assertThatThrownBy(() -> connectWithInitialPassword(cluster).close(), "a login with the initial password")
                .hasMessageContaining("authentication failed");
    }
}
