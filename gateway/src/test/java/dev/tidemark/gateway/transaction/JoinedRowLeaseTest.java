package dev.tidemark.gateway.transaction;

import static dev.tidemark.core.ExpectedFailure.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.commit.change.RequestLimits;
import dev.tidemark.core.Cancellation;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.SqlState;
import dev.tidemark.gateway.statement.CommitReport;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A sweep stores a joined value that others keep updating, and each of its catch-ups outlasts a reservation, in simulated time. */
class JoinedRowLeaseTest {
    private static final RequestLimits LIMITS = new RequestLimits(8, 1 << 20, 256);
    private static final String INCREMENT = "UPDATE accounts SET balance = balance + 1 WHERE id = ";

    private final CompletableFuture<CommitReport> sweep = new CompletableFuture<>();
    private SimulatedPlatform platform;
    private SimulatedCluster cluster;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void sweepStoresTheValueAtItsCommitAndDelaysNoWriterOfAnotherRow(long seed) {
        createCluster(seed);
        List<Long> incrementTimestamps = new ArrayList<>();
        startIncrements(report -> incrementTimestamps.add(getCommitTimestamp(report)));
        startWriter(
                "unrelated",
                INCREMENT + 2,
                report -> assertThat(report.statistics().attemptCount()).isOne());

        runClient(
                "sweeper",
                client -> sweep.complete(client.executeWrite(
                        "UPDATE audit SET balance = accounts.balance FROM accounts WHERE accounts.id = audit.branch")));

        assertThat(sweep.join().error()).isNull();
        long expectedBalance = incrementTimestamps.stream()
                .filter(timestamp -> timestamp < getCommitTimestamp(sweep.join()))
                .count();
        runClient(
                "checker",
                client -> assertThat(client.executeWrite("DELETE FROM audit WHERE balance = " + expectedBalance)
                                .results()
                                .getFirst()
                                .rowCount())
                        .isEqualTo(40));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "DELETE FROM audit USING accounts WHERE accounts.id = audit.branch AND abs(audit.balance - accounts.balance) = -1",
                "UPDATE audit SET balance = (SELECT sum(balance) FROM accounts)"
            })
    void sweepThatJoinsAllRowsAgainCommits(String sql) {
        createCluster(3);
        startIncrements(_ -> {});

        runClient("sweeper", client -> sweep.complete(client.executeWrite(sql)));

        assertThat(sweep.join().error()).isNull();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "UPDATE accounts a SET balance = p.balance FROM accounts p WHERE p.id = a.branch",
                "UPDATE accounts SET balance = (SELECT balance FROM accounts WHERE id = 1)"
            })
    void selfJoinLeasesOnlyTheJoinedRow(String sql) {
        createCluster(3);
        runClient(
                "children",
                client ->
                        client.executeWrite("INSERT INTO accounts SELECT n, 1, 0 FROM generate_series(3, 2000) AS n"));
        startIncrements(_ -> {});
        // No reservation outlasts the delay of these workers, so the updates of children stop at the lease.
        AtomicInteger childId = new AtomicInteger(2);
        for (int index = 0; index < 4; index++) {
            startWriter(
                    "child" + index,
                    () -> INCREMENT + (cluster.getLeasedKeys().isEmpty() ? childId.incrementAndGet() : -1),
                    _ -> {});
        }

        runClient("sweeper", client -> sweep.complete(client.executeWrite(sql)));

        assertThat(sweep.join().error()).isNull();
        assertThat(cluster.getLeasedKeys()).containsExactly(KeyCodec.encode(1L));
    }

    /** Thresholds let each catch-up skip the matches, but one read of the slow workers outlasts a reservation. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            3 | 1  | DELETE FROM audit USING accounts WHERE accounts.id = audit.branch AND least(audit.balance, accounts.balance) = -1
            1 | 40 | DELETE FROM audit USING accounts WHERE accounts.id = audit.branch AND audit.balance < accounts.balance
            6 | 40 | UPDATE audit SET balance = 0 WHERE balance < (SELECT balance FROM accounts WHERE id = 1)
            """)
    void sweepWithAThresholdTakesALeaseAsALastResort(long seed, long expectedRowCount, String sql) {
        createCluster(seed);
        startIncrements(_ -> {});

        runClient("sweeper", client -> sweep.complete(client.executeWrite(sql)));

        assertThat(sweep.join().error()).isNull();
        assertThat(sweep.join().results().getFirst().rowCount()).isEqualTo(expectedRowCount);
        assertThat(sweep.join().statistics().attemptCount()).isGreaterThan(6);
        assertThat(cluster.getLeasedKeys()).containsExactly(KeyCodec.encode(1L));
    }

    /** The check of the foreign key reads counts of keys from the joined table, which are not rows of it. */
    @Test
    void sweepThatReferencesTheJoinedTableCommitsBesideItsDeletions() {
        createCluster(3);
        runClient("loader2", client -> {
            client.executeDdl(
                    "CREATE TABLE quotes (account_id int REFERENCES accounts ON DELETE CASCADE, total bigint)");
            client.executeWrite("INSERT INTO accounts SELECT n, 1, 0 FROM generate_series(3, 400) AS n");
        });
        startIncrements(_ -> {});
        AtomicInteger deletedId = new AtomicInteger(2);
        startWriter(
                "deleter",
                () -> "DELETE FROM accounts WHERE id = "
                        + (cluster.getLeasedKeys().isEmpty() ? deletedId.incrementAndGet() : -1),
                _ -> {});

        runClient(
                "sweeper",
                client -> sweep.complete(
                        client.executeWrite(
                                "INSERT INTO quotes SELECT id, (SELECT sum(balance) FROM accounts WHERE balance > 0) FROM accounts")));

        assertThat(sweep.join().error()).isNull();
        assertThat(cluster.getLeasedKeys()).containsExactly(KeyCodec.encode(1L));
    }

    @Test
    void sweepOfAnAggregateThatInsertsChangeTakesNoLease() {
        createCluster(3);
        startIncrements(report -> assertThat(report.statistics().attemptCount()).isOne());
        for (int index = 0; index < 16; index++) {
            startWriter("inserter" + index, "INSERT INTO accounts VALUES (3 + 1e15 * random(), 0, 1, NULL)", _ -> {});
        }

        runClient(
                "sweeper",
                client -> sweep.complete(
                        client.executeWrite("UPDATE audit SET balance = (SELECT sum(balance) FROM accounts)")));

        assertThat(sweep.join().error().state()).isEqualTo(SqlState.SERIALIZATION_FAILURE);
    }

    @Test
    void sweepOfAnAggregateCommitsBesideUpdatesOfUnreadColumns() throws Exception {
        createCluster(3);
        runClient(
                "children",
                client ->
                        client.executeWrite("INSERT INTO accounts SELECT n, 1, 0 FROM generate_series(3, 2000) AS n"));
        startIncrements(_ -> {});
        AtomicInteger changedId = new AtomicInteger(2);
        for (int index = 0; index < 4; index++) {
            startWriter(
                    "child" + index,
                    () -> "UPDATE accounts SET branch = 2 WHERE id = " + changedId.incrementAndGet(),
                    _ -> {});
        }

        runClient(
                "sweeper",
                client -> sweep.complete(
                        client.executeWrite("UPDATE audit SET balance = (SELECT sum(balance) FROM accounts)")));

        expectFailure("K58", () -> assertThat(sweep.join().error()).isNull());
    }

    private void startIncrements(Consumer<CommitReport> listener) {
        for (int index = 0; index < 16; index++) {
            startWriter("writer" + index, INCREMENT + 1, listener);
        }
    }

    private void createCluster(long seed) {
        platform = new SimulatedPlatform(seed);
        cluster = new SimulatedCluster(platform, 1 << 20);
        runClient("loader", client -> {
            LedgerModel.SCHEMA.forEach(client::executeDdl);
            client.executeWrite("INSERT INTO accounts VALUES (1, 0, 0, NULL), (2, 0, 0, NULL)");
            client.executeWrite("INSERT INTO audit SELECT 1, -n FROM generate_series(1, 40) AS n");
        });
        cluster.setWorkerDelayNanos(TimeUnit.MILLISECONDS.toNanos(300 + 100 * seed));
    }

    private static long getCommitTimestamp(CommitReport report) {
        return report.timestamps().getFirst();
    }

    private void startWriter(String name, String sql, Consumer<CommitReport> listener) {
        startWriter(name, () -> sql, listener);
    }

    private void startWriter(String name, Supplier<String> statements, Consumer<CommitReport> listener) {
        startClient(name, client -> {
            while (!sweep.isDone()) {
                platform.sleep(platform.getRandom().nextLong(TimeUnit.MILLISECONDS.toNanos(500)), new Cancellation());
                CommitReport report = client.executeWrite(statements.get());
                assertThat(report.error()).isNull();
                listener.accept(report);
            }
        });
    }

    private void startClient(String name, Consumer<SimulatedClient> task) {
        SimulatedClient client = new SimulatedClient(name, platform, cluster, LIMITS, new SimulatedHistory());
        platform.runInBackground(() -> {
            client.connect();
            task.accept(client);
        });
    }

    private void runClient(String name, Consumer<SimulatedClient> task) {
        startClient(name, task);
        platform.runUntilIdle(TimeUnit.MINUTES.toNanos(5));
    }
}
