package dev.tidemark.gateway.transaction;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.commit.change.RequestLimits;
import dev.tidemark.core.Cancellation;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.gateway.statement.CommitReport;
import dev.tidemark.gateway.statement.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Transactions that meet DDL or a limit, in simulated time. */
class TransactionScenarioTest {
    private static final RequestLimits LIMITS = new RequestLimits(8, 1 << 20, 256 << 10);

    /** Writes more than the 64 MiB that a transaction keeps in memory. */
    private static final String OVERSIZED_INSERT =
            "INSERT INTO notes SELECT n, repeat('x', 1000000) FROM generate_series(100, 170) n";

    @Test
    void rowOfSkippedStatementGetsAddedColumn() {
        runScript(session -> {
            Transaction transaction = session.beginTransaction();
            assertFails(
                    SqlState.UNIQUE_VIOLATION,
                    () -> session.answerPipeline(
                            transaction, "INSERT INTO notes VALUES (1, '')", "DELETE FROM rates WHERE id = 1"));
            session.executeElsewhere("ALTER TABLE rates ADD COLUMN priority bigint NOT NULL DEFAULT 7");

            assertThat(session.answerPipeline(transaction, "DELETE FROM rates WHERE id = 1 RETURNING priority"))
                    .containsExactly(Row.of(7L));
            assertThat(session.commit(transaction).error()).isNull();
        });
    }

    @Test
    void cancelledReadOfDroppedTableDoesNotReachTheSequencer() {
        runScript(session -> {
            session.executeElsewhere("INSERT INTO rates SELECT n, 0 FROM generate_series(2, 40) n");
            Transaction transaction = session.beginTransaction();
            session.answerPipeline(transaction, "INSERT INTO notes VALUES (2, '')");
            Cancellation cancellation = new Cancellation();
            session.platform.setWaitListener(
                    () -> cancellation.cancel(SqlError.of(SqlState.QUERY_CANCELED, "timeout")));
            assertFails(
                    SqlState.QUERY_CANCELED,
                    () -> session.answerPipeline(transaction, cancellation, List.of("DELETE FROM rates")));
            session.executeElsewhere("DROP TABLE rates");

            CommitReport report = session.commit(transaction);

            assertThat(report.error()).isNull();
            assertThat(session.queryRows("SELECT count(*) FROM notes")).containsExactly(Row.of(2L));
        });
    }

    @Test
    void rowThatAddedColumnHasEnlargedCanBeUpdatedAndDeleted() {
        runScript(session -> {
            session.executeElsewhere(
                    "INSERT INTO notes SELECT n, repeat('x', 4194000) FROM generate_series(2, 4) n",
                    "ALTER TABLE notes ADD COLUMN terms text DEFAULT repeat('t', 400)",
                    "UPDATE notes SET body = '' WHERE id = 2",
                    "UPDATE notes SET terms = upper(terms) WHERE id = 3",
                    "DELETE FROM notes WHERE id = 4");

            assertFails(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    () -> session.executeElsewhere("UPDATE notes SET terms = terms || 't' WHERE id = 3"));
            assertThat(session.queryRows("SELECT id, length(body), left(terms, 1) FROM notes WHERE id > 1 ORDER BY id"))
                    .containsExactly(Row.of(2L, 0L, "t"), Row.of(3L, 4194000L, "T"));
        });
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
                    SELECT rate FROM constant_rate   | CREATE OR REPLACE VIEW constant_rate AS SELECT 2 AS rate
                    INSERT INTO rates VALUES (2, -1) | ALTER TABLE rates DROP CONSTRAINT valid_rate
                    INSERT INTO missing VALUES (1)   | CREATE TABLE missing (id int)
                    UPDATE rates SET missing = 1     | ALTER TABLE rates ADD COLUMN missing int
                    """)
    void commitValidatesWhatOnlyTheCatalogDecides(String statement, String ddl) {
        for (boolean isRelated : List.of(false, true)) {
            runScript(session -> {
                Transaction transaction = session.beginTransaction();
                try {
                    session.answerPipeline(transaction, statement);
                } catch (SqlException e) {
                    assertThat(statement).doesNotStartWith("SELECT");
                }
                session.answerPipeline(transaction, "INSERT INTO notes VALUES (2, '')");
                session.executeElsewhere(isRelated ? ddl : "CREATE TABLE unrelated (id int)");

                assertThat(getState(session.commit(transaction)))
                        .isEqualTo(isRelated ? SqlState.SERIALIZATION_FAILURE : null);
            });
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void plansSurviveTheRollbackOfOversizedWrite(boolean isRenamed) {
        runScript(session -> {
            Transaction transaction = session.beginTransaction();
            session.answerPipeline(transaction, "SELECT rate FROM rates WHERE id = 1");
            session.answerPipeline(transaction, OVERSIZED_INSERT);
            transaction.rollBackTo(0);
            session.answerPipeline(transaction, "INSERT INTO notes VALUES (2, '')");
            session.executeElsewhere(
                    isRenamed ? "ALTER TABLE rates RENAME TO old_rates" : "CREATE TABLE unrelated (id int)");

            assertThat(getState(session.commit(transaction)))
                    .isEqualTo(isRenamed ? SqlState.SERIALIZATION_FAILURE : null);
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {"INSERT INTO notes VALUES (-1, '')", "INSERT INTO rates VALUES (2, -1)"})
    void stagedPipelineFailsAtItsFirstDuplicateKey(String lastStatement) {
        runScript(session -> {
            CommitReport report = session.commit(
                    session.beginTransaction(),
                    "INSERT INTO notes SELECT n, '' FROM generate_series(2, 40) n",
                    "INSERT INTO rates VALUES (1, 1)",
                    "INSERT INTO notes VALUES (1, '')",
                    lastStatement);

            assertThat(report.error().constraintName()).isEqualTo("rates_pkey");
            assertThat(report.results()).hasSize(1);
        });
    }

    @Test
    void pipelinesOfInsertsContinuePastTheRetainedSize() {
        runScript(session -> {
            Transaction transaction = session.beginTransaction();
            for (int firstId = 100; firstId < 180; firstId += 20) {
                session.answerPipeline(
                        transaction,
                        IntStream.range(firstId, firstId + 20)
                                .mapToObj("INSERT INTO notes VALUES (%d, repeat('x', 1000000))"::formatted)
                                .toArray(String[]::new));
            }

            assertThat(session.commit(transaction).error()).isNull();
            assertThat(session.queryRows("SELECT count(*) FROM notes")).containsExactly(Row.of(81L));
        });
    }

    @Test
    void skippedOversizedInsertLeavesTheTransactionUsable() {
        runScript(session -> {
            Transaction transaction = session.beginTransaction();
            session.answerPipeline(transaction, "INSERT INTO notes VALUES (2, '')");
            assertFails(
                    SqlState.UNIQUE_VIOLATION,
                    () -> session.answerPipeline(transaction, "INSERT INTO notes VALUES (1, '')", OVERSIZED_INSERT));

            assertThat(session.commit(transaction).error()).isNull();
            assertThat(session.queryRows("SELECT count(*) FROM notes")).containsExactly(Row.of(2L));
        });
    }

    @Test
    void concurrentUpdatesDoNotCountAsWritesOfTheTransaction() {
        runScript(session -> {
            session.executeElsewhere("INSERT INTO notes SELECT n, repeat('x', 1000000) FROM generate_series(2, 31) n");
            Transaction transaction = session.beginTransaction();
            session.answerPipeline(transaction, "UPDATE notes SET body = upper(body)");
            session.answerPipeline(transaction, "INSERT INTO rates SELECT 2, count(*) FROM notes");
            session.executeElsewhere("UPDATE notes SET body = body || 'y' WHERE id <= 6");

            assertThat(session.commit(transaction).error()).isNull();
            assertThat(session.queryRows("SELECT count(*) FROM notes WHERE right(body, 1) = 'Y'"))
                    .containsExactly(Row.of(6L));
        });
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
                    SELECT * FROM later       | CREATE TABLE later (id int)
                    SELECT * FROM later       | ALTER TABLE rates RENAME TO later
                    SELECT later FROM rates   | ALTER TABLE rates RENAME rate TO later
                    SELECT * FROM later_view  | CREATE TABLE later (id int); CREATE VIEW later_view AS SELECT * FROM later
                    UPDATE later SET rate = 2 | ALTER TABLE rates RENAME TO later
                    """)
    void snapshotCannotReadNameThatCameLater(String statement, String ddl) {
        runScript(session -> {
            Transaction transaction = session.beginTransaction();
            session.answerPipeline(transaction, "SELECT * FROM notes");
            session.executeElsewhere(ddl.split("; "));

            assertFails(SqlState.SERIALIZATION_FAILURE, () -> session.answerPipeline(transaction, statement));
            session.answerPipeline(session.beginTransaction(), statement);
        });
    }

    @Test
    void snapshotReadsLaterViewOfEarlierTable() {
        runScript(session -> {
            Transaction transaction = session.beginTransaction();
            session.answerPipeline(transaction, "SELECT * FROM notes");
            session.executeElsewhere("UPDATE rates SET rate = 2", "CREATE VIEW later AS SELECT rate FROM rates");

            assertThat(session.answerPipeline(transaction, "SELECT * FROM later"))
                    .containsExactly(Row.of(1L));
        });
    }

    @Test
    void queryStartsOverIfTheIndexOfItsViewIsDropped() {
        runScript(session -> {
            session.executeElsewhere(
                    "CREATE MATERIALIZED VIEW rated AS SELECT rate, body, count(*) FROM notes JOIN rates USING (id) GROUP BY rate, body",
                    "CREATE INDEX rated_body ON rated (body)");
            session.maintainViews();
            Transaction transaction = session.beginTransaction();
            session.answerPipeline(transaction, "SELECT * FROM notes");
            session.executeUnnoticedDdl("DROP INDEX rated_body");

            assertThat(session.answerPipeline(transaction, "SELECT rate FROM rated WHERE body = 'first'"))
                    .containsExactly(Row.of(1L));
        });
    }

    /** A session describes the rows of a query with the last plan that its planner has returned. */
    @Test
    void queryAfterWriteIsNotPlannedAgainOnceItHasStarted() {
        runScript(session -> {
            Transaction transaction = session.beginTransaction();
            session.answerPipeline(transaction, "INSERT INTO notes VALUES (2, '')");
            Statement query = session.createStatement("SELECT * FROM rates WHERE id = 1");
            List<Integer> plannedWidths = new ArrayList<>();
            Statement observed = new Statement(
                    query.planner().andThen(plan -> {
                        plannedWidths.add(plan.getPlan().outputWidth());
                        return plan;
                    }),
                    query.context(),
                    null);
            session.platform.setWaitListener(() -> {
                session.platform.setWaitListener(() -> {});
                session.executeElsewhere("ALTER TABLE rates ADD COLUMN priority bigint");
            });

            List<Row> rows = SimulatedClient.collectRows(transaction.executeQuery(observed, new Cancellation()));

            assertThat(rows).containsExactly(Row.of(1L, 1L));
            assertThat(plannedWidths).containsOnly(2);
            assertThat(session.queryRows("SELECT * FROM rates")).containsExactly(Row.of(1L, 1L, null));
        });
    }

    @Test
    void smallWriteDoesNotCarryTheRowsOfConcurrentLoad() {
        runScript(session -> {
            Transaction transaction = session.beginTransaction();
            session.answerPipeline(
                    transaction,
                    "UPDATE rates SET rate = 5 WHERE id = 1 AND NOT EXISTS (SELECT FROM notes WHERE body = rate::text)");
            session.executeElsewhere("INSERT INTO notes SELECT n, 'n' || n FROM generate_series(2, 200) n");
            List<Integer> carriedRowCounts = new ArrayList<>();
            session.cluster.setCommitListener(request -> carriedRowCounts.add(request.decodeCarriedReads().stream()
                    .mapToInt(read -> read.rows().size())
                    .sum()));

            assertThat(session.commit(transaction).error()).isNull();
            assertThat(carriedRowCounts).isNotEmpty().allMatch(rowCount -> rowCount <= LIMITS.maxRowCount());
            assertThat(session.queryRows("SELECT rate FROM rates")).containsExactly(Row.of(5L));
        });
    }

    @Test
    void keyOfSwappedTableIsNoDuplicate() {
        runScript(session -> {
            Transaction transaction = session.beginTransaction();
            session.answerPipeline(transaction, "SELECT rate FROM constant_rate");
            session.executeElsewhere("DELETE FROM rates", "DROP TABLE notes", "ALTER TABLE rates RENAME TO notes");

            assertFails(
                    SqlState.SERIALIZATION_FAILURE,
                    () -> session.answerPipeline(transaction, "INSERT INTO notes VALUES (1, 1)"));
            session.answerPipeline(transaction, "INSERT INTO notes VALUES (2, 1)");
            assertThat(session.commit(transaction).error()).isNull();
        });
    }

    /** The rows 2 and {@code lastId} fail. Without the former, the client receives rows before the error. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
                    9    | 0 | UPDATE rates SET rate = 3 WHERE rate = 1 |
                    9    | 0 | DELETE FROM rates WHERE id = 2           |
                    9    | 0 | DELETE FROM rates WHERE rate = 0         | SERIALIZATION_FAILURE
                    9000 | 2 | UPDATE rates SET rate = 3 WHERE rate = 1 | SERIALIZATION_FAILURE
                    """)
    void commitValidatesOnlyWhatAFailedQueryReturned(int lastId, int skippedId, String write, SqlState expectedState) {
        ScriptedSession.runScript(RequestLimits.DEFAULT, session -> {
            session.executeElsewhere(
                    "CREATE TABLE notes (id bigint PRIMARY KEY)",
                    "CREATE TABLE rates (id bigint PRIMARY KEY, rate bigint)",
                    "INSERT INTO rates SELECT n, (n NOT IN (2, %d))::int FROM generate_series(1, %d) n"
                            .formatted(lastId, lastId));
            Transaction transaction = session.beginTransaction();
            assertFails(
                    SqlState.DIVISION_BY_ZERO,
                    () -> session.answerPipeline(transaction, "SELECT id / rate FROM rates WHERE id <> " + skippedId));
            session.executeElsewhere(write);

            assertThat(getState(session.commit(transaction, "INSERT INTO notes VALUES (1)")))
                    .isEqualTo(expectedState);
        });
    }

    private static void runScript(Consumer<ScriptedSession> script) {
        ScriptedSession.runScript(LIMITS, session -> {
            session.executeElsewhere(
                    "CREATE TABLE notes (id bigint PRIMARY KEY, body text)",
                    "CREATE TABLE rates (id bigint PRIMARY KEY, rate bigint CONSTRAINT valid_rate CHECK (rate >= 0))",
                    "CREATE VIEW constant_rate AS SELECT 1 AS rate",
                    "INSERT INTO notes VALUES (1, 'first')",
                    "INSERT INTO rates VALUES (1, 1)");
            script.accept(session);
        });
    }

    private static SqlState getState(CommitReport report) {
        return report.error() == null ? null : report.error().state();
    }

    private static void assertFails(SqlState expected, ThrowingCallable call) {
        assertThatThrownBy(call)
                .isInstanceOfSatisfying(
                        SqlException.class,
                        error -> assertThat(error.getState()).isEqualTo(expected));
    }
}
