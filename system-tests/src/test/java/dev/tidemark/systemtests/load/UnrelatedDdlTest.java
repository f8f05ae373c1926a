package dev.tidemark.systemtests.load;

import static dev.tidemark.systemtests.fixture.Queries.executeAll;
import static dev.tidemark.systemtests.fixture.Queries.readLong;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.sql.Connection;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Long statements finish while other sessions keep changing the catalog and one of their rows. The timeout only ends a livelock. */
class UnrelatedDdlTest extends SingleNodeFixture {
    private static final String SET_TIMEOUT = "SET statement_timeout = '60s'";

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            CREATE UNIQUE INDEX ON parcels (code)          | INSERT INTO parcels VALUES (-1, -9)   | 23505
            ALTER TABLE parcels ADD CHECK (md5(code::text) <> md5('1')), ALTER code SET NOT NULL | INSERT INTO parcels VALUES (-1, 1) | 23514
            CREATE TABLE copied AS SELECT * FROM parcels   | SELECT 1 / (count(*) - 200000) FROM copied | 22012
            INSERT INTO parcels VALUES (0, 0); ALTER TABLE parcels ADD UNIQUE (code) | INSERT INTO parcels VALUES (-1, 0) | 23505
            """)
    void definitionThatReadsRowsCompletes(String ddl, String probe, String expectedState) throws Exception {
        executeAll(
                connection,
                "CREATE TABLE parcels (id int PRIMARY KEY, code int, visits int DEFAULT 0)",
                "INSERT INTO parcels SELECT n, -n FROM generate_series(1, 200000) n");
        startLoad();
        assertThat(executeForOutcome(connection, SET_TIMEOUT, ddl)).isEqualTo(SUCCESS);
        assertThat(executeForOutcome(connection, probe)).startsWith(expectedState);
    }

    @Test
    void largeTransactionCommits() throws Exception {
        executeAll(
                connection,
                "SET tidemark.pipeline_mode = 'atomic'",
                "CREATE TABLE parcels (id int PRIMARY KEY, amount int, code int UNIQUE, visits int DEFAULT 0)",
                "INSERT INTO parcels SELECT n, 0, n FROM generate_series(1, 10000) n",
                "BEGIN",
                "SAVEPOINT attempt",
                "INSERT INTO parcels SELECT n, 1, -n FROM generate_series(1, 8200) n ON CONFLICT (id) DO UPDATE SET amount = parcels.amount + 1",
                "SELECT sum(amount) FROM parcels");
        assertThat(executeForOutcome(
                        connection,
                        "INSERT INTO parcels SELECT n, 1, n % 45000 + 1 FROM generate_series(20001, 45000) n"))
                .startsWith("23505");
        executeAll(connection, "ROLLBACK TO attempt", "INSERT INTO parcels VALUES (0, 0, 0)");
        startLoad();
        assertThat(executeForOutcome(connection, SET_TIMEOUT, "COMMIT")).isEqualTo(SUCCESS);
    }

    private void startLoad() throws Exception {
        RepeatedStatements.startSessions(
                openConnections(1), Duration.ofMillis(10), _ -> "UPDATE parcels SET visits = visits + 1 WHERE id = 7");
        RepeatedStatements.startSessions(
                openConnections(2),
                Duration.ZERO,
                index -> "CREATE TABLE unrelated%1$d (id int); DROP TABLE unrelated%1$d".formatted(index));
        Connection observer = openConnections(1).getFirst();
        await().atMost(Duration.ofMinutes(1))
                .until(() -> readLong(observer, "SELECT visits FROM parcels WHERE id = 7") > 10);
    }
}
