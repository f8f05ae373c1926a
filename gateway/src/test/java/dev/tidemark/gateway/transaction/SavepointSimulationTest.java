package dev.tidemark.gateway.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.commit.change.RequestLimits;
import dev.tidemark.core.Cancellation;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.memory.MemoryContext;
import dev.tidemark.core.memory.MemoryPool;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.catalog.TableKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Fails a pipeline inside a savepoint at each of its waits, memory reservations and rows. The transaction then rolls back to the
 * savepoint, goes on and commits, and must leave what it leaves without the failed attempt. The store checks every retraction.
 */
class SavepointSimulationTest {
    private static final RequestLimits LIMITS = new RequestLimits(8, 1 << 20, 20_000);
    private static final int POOL_BYTES = 256 << 20;
    private static final int RESERVATION_STEP_BYTES = 16 << 10;

    /** A row takes several KB, so that the pool notices each. Each write evaluates {@code %1$s}, the body of row {@code n}. */
    private static final String BODY = "repeat('x', 4000)";

    private static final String[] SETUP = {
        "CREATE TABLE notes (id bigint PRIMARY KEY, body text CHECK (body <> ''))",
        "CREATE TABLE items (n bigint PRIMARY KEY, code bigint UNIQUE, branch bigint, body text CHECK (body <> ''))",
        "CREATE INDEX ON items (branch)",
        "CREATE MATERIALIZED VIEW totals AS SELECT branch, count(*), sum(code) FROM items GROUP BY branch",
        "INSERT INTO items SELECT n, n, n % 3, " + BODY + " FROM generate_series(1, 12) n"
    };

    /** The statements before the savepoint: no write, writes that fit a commit request, and staged ones. */
    private static final List<String> PREFIXES = List.of(
            "SELECT count(*) FROM notes",
            "INSERT INTO notes SELECT n, " + BODY + " FROM generate_series(1, 7) n",
            "INSERT INTO notes SELECT n, " + BODY + " FROM generate_series(1, 30) n");

    private static final List<List<String>> PIPELINES = List.of(
            List.of(
                    "INSERT INTO items (n, code, branch, body) SELECT n + 20, n + 20, 1, %1$s FROM generate_series(1, 12) n"),
            List.of("UPDATE items SET code = code + 100, body = %1$s"),
            List.of(
                    "DELETE FROM items WHERE n > 9",
                    "INSERT INTO items (n, code, branch, body) SELECT n + 20, n + 20, 1, %1$s FROM items"),
            List.of(
                    "INSERT INTO notes SELECT n + 40, %1$s FROM generate_series(1, 2) n",
                    "DELETE FROM items WHERE n = 3", "SELECT * FROM totals"),
            List.of(
                    "INSERT INTO notes VALUES (50, 'a'), (51, 'b')",
                    "UPDATE items SET branch = 7, body = %1$s WHERE n IN (1, 2)",
                    "INSERT INTO items (n, code) VALUES (30, 30), (31, 31), (32, 32), (33, 33), (34, 34)"));

    /** What happens between ROLLBACK TO SAVEPOINT and COMMIT. */
    private enum Continuation {
        NOTHING(false),
        REPETITION(true),
        UNRELATED_DDL(true, "CREATE TABLE unrelated (id int)"),
        ADD_COLUMN(true, "ALTER TABLE items ADD COLUMN priority int NOT NULL DEFAULT 7"),
        DROP_TABLE(false, "DROP TABLE items CASCADE");

        private final boolean repeats;
        private final List<String> ddl;

        Continuation(boolean repeats, String... ddl) {
            this.repeats = repeats;
            this.ddl = List.of(ddl);
        }

        boolean mayConflict() {
            return this == ADD_COLUMN || this == DROP_TABLE;
        }
    }

    enum Fault {
        WAIT(SqlState.QUERY_CANCELED),
        MEMORY(SqlState.INSUFFICIENT_RESOURCES),
        OVERSIZED_ROW(SqlState.PROGRAM_LIMIT_EXCEEDED),
        INVALID_ROW(SqlState.CHECK_VIOLATION);

        private final SqlState state;

        Fault(SqlState state) {
            this.state = state;
        }
    }

    private record Scenario(String prefix, List<String> pipeline, Continuation continuation) {}

    /** {@code committedRows} is null if the transaction failed with 40001. */
    private record Outcome(boolean wasInjected, Map<String, Set<Row>> committedRows) {}

    @ParameterizedTest
    @EnumSource
    void transactionCommitsExactlyItsSurvivingStatements(Fault fault) {
        List<Scenario> scenarios = new ArrayList<>();
        for (Continuation continuation : Continuation.values()) {
            PREFIXES.forEach(prefix ->
                    PIPELINES.forEach(pipeline -> scenarios.add(new Scenario(prefix, pipeline, continuation))));
        }
        scenarios.parallelStream().forEach(scenario -> {
            Map<String, Set<Row>> expectedRows = runScenario(scenario, null, 0).committedRows();
            assertThat(expectedRows).as("%s without a fault", scenario).isNotNull();
            int number = 1;
            for (Outcome outcome; (outcome = runScenario(scenario, fault, number)).wasInjected(); number++) {
                if (outcome.committedRows() != null || !scenario.continuation().mayConflict()) {
                    assertThat(outcome.committedRows())
                            .as("%s with %s number %s", scenario, fault, number)
                            .isEqualTo(expectedRows);
                }
            }
            assertThat(number).as("faults in %s", scenario).isGreaterThan(1);
        });
    }

    private static Outcome runScenario(Scenario scenario, Fault fault, int number) {
        Outcome[] outcome = new Outcome[1];
        try {
            ScriptedSession.runScript(LIMITS, session -> outcome[0] = runTransaction(session, scenario, fault, number));
        } catch (RuntimeException | AssertionError e) {
            throw new AssertionError("%s with %s number %s".formatted(scenario, fault, number), e);
        }
        return outcome[0];
    }

    private static Outcome runTransaction(ScriptedSession session, Scenario scenario, Fault fault, int number) {
        session.executeElsewhere(SETUP);
        MemoryPool pool = new MemoryPool(POOL_BYTES);
        MemoryContext memory = pool.openNonBlockingContext();
        // The pool refuses only large contexts.
        memory.addBytes(2 * MemoryPool.SMALL_BYTES);
        Transaction transaction = memory.call(session::beginTransaction);
        session.answerPipeline(transaction, scenario.prefix());
        boolean wasInjected = fault != null && runAttempt(session, transaction, pool, scenario, fault, number);
        transaction.rollBackTo(scenario.prefix().startsWith("SELECT") ? 0 : 1);

        session.executeElsewhere(scenario.continuation().ddl.toArray(String[]::new));
        Map<String, Set<Row>> rowsBefore = readState(session);
        SqlError error;
        try {
            if (scenario.continuation().repeats) {
                session.answerPipeline(transaction, new Cancellation(), formatPipeline(scenario, BODY));
            }
            error = session.commit(transaction, "INSERT INTO notes VALUES (99, 'last')")
                    .error();
        } catch (SqlException e) {
            transaction.close();
            error = e.getError();
        }
        if (error == null) {
            return new Outcome(wasInjected, readState(session));
        }
        assertThat(error.state()).as(error.message()).isEqualTo(SqlState.SERIALIZATION_FAILURE);
        assertThat(readState(session)).isEqualTo(rowsBefore);
        return new Outcome(wasInjected, null);
    }

    /** Returns whether the pipeline was long enough to reach occurrence {@code number} of {@code fault}. */
    private static boolean runAttempt(
            ScriptedSession session,
            Transaction transaction,
            MemoryPool pool,
            Scenario scenario,
            Fault fault,
            int number) {
        Cancellation cancellation = new Cancellation();
        String body = BODY;
        try (MemoryContext otherWork = pool.openNonBlockingContext()) {
            switch (fault) {
                case WAIT -> {
                    enableThrottle(session);
                    AtomicInteger waitCount = new AtomicInteger();
                    session.platform.setWaitListener(() -> {
                        if (waitCount.incrementAndGet() == number) {
                            cancellation.cancel(SqlError.of(SqlState.QUERY_CANCELED, "timeout"));
                        }
                    });
                }
                case MEMORY ->
                    otherWork.addBytes(
                            POOL_BYTES / 8 * 7 - pool.getUsedBytes() - (number - 2L) * RESERVATION_STEP_BYTES);
                case OVERSIZED_ROW ->
                    body = "repeat('x', CASE WHEN n = %d THEN 4200000 ELSE 4000 END)".formatted(number);
                case INVALID_ROW -> body = "repeat('x', CASE WHEN n = %d THEN 0 ELSE 4000 END)".formatted(number);
            }
            session.answerPipeline(transaction, cancellation, formatPipeline(scenario, body));
            return cancellation.isCancelled();
        } catch (SqlException e) {
            assertThat(e.getState()).as(e.getMessage()).isEqualTo(fault.state);
            return true;
        } finally {
            session.platform.setWaitListener(() -> {});
        }
    }

    /** Reports slow small commits, so that the stage also waits for the throttle. */
    private static void enableThrottle(ScriptedSession session) {
        long nowNanos = session.platform.getNanos();
        for (int index = 0; index < 100; index++) {
            session.services.stages().throttle().recordSmallCommit(nowNanos - TimeUnit.SECONDS.toNanos(1), nowNanos);
        }
    }

    private static List<String> formatPipeline(Scenario scenario, String body) {
        return scenario.pipeline().stream().map(sql -> sql.formatted(body)).toList();
    }

    /** Returns the stored rows of the tables and unique constraints, and the results of reads through the index and the view. */
    private static Map<String, Set<Row>> readState(ScriptedSession session) {
        SimulatedStore store = session.cluster.getStore();
        Map<String, Set<Row>> rows = new TreeMap<>();
        for (TableDefinition table :
                session.cluster.getState().catalog().tables().values()) {
            if (table.kind() == TableKind.BASE) {
                rows.put(table.name(), Set.copyOf(store.listRows(table.id(), store.getLastTimestamp())));
                table.uniqueConstraints()
                        .forEach(constraint -> rows.put(
                                constraint.name(),
                                Set.copyOf(store.listRows(constraint.keyTableId(), store.getLastTimestamp()))));
            }
        }
        if (rows.containsKey("items")) {
            for (String query : List.of("SELECT n FROM items WHERE branch = 1", "SELECT * FROM totals")) {
                rows.put(query, Set.copyOf(session.queryRows(query)));
            }
        }
        return rows;
    }
}
