package dev.tidemark.systemtests.views;

import static dev.tidemark.systemtests.fixture.Queries.countRows;
import static dev.tidemark.systemtests.fixture.Queries.executeAll;
import static dev.tidemark.systemtests.fixture.Queries.listRows;
import static dev.tidemark.systemtests.fixture.Queries.readLatestTimestamp;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.systemtests.fixture.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Materialized views and subscriptions equal the recomputation of their definitions, while rows change and each node in
 * turn is killed. The recomputation reads plain views with the same definitions, which use no stored view state.
 */
class ViewConsistencyTest {
    private static final int NODE_COUNT = 3;
    private static final int SHIPMENT_COUNT = 300;

    /** Names and definitions. {@code @} becomes the prefix of the materialized or of the plain views. A name that ends in {@code _table} selects a result table. */
    private static final List<List<String>> VIEWS = List.of(
            List.of(
                    "totals",
                    "SELECT depot, status, count(*) AS n, sum(weight), avg(weight) FROM shipments GROUP BY 1, 2"),
            List.of(
                    "extremes",
                    "SELECT depot, min(id), max(weight + 0.000), max(status) AS last FROM shipments GROUP BY 1"),
            List.of("weights", "SELECT weight AS depot, count(DISTINCT status) FROM shipments GROUP BY 1"),
            List.of("heavy", "SELECT depot, weight FROM shipments WHERE weight > 5"),
            List.of("held", "SELECT h.id, s.depot, s.status FROM holds h JOIN shipments s ON s.id = h.shipment_id"),
            List.of("held_table", "SELECT h.id, s.depot FROM holds h JOIN shipments s ON s.id = h.shipment_id"),
            List.of("totals_table", "SELECT depot, status, count(*), sum(weight) FROM shipments GROUP BY 1, 2"),
            List.of("held_counts", "SELECT depot, count(*) AS n, max(id) FROM @held GROUP BY 1"),
            List.of(
                    "outer",
                    "SELECT depot, count(h.id) FROM shipments s LEFT JOIN holds h ON h.shipment_id = s.id GROUP BY 1"),
            List.of(
                    "free",
                    "SELECT id, depot FROM shipments s WHERE NOT EXISTS (SELECT 1 FROM holds WHERE shipment_id = s.id)"),
            List.of("busy", "SELECT depot, sum(n) FROM @totals WHERE n > 15 GROUP BY 1"),
            List.of("latest", "SELECT DISTINCT ON (depot) depot, id FROM shipments ORDER BY depot, id DESC"));

    private final AtomicBoolean running = new AtomicBoolean(true);
    private final AtomicLong writeCount = new AtomicLong();

    /** The rows that each view's subscription has delivered up to {@link #subscribedTimestamp}. */
    private final Map<String, Map<List<String>, Long>> subscribedRows = new HashMap<>();

    private long subscribedTimestamp;

    @Test
    void viewsAndSubscriptionsEqualTheirDefinitionsWhileNodesAreKilled() throws Exception {
        try (TestCluster cluster = TestCluster.start(NODE_COUNT);
                ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            try (Connection connection = cluster.connect()) {
                executeAll(
                        connection,
                        "CREATE TABLE shipments (id int PRIMARY KEY, depot int, status text, weight numeric)",
                        "CREATE TABLE holds (id int PRIMARY KEY, shipment_id int)",
                        "INSERT INTO shipments SELECT n, n % 5, 's' || n % 3, n % 10 FROM generate_series(1, "
                                + SHIPMENT_COUNT + ") n");
            }
            List<Future<?>> writers = IntStream.rangeClosed(1, NODE_COUNT)
                    .<Future<?>>mapToObj(nodeId -> threads.submit(() -> writeRows(cluster, nodeId)))
                    .toList();
            try {
                createViews(cluster);
                for (int nodeId = 1; nodeId <= NODE_COUNT; nodeId++) {
                    cluster.killNodes(nodeId);
                    checkViewsUntilMaintained(cluster);
                    cluster.startStoppedNodes();
                }
                checkViewsUntilMaintained(cluster);
            } finally {
                running.set(false);
            }
            for (Future<?> writer : writers) {
                writer.get();
            }
        }
    }

    private void createViews(TestCluster cluster) throws SQLException {
        try (Connection connection = cluster.connect()) {
            for (List<String> view : VIEWS) {
                executeAll(
                        connection,
                        "CREATE MATERIALIZED VIEW stored_" + view.getFirst() + " WITH (result_table = "
                                + view.getFirst().endsWith("_table") + ") AS "
                                + view.getLast().replace("@", "stored_"),
                        "CREATE VIEW plain_" + view.getFirst() + " AS "
                                + view.getLast().replace("@", "plain_"));
            }
            executeAll(
                    connection,
                    "CREATE INDEX ON stored_held (depot)",
                    "CREATE INDEX ON stored_held_table (depot)",
                    "CREATE INDEX ON stored_totals (status)");
            subscribedTimestamp = readLatestTimestamp(connection);
            for (List<String> view : VIEWS) {
                subscribedRows.put(view.getFirst(), new HashMap<>());
                followSubscription(connection, view.getFirst(), true, subscribedTimestamp);
            }
        }
    }

    /** Checks the views repeatedly, until writes have committed and a live gateway has stored view changes since the call. */
    private void checkViewsUntilMaintained(TestCluster cluster) throws SQLException {
        long initialWriteCount = writeCount.get();
        double initialRowCount = sumMaintainedRows(cluster);
        try (Connection connection = cluster.connect()) {
            TestCluster.waitUntil("view maintenance continues", () -> {
                checkViews(connection);
                return writeCount.get() > initialWriteCount + 100 && sumMaintainedRows(cluster) > initialRowCount + 100;
            });
        }
    }

    private void checkViews(Connection connection) {
        try {
            long timestamp = readLatestTimestamp(connection);
            for (List<String> view : VIEWS) {
                String name = view.getFirst();
                for (String suffix : List.of(" AS OF " + timestamp, " WHERE depot = 2 AS OF " + timestamp)) {
                    assertThat(countRows(connection, "SELECT * FROM stored_" + name + suffix))
                            .as(name + suffix)
                            .isEqualTo(countRows(connection, "SELECT * FROM plain_" + name + suffix));
                }
                followSubscription(connection, name, false, timestamp);
            }
            subscribedTimestamp = timestamp;
        } catch (SQLException e) {
            throw new AssertionError(e);
        }
    }

    /** Resumes the subscription, and checks its rows at one of the timestamps that it reports and at its end. */
    private void followSubscription(Connection connection, String name, boolean withSnapshot, long endTimestamp)
            throws SQLException {
        List<List<String>> changes = listRows(
                connection,
                "SUBSCRIBE stored_%s WITH (snapshot %s) AS OF %d UP TO %d"
                        .formatted(name, withSnapshot, subscribedTimestamp, endTimestamp));
        assertThat(changes.stream()
                        .map(change -> Long.valueOf(change.getFirst()))
                        .toList())
                .isSorted();
        long middleTimestamp = changes.isEmpty()
                ? endTimestamp
                : Long.parseLong(changes.get(changes.size() / 2).getFirst());
        Deque<List<String>> remaining = new ArrayDeque<>(changes);
        Map<List<String>, Long> rows = subscribedRows.get(name);
        for (long timestamp : List.of(middleTimestamp, endTimestamp)) {
            while (!remaining.isEmpty() && Long.parseLong(remaining.getFirst().getFirst()) <= timestamp) {
                List<String> change = remaining.removeFirst();
                rows.merge(change.subList(3, change.size()), Long.valueOf(change.get(2)), Long::sum);
            }
            rows.values().removeIf(count -> count == 0);
            assertThat(rows)
                    .as("subscription to %s at %d", name, timestamp)
                    .isEqualTo(countRows(connection, "SELECT * FROM plain_" + name + " AS OF " + timestamp));
        }
        assertThat(remaining).isEmpty();
    }

    private static double sumMaintainedRows(TestCluster cluster) {
        return ViewMetrics.sumCounter(cluster, "tidemark_view_rows_written_total");
    }
    /** Writes through the gateway of {@code nodeId} whenever it is up. Which writes commit does not matter to the checks. */
    private Void writeRows(TestCluster cluster, int nodeId) throws InterruptedException, SQLException {
        Random random = new Random(nodeId);
        while (running.get()) {
            try (Connection connection = cluster.connect(nodeId)) {
                while (running.get()) {
                    executeAll(connection, generateWrite(random));
                    writeCount.incrementAndGet();
                    Thread.sleep(20);
                }
            } catch (SQLException e) {
                if (Stream.of("08", "40", "53000", "57P").noneMatch(e.getSQLState()::startsWith)) {
                    throw e;
                }
                Thread.sleep(100);
            }
        }
        return null;
    }

    private static String generateWrite(Random random) {
        int id = random.nextInt(SHIPMENT_COUNT);
        String weight = random.nextInt(10) + List.of("", ".0", ".50").get(random.nextInt(3));
        return switch (random.nextInt(8)) {
            case 0 -> "DELETE FROM shipments WHERE id = " + id;
            case 1, 2 ->
                "INSERT INTO shipments VALUES (%d, NULL, 's0', %s) ON CONFLICT (id) DO UPDATE SET weight = excluded.weight"
                        .formatted(id, weight);
            case 3 ->
                "UPDATE shipments SET depot = (id + %d) %% 5, status = 's%d' WHERE id %% 40 = %d"
                        .formatted(id, id % 4, id % 40);
            case 4 -> "DELETE FROM holds WHERE id % 100 = " + id % 100;
            default ->
                "INSERT INTO holds VALUES (%d, %d) ON CONFLICT (id) DO UPDATE SET shipment_id = excluded.shipment_id"
                        .formatted(random.nextInt(200), id);
        };
    }
}
