package dev.tidemark.systemtests.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.systemtests.fixture.Queries;
import dev.tidemark.systemtests.fixture.ThreeNodeFixture;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares the statements of an {@link AccessPathGenerator} with PostgreSQL, under random indexes and estimates. It takes the
 * options of {@link RandomStatementTest}.
 */
class RandomPlanTest extends ThreeNodeFixture {
    private static final int STEP_COUNT = 120;
    private static final int SESSION_COUNT = 4;
    private static final int SESSION_STEP_COUNT = 30;
    private static final List<String> TABLE_QUERIES = List.of("TABLE jobs", "TABLE pings", "TABLE vans");

    private final List<String> differences = new ArrayList<>();

    /** A statement that the cluster ran. A query at the timestamp of a write follows that write. */
    private record Execution(
            long timestamp, boolean isQuery, String text, int estimateSeed, StatementOutcome outcome) {}

    static LongStream listSeeds() {
        long firstSeed = Long.getLong("sql.firstSeed", 1);
        return LongStream.range(firstSeed, firstSeed + Long.getLong("sql.seedCount", 3));
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("listSeeds")
    void agreesWithPostgres(long seed) throws SQLException {
        AccessPathGenerator generator = new AccessPathGenerator(seed);
        try (DatabasePair pair = createDatabases(generator, seed)) {
            for (int step = 0; step < STEP_COUNT && differences.isEmpty(); step++) {
                int estimateSeed = generator.drawEstimateSeed();
                pair.setEstimateSeed(estimateSeed);
                String text = step % 5 == 0 ? generator.generateWrite() : generator.generateQuery();
                // Inside a transaction, a query reads its own writes and is validated at the commit.
                text = step % 7 == 0 ? "BEGIN; " + generator.generateWrite() + "; " + text + "; COMMIT" : text;
                compareOutcome(
                        pair,
                        new Execution(
                                0,
                                false,
                                text,
                                estimateSeed,
                                StatementOutcome.execute(pair.getTidemark(), text, false)));
            }
            compareTables(pair);
        }
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("listSeeds")
    void agreesWithSerialReplayUnderConcurrentWrites(long seed) throws Exception {
        try (DatabasePair pair = createDatabases(new AccessPathGenerator(seed), seed);
                ExecutorService sessions = Executors.newVirtualThreadPerTaskExecutor()) {
            List<Callable<List<Execution>>> tasks = IntStream.range(0, SESSION_COUNT)
                    .<Callable<List<Execution>>>mapToObj(
                            index -> () -> runSession(new AccessPathGenerator(seed * SESSION_COUNT + index)))
                    .toList();
            List<Execution> executions = new ArrayList<>();
            for (Future<List<Execution>> session : sessions.invokeAll(tasks)) {
                executions.addAll(session.get());
            }
            executions.sort(Comparator.comparingLong(Execution::timestamp).thenComparing(Execution::isQuery));
            executions.stream()
                    .takeWhile(_ -> differences.isEmpty())
                    .forEach(execution -> compareOutcome(pair, execution));
            compareTables(pair);
        }
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("listSeeds")
    void estimatesDoNotDecideAmongTies(long seed) throws SQLException {
        AccessPathGenerator generator = new AccessPathGenerator(seed);
        try (DatabasePair pair = createDatabases(generator, seed)) {
            for (int step = 0; step < STEP_COUNT / 4; step++) {
                String query = generator.generateAmbiguousQuery();
                Set<StatementOutcome> outcomes = new HashSet<>();
                for (int estimateSeed = 0; estimateSeed < 4; estimateSeed++) {
                    pair.setEstimateSeed(estimateSeed);
                    outcomes.add(StatementOutcome.execute(pair.getTidemark(), query, false));
                }
                assertThat(outcomes).as(query).singleElement().matches(outcome -> outcome.sqlState() == null);
            }
        }
    }

    @Test
    void transactionAgreesWithPostgresWhenEstimatesAndTheCatalogChange() throws SQLException {
        AccessPathGenerator generator = new AccessPathGenerator(1);
        try (DatabasePair pair = createDatabases(generator, 1);
                Connection other = DriverManager.getConnection(cluster.getJdbcUrl())) {
            Queries.executeAll(pair.getTidemark(), "BEGIN");
            for (int step = 0; step < STEP_COUNT / 4; step++) {
                int estimateSeed = generator.drawEstimateSeed();
                pair.setEstimateSeed(estimateSeed);
                String text = step % 3 == 0 ? generator.generateWrite() : generator.generateQuery();
                StatementOutcome outcome = StatementOutcome.execute(pair.getTidemark(), text, false);
                compareOutcome(pair, new Execution(0, false, text, estimateSeed, outcome));
            }
            pair.setEstimateSeed(generator.drawEstimateSeed());
            Queries.executeAll(other, "CREATE TABLE unrelated (id int)", "ANALYZE");

            Queries.executeAll(pair.getTidemark(), "COMMIT");

            compareTables(pair);
        }
    }

    private DatabasePair createDatabases(AccessPathGenerator generator, long seed) throws SQLException {
        differences.clear();
        DatabasePair pair = new DatabasePair(cluster, seed % 2 == 0);
        StatementOutcome.execute(pair.getTidemark(), "SET tidemark.pipeline_mode = atomic", false);
        for (String statement : generator.generateSchema()) {
            assertThat(StatementOutcome.execute(pair.getTidemark(), statement, false)
                            .message())
                    .as(statement)
                    .isNull();
            assertThat(StatementOutcome.execute(pair.getPostgres(), statement.replace("MATERIALIZED ", ""), false)
                            .message())
                    .as(statement)
                    .isNull();
        }
        return pair;
    }

    private List<Execution> runSession(AccessPathGenerator generator) throws SQLException {
        List<Execution> executions = new ArrayList<>();
        try (Connection connection = DriverManager.getConnection(cluster.getJdbcUrl());
                Statement statement = connection.createStatement()) {
            for (int step = 0; step < SESSION_STEP_COUNT; step++) {
                int estimateSeed = generator.drawEstimateSeed();
                statement.execute("SET tidemark.estimate_seed = " + estimateSeed);
                boolean isQuery = step % 3 == 0;
                String text = isQuery ? generator.generateQuery() : generator.generateWrite();
                StatementOutcome outcome = StatementOutcome.execute(connection, text, false);
                assertThat(outcome.message()).as(text).isNull();
                try (ResultSet timestamp = statement.executeQuery(
                        isQuery ? "SHOW tidemark.read_timestamp" : "SHOW tidemark.commit_timestamp")) {
                    // A statement that turns out to read no table has no timestamp.
                    if (timestamp.next() && !timestamp.getString(1).isEmpty()) {
                        executions.add(new Execution(timestamp.getLong(1), isQuery, text, estimateSeed, outcome));
                    }
                }
            }
        }
        return executions;
    }

    private void compareOutcome(DatabasePair pair, Execution execution) {
        StatementOutcome expected = StatementOutcome.execute(pair.getPostgres(), execution.text(), false);
        if (expected.sqlState() != null || !execution.outcome().agreesWith(expected)) {
            differences.add("%s%nwith estimate seed %d%nexpected %s%nbut was %s"
                    .formatted(execution.text(), execution.estimateSeed(), expected, execution.outcome()));
        }
    }

    private void compareTables(DatabasePair pair) {
        assertThat(differences)
                .withFailMessage(() -> String.join("\n", differences))
                .isEmpty();
        for (String query : TABLE_QUERIES) {
            assertThat(StatementOutcome.execute(pair.getTidemark(), query, false)
                            .lines())
                    .isEqualTo(StatementOutcome.execute(pair.getPostgres(), query, false)
                            .lines());
        }
    }
}
