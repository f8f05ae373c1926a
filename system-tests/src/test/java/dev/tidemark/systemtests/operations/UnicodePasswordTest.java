package dev.tidemark.systemtests.operations;

import static dev.tidemark.systemtests.fixture.Queries.executeAll;
import static dev.tidemark.systemtests.fixture.SecureNodes.connectAsUser;
import static dev.tidemark.systemtests.fixture.SecureNodes.connectWithInitialPassword;
import static dev.tidemark.systemtests.fixture.SecureNodes.startSecureNode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.systemtests.fixture.CommandResult;
import dev.tidemark.systemtests.fixture.TestCluster;
import dev.tidemark.systemtests.postgres.PostgresServer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** libpq and pgJDBC normalize some passwords differently. */
@Timeout(value = 900, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class UnicodePasswordTest {
    /** Spaces, removed characters, and ones that are unassigned, prohibited or right-to-left only before or after normalization. */
    private static final int[] CODE_POINTS = {
        0xE9, 0xA0, 0xAD, 0x200B, 0x2095, 0x340, 0x2135, 0xFB1D, 0x5D0, 0x1F69A, 0xFF21, 0x2F868
    };

    @TempDir
    Path directory;

    @Test
    void acceptedPasswordsLogInWithBothDrivers() throws Exception {
        try (TestCluster cluster = startSecureNode()) {
            for (int codePoint : CODE_POINTS) {
                String character = Character.toString(codePoint);
                createUserAndLogIn(cluster, "alone_" + codePoint, character).getSuccessfulOutput();
                String userName = "embedded_" + codePoint;
                String password = "top" + character + "secret";
                createUserAndLogIn(cluster, userName, password).getSuccessfulOutput();
                connectAsUser(cluster, userName, password).close();
                assertThatThrownBy(() -> connectAsUser(cluster, userName, password + "x"))
                        .hasMessageContaining("authentication failed");
            }
        }
    }

    private CommandResult createUserAndLogIn(TestCluster cluster, String userName, String password) throws Exception {
        try (Connection connection = connectWithInitialPassword(cluster)) {
            executeAll(connection, "CREATE USER " + userName + " PASSWORD '" + password + "'");
        }
        // Unlike the environment, a file has the same encoding in every locale. libpq requires a temporary file's mode.
        Path passwordFile = Files.writeString(Files.createTempFile(directory, null, null), "*:*:*:*:" + password);
        String parameters = "host=127.0.0.1 port=%d dbname=tidemark sslmode=require user=%s passfile='%s'"
                .formatted(cluster.getSqlPort(1), userName, passwordFile);
        return CommandResult.run(
                new ProcessBuilder(PostgresServer.findProgram("psql").toString(), "-Xw", "-c", "SELECT 1", parameters));
    }
}
