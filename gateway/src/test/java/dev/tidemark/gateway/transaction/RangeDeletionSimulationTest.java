package dev.tidemark.gateway.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.commit.change.RequestLimits;
import dev.tidemark.gateway.statement.CommitReport;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * Deletes ranges while other clients move rows into and out of them, under a seeded schedule of faults. The store checks that each
 * committed range holds exactly the rows that its stage has counted and corrected.
 */
class RangeDeletionSimulationTest {
    private static final int CLIENT_COUNT = 4;
    private static final int STATEMENT_COUNT = 10;
    private static final int ID_COUNT = 60;
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(60);

    @Test
    void rowCountsAreThoseAtTheCommit() {
        assertThat(LongStream.range(0, 150)
                        .parallel()
                        .mapToInt(RangeDeletionSimulationTest::runSimulation)
                        .sum())
                .as("staged ranges")
                .isGreaterThan(150);
    }

    /** Returns the number of staged ranges. */
    private static int runSimulation(long seed) {
        SimulatedPlatform platform = new SimulatedPlatform(seed);
        SplittableRandom random = platform.getRandom();
        SimulatedCluster cluster = new SimulatedCluster(platform, random.nextBoolean() ? 1 << 20 : 8_000);
        RequestLimits limits = new RequestLimits(random.nextInt(2, 24), 1 << 20, random.nextInt(16, 256));
        List<SimulatedClient> clients = IntStream.range(0, CLIENT_COUNT)
                .mapToObj(index ->
                        new SimulatedClient("client" + index, platform, cluster, limits, new SimulatedHistory()))
                .toList();
        platform.runInBackground(() -> {
            LedgerModel.SCHEMA.forEach(clients.getFirst()::executeDdl);
            clients.forEach(SimulatedClient::connect);
            clients.getFirst().executeWrite(createInsertion(random));
        });
        platform.runUntilIdle(TIMEOUT_NANOS);

        cluster.setFaultProbability(random.nextInt(3) * 0.02);
        List<CommitReport> deletions = new ArrayList<>();
        clients.forEach(client -> platform.runInBackground(() -> IntStream.range(0, STATEMENT_COUNT)
                .forEach(_ -> {
                    String sql = drawStatement(random);
                    CommitReport report = client.executeWrite(sql);
                    if (sql.startsWith("DELETE") && report.error() == null) {
                        deletions.add(report);
                    }
                })));
        platform.runUntilIdle(TIMEOUT_NANOS);

        for (CommitReport report : deletions) {
            long timestamp = report.timestamps().getFirst();
            assertThat(report.results().getFirst().rowCount())
                    .as("row count with seed %s", seed)
                    .isEqualTo(countHolds(cluster, timestamp - 1) - countHolds(cluster, timestamp));
        }
        return cluster.getStore().getRangeCount();
    }

    private static String drawStatement(SplittableRandom random) {
        int id = random.nextInt(ID_COUNT);
        return switch (random.nextInt(10)) {
            case 0 ->
                "DELETE FROM holds WHERE account_id < " + random.nextInt(10)
                        + (random.nextBoolean() ? "" : " AND id NOT IN (1, 20)");
            case 1 -> "DELETE FROM holds WHERE id BETWEEN %d AND %d".formatted(id / 2, id / 2 + 30);
            case 2 -> "DELETE FROM holds WHERE " + (random.nextBoolean() ? "account_id = 3" : "id = " + id);
            case 3, 4 -> createInsertion(random);
            case 5 -> "INSERT INTO holds VALUES (%d, 0) ON CONFLICT DO NOTHING".formatted(ID_COUNT + id);
            default -> "UPDATE holds SET account_id = %d WHERE id = %d".formatted(random.nextInt(10), id);
        };
    }

    private static String createInsertion(SplittableRandom random) {
        return "INSERT INTO holds SELECT n, n * %d %% 10 FROM generate_series(0, %d) n ON CONFLICT DO NOTHING"
                .formatted(random.nextInt(1, 10), ID_COUNT);
    }

    private static int countHolds(SimulatedCluster cluster, long timestamp) {
        return CommitSimulationTest.listVisibleRows(cluster, "holds", timestamp).size();
    }
}
