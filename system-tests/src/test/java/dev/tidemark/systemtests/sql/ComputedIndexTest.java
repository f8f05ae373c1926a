package dev.tidemark.systemtests.sql;

import static dev.tidemark.systemtests.fixture.Queries.executeAll;
import static dev.tidemark.systemtests.fixture.Queries.executeUpdate;
import static dev.tidemark.systemtests.fixture.Queries.listRows;
import static dev.tidemark.systemtests.fixture.Queries.readLong;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.systemtests.fixture.ThreeNodeFixture;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Indexes on expressions and unique partial indexes: their plans, and their entries after races and large statements. */
class ComputedIndexTest extends ThreeNodeFixture {
    private static final int SESSION_COUNT = 6;
    private static final int SESSION_STEP_COUNT = 60;
    private static final int KEY_COUNT = 12;
    private static final int LARGE_ROW_COUNT = 120_000;
    private static final String[] SCHEMA = {
        "CREATE TABLE drivers (id int PRIMARY KEY, email text, truck int, status text, profile jsonb, version int DEFAULT 0)",
        "CREATE UNIQUE INDEX by_email ON drivers (lower(email))",
        "CREATE UNIQUE INDEX one_active ON drivers (truck) WHERE status = 'active'",
        "CREATE INDEX by_depot ON drivers ((profile ->> 'depot'), truck)"
    };

    private record Commit(long timestamp, String text, StatementOutcome outcome) {}

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void statementsReadThroughTheIndex(boolean usesSimpleQueries) throws SQLException {
        Map<String, String> accessByStatement = Map.of(
                "SELECT id FROM drivers WHERE lower(email) = 'k7'", "Key lookup on drivers using by_email",
                "SELECT id FROM drivers WHERE lower(email) LIKE 'k777%'", "Range scan on drivers using by_email",
                "SELECT id FROM drivers WHERE lower(email) = 'k7' OR id = 1", "Key lookup on drivers using by_email",
                "DELETE FROM drivers WHERE profile ->> 'depot' = 'd7' AND truck > 0",
                        "Range scan on drivers using by_depot",
                "SELECT b.id FROM drivers b JOIN drivers a ON b.profile ->> 'depot' = a.profile ->> 'depot' WHERE a.id = 1",
                        "Join lookup on drivers using by_depot",
                "INSERT INTO drivers VALUES (0, 'K1') ON CONFLICT (lower(email)) DO UPDATE SET version = 1",
                        "using by_email",
                "INSERT INTO drivers VALUES (-1, 'K1'), (-2, 'K2') ON CONFLICT (lower(email)) DO NOTHING",
                        "Join lookup on drivers using by_email",
                "INSERT INTO drivers VALUES (-3, 'x', 2, 'active') ON CONFLICT (truck) WHERE status = 'active' DO NOTHING",
                        "using one_active");
        try (DatabasePair pair = new DatabasePair(cluster, usesSimpleQueries)) {
            Connection connection = pair.getTidemark();
            executeAll(connection, SCHEMA);
            executeAll(connection, createLoad(1, 20_000));
            ClusterWork.waitUntilReplicasAreCurrent(cluster, connection);
            for (Map.Entry<String, String> entry : accessByStatement.entrySet()) {
                assertThat(listRows(connection, "EXPLAIN " + entry.getKey()).toString())
                        .contains(entry.getValue())
                        .doesNotContain("Full scan");
                double previousRowCount = ClusterWork.countScannedRows(cluster);
                executeAll(connection, entry.getKey());
                assertThat(ClusterWork.countScannedRows(cluster) - previousRowCount)
                        .as(entry.getKey())
                        .isLessThan(2000);
            }
        }
    }

    @ParameterizedTest(name = "seed {0}")
    @ValueSource(longs = {1, 2, 3})
    void concurrentWritesAgreeWithTheirSerialReplay(long seed) throws Exception {
        try (DatabasePair pair = new DatabasePair(cluster, false);
                ExecutorService sessions = Executors.newVirtualThreadPerTaskExecutor()) {
            executeAll(pair.getTidemark(), SCHEMA);
            executeAll(pair.getPostgres(), SCHEMA);
            List<Callable<List<Commit>>> tasks = IntStream.range(0, SESSION_COUNT)
                    .<Callable<List<Commit>>>mapToObj(
                            index -> () -> runSession(index, new Random(seed * SESSION_COUNT + index)))
                    .toList();
            List<Commit> commits = new ArrayList<>();
            for (Future<List<Commit>> session : sessions.invokeAll(tasks)) {
                commits.addAll(session.get());
            }
            assertThat(commits).hasSizeGreaterThan(SESSION_STEP_COUNT);
            commits.sort(Comparator.comparingLong(Commit::timestamp));
            for (Commit commit : commits) {
                StatementOutcome expected = StatementOutcome.execute(pair.getPostgres(), commit.text(), false);
                assertThat(commit.outcome())
                        .as("%s%nexpected %s", commit.text(), expected)
                        .matches(expected::agreesWith);
            }
            for (int key = 0; key < KEY_COUNT; key++) {
                // An insertion fails exactly if the key table has its key.
                for (String text : List.of(
                        "SELECT * FROM drivers WHERE lower(email) = 'k%d'",
                        "SELECT * FROM drivers WHERE profile ->> 'depot' = 'd%d'",
                        "INSERT INTO drivers (id, email) VALUES (-1 - %1$d, 'k%1$d')",
                        "INSERT INTO drivers (id, truck, status) VALUES (-100 - %1$d, %1$d, 'active')")) {
                    StatementOutcome expected =
                            StatementOutcome.execute(pair.getPostgres(), text.formatted(key), false);
                    assertThat(StatementOutcome.execute(pair.getTidemark(), text.formatted(key), false))
                            .as("%s%nexpected %s", text.formatted(key), expected)
                            .matches(expected::agreesWith);
                }
            }
        }
    }

    private List<Commit> runSession(int sessionIndex, Random random) throws SQLException {
        List<Commit> commits = new ArrayList<>();
        try (Connection connection = DriverManager.getConnection(cluster.getJdbcUrl())) {
            for (int step = 0; step < SESSION_STEP_COUNT; step++) {
                String text = generateWrite(random, 2 * (sessionIndex * SESSION_STEP_COUNT + step));
                StatementOutcome outcome = StatementOutcome.execute(connection, text, false);
                if (outcome.sqlState() == null) {
                    commits.add(new Commit(readLong(connection, "SHOW tidemark.commit_timestamp"), text, outcome));
                } else {
                    assertThat(outcome.sqlState()).as(text).isIn("23505", "21000");
                }
            }
        }
        return commits;
    }

    /** No statement both releases and takes one key, whose outcome in PostgreSQL depends on the order of the rows. */
    private static String generateWrite(Random random, int id) {
        int key = random.nextInt(KEY_COUNT);
        int otherKey = random.nextInt(KEY_COUNT);
        String row = generateRow(random, id);
        String rows = random.nextBoolean() ? row : row + ", " + generateRow(random, id + 1);
        String increment =
                " DO UPDATE SET version = drivers.version + 1, profile = excluded.profile RETURNING id, version";
        return switch (random.nextInt(11)) {
            case 0 -> "INSERT INTO drivers VALUES " + rows;
            case 1 -> "INSERT INTO drivers VALUES " + rows + " ON CONFLICT DO NOTHING RETURNING id";
            case 2, 3 -> "INSERT INTO drivers VALUES " + rows + " ON CONFLICT (lower(email))" + increment;
            case 4 -> "INSERT INTO drivers VALUES " + rows + " ON CONFLICT (truck) WHERE status = 'active'" + increment;
            case 5 ->
                "UPDATE drivers SET email = 'K%d' WHERE lower(email) = 'k%d' RETURNING id".formatted(key, otherKey);
            case 6 ->
                "UPDATE drivers SET status = 'active' WHERE profile ->> 'depot' = 'd%d' RETURNING id".formatted(key);
            case 7 -> "UPDATE drivers SET status = 'idle', version = version + 1 WHERE truck = %d".formatted(key);
            case 8 -> "DELETE FROM drivers WHERE lower(email) IN ('k%d', 'k%d') RETURNING id".formatted(key, otherKey);
            case 9 -> "DELETE FROM drivers WHERE truck >= %d AND status = 'idle'".formatted(key);
            default ->
                "UPDATE drivers b SET version = b.version + 1 FROM drivers a WHERE a.truck = %d AND b.profile ->> 'depot' = a.profile ->> 'depot'"
                        .formatted(key);
        };
    }

    private static String generateRow(Random random, int id) {
        return "(%d, '%s%d', %d, '%s', '{\"depot\": \"d%d\"}')"
                .formatted(
                        id,
                        random.nextBoolean() ? "k" : "K",
                        random.nextInt(KEY_COUNT),
                        random.nextInt(KEY_COUNT),
                        random.nextBoolean() ? "active" : "idle",
                        random.nextInt(KEY_COUNT / 3));
    }

    @ParameterizedTest(name = "unique: {0}")
    @ValueSource(booleans = {false, true})
    void largeStatementsKeepEntriesExact(boolean isUnique) throws SQLException {
        try (DatabasePair pair = new DatabasePair(cluster, false)) {
            Connection connection = pair.getTidemark();
            executeAll(connection, SCHEMA[0], createLoad(1, LARGE_ROW_COUNT / 2));
            // Only a table without unique constraints has range deletions.
            Arrays.stream(SCHEMA)
                    .skip(1)
                    .forEach(index -> assertThat(StatementOutcome.execute(
                                            connection, isUnique ? index : index.replace("UNIQUE ", ""), false)
                                    .message())
                            .isNull());
            for (String write : List.of(
                    createLoad(LARGE_ROW_COUNT / 2 + 1, LARGE_ROW_COUNT),
                    "UPDATE drivers SET email = 'M' || id, status = 'idle' WHERE id % 3 = 0",
                    "UPDATE drivers SET version = 1, email = lower(email) WHERE lower(email) >= 'm'",
                    "DELETE FROM drivers WHERE id BETWEEN 1000 AND 50000",
                    "DELETE FROM drivers WHERE lower(email) LIKE 'm%'")) {
                assertThat(executeUpdate(connection, write)).as(write).isGreaterThan(20_000);
                ClusterWork.waitUntilReplicasAreCurrent(cluster, connection);
                String query = "SELECT count(*), sum(id) FROM drivers WHERE ";
                for (String condition : List.of(
                        "lower(email)%s LIKE 'k%%'", "lower(email)%s >= 'm'", "(profile ->> 'depot')%s = 'd7'")) {
                    assertThat(listRows(connection, query + condition.formatted("")))
                            .as("%s after %s", condition, write)
                            .isEqualTo(listRows(connection, query + condition.formatted(" || ''")));
                }
            }
            if (isUnique) {
                long remainingCount = readLong(connection, "SELECT count(*) FROM drivers");
                String reload = createLoad(1, LARGE_ROW_COUNT).replace("SELECT n,", "SELECT -n,");
                assertThat(StatementOutcome.execute(connection, reload, false).sqlState())
                        .isEqualTo("23505");
                assertThat(executeUpdate(connection, reload + " ON CONFLICT (lower(email)) DO NOTHING"))
                        .isEqualTo(LARGE_ROW_COUNT - remainingCount);
            }
        }
    }

    @Test
    void rowsWithCostlyKeysHaveEntries() throws SQLException {
        String insertion =
                "INSERT INTO lists SELECT n, '[' || repeat('\"a\",', 10000 * n) || '1]' FROM generate_series(%d, %d) n";
        try (DatabasePair pair = new DatabasePair(cluster, false)) {
            Connection connection = pair.getTidemark();
            executeAll(
                    connection,
                    "CREATE TABLE lists (id int PRIMARY KEY, body text)",
                    insertion.formatted(1, 2),
                    "CREATE INDEX ON lists ((body::jsonb ->> 0))",
                    insertion.formatted(3, 5),
                    "DELETE FROM lists WHERE id = 2");
            ClusterWork.waitUntilReplicasAreCurrent(cluster, connection);
            assertThat(readLong(connection, "SELECT sum(id) FROM lists WHERE body::jsonb ->> 0 = 'a'"))
                    .isEqualTo(13);
        }
    }

    @Test
    void indexThatIsCreatedUnderWritesHasEveryKey() throws Exception {
        try (DatabasePair pair = new DatabasePair(cluster, false);
                Connection writer = cluster.connect(1);
                ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            Connection connection = pair.getTidemark();
            executeAll(connection, SCHEMA[0], createLoad(1, 30_000));
            Future<?> creation = executor.submit(() -> {
                executeAll(connection, SCHEMA[1], SCHEMA[2]);
                return null;
            });
            int writeCount = 0;
            do {
                writeCount++;
                executeAll(writer, "UPDATE drivers SET email = 'M' || id, truck = -id WHERE id = " + writeCount);
            } while (!creation.isDone() && writeCount < 1000);
            creation.get();
            for (int id = 1; id <= writeCount; id++) {
                String insertion = "INSERT INTO drivers VALUES (-%1$d, '%2$s%1$d', %3$d, 'active')";
                assertThat(StatementOutcome.execute(writer, insertion.formatted(id, "m", id), false)
                                .sqlState())
                        .isEqualTo("23505");
                assertThat(StatementOutcome.execute(writer, insertion.formatted(id, "k", id), false)
                                .message())
                        .isNull();
            }
        }
    }

    private static String createLoad(int firstId, int lastId) {
        return "INSERT INTO drivers SELECT n, 'K' || n, n, CASE WHEN n % 2 = 0 THEN 'active' END, jsonb_build_object('depot', 'd' || n % 500)"
                + " FROM generate_series(" + firstId + ", " + lastId + ") n";
    }
}
