package dev.tidemark.systemtests.commit;

import static dev.tidemark.systemtests.fixture.Queries.executeAll;
import static dev.tidemark.systemtests.fixture.Queries.executeUpdate;
import static dev.tidemark.systemtests.fixture.Queries.listRows;
import static dev.tidemark.systemtests.fixture.Queries.readLong;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.systemtests.fixture.ThreeNodeFixture;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Many sessions on a few rows. No statement may fail, and a change computed from a stale row would show in the totals. */
class ContentionTest extends ThreeNodeFixture {
    private static final int SESSION_COUNT = 48;
    private static final int ITERATION_COUNT = 250;

    private Connection connection;

    @BeforeEach
    void connect() throws SQLException {
        connection = cluster.connect();
    }

    @AfterEach
    void disconnect() throws SQLException {
        connection.close();
    }

    @Test
    void countersReturnEveryValueExactlyOnce() throws Exception {
        executeAll(
                connection,
                "CREATE TABLE counters (id int PRIMARY KEY, value bigint)",
                "INSERT INTO counters VALUES (0, 0), (1, 0), (2, 0)");
        List<String> increments = List.of(
                "value + 1 WHERE id = %d",
                "value + 1 WHERE id + 0 = %d", "(SELECT max(value) + 1 FROM counters WHERE id = c.id) WHERE id = %d");
        Set<List<String>> returnedRows = ConcurrentHashMap.newKeySet();

        long total = runSessions((session, index, iteration) -> {
            returnedRows.addAll(listRows(
                    session,
                    "UPDATE counters c SET value = "
                            + increments.get((int) (iteration % 3)).formatted(index % 3) + " RETURNING *"));
            return 1;
        });

        assertThat(returnedRows).hasSize((int) total);
        assertThat(readLong(connection, "SELECT sum(value) FROM counters")).isEqualTo(SESSION_COUNT * ITERATION_COUNT);
    }

    @Test
    void racingDeletesCountEachRowOnceAndKeepViewsExact() throws Exception {
        executeAll(
                connection,
                "CREATE TABLE slots (id int PRIMARY KEY)",
                "CREATE MATERIALIZED VIEW slot_count AS SELECT count(*) FROM slots");
        AtomicLong insertedCount = new AtomicLong();

        long deletedCount = runSessions((session, index, iteration) -> {
            if (index % 2 == 0) {
                return executeUpdate(
                        session,
                        iteration % 2 == 0 ? "DELETE FROM slots" : "DELETE FROM slots WHERE id = " + index % 5);
            }
            insertedCount.addAndGet(
                    executeUpdate(session, "INSERT INTO slots VALUES (" + iteration % 5 + ") ON CONFLICT DO NOTHING"));
            return 0;
        });

        assertThat(deletedCount).isPositive();
        assertThat(readLong(connection, "SELECT count(*) FROM slots"))
                .isEqualTo(insertedCount.get() - deletedCount)
                .isEqualTo(readLong(connection, "SELECT * FROM slot_count"));
    }

    @Test
    void atomicTransfersInOppositeOrdersNeitherAbortNorLoseMoney() throws Exception {
        executeAll(
                connection,
                "CREATE TABLE accounts (id int PRIMARY KEY, balance bigint)",
                "INSERT INTO accounts VALUES (0, 0), (1, 0), (2, 0)");

        runSessions((session, index, iteration) -> {
            executeAll(
                    session,
                    "SET tidemark.pipeline_mode = 'atomic'",
                    "UPDATE accounts SET balance = balance - 1 WHERE id = " + index % 3
                            + "; UPDATE accounts SET balance = balance + 1 WHERE id = " + iteration % 3);
            assertThat(readLong(session, "SELECT sum(balance) FROM accounts")).isZero();
            return 0;
        });

        assertThat(readLong(connection, "SELECT balance FROM accounts WHERE id = 0"))
                .isEqualTo(SESSION_COUNT * Math.ceilDiv(ITERATION_COUNT, 3) - SESSION_COUNT / 3 * ITERATION_COUNT);
    }

    @Test
    void eachJobIsClaimedOnce() throws Exception {
        int jobCount = SESSION_COUNT * ITERATION_COUNT;
        executeAll(
                connection,
                "CREATE TABLE jobs (id int PRIMARY KEY, claim_count int)",
                "INSERT INTO jobs SELECT n, 0 FROM generate_series(1, " + jobCount + ") AS n");

        long claimedCount = runSessions(
                (session, _, _) -> executeUpdate(
                        session,
                        "UPDATE jobs SET claim_count = claim_count + 1 WHERE id = (SELECT id FROM jobs WHERE claim_count = 0 ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED)"));

        assertThat(readLong(connection, "SELECT count(*) FROM jobs WHERE claim_count = 1"))
                .isEqualTo(claimedCount)
                .isEqualTo(jobCount);
    }

    @Test
    void expiryAndItsProducersBothMakeProgress() throws Exception {
        executeAll(connection, "CREATE TABLE events (id bigint PRIMARY KEY, age int)");
        AtomicLong expiredCount = new AtomicLong();

        long insertedCount = runSessions((session, index, iteration) -> {
            if (index > 0) {
                return executeUpdate(
                        session,
                        "INSERT INTO events SELECT " + (iteration * SESSION_COUNT + index) * 10
                                + " + n, n FROM generate_series(0, 9) AS n");
            }
            expiredCount.addAndGet(executeUpdate(session, "DELETE FROM events WHERE age > 2"));
            return 0;
        });

        assertThat(expiredCount).hasPositiveValue();
        assertThat(readLong(connection, "SELECT count(*) FROM events")).isEqualTo(insertedCount - expiredCount.get());
    }

    private long runSessions(Sessions.Iteration iteration) throws Exception {
        return new Sessions(
                        cluster,
                        SESSION_COUNT,
                        (session, index, iterationIndex) ->
                                iterationIndex < ITERATION_COUNT ? iteration.run(session, index, iterationIndex) : -1)
                .awaitTotal();
    }
}
