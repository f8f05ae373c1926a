package dev.tidemark.systemtests.feed;

import static dev.tidemark.core.ExpectedFailure.expectFailure;
import static dev.tidemark.systemtests.fixture.Queries.executeAll;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.systemtests.fixture.TestCluster;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;

/** Open bugs in which a publication of only some operations omits changes that PostgreSQL sends. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class KnownFeedIssuesTest {
    /** Exceeds the 64 MiB of writes that a transaction can still read. */
    private static final String LARGE_INSERT =
            "INSERT INTO docks SELECT n, repeat('x', 10000) FROM generate_series(1, 7200) n";

    @AutoClose
    private TestCluster cluster;

    @AutoClose
    private Connection writer;

    private String url;

    @BeforeAll
    void startCluster() throws Exception {
        cluster = TestCluster.start(1, "partitions=1");
        url = FeedConsumer.getJdbcUrl(cluster, 1, "tidemark");
        writer = DriverManager.getConnection(url + "&options=-c%20tidemark.pipeline_mode=atomic");
    }

    @AfterEach
    void dropObjects() throws SQLException {
        executeAll(writer, "SELECT pg_drop_replication_slot('docks')", "DROP PUBLICATION docks", "DROP TABLE docks");
    }

    @Test
    void largeTransactionSendsAnUpdateBeforeADeletion() throws Exception {
        List<Character> types = listChangeTypes(
                "insert, update", "UPDATE docks SET note = 'closed'", "DELETE FROM docks", LARGE_INSERT);

        expectFailure("K772", () -> assertThat(types).containsExactly('U'));
    }

    @Test
    void largeReloadSendsAnIdenticalRow() throws Exception {
        List<Character> types = listChangeTypes(
                "insert, delete, truncate", "DELETE FROM docks", "INSERT INTO docks VALUES (-1, 'open')", LARGE_INSERT);

        expectFailure("K772", () -> assertThat(types).containsExactly('D', 'I'));
    }

    @Test
    void publicationOfUpdatesSendsAChangedPrimaryKey() throws Exception {
        List<Character> types = listChangeTypes(
                "update",
                "UPDATE docks SET id = -2",
                "INSERT INTO docks VALUES (1, 'new')",
                "UPDATE docks SET note = 'open' WHERE id = 1");

        expectFailure("K772", () -> assertThat(types).containsExactly('U'));
    }

    /** Commits {@code statements} on a table with the row -1, and returns the types of the sent changes of negative ids. */
    private List<Character> listChangeTypes(String operations, String... statements) throws SQLException {
        executeAll(
                writer,
                "CREATE TABLE docks (id int PRIMARY KEY, note text)",
                "INSERT INTO docks VALUES (-1, 'open')",
                "CREATE PUBLICATION docks FOR TABLE docks WITH (publish = '" + operations + "')",
                "SELECT * FROM tidemark.create_slot('docks', 'docks')",
                "BEGIN");
        executeAll(writer, statements);
        executeAll(writer, "COMMIT");
        try (FeedConsumer consumer = new FeedConsumer(url, "docks", "docks")) {
            List<FeedMessage> messages = consumer.readTransaction();
            consumer.finishStream();
            return messages.stream()
                    .filter(FeedMessage.Change.class::isInstance)
                    .map(FeedMessage.Change.class::cast)
                    .filter(change -> change.tuples().values().stream()
                            .anyMatch(tuple ->
                                    Objects.requireNonNull(tuple.getFirst()).startsWith("-")))
                    .map(FeedMessage.Change::type)
                    .toList();
        }
    }
}
