package dev.tidemark.gateway.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.commit.change.RequestLimits;
import dev.tidemark.core.Cancellation;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class StagePreparationTest {
    private static final RequestLimits LIMITS = new RequestLimits(512, 1 << 20, 8 << 10);

    private final SimulatedPlatform platform = new SimulatedPlatform(1);
    private final SimulatedCluster cluster = new SimulatedCluster(platform, 1 << 20);

    @Test
    void workersSortTheCorrectionsOfALargeStageBeforeItsCommit() {
        SimulatedClient sweeper = createClient("sweeper");
        SimulatedClient writer = createClient("writer");
        cluster.setShortPageProbability(0);
        platform.runInBackground(() -> {
            LedgerModel.SCHEMA.forEach(sweeper::executeDdl);
            sweeper.executeWrite("INSERT INTO holds SELECT n, 0 FROM generate_series(1, 5000) AS n");
            writer.connect();
        });
        platform.runUntilIdle(TimeUnit.MINUTES.toNanos(1));
        List<Integer> unsortedChunkCounts = new ArrayList<>();
        cluster.setCommitListener(request -> {
            if (request.stage() != null) {
                unsortedChunkCounts.add(cluster.getUnpreparedChunkCount()
                        + request.stage().finalChunks().size());
            }
        });
        cluster.setWorkerDelayNanos(TimeUnit.MILLISECONDS.toNanos(10));

        platform.runInBackground(() -> assertThat(sweeper.executeWrite("UPDATE holds SET account_id = account_id + 1")
                        .statistics()
                        .caughtUpUpdateCount())
                .isEqualTo(400));
        platform.runInBackground(() -> {
            platform.sleep(TimeUnit.MILLISECONDS.toNanos(20), new Cancellation());
            writer.executeWrite("UPDATE holds SET account_id = 7 WHERE id <= 200");
        });
        platform.runUntilIdle(TimeUnit.MINUTES.toNanos(1));

        assertThat(unsortedChunkCounts).containsExactly(0);
    }

    private SimulatedClient createClient(String name) {
        return new SimulatedClient(name, platform, cluster, LIMITS, new SimulatedHistory());
    }
}
