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
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Random transactions that catch up with concurrent writes, checked against the same statements without concurrency. In the
 * statements, each {@code #} stands for a random id.
 *
 * @param otherStatements queries, {@link #SAVEPOINT} and {@link #ROLLBACK}
 * @param concurrentTemplates writes that cannot fail
 * @param startsStaged whether each transaction first inserts five rows into the table {@code trips}
 * @param rowReader returns the stored rows in a fixed order
 */
record CatchUpScenario(
        RequestLimits limits,
        List<String> setup,
        List<String> writes,
        List<String> otherStatements,
        List<String> concurrentTemplates,
        boolean startsStaged,
        Function<ScriptedSession, List<Row>> rowReader) {
    static final String SAVEPOINT = "SAVEPOINT";
    static final String ROLLBACK = "ROLLBACK TO";
    private static final int ID_COUNT = 12;

    /** {@code results} are those before the commit, and {@code rows} the stored ones after it. */
    private record Execution(List<Object> results, @Nullable SqlState errorState, List<Row> rows) {}

    /** Runs {@code defaultSeedCount} random transactions, or as many as the property {@code seeds} says. */
    void checkSeeds(int defaultSeedCount) {
        int seedCount = Integer.getInteger("seeds", defaultSeedCount);
        int committedCount = 0;
        for (int seed = 0; seed < seedCount; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            List<String> answered = Stream.generate(
                            () -> drawStatement(random, random.nextInt(3) == 0 ? otherStatements : writes))
                    .limit(random.nextInt(8))
                    .toList();
            String[] queued = Stream.generate(() -> drawStatement(random, writes))
                    .limit(1 + random.nextInt(4))
                    .toArray(String[]::new);
            List<String> concurrent = Stream.generate(() -> drawStatement(random, concurrentTemplates))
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
        assertThat(committedCount).isGreaterThan(seedCount / 4);
    }

    /** The first of {@code concurrentWrites} precedes the commit, and the others run during it. */
    private Execution runTransaction(
            List<String> earlierWrites,
            List<String> answered,
            String[] queued,
            List<String> concurrentWrites,
            List<String> laterWrites) {
        List<Execution> executions = new ArrayList<>();
        ScriptedSession.runScript(limits, session -> {
            session.executeElsewhere("CREATE TABLE trips (id bigint PRIMARY KEY, load bigint)");
            setup.forEach(session::executeElsewhere);
            // Both versions must give the same results.
            if (answered.size() % 2 == 0) {
                session.raiseVersion();
            }
            earlierWrites.forEach(session::executeElsewhere);
            Transaction transaction = session.beginTransaction();
            List<Object> results = answerStatements(session, transaction, answered);
            concurrentWrites.stream().limit(1).forEach(session::executeElsewhere);
            // Two actors that refresh one gateway's snapshot would block outside of the simulation.
            ScriptedSession writer = new ScriptedSession(
                    session, new SimulatedGateway(session.platform, session.cluster, limits, Map.of()));
            session.platform.runInBackground(
                    () -> concurrentWrites.stream().skip(1).forEach(writer::executeElsewhere));
            SqlError error = session.commit(transaction, queued).error();
            session.platform.sleep(TimeUnit.SECONDS.toNanos(2), new Cancellation());
            laterWrites.forEach(session::executeElsewhere);
            executions.add(new Execution(results, error == null ? null : error.state(), rowReader.apply(session)));
        });
        return executions.getFirst();
    }

    private List<Object> answerStatements(ScriptedSession session, Transaction transaction, List<String> statements) {
        int initialWriteCount = startsStaged ? 1 : 0;
        if (startsStaged) {
            session.answerPipeline(transaction, "INSERT INTO trips SELECT n, n FROM generate_series(1, 5) n");
        }
        List<Object> results = new ArrayList<>();
        Deque<Integer> savepoints = new ArrayDeque<>();
        int writeCount = initialWriteCount;
        for (String sql : statements) {
            try {
                if (sql.equals(SAVEPOINT)) {
                    savepoints.push(writeCount);
                } else if (sql.equals(ROLLBACK)) {
                    writeCount = savepoints.isEmpty() ? initialWriteCount : savepoints.pop();
                    transaction.rollBackTo(writeCount);
                } else if (sql.startsWith("SELECT")) {
                    results.add(session.answerPipeline(transaction, sql));
                } else {
                    results.add(
                            session.answerPipeline(transaction, sql.startsWith("SET ") ? sql : sql + " RETURNING 1"));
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
