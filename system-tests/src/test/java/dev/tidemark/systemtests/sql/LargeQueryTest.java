package dev.tidemark.systemtests.sql;

import static dev.tidemark.systemtests.fixture.Queries.executeAll;
import static dev.tidemark.systemtests.fixture.Queries.listRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.systemtests.fixture.ThreeNodeFixture;
import java.io.IOException;
import java.io.StringWriter;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.postgresql.PGConnection;

/** Queries that are large enough to run on several threads, or that let the workers rank computed columns. */
class LargeQueryTest extends ThreeNodeFixture {
    private static final int ROW_COUNT = 120_000;

    @AutoClose
    private Connection connection;

    @BeforeAll
    void insertRows() throws SQLException {
        connection = cluster.connect();
        executeAll(
                connection,
                "CREATE TABLE items (id int PRIMARY KEY, next_id int NOT NULL)",
                "INSERT INTO items SELECT n, n + 1 FROM generate_series(1, " + ROW_COUNT + ") n");
    }

    @Test
    void largeResultsKeepTheirOrder() throws SQLException, IOException {
        List<String> expected = IntStream.range(0, ROW_COUNT)
                .mapToObj(index -> String.valueOf(ROW_COUNT - index))
                .toList();
        String query = "SELECT id FROM items ORDER BY next_id DESC";
        StringWriter copied = new StringWriter();
        connection.unwrap(PGConnection.class).getCopyAPI().copyOut("COPY (" + query + ") TO STDOUT", copied);
        assertThat(copied.toString().lines().toList()).isEqualTo(expected);
        assertThat(listRows(connection, query).stream().map(List::getFirst).toList())
                .isEqualTo(expected);
    }

    /** The timeout only ends a statement that makes no progress. */
    @Test
    void indexLookUpOfALongListCompletes() throws SQLException {
        try (Connection reader = cluster.connect();
                PreparedStatement query = reader.prepareStatement("SELECT count(*) FROM lots WHERE code = ANY (?)")) {
            executeAll(
                    reader,
                    "CREATE TABLE lots (id int PRIMARY KEY, code int)",
                    "CREATE INDEX ON lots (code)",
                    "INSERT INTO lots SELECT n, 100 * n FROM generate_series(1, 3000) n",
                    "SET statement_timeout = '2min'");
            query.setObject(1, IntStream.rangeClosed(1, 200_000).toArray());
            try (ResultSet rows = query.executeQuery()) {
                assertThat(rows.next()).isTrue();
                assertThat(rows.getLong(1)).isEqualTo(2000);
            }
        }
    }

    /** The list is divided among the requests to the workers, and the writer makes the statements catch up. */
    @Test
    void writesByALongListOfIndexKeysChangeExactlyItsRows() throws Exception {
        int[] codes = IntStream.rangeClosed(1, 60_000).map(index -> 3 * index).toArray();
        try (Connection client = cluster.connect();
                Connection writer = cluster.connect();
                PreparedStatement update = client.prepareStatement("UPDATE crates SET mass = 1 WHERE code = ANY (?)");
                PreparedStatement delete =
                        client.prepareStatement("DELETE FROM crates WHERE code = ANY (?) AND id % 2 = 0")) {
            executeAll(
                    client,
                    "CREATE TABLE crates (id int PRIMARY KEY, code int, mass int, revision int)",
                    "CREATE INDEX ON crates (code)",
                    "INSERT INTO crates SELECT n, 2 * n, 0, 0 FROM generate_series(1, 60000) n",
                    "SET statement_timeout = '2min'");
            update.setObject(1, codes);
            delete.setObject(1, codes);
            FutureTask<List<Integer>> rowCounts =
                    new FutureTask<>(() -> List.of(update.executeUpdate(), delete.executeUpdate()));
            Thread.startVirtualThread(rowCounts);
            int revision = 0;
            while (!rowCounts.isDone()) {
                executeAll(writer, "UPDATE crates SET revision = revision + 1 WHERE id IN (1, 3)");
                revision++;
            }

            assertThat(rowCounts.get()).containsExactly(20_000, 10_000);
            assertThat(listRows(
                            client,
                            "SELECT id % 6, mass, count(*), sum(revision) FROM crates GROUP BY 1, 2 ORDER BY 1"))
                    .map(row -> String.join(" ", row))
                    .containsExactly(
                            "1 0 10000 " + revision,
                            "2 0 10000 0",
                            "3 1 10000 " + revision,
                            "4 0 10000 0",
                            "5 0 10000 0");
        }
    }

    /** The timeout only ends a statement that searches the whole array for each row. */
    @Test
    void comparisonWithALongArrayParameterCompletes() throws SQLException {
        try (Connection reader = cluster.connect();
                PreparedStatement query = reader.prepareStatement("""
                        SELECT count(*) FILTER (WHERE is_listed), count(*) FILTER (WHERE NOT is_listed)
                        FROM (SELECT nullif(n, 2) = ANY (?) AS is_listed FROM generate_series(1, 500000) n) q""")) {
            executeAll(reader, "SET statement_timeout = '2min'");
            Integer[] values = IntStream.range(0, 200_000)
                    .mapToObj(index -> 400_000 - 2 * index)
                    .toArray(Integer[]::new);
            assertThat(readCounts(query, values)).containsExactly(199_999L, 300_000L);
            values[0] = null;
            assertThat(readCounts(query, values)).containsExactly(199_998L, 0L);
        }
    }

    private static List<Long> readCounts(PreparedStatement query, Integer[] values) throws SQLException {
        query.setArray(1, query.getConnection().createArrayOf("int4", values));
        try (ResultSet rows = query.executeQuery()) {
            assertThat(rows.next()).isTrue();
            return List.of(rows.getLong(1), rows.getLong(2));
        }
    }

    @Test
    void selectedColumnsIncludeAnAddedOne() throws SQLException {
        executeAll(
                connection,
                "CREATE TABLE notes (id int PRIMARY KEY, body text)",
                "INSERT INTO notes VALUES (1, 'kept'), (2, 'filtered')",
                "ALTER TABLE notes ADD COLUMN priority int DEFAULT 7");
        assertThat(listRows(connection, "SELECT priority, id FROM notes WHERE body <> 'filtered'"))
                .containsExactly(List.of("7", "1"));
    }

    @Test
    void aggregateOverALargeJoinCountsEachRowOnce() throws SQLException {
        assertThat(listRows(
                        connection,
                        "SELECT b.id % 2, count(*), count(DISTINCT a.id), max(b.next_id)"
                                + " FROM items a JOIN items b ON b.id = a.next_id GROUP BY 1 ORDER BY 1"))
                .containsExactly(List.of("0", "60000", "60000", "120001"), List.of("1", "59999", "59999", "120000"));
    }

    /** The concurrent writes delete the greatest values and move rows between groups. */
    @Test
    void aggregatingWriteOverALargeJoinCatchesUp() throws Exception {
        executeAll(
                connection,
                "CREATE TABLE owners (id int PRIMARY KEY, region int NOT NULL)",
                "CREATE TABLE boxes (id int PRIMARY KEY, owner_id int NOT NULL, weight int NOT NULL)",
                "CREATE INDEX ON boxes (owner_id)",
                "CREATE TABLE totals (region int, weight bigint, heaviest int)",
                "INSERT INTO owners SELECT n, n % 7 FROM generate_series(0, 999) n",
                "INSERT INTO boxes SELECT id, id % 1000, id FROM items");
        String query =
                "SELECT region, sum(weight), max(weight) FROM boxes b JOIN owners o ON o.id = b.owner_id GROUP BY 1";
        AtomicBoolean stopped = new AtomicBoolean();
        String timestamp;
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            Future<?> writer = executor.submit(() -> {
                try (Connection other = cluster.connect()) {
                    for (int step = 0; !stopped.get(); step++) {
                        executeAll(
                                other,
                                "DELETE FROM boxes WHERE id = " + (ROW_COUNT - step),
                                "UPDATE owners SET region = (region + 1) % 7 WHERE id = " + step * 31 % 1000);
                    }
                }
                return null;
            });
            try {
                timestamp = listRows(connection, "EXPLAIN ANALYZE INSERT INTO totals " + query).stream()
                        .map(row -> String.valueOf(row.getFirst()))
                        .filter(line -> line.startsWith("Commit timestamp: "))
                        .map(line -> line.substring(line.indexOf(':') + 1))
                        .findFirst()
                        .orElseThrow();
            } finally {
                stopped.set(true);
            }
            writer.get();
        }
        assertThat(listRows(connection, "TABLE totals"))
                .hasSize(7)
                .containsExactlyInAnyOrderElementsOf(listRows(connection, query + " AS OF " + timestamp));
    }

    @Test
    void topRowsByAnExpressionAreExact() throws SQLException {
        assertThat(listRows(connection, "SELECT id FROM items ORDER BY id % 1000 DESC, id LIMIT 2 OFFSET 1"))
                .containsExactly(List.of("1999"), List.of("2999"));
    }

    @Test
    void errorInOneRowFailsTheQuery() {
        for (String query : List.of(
                "SELECT id FROM items ORDER BY 1000000 / (id - 110000) LIMIT 1",
                "SELECT id FROM items WHERE 1 / (id - 110000) = 0 ORDER BY id % 1000 DESC LIMIT 1",
                "SELECT sum(1 / (b.id - 110000)) FROM items a JOIN items b ON b.id = a.next_id",
                "SELECT next_id FROM items WHERE 1 / (id - 110000) = 0",
                "SELECT next_id FROM items WHERE next_id > 1 / (length(now()::text) * 0)",
                "SELECT 1 / (id - 110000) FROM items")) {
            assertThatThrownBy(() -> listRows(connection, query))
                    .as(query)
                    .isInstanceOfSatisfying(
                            SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo("22012"));
        }
    }
}
