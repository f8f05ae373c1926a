package dev.tidemark.gateway.transaction;

import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.LongStream;

/** Runs a simulation for the seed {@code -Dsimulation.seed}, or else for the first {@code -Dsimulation.seeds} seeds. */
final class SimulationSeeds {
    private static final String SEED_PROPERTY = "simulation.seed";

    private SimulationSeeds() {}

    /** Returns whether only one seed is replayed, which cannot be expected to exercise every path. */
    static boolean isReplay() {
        return Long.getLong(SEED_PROPERTY) != null;
    }

    /** Runs the seeds in parallel, and returns their results. */
    static <T> List<T> runSeeds(long defaultSeedCount, LongFunction<T> simulation) {
        LongStream seeds = isReplay()
                ? LongStream.of(Long.getLong(SEED_PROPERTY))
                : LongStream.range(0, Long.getLong("simulation.seeds", defaultSeedCount));
        return seeds.parallel().mapToObj(seed -> runSeed(seed, simulation)).toList();
    }

    /** Names {@code seed} in a failure of {@code simulation}. */
    static <T> T runSeed(long seed, LongFunction<T> simulation) {
        try {
            return simulation.apply(seed);
        } catch (RuntimeException | AssertionError e) {
            throw new AssertionError("failed with -D" + SEED_PROPERTY + "=" + seed, e);
        }
    }
}
