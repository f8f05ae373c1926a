package dev.tidemark.gateway.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.commit.change.ReceivedResult;
import dev.tidemark.commit.change.RequestLimits;
import dev.tidemark.commit.protocol.LockRequest;
import dev.tidemark.core.Cancellation;
import dev.tidemark.core.SqlError;
import dev.tidemark.gateway.view.SimulatedMaintainer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * The simulation of {@link CommitSimulationTest} with materialized views and queue claims. The clients of a gateway share its caches,
 * and the real maintainers of two gateways compete, at a pace that differs between seeds.
 */
class ViewSimulationTest {
    private static final int GATEWAY_COUNT = 2;
    private static final int CLIENT_COUNT = 6;
    private static final int FAULTY_TRANSACTION_COUNT = 24;
    private static final int HEALED_TRANSACTION_COUNT = 8;
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(120);
    private static final ViewOperations OPERATIONS = new ViewOperations();

    @Test
    void viewsAreExactInReadsAndGuards() {
        List<SimulatedCluster> clusters = SimulationSeeds.runSeeds(60, ViewSimulationTest::runSimulation);

        if (!SimulationSeeds.isReplay()) {
            Map<String, ToLongFunction<SimulatedCluster>> paths = Map.of(
                    "reads of hidden tables", cluster -> cluster.getStore().getHiddenTableReadCount(),
                    "extensions of a window of changes",
                            cluster -> cluster.getStore().getHistoryReadCount(),
                    "refills of a queue head", SimulatedCluster::getRefillCount,
                    "folds", cluster -> (long) cluster.getMetrics().folds().count());
            paths.forEach((name, counter) -> assertThat(
                            clusters.stream().mapToLong(counter).sum())
                    .as(name)
                    .isGreaterThan(clusters.size()));
        }
    }

    @Test
    void seedDeterminesTheSchedule() {
        for (long seed = 0; seed < 3; seed++) {
            assertThat(runSimulation(seed).getState().lastTimestamp())
                    .isEqualTo(runSimulation(seed).getState().lastTimestamp());
        }
    }

    private static SimulatedCluster runSimulation(long seed) {
        return simulate(new SimulatedPlatform(seed));
    }

    private static SimulatedCluster simulate(SimulatedPlatform platform) {
        SplittableRandom random = platform.getRandom();
        SimulatedCluster cluster =
                SimulatedCluster.createWithRandomShards(platform, platform.drawChance(0.7) ? 1 << 20 : 16_000);
        RequestLimits limits = platform.drawChance(0.6)
                ? RequestLimits.DEFAULT
                : new RequestLimits(random.nextInt(4, 48), 1 << 20, random.nextInt(16, 256));
        SimulatedHistory history = new SimulatedHistory();
        List<SimulatedGateway> gateways = Stream.generate(
                        () -> new SimulatedGateway(platform, cluster, limits, new HashMap<>()))
                .limit(GATEWAY_COUNT)
                .toList();
        // The first gateway has all clients but one, so its caches are busy.
        List<SimulatedClient> clients = IntStream.range(0, CLIENT_COUNT)
                .mapToObj(index -> new SimulatedClient(
                        "client" + index, platform, cluster, gateways.get(index == 0 ? 1 : 0), history, OPERATIONS))
                .toList();
        SimulatedClient administrator =
                new SimulatedClient("administrator", platform, cluster, gateways.getLast(), history, OPERATIONS);
        platform.runInBackground(() -> {
            LedgerModel.SCHEMA.forEach(administrator::executeDdl);
            ViewOperations.listInitialWrites().forEach(administrator::runWrite);
            ViewOperations.listViewStatements().forEach(administrator::executeDdl);
            clients.forEach(SimulatedClient::connect);
        });
        platform.runUntilIdle(TIMEOUT_NANOS);

        cluster.setFaultProbability(random.nextInt(3) * 0.01);
        runClients(platform, gateways, clients, client -> {
            for (int index = 0; index < FAULTY_TRANSACTION_COUNT; index++) {
                runTransaction(platform, client, true);
            }
        });

        cluster.setFaultProbability(0);
        runClients(platform, gateways, clients, client -> {
            for (int index = 0; index < HEALED_TRANSACTION_COUNT; index++) {
                assertThat(runTransaction(platform, client, false))
                        .as("error after healing")
                        .isIn(null, ReceivedResult.CONFLICT, LockRequest.DEADLOCK);
            }
        });

        CommitSimulationTest.verifyFinalState(cluster, history);
        return cluster;
    }

    private static SqlError runTransaction(SimulatedPlatform platform, SimulatedClient client, boolean mayCancel) {
        SplittableRandom random = platform.getRandom();
        return switch (random.nextInt(10)) {
            case 0, 1, 2 -> client.runQuery(OPERATIONS.drawQuery(random));
            case 3, 4, 5 -> client.runWrite(OPERATIONS.drawReadDependentWrite(random));
            case 6 -> client.runWrite(ViewOperations.createQueueClaim(random.nextInt(3)));
            case 7 -> client.runInteractiveTransaction();
            default -> client.runTransaction(mayCancel);
        };
    }

    /** Runs {@code script} on every client, and the maintainers for as long. */
    private static void runClients(
            SimulatedPlatform platform,
            List<SimulatedGateway> gateways,
            List<SimulatedClient> clients,
            Consumer<SimulatedClient> script) {
        SplittableRandom random = platform.getRandom();
        AtomicInteger runningCount = new AtomicInteger(clients.size());
        clients.forEach(client -> platform.runInBackground(() -> {
            script.accept(client);
            runningCount.decrementAndGet();
        }));
        long maxPauseNanos = TimeUnit.MILLISECONDS.toNanos(random.nextBoolean() ? 4 : 40);
        gateways.forEach(gateway -> platform.runInBackground(() -> {
            SimulatedMaintainer maintainer = new SimulatedMaintainer(gateway.createCoordinator());
            while (runningCount.get() > 0) {
                maintainer.advanceAnyCopy(random);
                platform.sleep(random.nextLong(maxPauseNanos), new Cancellation());
            }
        }));
        platform.runUntilIdle(TIMEOUT_NANOS);
    }
}
