package dev.tidemark.systemtests.sql;

import static dev.tidemark.systemtests.fixture.Queries.executeAll;
import static dev.tidemark.systemtests.fixture.Queries.readLong;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.systemtests.fixture.ThreeNodeFixture;
import java.io.StringReader;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;

/** Foreign keys in statements that are staged or that race. {@code foreign-keys.sql} compares the rest with PostgreSQL. */
class ForeignKeyTest extends ThreeNodeFixture {
    private static final int PARENT_COUNT = 40_000;

    /** The largest COPY is staged, and the middle one references more parents than a request normally carries. */
    @ParameterizedTest
    @ValueSource(ints = {3, 12_000, PARENT_COUNT})
    void copyWithOneOrphanWritesNothing(int rowCount) throws Exception {
        try (Connection connection = cluster.connect()) {
            createTables(connection, "");
            CopyManager copy = connection.unwrap(PGConnection.class).getCopyAPI();
            String rows = IntStream.rangeClosed(1, rowCount)
                    .mapToObj(id -> id + "\t" + id + "\n")
                    .collect(Collectors.joining());

            assertThatThrownBy(() -> copy.copyIn("COPY events FROM STDIN", new StringReader(rows + "0\t-7\n")))
                    .hasFieldOrPropertyWithValue("SQLState", "23503")
                    .hasMessageContaining("Key (shipment_id)=(-7) is not present in table \"shipments\".");
            assertThat(copy.copyIn("COPY events FROM STDIN", new StringReader(rows)))
                    .isEqualTo(rowCount);
            assertThat(readLong(connection, "SELECT count(*) FROM events")).isEqualTo(rowCount);
        }
    }

    /** Without the foreign key, each of these sweeps would be a range deletion. */
    @ParameterizedTest
    @ValueSource(strings = {"ON DELETE CASCADE", "ON DELETE SET NULL", "DEFERRABLE INITIALLY DEFERRED"})
    void sweepBesideInsertsOfChildrenLeavesNoOrphan(String action) throws Exception {
        try (Connection connection = cluster.connect();
                ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            createTables(connection, action);
            AtomicBoolean isDone = new AtomicBoolean();
            List<Future<Integer>> writers = IntStream.rangeClosed(1, NODE_COUNT)
                    .mapToObj(node -> executor.submit(() -> insertEvents(node, isDone)))
                    .toList();
            String sqlState;
            try {
                while (readLong(connection, "SELECT count(*) FROM events WHERE shipment_id <= 30000") == 0) {
                    Thread.sleep(10);
                }
                sqlState = StatementOutcome.execute(connection, "DELETE FROM shipments WHERE id <= 30000", false)
                        .sqlState();
            } finally {
                isDone.set(true);
            }
            long insertedCount = 0;
            for (Future<Integer> writer : writers) {
                insertedCount += writer.get();
            }

            assertThat(sqlState).isEqualTo(action.startsWith("ON") ? null : "23503");
            assertThat(readLong(connection, "SELECT count(*) FROM shipments"))
                    .isEqualTo(sqlState == null ? 10_000 : PARENT_COUNT);
            assertThat(
                            readLong(
                                    connection,
                                    "SELECT count(shipment_id) FROM events WHERE shipment_id NOT IN (SELECT id FROM shipments)"))
                    .isZero();
            long eventCount = readLong(connection, "SELECT count(*) FROM events");
            assertThat(eventCount < insertedCount).isEqualTo(action.endsWith("CASCADE"));
        }
    }

    private static void createTables(Connection connection, String action) throws SQLException {
        executeAll(
                connection,
                "DROP TABLE IF EXISTS events, shipments",
                "CREATE TABLE shipments (id int PRIMARY KEY, version int)",
                "CREATE TABLE events (id int PRIMARY KEY, shipment_id int REFERENCES shipments " + action + ")",
                "CREATE INDEX ON events (shipment_id)",
                "INSERT INTO shipments SELECT n, 0 FROM generate_series(1, " + PARENT_COUNT + ") n");
    }

    /** Returns the number of events that were accepted. It also updates their shipments. */
    private int insertEvents(int node, AtomicBoolean isDone) throws SQLException {
        SplittableRandom random = new SplittableRandom(node);
        int insertedCount = 0;
        try (Connection connection = cluster.connect(node)) {
            for (int id = node; !isDone.get(); id += NODE_COUNT) {
                int shipmentId = 1 + random.nextInt(PARENT_COUNT);
                String sqlState = StatementOutcome.execute(
                                connection, "INSERT INTO events VALUES (%d, %d)".formatted(id, shipmentId), false)
                        .sqlState();
                assertThat(sqlState).isIn(null, "23503");
                insertedCount += sqlState == null ? 1 : 0;
                executeAll(connection, "UPDATE shipments SET version = version + 1 WHERE id = " + shipmentId);
            }
        }
        return insertedCount;
    }
}
