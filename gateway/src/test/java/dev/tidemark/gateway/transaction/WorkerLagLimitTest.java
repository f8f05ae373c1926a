package dev.tidemark.gateway.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.commit.format.Topology;
import dev.tidemark.core.Cancellation;
import dev.tidemark.gateway.admission.WorkerLagLimit;
import dev.tidemark.gateway.cluster.ClusterSnapshot;
import dev.tidemark.transport.NodeAddress;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A client appends up to 100 entries per second for a minute of simulated time. Two partitions have two workers each. */
class WorkerLagLimitTest {
    private static final int DURATION_SECONDS = 60;
    private static final int DOWN = -1;

    private final SimulatedPlatform platform = new SimulatedPlatform(1);
    private long lastTimestamp;

    /** {@code rates} are the entries that each worker applies per second, or -1 for one that is down. */
    @ParameterizedTest
    @CsvSource({
        "200 200 200 200, 6000, 6000",
        "200 0 -1 200, 6000, 6000",
        "200 200 -1 -1, 6000, 6000",
        "200 200 20 10, 1150, 1300",
        "200 200 -1 50, 2850, 3100",
        "200 200 0 0, 50, 90"
    })
    void writesFollowTheFastestReplicaOfEachPartition(String rates, int minWriteCount, int maxWriteCount) {
        int[] entriesPerSecond =
                Arrays.stream(rates.split(" ")).mapToInt(Integer::parseInt).toArray();
        double[] frontiers = new double[entriesPerSecond.length];
        Topology topology = new Topology(1, createWorkers(), List.of(List.of(0, 1), List.of(2, 3)));
        WorkerLagLimit limit = new WorkerLagLimit(
                platform,
                () -> new ClusterSnapshot(lastTimestamp, null, topology, null),
                worker -> entriesPerSecond[worker.id()] == DOWN
                        ? CompletableFuture.failedFuture(new IllegalStateException("connection refused"))
                        : CompletableFuture.completedFuture((long) frontiers[worker.id()]));
        repeatEvery10Millis(() -> Arrays.setAll(
                frontiers, index -> Math.min(lastTimestamp, frontiers[index] + entriesPerSecond[index] / 100.0)));
        repeatEvery10Millis(() -> {
            if (limit.findDelay() instanceof CompletableFuture<?> delay) {
                platform.awaitCompletion(delay, new Cancellation());
            }
            lastTimestamp++;
        });

        platform.runUntilIdle(TimeUnit.MINUTES.toNanos(2));

        assertThat(lastTimestamp).as("writes").isBetween((long) minWriteCount, (long) maxWriteCount);
    }

    private void repeatEvery10Millis(Runnable step) {
        platform.runInBackground(() -> {
            while (platform.getNanos() < TimeUnit.SECONDS.toNanos(DURATION_SECONDS)) {
                step.run();
                platform.sleep(TimeUnit.MILLISECONDS.toNanos(10), new Cancellation());
            }
        });
    }

    private static Map<Integer, Topology.Node> createWorkers() {
        return IntStream.range(0, 4)
                .boxed()
                .collect(Collectors.toMap(
                        id -> id,
                        id -> new Topology.Node(id, new NodeAddress("worker", id + 1), Set.of(Topology.Role.WORKER))));
    }
}
