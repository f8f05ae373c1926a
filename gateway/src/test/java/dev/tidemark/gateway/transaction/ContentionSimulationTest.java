package dev.tidemark.gateway.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.commit.change.RequestLimits;
import dev.tidemark.core.Cancellation;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Statements that the sequencer cannot fold, beside writers of what they read, in simulated time. Each must commit, and
 * {@link ReservationInvariant} bounds every wait. The sequencer never folds a call of {@code format}.
 */
class ContentionSimulationTest {
    private static final String COPY_NEWEST_ROW =
            "INSERT INTO audit SELECT 0, length(format('%s', id)) FROM (SELECT id FROM holds ORDER BY id DESC LIMIT 1) AS newest";
    private static final String COPY_TOTAL =
            "INSERT INTO audit SELECT 0, length(format('%s', sum(balance))) FROM accounts";
    private static final String COPY_ACCOUNTS =
            "INSERT INTO audit SELECT 0, length(format('%s', balance)) FROM accounts WHERE id IN (1, ";
    private static final String INCREMENT = "UPDATE accounts SET balance = balance + 1 WHERE id = ";

    private static final int ACCOUNT_COUNT = 10;

    private SimulatedPlatform platform;
    private SimulatedCluster cluster;
    private int clientCount;

    @ParameterizedTest
    @ValueSource(strings = {COPY_TOTAL, COPY_NEWEST_ROW})
    void manyWritesThatReadOneChangingRangeShareTheirReservations(String sql) {
        createCluster(1, 5);
        AtomicInteger runningCount = new AtomicInteger(100);
        AtomicInteger holdId = new AtomicInteger(100);
        for (int index = 0; index < 4; index++) {
            startClient(RequestLimits.DEFAULT, client -> {
                while (runningCount.get() > 0) {
                    commitWrite(
                            client,
                            sql.equals(COPY_TOTAL)
                                    ? INCREMENT + 1
                                    : "INSERT INTO holds VALUES (" + holdId.incrementAndGet() + ", 0)");
                }
            });
        }
        IntStream.range(0, runningCount.get())
                .forEach(_ -> startClient(RequestLimits.DEFAULT, client -> {
                    commitWrite(client, sql);
                    runningCount.decrementAndGet();
                }));

        platform.runUntilIdle(TimeUnit.SECONDS.toNanos(3));
    }

    /** Each reader has conflicts of its own and also reserves account 1, so that is always reserved. Large writes and DDL join in on half of the seeds. */
    @ParameterizedTest
    @ValueSource(longs = {2, 3, 5, 8})
    void everyKindOfStatementCommitsBesideOverlappingReservations(long seed) {
        createCluster(seed, 10 * seed);
        long endNanos = platform.getNanos() + TimeUnit.SECONDS.toNanos(5);
        repeatWrite(RequestLimits.DEFAULT, INCREMENT + 1, endNanos);
        for (int id = 2; id <= ACCOUNT_COUNT; id++) {
            repeatWrite(RequestLimits.DEFAULT, COPY_ACCOUNTS + id + ")", endNanos);
            repeatWrite(RequestLimits.DEFAULT, INCREMENT + id, endNanos);
            repeatWrite(RequestLimits.DEFAULT, INCREMENT + id, endNanos);
        }
        if (seed % 2 == 0) {
            RequestLimits smallLimits = new RequestLimits(8, 1 << 20, 256);
            repeatWrite(
                    smallLimits, "UPDATE holds SET account_id = (SELECT balance FROM accounts WHERE id = 1)", endNanos);
            repeatWrite(smallLimits, "UPDATE holds SET account_id = account_id + 1", endNanos);
            startClient(RequestLimits.DEFAULT, client -> {
                for (int index = 0; platform.getNanos() < endNanos; index++) {
                    client.executeDdl("CREATE TABLE unrelated" + index + " (id int)");
                    platform.sleep(TimeUnit.MILLISECONDS.toNanos(50), new Cancellation());
                }
            });
        }

        platform.runUntilIdle(TimeUnit.SECONDS.toNanos(30));
        assertThat(cluster.getMetrics().deferrals().count()).isPositive();
    }

    private void createCluster(long seed, long workerDelayMillis) {
        platform = new SimulatedPlatform(seed);
        cluster = SimulatedCluster.createWithRandomShards(platform, 1 << 20);
        startClient(RequestLimits.DEFAULT, client -> {
            LedgerModel.SCHEMA.forEach(client::executeDdl);
            commitWrite(
                    client, "INSERT INTO accounts SELECT n, 0, 0 FROM generate_series(1, " + ACCOUNT_COUNT + ") AS n");
            commitWrite(client, "INSERT INTO holds SELECT n, 0 FROM generate_series(1, 40) AS n");
        });
        platform.runUntilIdle(TimeUnit.SECONDS.toNanos(10));
        cluster.setWorkerDelayNanos(TimeUnit.MILLISECONDS.toNanos(workerDelayMillis));
    }

    private void repeatWrite(RequestLimits limits, String sql, long endNanos) {
        startClient(limits, client -> {
            while (platform.getNanos() < endNanos) {
                commitWrite(client, sql);
                platform.sleep(platform.drawDelayNanos(TimeUnit.MILLISECONDS.toNanos(2)), new Cancellation());
            }
        });
    }

    private void startClient(RequestLimits limits, Consumer<SimulatedClient> task) {
        SimulatedClient client =
                new SimulatedClient("client" + clientCount++, platform, cluster, limits, new SimulatedHistory());
        platform.runInBackground(() -> {
            client.connect();
            task.accept(client);
        });
    }

    private static void commitWrite(SimulatedClient client, String sql) {
        assertThat(client.executeWrite(sql).error()).as(sql).isNull();
    }
}
