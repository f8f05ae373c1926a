package dev.tidemark.systemtests.load;

import static dev.tidemark.systemtests.fixture.Queries.executeAll;
import static dev.tidemark.systemtests.fixture.Queries.readLong;
import static dev.tidemark.systemtests.views.ViewMetrics.sumCounter;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Validations of foreign keys beside writers. */
class ConstraintValidationTest extends SingleNodeFixture {
    private static final String VALIDATION = "ALTER TABLE mounts VALIDATE CONSTRAINT mounted";
    private static final String ADDITION =
            "ALTER TABLE mounts ADD CONSTRAINT mounted FOREIGN KEY (probe_id) REFERENCES probes NOT VALID";
    private static final String NEW_KEY = "ALTER TABLE mounts ADD FOREIGN KEY (probe_id) REFERENCES probes";
    private static final String VALIDATED_COUNT =
            "SELECT count(*) FROM pg_constraint WHERE conname = 'mounted' AND convalidated";
    private static final String SCAN_COUNTER = "tidemark_worker_rows_scanned_total";
    private static final String RESERVATION_COUNTER = "tidemark_sequencer_reservations_total";

    @BeforeEach
    void createTables() throws SQLException {
        executeAll(
                connection,
                "CREATE TABLE probes (id int PRIMARY KEY, charge int)",
                "CREATE TABLE mounts (probe_id int)",
                "INSERT INTO probes SELECT n, 0 FROM generate_series(1, 100000) n",
                "INSERT INTO mounts SELECT id FROM probes",
                ADDITION);
    }

    @Test
    void validationOfAnEnforcedKeyDefersNoWrite() throws Exception {
        RepeatedStatements.startSessions(
                openConnections(2), Duration.ofMillis(1), _ -> "INSERT INTO mounts VALUES (7)");
        await().atMost(Duration.ofMinutes(1))
                .until(() -> readLong(connection, "SELECT count(*) FROM mounts") > 100_100);
        double reservationCount = sumCounter(cluster, RESERVATION_COUNTER);

        executeAll(connection, VALIDATION);

        assertThat(readLong(connection, VALIDATED_COUNT)).isOne();
        assertThat(sumCounter(cluster, RESERVATION_COUNTER)).isEqualTo(reservationCount);
    }

    @Test
    void validationInATransactionCatchesUpOnNothing() throws Exception {
        executeAll(connection, "BEGIN", VALIDATION);

        long updateCount = commitAfter(
                "UPDATE probes SET charge = 1",
                "INSERT INTO mounts SELECT id FROM probes",
                "CREATE TABLE unrelated (id int)");

        assertThat(updateCount).isZero();
        assertThat(readLong(connection, VALIDATED_COUNT)).isOne();
    }

    @Test
    void validationInATransactionFailsIfItsKeyIsAddedAgainAfterAnOrphan() throws Exception {
        executeAll(connection, "BEGIN", VALIDATION);
        executeAll(
                openConnections(1).getFirst(),
                "ALTER TABLE mounts DROP CONSTRAINT mounted",
                "INSERT INTO mounts VALUES (0)",
                ADDITION);

        assertThat(executeForOutcome(connection, "COMMIT")).startsWith("40001");
        assertThat(readLong(connection, VALIDATED_COUNT)).isZero();
        assertThat(executeForOutcome(connection, "BEGIN", VALIDATION)).startsWith("23503");
    }

    @Test
    void validationInATransactionSeesItsEarlierWrites() throws Exception {
        beginInsertionOfOrphan();

        assertThat(executeForOutcome(connection, VALIDATION)).startsWith("23503");
    }

    @Test
    void newKeyCatchesUpOnEachReferencedKeyOfAPageOnce() throws Exception {
        executeAll(connection, "BEGIN", NEW_KEY);

        assertThat(commitAfter("INSERT INTO mounts SELECT 1 + id % 10 FROM probes"))
                .isBetween(10L, 10_000L);
    }

    @ParameterizedTest
    @ValueSource(strings = {"INSERT INTO mounts VALUES (7), (0), (0)", "DELETE FROM probes WHERE id = 99999"})
    void newKeyFindsAConcurrentOrphan(String write) throws Exception {
        executeAll(connection, "ALTER TABLE mounts DROP CONSTRAINT mounted");
        for (String index : List.of("SELECT 1", "CREATE INDEX ON mounts (probe_id)")) {
            executeAll(connection, index, "BEGIN", NEW_KEY);

            assertThatThrownBy(() -> commitAfter(write))
                    .isInstanceOfSatisfying(
                            SQLException.class,
                            error -> assertThat(error.getSQLState()).isEqualTo("40001"));

            executeAll(
                    connection,
                    "DELETE FROM mounts WHERE probe_id = 0",
                    "INSERT INTO probes VALUES (99999, 0) ON CONFLICT DO NOTHING");
        }
    }

    /** Commits the open transaction after another session has run {@code statements}, and returns the updates that it caught up on. */
    private long commitAfter(String... statements) throws SQLException {
        Connection writer = openConnections(1).getFirst();
        executeAll(writer, statements);
        executeAll(writer, "SELECT pg_stat_statements_reset()");
        executeAll(connection, "COMMIT");
        return readLong(connection, "SELECT sum(updates_caught_up) FROM pg_stat_statements");
    }

    /** The constraint stays invalid in either order. The orphan normally arrives during the scan. */
    @Test
    void validationFindsAnOrphanFromWhileItsKeyWasDropped() throws Exception {
        Connection validator = openConnections(1).getFirst();
        executeAll(connection, "INSERT INTO mounts SELECT id FROM probes, generate_series(1, 4)");
        beginInsertionOfOrphan();
        double scannedRowCount = sumCounter(cluster, SCAN_COUNTER);
        CompletableFuture<String> validation = CompletableFuture.supplyAsync(
                () -> executeForOutcome(validator, VALIDATION), Thread::startVirtualThread);
        await().pollDelay(Duration.ZERO)
                .pollInterval(Duration.ofMillis(5))
                .atMost(Duration.ofMinutes(1))
                .until(() -> validation.isDone() || sumCounter(cluster, SCAN_COUNTER) > scannedRowCount + 10_000);

        String commitOutcome = executeForOutcome(connection, "COMMIT");
        validation.join();

        assertThat(commitOutcome).matches("(?s)" + SUCCESS + "|40001.*");
        assertThat(readLong(connection, VALIDATED_COUNT)).isEqualTo(commitOutcome.equals(SUCCESS) ? 0 : 1);
        assertThat(executeForOutcome(connection, VALIDATION))
                .startsWith(commitOutcome.equals(SUCCESS) ? "23503" : SUCCESS);
    }

    /** Drops the key, inserts an orphan and adds the key again, in a transaction that stays open. */
    private void beginInsertionOfOrphan() throws Exception {
        executeAll(
                connection,
                "BEGIN",
                "ALTER TABLE mounts DROP CONSTRAINT mounted",
                "INSERT INTO mounts VALUES (0)",
                ADDITION);
    }
}
