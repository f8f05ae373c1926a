package dev.tidemark.gateway.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.commit.change.RequestLimits;
import java.util.HashMap;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.LongFunction;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;

/** The cluster of one seed of a simulation of locks. Its clients share one gateway, and half of the seeds have faults. */
abstract class LockSimulation {
    final SimulatedPlatform platform;
    final SplittableRandom random;
    final SimulatedCluster cluster;
    final boolean hasFaults;
    int clientCount;

    private final SimulatedGateway gateway;
    private final long phaseTimeoutNanos;

    LockSimulation(long seed, ToIntFunction<SplittableRandom> tailBytes, long phaseTimeoutNanos) {
        this.phaseTimeoutNanos = phaseTimeoutNanos;
        platform = new SimulatedPlatform(seed);
        random = platform.getRandom();
        cluster = SimulatedCluster.createWithRandomShards(platform, tailBytes.applyAsInt(random));
        gateway = new SimulatedGateway(platform, cluster, RequestLimits.DEFAULT, new HashMap<>());
        hasFaults = random.nextBoolean();
    }

    /** Runs the seeds, and asserts that each of {@code expectedEvents} occurs in some of them. */
    static <E> void runSeedsAndExpectEvents(
            long defaultSeedCount, LongFunction<Set<E>> simulation, E[] expectedEvents) {
        List<E> events = SimulationSeeds.runSeeds(defaultSeedCount, simulation).stream()
                .flatMap(Set::stream)
                .distinct()
                .toList();
        if (!SimulationSeeds.isReplay()) {
            assertThat(events).containsExactlyInAnyOrder(expectedEvents);
        }
    }

    final void runPhase(int actorCount, Runnable actor) {
        IntStream.range(0, actorCount).forEach(_ -> platform.runInBackground(actor));
        platform.runUntilIdle(phaseTimeoutNanos);
    }

    final void runPhaseWithFaults(int actorCount, Runnable actor) {
        cluster.setFaultProbability(hasFaults ? 0.04 : 0);
        runPhase(actorCount, actor);
        cluster.setFaultProbability(0);
    }

    final SimulatedClient connect() {
        SimulatedClient client = new SimulatedClient(
                "client" + clientCount++, platform, cluster, gateway, new SimulatedHistory(), OperationSource.TABLES);
        client.connect();
        return client;
    }
}
