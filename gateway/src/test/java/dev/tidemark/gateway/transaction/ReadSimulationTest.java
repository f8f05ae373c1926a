package dev.tidemark.gateway.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.commit.change.RequestLimits;
import dev.tidemark.core.Cancellation;
import dev.tidemark.gateway.transaction.LedgerModel.Operation;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Runs single queries beside writers, DDL and faults, on workers that lag as far as each request permits. Each result must equal
 * the serial replay at the timestamp that its query reports, and that must include every acknowledged commit.
 */
class ReadSimulationTest {
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(60);
    private static final int WRITER_COUNT = 2;
    private static final int READER_COUNT = 3;
    private static final int TRANSACTION_COUNT = 20;
    private static final int ACCOUNT_COUNT = 8;

    @Test
    void speculativeAndLaggingReadsEqualReadsAtTheirTimestamp() {
        IntSummaryStatistics laggingReadCounts =
                SimulationSeeds.runSeeds(
                                200,
                                seed -> simulate(new SimulatedPlatform(seed)).getLaggingReadCount())
                        .stream()
                        .mapToInt(Integer::intValue)
                        .summaryStatistics();
        assertThat(laggingReadCounts.getAverage()).isGreaterThan(20);
    }

    @Test
    void readIsRepeatedOnlyIfItsKeyHasChanged() {
        SimulatedPlatform platform = new SimulatedPlatform(1);
        SimulatedCluster cluster = new SimulatedCluster(platform, 1 << 20);
        SimulatedHistory history = new SimulatedHistory();
        SimulatedClient writer = new SimulatedClient("writer", platform, cluster, RequestLimits.DEFAULT, history);
        SimulatedClient reader = new SimulatedClient("reader", platform, cluster, RequestLimits.DEFAULT, history);
        platform.runInBackground(() -> {
            LedgerModel.SCHEMA.forEach(writer::executeDdl);
            reader.connect();
            countWorkerCalls(cluster, reader, 1);

            writer.runWrite(
                    new Operation("INSERT INTO accounts VALUES (2, 0, 0, NULL)", List.of(), false, _ -> List.of()));
            assertThat(countWorkerCalls(cluster, reader, 1)).isEqualTo(1);
            writer.runWrite(
                    new Operation("INSERT INTO accounts VALUES (1, 0, 0, NULL)", List.of(), false, _ -> List.of()));
            assertThat(countWorkerCalls(cluster, reader, 1)).isEqualTo(2);
            assertThat(countWorkerCalls(cluster, reader, 1)).isEqualTo(1);
        });
        platform.runUntilIdle(TIMEOUT_NANOS);
    }

    private static int countWorkerCalls(SimulatedCluster cluster, SimulatedClient reader, long accountId) {
        int startCount = cluster.getReadCount();
        reader.runQuery(LedgerModel.createAccountQuery(accountId), null);
        return cluster.getReadCount() - startCount;
    }

    /** Leaves out the queries that divide, because they can fail. */
    private static Operation drawQuery(SplittableRandom random) {
        Operation query = LedgerModel.drawQuery(random, random.nextBoolean());
        return random.nextBoolean() || query.sql().contains("/")
                ? LedgerModel.createAccountQuery(random.nextInt(ACCOUNT_COUNT))
                : query;
    }

    private static SimulatedCluster simulate(SimulatedPlatform platform) {
        SplittableRandom random = platform.getRandom();
        SimulatedCluster cluster = new SimulatedCluster(platform, 1 << 20);
        RequestLimits limits = random.nextBoolean()
                ? RequestLimits.DEFAULT
                : new RequestLimits(random.nextInt(2, 24), 1 << 20, random.nextInt(16, 256));
        SimulatedHistory history = new SimulatedHistory();
        List<SimulatedClient> clients = IntStream.range(0, WRITER_COUNT + READER_COUNT)
                .mapToObj(index -> new SimulatedClient("client" + index, platform, cluster, limits, history))
                .toList();
        SimulatedClient administrator = new SimulatedClient("administrator", platform, cluster, limits, history);
        platform.runInBackground(() -> {
            LedgerModel.SCHEMA.forEach(administrator::executeDdl);
            clients.forEach(SimulatedClient::connect);
        });
        platform.runUntilIdle(TIMEOUT_NANOS);

        cluster.setFaultProbability(random.nextInt(3) * 0.01);
        AtomicInteger runningWriterCount = new AtomicInteger(WRITER_COUNT);
        clients.subList(0, WRITER_COUNT)
                .forEach(writer -> platform.runInBackground(() -> {
                    IntStream.range(0, TRANSACTION_COUNT).forEach(_ -> writer.runTransaction(false));
                    runningWriterCount.decrementAndGet();
                }));
        clients.subList(WRITER_COUNT, clients.size())
                .forEach(reader -> platform.runInBackground(() -> {
                    while (runningWriterCount.get() > 0) {
                        reader.runQuery(drawQuery(random));
                        platform.sleep(platform.drawDelayNanos(4_000_000), new Cancellation());
                    }
                }));
        platform.runInBackground(() -> {
            platform.sleep(random.nextLong(100_000_000), new Cancellation());
            administrator.executeDdl("CREATE TABLE unrelated (id int)");
        });
        platform.runUntilIdle(TIMEOUT_NANOS);
        history.verify();
        return cluster;
    }
}
