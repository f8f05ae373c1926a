package dev.tidemark.systemtests.issues;

import static dev.tidemark.systemtests.fixture.ExpectedFailure.allowFailure;
import static dev.tidemark.systemtests.fixture.Queries.executeAll;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.tidemark.systemtests.fixture.TestCluster;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Open bugs of statements with long lists of keys. */
class KnownKeyListIssuesTest {
    /** Without the index, the statement takes about a second. */
    @Test
    void indexDoesNotSlowAnUpdateByALongList() throws Exception {
        try (TestCluster cluster = TestCluster.start(1);
                Connection client = cluster.connect();
                PreparedStatement update = client.prepareStatement("UPDATE lots SET mass = 1 WHERE code = ANY (?)")) {
            executeAll(
                    client,
                    "CREATE TABLE lots (id int PRIMARY KEY, code int, mass int)",
                    "CREATE INDEX ON lots (code)",
                    "INSERT INTO lots SELECT n, 10 * n FROM generate_series(1, 40000) n",
                    "SET statement_timeout = '3s'");
            update.setObject(1, IntStream.rangeClosed(1, 200_000).toArray());

            allowFailure("K423", () -> assertThatCode(update::executeUpdate).doesNotThrowAnyException());
        }
    }
}
