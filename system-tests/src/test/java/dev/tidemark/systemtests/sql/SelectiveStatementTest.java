package dev.tidemark.systemtests.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.systemtests.fixture.TestCluster;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.slf4j.LoggerFactory;

/**
 * Each shape of selective statement reads only about the rows that it touches. The test also logs the time of each, for comparing
 * table sizes with {@code -Dsql.rowCount=N}.
 */
class SelectiveStatementTest {
    private static final long ROW_COUNT = Long.getLong("sql.rowCount", 30_000);
    private static final long LOAD_BATCH_ROW_COUNT = 500_000;
    private static final int RUN_COUNT = 31;
    private static final String SCANNED_ROWS_PREFIX = "Rows scanned: ";

    /** The top rows of each partition are read with some slack, which this allows for. */
    private static final long MAX_SCANNED_ROW_COUNT = 3_000;

    private static TestCluster cluster;
    private static Connection connection;

    @BeforeAll
    static void loadTables() throws Exception {
        cluster = TestCluster.start(1);
        connection = cluster.connect();
        try (Statement statement = connection.createStatement()) {
            for (String definition : List.of(
                    "CREATE TABLE shipments (id bigint PRIMARY KEY, truck_id bigint NOT NULL, dock int, version int NOT NULL)",
                    "CREATE INDEX ON shipments (truck_id)",
                    "CREATE TABLE holds (id bigint PRIMARY KEY, shipment_id bigint NOT NULL, priority int NOT NULL)",
                    "CREATE INDEX ON holds (shipment_id)",
                    "CREATE TABLE parcels (id bigint PRIMARY KEY, depot int NOT NULL, position bigint NOT NULL, code text NOT NULL, owner int)",
                    "CREATE INDEX ON parcels (depot, position)",
                    "CREATE INDEX ON parcels (depot)",
                    "CREATE INDEX ON parcels (code)",
                    "CREATE INDEX ON parcels (owner)",
                    "CREATE TABLE reroutes (shipment_id bigint, dock int)",
                    "CREATE VIEW held AS SELECT h.id AS hold_id, s.* FROM holds h JOIN shipments s ON s.id = h.shipment_id",
                    "CREATE VIEW loads AS SELECT truck_id, count(*) AS size FROM shipments GROUP BY truck_id")) {
                statement.execute(definition);
            }
            for (long first = 0; first < ROW_COUNT; first += LOAD_BATCH_ROW_COUNT) {
                String series = " FROM generate_series(%d, %d) g"
                        .formatted(first, Math.min(first + LOAD_BATCH_ROW_COUNT, ROW_COUNT) - 1);
                statement.execute("INSERT INTO shipments SELECT g, g / 20, g % 7, 0" + series);
                statement.execute(
                        "INSERT INTO parcels SELECT g, g % 3, g / 3, 'P' || g / 20 || '-' || g, CASE WHEN g >= 100 THEN 1 END"
                                + series);
                statement.execute("INSERT INTO holds SELECT g / 10, g, g % 3" + series + " WHERE g % 10 = 0");
            }
        }
    }

    @AfterAll
    static void stopCluster() throws Exception {
        connection.close();
        cluster.close();
    }

    /** Each {@code ?} becomes a number that is valid as the id of a shipment, truck or hold. */
    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', textBlock = """
            primary key       | UPDATE shipments SET version = version + 1 WHERE id = ?
            index             | UPDATE shipments SET version = version + 1 WHERE truck_id = ?
            key range         | UPDATE shipments SET version = version + 1 WHERE id BETWEEN ? AND ? + 9
            OR of two indexes | UPDATE shipments SET version = version + 1 WHERE id = ? OR truck_id = ?
            optional filter   | UPDATE shipments SET version = version + 1 WHERE 5 = ? + 6 OR truck_id = ?
            NOT EXISTS        | UPDATE shipments s SET dock = 1 WHERE truck_id = ? AND NOT EXISTS (SELECT FROM holds WHERE shipment_id = s.id)
            NOT IN            | UPDATE shipments SET dock = 2 WHERE truck_id = ? AND id NOT IN (SELECT shipment_id FROM holds)
            IN                | UPDATE shipments SET dock = 3 WHERE id IN (SELECT shipment_id FROM holds WHERE id = ?)
            EXISTS, unequal   | UPDATE shipments s SET dock = 3 WHERE EXISTS (SELECT FROM holds h WHERE h.id = ? AND shipment_id = s.id AND priority <> dock)
            scalar subquery   | UPDATE shipments SET dock = 4 WHERE truck_id = (SELECT truck_id FROM shipments WHERE id = ?)
            correlated count  | UPDATE shipments s SET dock = (SELECT count(*) FROM holds WHERE shipment_id = s.id) WHERE truck_id = ?
            correlated range  | UPDATE shipments s SET dock = (SELECT count(*) FROM shipments o WHERE o.truck_id = s.truck_id AND o.id < s.id) WHERE truck_id = ?
            UPDATE FROM       | UPDATE holds h SET priority = s.version FROM shipments s WHERE s.id = h.shipment_id AND s.truck_id = ?
            UPDATE FROM VALUES | UPDATE shipments s SET dock = v.dock FROM (VALUES (?, 1), (? + 1, 2)) v (id, dock) WHERE s.id = v.id
            aggregate view    | UPDATE shipments s SET dock = size FROM loads l WHERE l.truck_id = s.truck_id AND s.id = ?
            join view         | INSERT INTO reroutes SELECT id, dock FROM held WHERE truck_id = ?
            claim a job       | UPDATE shipments SET dock = 9 WHERE id = (SELECT id FROM shipments WHERE truck_id = ? ORDER BY version, id LIMIT 1)
            claim by key order | UPDATE shipments SET dock = 8 WHERE id IN (SELECT id FROM shipments WHERE dock < 8 ORDER BY id LIMIT 3)
            upsert            | INSERT INTO shipments VALUES (?, 1, 1, 0), (? + 1, 1, 1, 0) ON CONFLICT (id) DO UPDATE SET dock = excluded.dock
            DELETE USING      | DELETE FROM holds h USING shipments s WHERE s.id = h.shipment_id AND s.truck_id = ?
            LATERAL           | INSERT INTO reroutes SELECT s.id, priority FROM shipments s, LATERAL (SELECT * FROM holds WHERE shipment_id = s.id ORDER BY priority LIMIT 1) h WHERE truck_id = ?
            next page         | INSERT INTO reroutes SELECT id, dock FROM shipments WHERE id > ? ORDER BY id LIMIT 10
            last page         | INSERT INTO reroutes SELECT id, dock FROM shipments ORDER BY id DESC LIMIT 10
            IS NULL           | UPDATE parcels SET position = position WHERE owner IS NULL
            LIKE prefix       | UPDATE parcels SET position = position WHERE code LIKE 'P?-%'
            row comparison    | INSERT INTO reroutes SELECT id, depot FROM parcels WHERE (depot, position) > (1, ?) ORDER BY depot, position LIMIT 10
            row comparison, descending | INSERT INTO reroutes SELECT id, depot FROM parcels WHERE (depot, id) < (1, ? + 20000) ORDER BY depot DESC, id DESC LIMIT 10
            expanded row comparison | INSERT INTO reroutes SELECT id, depot FROM parcels WHERE depot > 2 OR depot = 2 AND position > ? ORDER BY depot, position LIMIT 10
            page of an index key | INSERT INTO reroutes SELECT id, depot FROM parcels WHERE depot = 1 AND id > ? ORDER BY id LIMIT 10
            range from a subquery | INSERT INTO reroutes SELECT id, dock FROM shipments WHERE id < (SELECT priority + 5 FROM holds WHERE id = ?)
            range join        | INSERT INTO reroutes SELECT s.id, dock FROM holds h JOIN shipments s ON s.id BETWEEN h.shipment_id AND h.shipment_id + 9 WHERE h.id = ?
            range within a join key | INSERT INTO reroutes SELECT p.id, depot FROM holds h JOIN parcels p ON p.depot = h.priority AND p.position BETWEEN h.id AND h.id + 9 WHERE h.id = ?
            correlated range without a key | UPDATE shipments s SET dock = (SELECT count(*) FROM parcels p WHERE p.id > s.id AND p.id < s.id + 9) WHERE truck_id = ?
            join on an OR     | INSERT INTO reroutes SELECT s.id, dock FROM holds h JOIN shipments s ON s.id = h.id OR s.id = h.shipment_id WHERE h.id = ?
            join key and a value | UPDATE parcels p SET position = position WHERE id = ? AND NOT EXISTS (SELECT FROM parcels q WHERE q.depot = p.depot AND q.position = 7)
            maximum           | INSERT INTO reroutes SELECT max(truck_id) FROM shipments
            """)
    void readsOnlyWhatItTouches(String shape, String text) throws SQLException {
        SplittableRandom random = new SplittableRandom(shape.hashCode());
        long[] durationsMicros = new long[RUN_COUNT];
        try (Statement statement = connection.createStatement()) {
            for (int run = 0; run < RUN_COUNT; run++) {
                long startNanos = System.nanoTime();
                statement.execute(text.replace("?", String.valueOf(random.nextLong(ROW_COUNT / 20))));
                durationsMicros[run] = TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - startNanos);
            }
            Arrays.sort(durationsMicros);
            long scannedRowCount =
                    readScannedRowCount(statement.executeQuery("EXPLAIN ANALYZE " + text.replace("?", "77")));
            LoggerFactory.getLogger(getClass())
                    .info("{}: median {} us, {} rows scanned", shape, durationsMicros[RUN_COUNT / 2], scannedRowCount);
            assertThat(scannedRowCount).isBetween(1L, MAX_SCANNED_ROW_COUNT);
        }
    }

    private static long readScannedRowCount(ResultSet lines) throws SQLException {
        return StatementOutcome.readRows(lines).stream()
                .map(List::getFirst)
                .filter(line -> line.startsWith(SCANNED_ROWS_PREFIX))
                .mapToLong(line -> Long.parseLong(line.substring(SCANNED_ROWS_PREFIX.length())))
                .findFirst()
                .orElseThrow();
    }
}
