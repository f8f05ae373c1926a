package dev.tidemark.systemtests.views;

import static dev.tidemark.systemtests.fixture.Queries.executeAll;
import static dev.tidemark.systemtests.fixture.Queries.executeUpdate;
import static dev.tidemark.systemtests.fixture.Queries.listRows;
import static dev.tidemark.systemtests.fixture.Queries.readLatestTimestamp;
import static dev.tidemark.systemtests.fixture.Queries.readLong;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.systemtests.fixture.TestCluster;
import dev.tidemark.systemtests.fixture.ThreeNodeFixture;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads by key that are frequent enough for a gateway to answer them itself equal the definition, while the inputs change. */
class BusyViewReadTest extends ThreeNodeFixture {
    private static final int READER_COUNT = 4;
    private static final int DEPOT_COUNT = 3;
    private static final int MIN_HIT_COUNT = 300;
    private static final int MIN_WRITE_COUNT = 100;

    /** Reads the table by a range, which no gateway caches. */
    private static final String ALL_PARCELS = "(SELECT * FROM parcels WHERE id >= 0)";

    @BeforeAll
    void createTables() throws SQLException {
        try (Connection connection = cluster.connect()) {
            executeAll(
                    connection,
                    "CREATE TABLE parcels (id int PRIMARY KEY, depot int, truck int, weight int)",
                    "CREATE TABLE trucks (id int PRIMARY KEY, depot int, fee int)",
                    "CREATE TABLE samples (id int PRIMARY KEY, total bigint)",
                    "INSERT INTO parcels SELECT n, n % 3, n % 9, n FROM generate_series(0, 59) AS n",
                    "INSERT INTO trucks SELECT n, n % 3, n FROM generate_series(0, 11) AS n",
                    "INSERT INTO samples VALUES (0, 0)");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT depot, sum(weight) AS total FROM @ p GROUP BY 1",
                "SELECT depot, 1000 * max(weight) + min(weight) AS total FROM @ p GROUP BY 1",
                "SELECT t.depot, sum(weight) + max(weight) AS total FROM @ p JOIN trucks t ON t.id = p.truck GROUP BY 1",
                "SELECT t.depot, sum(weight) + count(p.id) AS total FROM trucks t LEFT JOIN @ p ON t.id = p.truck GROUP BY 1",
                "SELECT t.depot, sum(weight * fee) + count(*) AS total FROM trucks t LEFT JOIN @ p ON t.id = p.truck GROUP BY 1"
            })
    void readsEqualTheDefinition(String definition) throws Exception {
        try (Connection connection = cluster.connect()) {
            executeAll(
                    connection,
                    "DROP MATERIALIZED VIEW IF EXISTS stored",
                    "CREATE MATERIALIZED VIEW stored AS " + definition.replace("@", "parcels"));
        }
        String expected =
                "(SELECT sum(total) FROM (" + definition.replace("@", ALL_PARCELS) + ") d WHERE depot + 0 IN (%s))";
        double initialHitCount = countHits();
        AtomicBoolean isRunning = new AtomicBoolean(true);
        AtomicLong writeCount = new AtomicLong();
        List<Future<?>> sessions = new ArrayList<>();
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int index = 0; index <= READER_COUNT; index++) {
                Random random = new Random(index);
                boolean isWriter = index == READER_COUNT;
                sessions.add(threads.submit(() -> {
                    try (Connection connection = cluster.connect(isWriter ? 2 : 1)) {
                        while (isRunning.get()) {
                            if (isWriter) {
                                executeUpdate(connection, generateWrite(random));
                                writeCount.incrementAndGet();
                            } else {
                                checkRead(connection, expected, random);
                            }
                        }
                    }
                    return null;
                }));
            }
            try {
                TestCluster.waitUntil(
                        "the gateway answers reads beside writes",
                        () -> sessions.stream().anyMatch(Future::isDone)
                                || (countHits() > initialHitCount + MIN_HIT_COUNT
                                        && writeCount.get() > MIN_WRITE_COUNT));
            } finally {
                isRunning.set(false);
            }
        }
        for (Future<?> session : sessions) {
            session.get();
        }
    }

    @Test
    void concurrentQueriesShareOnlyResultsThatMustBeEqual() throws Exception {
        Set<String> randomValues = ConcurrentHashMap.newKeySet();
        try (Connection connection = cluster.connect(1)) {
            String suffix = " FROM trucks, generate_series(1, 2) WHERE id = ? AS OF " + readLatestTimestamp(connection);
            List<Callable<Integer>> readers = IntStream.range(0, READER_COUNT)
                    .<Callable<Integer>>mapToObj(index -> () -> {
                        try (Connection session = cluster.connect(1)) {
                            executeAll(session, "SET application_name = 'reader" + index + "'");
                            for (int id = 0; id < 12; id++) {
                                assertThat(queryText(session, "SELECT max(id)" + suffix, id))
                                        .isEqualTo(String.valueOf(id));
                                assertThat(queryText(
                                                session,
                                                "SELECT max(id) || current_setting('application_name')" + suffix,
                                                id))
                                        .isEqualTo(id + "reader" + index);
                                assertThat(randomValues.add(
                                                queryText(session, "SELECT max(id) + random()" + suffix, id)))
                                        .isTrue();
                            }
                        }
                        return index;
                    })
                    .toList();
            try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
                for (Future<Integer> reader : threads.invokeAll(readers)) {
                    reader.get();
                }
            }
        }
    }

    private static String queryText(Connection connection, String sql, int parameter) throws SQLException {
        try (PreparedStatement statement = connection.prepareStatement(sql)) {
            statement.setInt(1, parameter);
            ResultSet result = statement.executeQuery();
            assertThat(result.next()).isTrue();
            return result.getString(1);
        }
    }

    /** Reads one or two groups, in a query or in a write. */
    private static void checkRead(Connection connection, String expectedFormat, Random random) throws SQLException {
        String depots = random.nextInt(DEPOT_COUNT) + (random.nextInt(4) == 0 ? ", 1" : "");
        String actual = "(SELECT sum(total) FROM stored WHERE depot IN (" + depots + "))";
        String expected = expectedFormat.formatted(depots);
        if (random.nextInt(8) > 0) {
            List<String> row =
                    listRows(connection, "SELECT " + actual + ", " + expected).getFirst();
            assertThat(row.getFirst()).isEqualTo(row.getLast());
        } else {
            List<List<String>> written =
                    listRows(connection, "UPDATE samples SET total = " + actual + " WHERE id = 0 RETURNING total");
            long timestamp = readLong(connection, "SHOW tidemark.commit_timestamp");
            assertThat(written).isEqualTo(listRows(connection, "SELECT " + expected + " AS OF " + timestamp));
        }
    }

    private static String generateWrite(Random random) {
        int id = random.nextInt(60);
        int depot = random.nextInt(DEPOT_COUNT);
        return switch (random.nextInt(12)) {
            case 0 -> "UPDATE trucks SET depot = %d, fee = fee + 1 WHERE id = %d".formatted(depot, id % 12);
            case 1, 2 -> "DELETE FROM parcels WHERE id = " + id;
            default ->
                ("INSERT INTO parcels VALUES (%d, %d, %d, %d) ON CONFLICT (id) DO UPDATE"
                                + " SET depot = excluded.depot, truck = excluded.truck, weight = excluded.weight")
                        .formatted(id, depot, random.nextInt(12), random.nextInt(100));
        };
    }

    private double countHits() {
        return ViewMetrics.sumCounter(cluster, "tidemark_view_cache_hits_total");
    }
}
