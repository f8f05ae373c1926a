package dev.tidemark.systemtests.operations;

import static dev.tidemark.systemtests.fixture.Queries.executeAll;
import static dev.tidemark.systemtests.fixture.Queries.executeUpdate;
import static dev.tidemark.systemtests.fixture.Queries.readLong;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.gateway.WireClient;
import dev.tidemark.systemtests.fixture.TestCluster;
import java.io.IOException;
import java.io.OutputStream;
import java.io.StringReader;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.postgresql.PGConnection;

/**
 * Wide rows, widening views, stalled clients and costly statements compete for one gateway on the smallest heap. Each may be
 * refused, but no node stops and no point write fails. The system properties {@code overload.scale} and {@code overload.seed}
 * set the sizes and the order.
 */
class OverloadTest {
    private static final double SCALE = Double.parseDouble(System.getProperty("overload.scale", "0.1"));
    private static final long SEED = Long.getLong("overload.seed", 1);
    private static final int UPDATED_ROW_COUNT = 2_000;
    private static final int TRANSACTION_ROW_COUNT = 3_000;
    private static final int DOCUMENT_COUNT = Math.min(60, scale(120));
    private static final int LOGIN_COUNT = Math.min(200, scale(1_500));
    private static final int MAX_START_DELAY_MILLIS = 3_000;
    private static final int STATEMENT_TIMEOUT_SECONDS = (int) Math.clamp(40 * SCALE, 10, 120);

    /** Overloaded, too large, past a limit and timed out. None of them has an effect. */
    private static final Set<String> REFUSALS = Set.of("53000", "53200", "54000", "57014");

    @AutoClose
    private TestCluster cluster;

    private final Map<String, Integer> outcomeCounts = new ConcurrentSkipListMap<>();
    private final Queue<AutoCloseable> idleClients = new ConcurrentLinkedQueue<>();
    private final AtomicLong updatedRowCount = new AtomicLong();
    private final AtomicLong insertedRowCount = new AtomicLong();

    private interface Action {
        void run(Connection connection, int sessionIndex) throws SQLException, IOException;
    }

    /** {@code writtenRowCount} is the counter that {@code action} adds its rows to, if it has one. */
    private record Load(String name, int sessionCount, AtomicLong writtenRowCount, Action action) {
        Load(String name, int sessionCount, Action action) {
            this(name, sessionCount, new AtomicLong(), action);
        }
    }

    private static int scale(int count) {
        return (int) Math.max(1, count * SCALE);
    }

    @Test
    void noNodeStopsAndPointWritesContinue() throws Exception {
        cluster = TestCluster.startWithMinimumHeap();
        try (Connection connection = cluster.connect(2);
                ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            createTables(connection);
            AtomicBoolean running = new AtomicBoolean(true);
            List<Future<Long>> writeCounts = IntStream.rangeClosed(1, 3)
                    .mapToObj(nodeId -> threads.submit(() -> runPointWrites(nodeId, running)))
                    .toList();
            try {
                for (Future<Boolean> session : threads.invokeAll(openSessions())) {
                    session.get();
                }
            } finally {
                running.set(false);
                System.out.println("Outcomes at scale " + SCALE + " with seed " + SEED + ": " + outcomeCounts);
            }
            for (int nodeId = 1; nodeId <= 3; nodeId++) {
                assertThat(writeCounts.get(nodeId - 1).get())
                        .isPositive()
                        .isEqualTo(readLong(connection, "SELECT visits FROM docks WHERE id = " + nodeId));
            }
            for (AutoCloseable client : idleClients) {
                client.close();
            }
            assertThat(outcomeCounts)
                    .as("large statements progress beside idle clients")
                    .containsKey("update completed");
            assertThat(readLong(connection, "SELECT sum(version) FROM loads")).isEqualTo(updatedRowCount.get());
            assertThat(readLong(connection, "SELECT count(*) FROM archives")).isEqualTo(insertedRowCount.get());
        }
        runEachLoadAlone();
        assertLargeValuesComplete();
        assertRepeatedValuesAreCollected();
        assertExcessiveValuesAreRefused();
    }

    /** Each needs nearly a third of the heap, or would if its function did not stream. */
    private void assertLargeValuesComplete() throws SQLException {
        try (Connection connection = cluster.connect(1)) {
            for (String query : List.of(
                    "SELECT cardinality(string_to_array(repeat('x', 4000000), NULL))",
                    "SELECT max(cardinality(string_to_array(repeat(id::text, 4000000), NULL))) FROM docks WHERE id < 2",
                    "SELECT count(*) * 2000 FROM (SELECT string_to_table(repeat('x,', 30000000), ',') LIMIT 2000) parts")) {
                assertThat(readLong(connection, query)).as(query).isEqualTo(4_000_000);
            }
        }
    }

    /** Each would exceed the memory of a statement if it stored every input row. */
    private void assertRepeatedValuesAreCollected() throws SQLException {
        try (Connection connection = cluster.connect(1)) {
            for (String arguments : List.of(
                    "repeat('x', 100000)", "repeat((n % 2)::text, 100000) ORDER BY repeat((n % 2)::text, 100000)")) {
                String query = "SELECT cardinality(array_agg(" + arguments + ")) FROM generate_series(1, 2500) n";
                assertThat(readLong(connection, query)).as(query).isEqualTo(2_500);
            }
        }
    }

    private void assertExcessiveValuesAreRefused() throws SQLException {
        try (Connection connection = cluster.connect(1)) {
            for (String columns : List.of(
                    String.join(", ", Collections.nCopies(100, "repeat('x', 60000000)")),
                    "string_to_array(repeat('x,', 30000000), ',')",
                    "array_agg(repeat('x', 100000)) FROM generate_series(1, 2500) n GROUP BY n / 10000 ORDER BY 1",
                    "ARRAY[x, x, x] FROM (SELECT max(repeat(id::text, 50000000)) x FROM docks WHERE id = 1 GROUP BY visits) s ORDER BY 1",
                    "('[' || repeat('1,', 30000000) || '1]')::jsonb")) {
                assertThatThrownBy(() -> executeAll(connection, "SELECT " + columns))
                        .isInstanceOfSatisfying(
                                SQLException.class,
                                e -> assertThat(e.getSQLState()).isEqualTo("53200"));
            }
            assertThatThrownBy(() -> executeAll(connection, "SELECT to_jsonb(repeat(chr(1), 60000000))"))
                    .isInstanceOfSatisfying(
                            SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo("54000"));
        }
    }

    /** Also shows that the refused and the disconnected sessions have released their memory. */
    private void runEachLoadAlone() throws SQLException, IOException {
        for (Load load : listLoads()) {
            try (Connection connection = cluster.connect(1)) {
                load.action().run(connection, 0);
            }
        }
    }

    private static void createTables(Connection connection) throws SQLException {
        executeAll(
                connection,
                "CREATE TABLE docks (id int PRIMARY KEY, visits bigint)",
                "INSERT INTO docks VALUES (1, 0), (2, 0), (3, 0)",
                "CREATE TABLE loads (id bigint PRIMARY KEY, version bigint, note text)",
                "INSERT INTO loads SELECT n, 0, repeat(md5(n::text), 4) FROM generate_series(0, %d) n"
                        .formatted(scale(300) * UPDATED_ROW_COUNT - 1),
                "CREATE TABLE drafts (id bigint PRIMARY KEY, note text)",
                "CREATE TABLE archives (body text)",
                "CREATE TABLE documents (id int PRIMARY KEY, body text)",
                "INSERT INTO documents SELECT n, repeat(md5(n::text), 112000) FROM generate_series(1, %d) n"
                        .formatted(DOCUMENT_COUNT),
                "CREATE TABLE labels (code text)",
                "CREATE MATERIALIZED VIEW printed_labels AS SELECT code, repeat(code, 2000) AS text FROM labels");
    }

    private List<Load> listLoads() {
        String megabyte = "repeat(md5(n::text), 32768)";
        String copyRows = ("x".repeat(3 << 20) + "\n").repeat(2);
        String parameter = "y".repeat(20 << 20);
        return List.of(
                new Load(
                        "update",
                        scale(300),
                        updatedRowCount,
                        (connection, index) -> updatedRowCount.addAndGet(executeUpdate(
                                connection,
                                "UPDATE loads SET version = version + 1 WHERE id >= %d AND id < %d"
                                        .formatted(index * UPDATED_ROW_COUNT, (index + 1) * UPDATED_ROW_COUNT)))),
                new Load("login", LOGIN_COUNT, (_, _) -> cluster.connect(1).close()),
                createQueryLoad("wide scan", scale(32), "SELECT * FROM documents", DOCUMENT_COUNT),
                createQueryLoad("wide sort", scale(4), "SELECT * FROM documents ORDER BY md5(body)", DOCUMENT_COUNT),
                createQueryLoad(
                        "wide result",
                        1,
                        "SELECT %s FROM generate_series(1, %d) n".formatted(megabyte, scale(1_200)),
                        scale(1_200)),
                createQueryLoad(
                        "wide groups",
                        1,
                        "SELECT DISTINCT repeat(md5(n::text), 8000) FROM generate_series(1, %d) n"
                                .formatted(scale(2_000)),
                        scale(2_000)),
                createQueryLoad("huge value", scale(40), "SELECT lpad(id::text, 50000000) FROM docks WHERE id = 1", 1),
                createQueryLoad(
                        "huge filter",
                        scale(20),
                        "SELECT id FROM docks WHERE length(repeat(id::text, 40000000)) > 0",
                        3),
                createQueryLoad(
                        "huge array",
                        scale(10),
                        "SELECT cardinality(string_to_array(repeat(id || ',', 1000000), ',')) FROM docks",
                        3),
                createQueryLoad(
                        "huge group", scale(10), "SELECT max(length(upper(repeat(id::text, 20000000)))) FROM docks", 1),
                createQueryLoad("collection", scale(10), "SELECT string_agg(body, '') FROM documents WHERE id <= 8", 1),
                new Load(
                        "wide insert",
                        1,
                        insertedRowCount,
                        (connection, _) -> insertedRowCount.addAndGet(executeUpdate(
                                connection,
                                "INSERT INTO archives SELECT %s FROM generate_series(1, %d) n"
                                        .formatted(megabyte, scale(600))))),
                new Load(
                        "wide copy",
                        scale(10),
                        insertedRowCount,
                        (connection, _) -> insertedRowCount.addAndGet(connection
                                .unwrap(PGConnection.class)
                                .getCopyAPI()
                                .copyIn("COPY archives FROM STDIN", new StringReader(copyRows)))),
                new Load(
                        "widening view",
                        1,
                        (connection, _) -> executeUpdate(
                                connection,
                                "INSERT INTO labels SELECT md5(n::text) FROM generate_series(1, %d) n"
                                        .formatted(scale(2_000)))),
                new Load("large parameter", scale(10), (connection, _) -> {
                    try (PreparedStatement statement = connection.prepareStatement("SELECT md5(?)")) {
                        statement.setString(1, parameter);
                        statement.execute();
                    }
                }));
    }

    private static Load createQueryLoad(String name, int sessionCount, String query, long expectedRowCount) {
        return new Load(
                name,
                sessionCount,
                (connection, _) -> assertThat(connection
                                .unwrap(PGConnection.class)
                                .getCopyAPI()
                                .copyOut("COPY (" + query + ") TO STDOUT", OutputStream.nullOutputStream()))
                        .as(name)
                        .isEqualTo(expectedRowCount));
    }

    /** Opens a connection for each session, and returns its work. The load {@code login} connects again during the overload. */
    private List<Callable<Boolean>> openSessions() throws SQLException {
        List<Callable<Boolean>> sessions = new ArrayList<>();
        for (Load load : listLoads()) {
            for (int index = 0; index < load.sessionCount(); index++) {
                int sessionIndex = index;
                Connection connection = cluster.connect(1);
                sessions.add(() -> runSession(load, connection, sessionIndex));
            }
        }
        addIdleSessions(sessions, scale(50), _ -> "SUBSCRIBE loads");
        addIdleSessions(sessions, scale(20), _ -> "SELECT * FROM documents");
        addIdleSessions(sessions, scale(10), _ -> "SELECT repeat('x', 30000000)");
        addIdleSessions(
                sessions,
                scale(1_000),
                index -> "BEGIN; INSERT INTO drafts SELECT n, repeat('x', 100) FROM generate_series(%d, %d) n"
                        .formatted(index * TRANSACTION_ROW_COUNT + 1, (index + 1) * TRANSACTION_ROW_COUNT));
        Random random = new Random(SEED);
        Collections.shuffle(sessions, random);
        return sessions.stream()
                .map(session -> delayStart(session, random.nextInt(MAX_START_DELAY_MILLIS)))
                .collect(Collectors.toList());
    }

    private static Callable<Boolean> delayStart(Callable<Boolean> session, int delayMillis) {
        return () -> {
            Thread.sleep(delayMillis);
            return session.call();
        };
    }

    /** Adds sessions that send one query and then neither read nor disconnect. */
    private void addIdleSessions(List<Callable<Boolean>> sessions, int sessionCount, IntFunction<String> queries) {
        int port = cluster.getSqlPort(1);
        for (int index = 0; index < sessionCount; index++) {
            WireClient client = WireClient.connect(port).addMessage('Q', queries.apply(index));
            sessions.add(() -> idleClients.add(client.send()));
        }
    }

    private boolean runSession(Load load, Connection connection, int sessionIndex) throws SQLException, IOException {
        String outcome = "completed";
        String requestId = load.name() + " " + sessionIndex;
        long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(STATEMENT_TIMEOUT_SECONDS);
        try (connection) {
            executeAll(
                    connection,
                    "SET statement_timeout = '" + STATEMENT_TIMEOUT_SECONDS + "s'",
                    "SET tidemark.request_id = '" + requestId + "'");
            load.action().run(connection, sessionIndex);
        } catch (SQLException e) {
            outcome = String.valueOf(e.getSQLState());
            if (outcome.equals("40003") && System.nanoTime() - deadlineNanos >= 0) {
                load.writtenRowCount().addAndGet(readCommittedRowCount(requestId));
            } else if (!REFUSALS.contains(outcome)) {
                throw e;
            }
        } finally {
            outcomeCounts.merge(load.name() + " " + outcome, 1, Integer::sum);
        }
        return true;
    }

    /** A timeout that fires during a commit leaves the outcome unknown, until a look-up makes it final. */
    private long readCommittedRowCount(String requestId) throws SQLException {
        try (Connection connection = cluster.connect(2)) {
            return readLong(connection, "SELECT coalesce(row_count, 0) FROM tidemark.outcome('" + requestId + "')");
        }
    }

    private long runPointWrites(int nodeId, AtomicBoolean running) throws SQLException, InterruptedException {
        long writeCount = 0;
        long maxNanos = 0;
        try (Connection connection = cluster.connect(nodeId)) {
            do {
                long startNanos = System.nanoTime();
                writeCount += executeUpdate(connection, "UPDATE docks SET visits = visits + 1 WHERE id = " + nodeId);
                maxNanos = Math.max(maxNanos, System.nanoTime() - startNanos);
                Thread.sleep(10);
            } while (running.get());
        }
        System.out.println(
                "Node %d: %d point writes, the slowest in %d ms".formatted(nodeId, writeCount, maxNanos / 1_000_000));
        return writeCount;
    }
}
