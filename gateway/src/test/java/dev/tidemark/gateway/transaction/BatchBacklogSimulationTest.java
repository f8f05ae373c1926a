package dev.tidemark.gateway.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.commit.change.RequestLimits;
import dev.tidemark.gateway.statement.CommitReport;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Counts the work of a backlog of staged upserts, all of which have one key in common. It must not grow with the length of the backlog. */
class BatchBacklogSimulationTest {
    private static final RequestLimits LIMITS = new RequestLimits(8, 1 << 20, 64 << 10);
    private static final String UPSERT = """
            INSERT INTO events SELECT CASE WHEN k = 1 THEN 0 ELSE 1000 * k + %d END, 1 FROM generate_series(1, 30) k
            ON CONFLICT (id) DO UPDATE SET total = events.total + 1""";

    /** With one gateway for each batch no queue limits them, and only the order of their reservations does. */
    @ParameterizedTest
    @CsvSource({"1, 60, 5", "3, 60, 5", "60, 60, 5", "3, 60, 100"})
    void attemptsOfEachBatchAreBounded(int gatewayCount, int batchCount, int workerDelayMillis) {
        for (int seed = 0; seed < 2; seed++) {
            List<CommitReport.Statistics> work = runBacklog(seed, gatewayCount, batchCount, workerDelayMillis);

            assertThat(work.stream()
                            .mapToInt(CommitReport.Statistics::attemptCount)
                            .sum())
                    .as("attempts of %d batches with seed %d", batchCount, seed)
                    .isLessThanOrEqualTo(4 * batchCount);
        }
    }

    private static List<CommitReport.Statistics> runBacklog(
            long seed, int gatewayCount, int batchCount, int workerDelayMillis) {
        SimulatedPlatform platform = new SimulatedPlatform(seed);
        SimulatedCluster cluster = new SimulatedCluster(platform, 16 << 20);
        List<SimulatedGateway> gateways = IntStream.range(0, gatewayCount)
                .mapToObj(_ -> new SimulatedGateway(platform, cluster, LIMITS, new HashMap<>()))
                .toList();
        List<SimulatedClient> clients = IntStream.range(0, batchCount)
                .mapToObj(index -> new SimulatedClient(
                        "batch" + index,
                        platform,
                        cluster,
                        gateways.get(index % gatewayCount),
                        new SimulatedHistory(),
                        OperationSource.TABLES))
                .toList();
        List<CommitReport.Statistics> work = new ArrayList<>();
        platform.runInBackground(() -> {
            clients.getFirst().executeDdl("CREATE TABLE events (id bigint PRIMARY KEY, total int)");
            clients.getFirst().raiseVersion();
            clients.forEach(SimulatedClient::connect);
            cluster.setWorkerDelayNanos(TimeUnit.MILLISECONDS.toNanos(workerDelayMillis));
            IntStream.range(0, batchCount)
                    .forEach(index -> platform.runInBackground(() -> {
                        CommitReport report = clients.get(index).executeWrite(UPSERT.formatted(index));
                        assertThat(report.error()).isNull();
                        work.add(report.statistics());
                    }));
        });
        platform.runUntilIdle(TimeUnit.MINUTES.toNanos(10));
        platform.runInBackground(() -> assertThat(clients.getFirst()
                        .executeWrite("DELETE FROM events WHERE id = 0 AND total = " + batchCount)
                        .results()
                        .getFirst()
                        .rowCount())
                .isOne());
        platform.runUntilIdle(TimeUnit.MINUTES.toNanos(1));
        return work;
    }
}
