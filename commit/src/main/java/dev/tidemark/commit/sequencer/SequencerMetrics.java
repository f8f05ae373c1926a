package dev.tidemark.commit.sequencer;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;

/** Counts what the sequencer decides. */
public record SequencerMetrics(
        Counter transactions,
        Counter folds,
        Counter queuedFolds,
        Counter mismatches,
        Counter reservations,
        Counter deferrals,
        Counter chunks,
        Counter shardedCommits,
        Counter shardRollbacks) {
    public static SequencerMetrics register(MeterRegistry registry) {
        return new SequencerMetrics(
                registry.counter("tidemark.sequencer.transactions"),
                registry.counter("tidemark.sequencer.folds"),
                registry.counter("tidemark.sequencer.queued.folds"),
                registry.counter("tidemark.sequencer.mismatches"),
                registry.counter("tidemark.sequencer.reservations"),
                registry.counter("tidemark.sequencer.deferrals"),
                registry.counter("tidemark.sequencer.chunks"),
                registry.counter("tidemark.sequencer.sharded.commits"),
                registry.counter("tidemark.sequencer.shard.rollbacks"));
    }
}
