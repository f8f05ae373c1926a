package dev.tidemark.systemtests.feed;

import static dev.tidemark.systemtests.fixture.Queries.executeAll;
import static dev.tidemark.systemtests.fixture.Queries.listRows;
import static dev.tidemark.systemtests.fixture.Queries.readLatestTimestamp;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.systemtests.fixture.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** SUBSCRIBE through a slot delivers every event of an outbox. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class SlotSubscriptionTest {
    @AutoClose
    private TestCluster cluster;

    @AutoClose
    private Connection connection;

    @BeforeAll
    void startCluster() throws Exception {
        cluster = TestCluster.start(1, "partitions=3");
        connection = cluster.connect();
        executeAll(connection, "SET tidemark.pipeline_mode = 'atomic'");
    }

    @BeforeEach
    void createObjects() throws SQLException {
        executeAll(
                connection,
                "CREATE TABLE orders (id int PRIMARY KEY, customer text)",
                "CREATE TABLE outbox (id int PRIMARY KEY, order_id int, customer text, payload text)",
                "CREATE PUBLICATION events FOR TABLE orders, outbox",
                "SELECT * FROM tidemark.create_slot('events', 'events')");
    }

    @AfterEach
    void dropObjects() throws SQLException {
        executeAll(
                connection,
                "SELECT pg_drop_replication_slot('events')",
                "DROP PUBLICATION events",
                "DROP TABLE orders, outbox");
    }

    @Test
    void sendsTheRowsThatOneTransactionInsertsAndDeletes() throws SQLException {
        executeAll(
                connection,
                "BEGIN; INSERT INTO orders VALUES (7, 'ada'); INSERT INTO outbox VALUES (1, 7, 'ada', 'placed'); DELETE FROM outbox; COMMIT",
                "ALTER TABLE outbox ADD code int UNIQUE",
                "BEGIN; INSERT INTO outbox VALUES (1, 7, 'ada', 'paid'); DELETE FROM outbox;"
                        + " INSERT INTO outbox VALUES (1, 8, 'bob', 'draft'); UPDATE outbox SET payload = 'kept'; COMMIT");

        assertThat(readChanges("SELECT payload FROM outbox"))
                .containsExactly("1 placed", "-1 placed", "1 kept", "1 paid", "-1 paid");
        for (String condition : List.of("o.id = e.order_id", "o.customer = e.customer")) {
            assertThat(readChanges("SELECT payload, o.id FROM outbox e JOIN orders o ON " + condition))
                    .containsExactly("1 placed 7", "-1 placed 7", "1 paid 7", "-1 paid 7");
        }
        assertThat(readChanges("SELECT o.id, payload FROM orders o LEFT JOIN outbox e ON o.id = e.order_id"))
                .containsExactly("1 7 null", "1 7 placed", "-1 7 placed", "1 7 paid", "-1 7 paid");
        assertThat(readChanges("SELECT count(*) FROM outbox")).containsExactlyInAnyOrder("-1 0", "1 1");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ALTER order_id TYPE text",
                "ADD token uuid DEFAULT gen_random_uuid()",
                "RENAME customer TO buyer; ALTER TABLE outbox RENAME buyer TO customer"
            })
    void snapshotStartsAfterDdlThatTheSubscriptionCannotResumeAcross(String alteration) throws SQLException {
        executeAll(
                connection,
                "INSERT INTO outbox (id, customer) VALUES (1, 'ada')",
                "UPDATE outbox SET customer = 'bob'");
        for (String statement : ("ALTER TABLE outbox " + alteration).split(";", -1)) {
            executeAll(connection, statement);
        }
        executeAll(
                connection,
                "BEGIN; INSERT INTO outbox (id, customer) VALUES (2, 'eve'); DELETE FROM outbox WHERE id = 2; COMMIT");

        assertThatThrownBy(() -> readChanges("SELECT customer FROM outbox"))
                .isInstanceOfSatisfying(
                        SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo("72000"));
        assertThat(readChanges("SELECT customer FROM outbox", ", snapshot"))
                .containsExactly("1 bob", "1 eve", "-1 eve");
    }

    @Test
    void onlyACommittedRowCanFailTheQuery() throws SQLException {
        executeAll(
                connection,
                "INSERT INTO orders VALUES (7, 'ada')",
                "BEGIN; INSERT INTO outbox VALUES (1, 7, 'ada', ''); UPDATE outbox SET payload = '5'; DELETE FROM outbox; COMMIT",
                "INSERT INTO outbox VALUES (2, 7, 'ada', '6')");

        String query = "SELECT payload::int FROM outbox e";
        for (String suffix : List.of(
                "",
                " WHERE payload::int > 0",
                " JOIN orders o ON o.id = e.order_id",
                " JOIN orders o ON o.id > payload::int",
                " JOIN orders o ON o.id = payload::int / 5 + 6")) {
            assertThat(readChanges(query + suffix)).as(suffix).containsExactly("1 5", "-1 5", "1 6");
        }
        executeAll(connection, "INSERT INTO outbox VALUES (3, 7, 'ada', '')");
        assertThatThrownBy(() -> readChanges(query))
                .isInstanceOfSatisfying(
                        SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo("22P02"));
    }

    @Test
    void swapOfUniqueValuesDeletesNoRow() throws SQLException {
        executeAll(
                connection,
                "ALTER TABLE outbox ADD UNIQUE (order_id)",
                "BEGIN; INSERT INTO outbox VALUES (1, 1), (2, 2), (3, 3); DELETE FROM outbox WHERE id = 3;"
                        + " UPDATE outbox SET order_id = 3 - order_id; COMMIT");

        assertThat(readChanges("SELECT id, order_id FROM outbox"))
                .containsExactlyInAnyOrder("1 1 2", "1 2 1", "1 3 3", "-1 3 3");
    }

    @Test
    void selfJoinPairsNoTwoVersionsOfARow() throws SQLException {
        executeAll(
                connection,
                "INSERT INTO outbox VALUES (3, 7)",
                "BEGIN; INSERT INTO outbox VALUES (1, 7), (2, 1); UPDATE outbox SET order_id = 8 WHERE id = 1; DELETE FROM outbox WHERE id < 3;"
                        + " INSERT INTO outbox VALUES (1, 9); DELETE FROM outbox WHERE id = 1; INSERT INTO outbox VALUES (1, 10); COMMIT");

        assertThat(readChanges("SELECT a.order_id, b.order_id FROM outbox a JOIN outbox b USING (id) WHERE id < 3"))
                .containsExactlyInAnyOrder(
                        "1 10 10", "1 7 7", "-1 7 7", "1 1 1", "-1 1 1", "1 8 8", "-1 8 8", "1 9 9", "-1 9 9");
        assertThat(readChanges("SELECT a.order_id FROM outbox a JOIN outbox b ON a.id = b.order_id WHERE b.id = 2"))
                .containsExactly("1 7", "-1 7", "1 8", "-1 8", "1 9", "-1 9");
        assertThat(
                        readChanges(
                                "SELECT id FROM outbox a WHERE id = 3 AND NOT EXISTS (SELECT FROM outbox b WHERE b.order_id = a.order_id AND b.id < 3)"))
                .as("a committed result that only the first version removes")
                .containsExactly("1 3");
    }

    @Test
    void selfJoinByAnAddedKeyPairsNoTwoRowsWithThatKey() throws SQLException {
        executeAll(
                connection,
                "CREATE TABLE notes (id int, text text)",
                "ALTER TABLE notes ADD PRIMARY KEY (id)",
                "ALTER PUBLICATION events ADD TABLE notes",
                "SELECT pg_drop_replication_slot('events')",
                "SELECT * FROM tidemark.create_slot('events', 'events')",
                "BEGIN; INSERT INTO notes VALUES (1, 'a'); DELETE FROM notes; INSERT INTO notes VALUES (1, 'b'); COMMIT");

        assertThat(readChanges("SELECT a.text, b.text FROM notes a JOIN notes b USING (id)"))
                .containsExactly("1 b b", "1 a a", "-1 a a");
        executeAll(connection, "DROP TABLE notes");
    }

    /** The first event takes longer than a subscription without a slot spends on one window. */
    @Test
    void slowJoinCombinesNoTransactions() throws SQLException {
        executeAll(connection, "INSERT INTO orders VALUES (7, 'ada')");
        int eventCount = 20;
        for (int id = 1; id <= eventCount; id++) {
            executeAll(connection, "INSERT INTO outbox VALUES (%d, 7)".formatted(id), "DELETE FROM outbox");
        }

        assertThat(readChanges("SELECT e.id FROM outbox e JOIN orders o ON o.id = e.order_id"
                        + " WHERE pg_sleep(CASE WHEN e.id + o.id = 8 THEN 1.1 ELSE 0 END)::text = ''"))
                .filteredOn(change -> change.startsWith("1 "))
                .isEqualTo(IntStream.rangeClosed(1, eventCount)
                        .mapToObj(id -> "1 " + id)
                        .toList());
    }

    /** Returns the diff and the values of each row. */
    private List<String> readChanges(String query) throws SQLException {
        return readChanges(query, "");
    }

    private List<String> readChanges(String query, String options) throws SQLException {
        return listRows(
                        connection,
                        "SUBSCRIBE (%s) WITH (slot 'events'%s) UP TO %d"
                                .formatted(query, options, readLatestTimestamp(connection)))
                .stream()
                .map(row -> String.join(" ", row.subList(2, row.size())))
                .toList();
    }
}
