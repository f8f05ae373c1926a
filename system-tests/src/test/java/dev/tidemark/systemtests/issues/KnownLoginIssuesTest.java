package dev.tidemark.systemtests.issues;

import static dev.tidemark.systemtests.fixture.ExpectedFailure.expectFailure;
import static dev.tidemark.systemtests.fixture.Queries.executeAll;
import static dev.tidemark.systemtests.issues.SecureNodes.connectWithInitialPassword;
import static dev.tidemark.systemtests.issues.SecureNodes.startSecureNode;

import dev.tidemark.systemtests.fixture.CommandResult;
import dev.tidemark.systemtests.fixture.TestCluster;
import dev.tidemark.systemtests.postgres.PostgresServer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Open bugs of authentication. They need libpq, because pgJDBC prepares passwords with the same library as the server. */
@Timeout(value = 900, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class KnownLoginIssuesTest {
    private static final int ZERO_WIDTH_SPACE = 0x200B;

    @TempDir
    Path directory;

    @Test
    void passwordWithAZeroWidthSpaceLogsIn() throws Exception {
        try (TestCluster cluster = startSecureNode()) {
            createUserAndLogIn(cluster, "accented", "dépôt-secret").getSuccessfulOutput();
            CommandResult login =
                    createUserAndLogIn(cluster, "spaced", "depot" + Character.toString(ZERO_WIDTH_SPACE) + "secret");

            expectFailure("K86", login::getSuccessfulOutput);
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
