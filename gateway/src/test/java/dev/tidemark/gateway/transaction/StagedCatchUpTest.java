package dev.tidemark.gateway.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.commit.change.RequestLimits;
import dev.tidemark.core.Cancellation;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Random staged transactions that catch up several times, checked against the same statements without concurrency. */
class StagedCatchUpTest {
    private static final int SEED_COUNT = Integer.getInteger("seeds", 300);
    private static final RequestLimits LIMITS = new RequestLimits(4, 1 << 20, 256);
    private static final int ID_COUNT = 12;
    private static final String SAVEPOINT = "SAVEPOINT";
    private static final String ROLLBACK = "ROLLBACK TO";

    /** Each {@code #} stands for a random id. */
    private static final List<String> WRITES = List.of(
            "UPDATE docks SET load = load + 1",
            "UPDATE docks SET load = load + 1 WHERE id = #",
            "UPDATE docks SET zone = load % 3 WHERE id < #",
            "UPDATE docks SET load = load * 2 WHERE zone = # % 3",
            "UPDATE docks SET code = load WHERE id = #",
            "UPDATE docks SET id = load WHERE id = #",
            "UPDATE docks SET load = 12 / load WHERE id = #",
            "UPDATE docks SET load = (SELECT sum(load) FROM docks WHERE id > #) WHERE id = #",
            "UPDATE docks d SET load = e.load FROM docks e WHERE e.id = d.load",
            "UPDATE docks SET load = 0 WHERE id = (SELECT id FROM docks ORDER BY zone, id LIMIT 1)",
            "DELETE FROM docks WHERE id = #",
            "DELETE FROM docks WHERE load > #",
            "INSERT INTO docks VALUES (#, 1, #, 30 + #)",
            "INSERT INTO trips SELECT id + 100 * #, load FROM docks WHERE zone = # % 3",
            "INSERT INTO trips SELECT d.id + 100 * #, sum(e.load) FROM docks d JOIN docks e ON e.zone = d.load GROUP BY 1",
            "DELETE FROM trips WHERE load = #");

    private static final List<String> OTHER_STATEMENTS = List.of(
            SAVEPOINT,
            ROLLBACK,
            ROLLBACK,
            "SELECT id FROM docks WHERE load > 6 + # ORDER BY id",
            "SELECT max(load) > # FROM docks",
            "SELECT zone FROM docks WHERE id = #");

    private static final List<String> CONCURRENT_WRITES = List.of(
            "UPDATE docks SET load = # WHERE id = #",
            "UPDATE docks SET load = # WHERE id = #",
            "UPDATE docks SET zone = # % 3 WHERE id = #",
            "DELETE FROM docks WHERE id = #",
            "INSERT INTO docks VALUES (#, 0, #, 30 + #) ON CONFLICT DO NOTHING");

    /** {@code results} are those before the commit, and {@code rows} the stored ones after it. */
    private record Execution(List<Object> results, @Nullable SqlState errorState, List<Row> rows) {}

    @Test
    void commitEqualsEvaluationAtItsTimestamp() {
        int committedCount = 0;
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            List<String> answered = Stream.generate(
                            () -> drawStatement(random, random.nextInt(3) == 0 ? OTHER_STATEMENTS : WRITES))
                    .limit(random.nextInt(8))
                    .toList();
            String[] queued = Stream.generate(() -> drawStatement(random, WRITES))
                    .limit(1 + random.nextInt(4))
                    .toArray(String[]::new);
            List<String> concurrent = Stream.generate(() -> drawStatement(random, CONCURRENT_WRITES))
                    .limit(1 + random.nextInt(5))
                    .toList();
            Execution actual = runTransaction(List.of(), answered, queued, concurrent, List.of());

            assertThat(IntStream.rangeClosed(1, concurrent.size()).anyMatch(count -> {
                        Execution serial = runTransaction(
                                concurrent.subList(0, count),
                                answered,
                                queued,
                                List.of(),
                                concurrent.subList(count, concurrent.size()));
                        return actual.errorState() == SqlState.SERIALIZATION_FAILURE
                                ? !actual.results().equals(serial.results())
                                : actual.equals(serial);
                    }))
                    .as("seed %d: %s, %s beside %s gives %s", seed, answered, List.of(queued), concurrent, actual)
                    .isTrue();
            committedCount += actual.errorState() == null ? 1 : 0;
        }
        assertThat(committedCount).isGreaterThan(SEED_COUNT / 4);
    }

    /** The first of {@code concurrentWrites} precedes the commit, and the others run during it. */
    private static Execution runTransaction(
            List<String> earlierWrites,
            List<String> answered,
            String[] queued,
            List<String> concurrentWrites,
            List<String> laterWrites) {
        List<Execution> executions = new ArrayList<>();
        ScriptedSession.runScript(LIMITS, session -> {
            session.executeElsewhere(
                    "CREATE TABLE docks (id bigint PRIMARY KEY, zone bigint, load bigint, code bigint UNIQUE)",
                    "CREATE INDEX ON docks (zone)",
                    "CREATE TABLE trips (id bigint PRIMARY KEY, load bigint)",
                    "INSERT INTO docks SELECT n, n % 3, n * 5 % 12, n FROM generate_series(0, 8) n");
            earlierWrites.forEach(session::executeElsewhere);
            Transaction transaction = session.beginTransaction();
            List<Object> results = answerStatements(session, transaction, answered);
            concurrentWrites.stream().limit(1).forEach(session::executeElsewhere);
            session.platform.runInBackground(
                    () -> concurrentWrites.stream().skip(1).forEach(session::executeElsewhere));
            SqlError error = session.commit(transaction, queued).error();
            session.platform.sleep(TimeUnit.SECONDS.toNanos(2), new Cancellation());
            laterWrites.forEach(session::executeElsewhere);
            executions.add(new Execution(
                    results,
                    error == null ? null : error.state(),
                    session.queryRows("SELECT * FROM docks UNION ALL SELECT -1, 0, * FROM trips ORDER BY 1, 2, 3, 4")));
        });
        return executions.getFirst();
    }

    private static List<Object> answerStatements(
            ScriptedSession session, Transaction transaction, List<String> statements) {
        session.answerPipeline(transaction, "INSERT INTO trips SELECT n, n FROM generate_series(1, 5) n");
        List<Object> results = new ArrayList<>();
        Deque<Integer> savepoints = new ArrayDeque<>();
        int writeCount = 1;
        for (String sql : statements) {
            try {
                if (sql.equals(SAVEPOINT)) {
                    savepoints.push(writeCount);
                } else if (sql.equals(ROLLBACK)) {
                    writeCount = savepoints.isEmpty() ? 1 : savepoints.pop();
                    transaction.rollBackTo(writeCount);
                } else if (sql.startsWith("SELECT")) {
                    results.add(session.answerPipeline(transaction, sql));
                } else {
                    results.add(session.answerPipeline(transaction, sql + " RETURNING 1"));
                    writeCount++;
                }
            } catch (SqlException e) {
                results.add(e.getError());
            }
        }
        return results;
    }

    private static String drawStatement(SplittableRandom random, List<String> templates) {
        return Pattern.compile("#")
                .matcher(templates.get(random.nextInt(templates.size())))
                .replaceAll(_ -> Integer.toString(random.nextInt(ID_COUNT)));
    }
}
