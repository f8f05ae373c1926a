package dev.tidemark.systemtests.clients;

import static dev.tidemark.systemtests.fixture.Queries.executeAll;

import dev.tidemark.systemtests.fixture.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.security.GeneralSecurityException;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.TestInstance;

/** A node with the user {@code dispatch}, who has atomic mode. Each test starts with the tables of {@code freight.sql}. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class AtomicModeFixture {
    static final String USER_NAME = "dispatch";

    @AutoClose
    TestCluster cluster;

    @AutoClose
    Connection administrator;

    /** The JDBC URL of {@link #USER_NAME}. */
    String url;

    static String formatUrl(int port) {
        return "jdbc:postgresql://127.0.0.1:" + port + "/tidemark?user=" + USER_NAME;
    }

    static void loadSchema(Connection connection) throws IOException, SQLException {
        executeAll(
                connection,
                Files.readString(ClientPrograms.RESOURCES.resolve("freight.sql"))
                        .split(";\n"));
    }

    @BeforeAll
    final void startCluster() throws IOException, GeneralSecurityException, SQLException {
        cluster = TestCluster.start(1);
        administrator = cluster.connect();
        url = formatUrl(cluster.getSqlPort(1));
        executeAll(
                administrator,
                "CREATE USER " + USER_NAME + " READ WRITE",
                "ALTER USER " + USER_NAME + " SET tidemark.pooled = off",
                "ALTER USER " + USER_NAME + " SET tidemark.pipeline_mode = 'atomic'");
    }

    @BeforeEach
    final void createSchema() throws IOException, SQLException {
        loadSchema(administrator);
    }
}
