package dev.tidemark.systemtests.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.systemtests.fixture.Queries;
import dev.tidemark.systemtests.fixture.ThreeNodeFixture;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Statements whose meaning depends on what other sessions do at the same time: DDL under writes, upserts, and claiming jobs. */
class ConcurrentStatementTest extends ThreeNodeFixture {
    private static final int SESSION_COUNT = 6;

    /** The work of one session. */
    private interface SessionTask {
        void run(Connection connection, int sessionIndex) throws SQLException;
    }

    @Test
    void writesThatRaceDdlAreAppliedWholeAndOnce() throws Exception {
        execute("CREATE TABLE pairs (id bigint PRIMARY KEY, code bigint NOT NULL, hits int NOT NULL)");
        AtomicBoolean isDone = new AtomicBoolean();
        AtomicLong nextId = new AtomicLong();
        LongAdder insertCount = new LongAdder();
        LongAdder updateCount = new LongAdder();
        runSessions((connection, sessionIndex) -> {
            if (sessionIndex == 0) {
                try {
                    changeDefinitions(connection);
                } finally {
                    isDone.set(true);
                }
            }
            while (!isDone.get()) {
                long id = nextId.getAndAdd(2);
                insertCount.add(executeWithRetry(
                        connection,
                        "INSERT INTO pairs (id, code, hits) VALUES (%d, %1$d, 0), (%d, %2$d, 0)"
                                .formatted(id, id + 1)));
                int rowCount = executeWithRetry(
                        connection,
                        "UPDATE pairs SET hits = hits + 1, code = -code - 1 WHERE code IN (%d, %d)"
                                .formatted(id, id + 1));
                assertThat(rowCount).isEqualTo(2);
                updateCount.add(rowCount);
            }
        });
        assertThat(insertCount.sum()).isPositive();
        assertThat(queryRow("SELECT count(*), sum(hits), sum(extra_2) / 2 FROM pairs"))
                .isEqualTo(List.of(insertCount.sum(), updateCount.sum(), insertCount.sum())
                        .toString());
        // The last unique index was built under load. It must have every current key, and none that an update has
        // replaced.
        assertThat(execute("INSERT INTO pairs (id, code, hits) SELECT -id - 1, id, 0 FROM pairs"))
                .isEqualTo(insertCount.sum());
        try (Connection connection = cluster.connect()) {
            for (long id = 0; id < nextId.get(); id += 1 + nextId.get() / 200) {
                assertThat(StatementOutcome.execute(
                                        connection,
                                        "INSERT INTO pairs (id, code, hits) VALUES (1000000000, %d, 0)"
                                                .formatted(-id - 1),
                                        false)
                                .sqlState())
                        .isEqualTo("23505");
            }
        }
    }

    /** With the larger row count, the deletions and the insertions are staged. */
    @ParameterizedTest
    @ValueSource(ints = {10, 30_000})
    void truncateInATransactionBlockDeletesTheRowsThatExistAtCommit(int rowCount) throws Exception {
        String fill = "INSERT INTO reloaded SELECT n, '%s' FROM generate_series(1, " + rowCount + ") n";
        String summary = "SELECT count(*), min(origin), max(origin) FROM reloaded";
        try (Connection loader = cluster.connect(1);
                Connection writer = cluster.connect(2)) {
            Queries.executeAll(
                    loader,
                    "DROP TABLE IF EXISTS reloaded",
                    "CREATE TABLE reloaded (id int PRIMARY KEY, origin text)",
                    fill.formatted("old"),
                    "BEGIN",
                    "TRUNCATE reloaded",
                    fill.formatted("new"));
            Queries.executeAll(
                    writer,
                    "INSERT INTO reloaded VALUES (0, 'old')",
                    "DELETE FROM reloaded WHERE id = 1",
                    "UPDATE reloaded SET origin = 'other' WHERE id = 2");
            assertThat(Queries.listRows(writer, summary))
                    .containsExactly(List.of(String.valueOf(rowCount), "old", "other"));

            Queries.executeAll(loader, "COMMIT");
            assertThat(Queries.listRows(writer, summary))
                    .containsExactly(List.of(String.valueOf(rowCount), "new", "new"));
        }
    }

    private void changeDefinitions(Connection connection) throws SQLException {
        for (int round = 0; round < 3; round++) {
            for (String text : List.of(
                    "DROP INDEX IF EXISTS by_code",
                    "ALTER TABLE pairs ADD COLUMN extra_# int NOT NULL DEFAULT #",
                    "CREATE INDEX plain_# ON pairs (code, extra_#)",
                    "ALTER TABLE pairs ADD COLUMN unused smallint NOT NULL DEFAULT 1",
                    "ALTER TABLE pairs ALTER COLUMN unused TYPE bigint",
                    "ALTER TABLE pairs DROP COLUMN unused",
                    "ALTER TABLE pairs ADD CHECK (hits <= 1)",
                    "CREATE TABLE copy_# AS SELECT * FROM pairs",
                    "DROP INDEX plain_#",
                    "CREATE UNIQUE INDEX by_code ON pairs (code)")) {
                executeWithRetry(connection, text.replace("#", String.valueOf(round)));
            }
        }
    }

    @Test
    void eachJobIsClaimedOnceAndEachUpsertCounts() throws Exception {
        execute("CREATE TABLE jobs (id int PRIMARY KEY, owner int)");
        execute("CREATE TABLE tallies (name text UNIQUE, total int)");
        execute("INSERT INTO jobs SELECT generate_series(1, 200)");
        runSessions((connection, sessionIndex) -> {
            String claim =
                    "UPDATE jobs SET owner = %d WHERE id = (SELECT id FROM jobs WHERE owner IS NULL ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED)"
                            .formatted(sessionIndex);
            while (executeWithRetry(connection, claim) == 1) {
                executeWithRetry(
                        connection,
                        "INSERT INTO tallies VALUES ('claims', 1) ON CONFLICT (name) DO UPDATE SET total = tallies.total + 1");
            }
        });
        assertThat(queryRow("SELECT (SELECT count(owner) FROM jobs), (SELECT total FROM tallies)"))
                .isEqualTo("[200, 200]");
    }

    private void runSessions(SessionTask task) throws InterruptedException, ExecutionException {
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            List<Callable<Void>> sessions = IntStream.range(0, SESSION_COUNT)
                    .<Callable<Void>>mapToObj(sessionIndex -> () -> {
                        try (Connection connection = cluster.connect(1 + sessionIndex % NODE_COUNT)) {
                            task.run(connection, sessionIndex);
                        }
                        return null;
                    })
                    .toList();
            for (Future<Void> session : executor.invokeAll(sessions)) {
                session.get();
            }
        }
    }

    private int executeWithRetry(Connection connection, String text) throws SQLException {
        while (true) {
            try (Statement statement = connection.createStatement()) {
                return statement.executeUpdate(text);
            } catch (SQLException e) {
                if (!"40001".equals(e.getSQLState())) {
                    throw e;
                }
            }
        }
    }

    private long execute(String text) throws SQLException {
        try (Connection connection = cluster.connect()) {
            return executeWithRetry(connection, text);
        }
    }

    private String queryRow(String text) throws SQLException {
        try (Connection connection = cluster.connect()) {
            return StatementOutcome.execute(connection, text, false).lines().getLast();
        }
    }
}
