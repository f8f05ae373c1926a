package dev.tidemark.systemtests.load;

import static dev.tidemark.systemtests.fixture.ExpectedFailure.allowFailure;
import static dev.tidemark.systemtests.fixture.Queries.executeAll;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import java.sql.SQLException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Open bugs in which a statement starves, or ignores its timeout. */
class KnownProgressIssuesTest extends SingleNodeFixture {
    private static final int MAX_SLOWDOWN = 10;
    private static final int MIN_TIMEOUT_MILLIS = 8_000;
    private static final int MAX_TIMEOUT_MILLIS = 30_000;

    @Test
    void uniqueIndexIsCreatedBesideUnrelatedDdl() throws Exception {
        String createIndex = "CREATE UNIQUE INDEX parcels_code ON parcels (code)";
        executeAll(
                connection,
                "CREATE TABLE parcels (id int PRIMARY KEY, code int)",
                "INSERT INTO parcels SELECT n, -n FROM generate_series(1, 200000) n");
        Duration baseline = measureDuration(createIndex);
        executeAll(connection, "DROP INDEX parcels_code");
        RepeatedStatements.startSessions(
                openConnections(1),
                Duration.ofMillis(20),
                _ -> "CREATE TABLE unrelated (id int); DROP TABLE unrelated");
        allowFailure("K60", addTimeout(() -> assertCompletesUnderLoad(createIndex, baseline)));
    }

    private Duration measureDuration(String sql) throws SQLException {
        Stopwatch stopwatch = Stopwatch.createStarted();
        executeAll(connection, sql);
        return stopwatch.elapsed();
    }

    private void assertCompletesUnderLoad(String sql, Duration baseline) {
        int timeoutMillis = Math.clamp(MAX_SLOWDOWN * baseline.toMillis(), MIN_TIMEOUT_MILLIS, MAX_TIMEOUT_MILLIS);
        assertThat(executeForOutcome(connection, "SET statement_timeout = " + timeoutMillis, sql))
                .as("a statement that takes %d ms alone, with a timeout of %d ms", baseline.toMillis(), timeoutMillis)
                .isEqualTo(SUCCESS);
    }
}
