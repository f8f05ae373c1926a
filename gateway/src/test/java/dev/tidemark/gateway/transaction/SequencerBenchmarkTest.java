package dev.tidemark.gateway.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.commit.format.LogFormat;
import dev.tidemark.commit.format.PartitionRecord;
import dev.tidemark.commit.sequencer.Sequencer;
import dev.tidemark.commit.sequencer.SequencerMetrics;
import dev.tidemark.commit.sequencer.SequencerOptions;
import dev.tidemark.commit.sequencer.ShardRunner;
import dev.tidemark.commit.sequencer.ShardThreads;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SequencerBenchmarkTest {
    private static final long TAIL_BYTES = 64 << 20;
    private static final RequestRecorder RECORDER = new RequestRecorder(FreightMix.computeRates(2.4), 30, 15);

    @Test
    void freightMixIsFoldedWithoutMismatches() throws InterruptedException {
        SequencerMetrics metrics = replayRequests(new SequencerOptions(TAIL_BYTES, 1), ShardRunner.INLINE, 1_000)
                .metrics();

        assertThat(metrics.transactions().count()).isGreaterThan(30 * 120);
        assertThat(metrics.folds().count()).isGreaterThan(30 * 12);
        assertThat(metrics.mismatches().count()).isZero();
    }

    @Test
    void expiryIsRecordedAndReplayed() throws InterruptedException {
        RequestRecorder recorder = new RequestRecorder(Map.of(FreightMix.Kind.EXPIRY, 200L), 5, 1);
        SequencerBenchmark.Replay replay = SequencerBenchmark.replayRequests(
                recorder,
                new SequencerOptions(TAIL_BYTES, 1),
                ShardRunner.INLINE,
                new SequencerBenchmark.Arrivals(1_000, false),
                _ -> {});

        assertThat(replay.metrics().chunks().count()).isPositive();
        assertThat(replay.metrics().transactions().count()).isEqualTo(1);
    }

    /** The changes include the outcome rows, and so the results. A run that may take no steps ends after the first fold of a shard. */
    @ParameterizedTest
    @CsvSource({"2, 1000, true", "4, 1000, false", "7, 20, false", "3, 200, true"})
    void shardsOnRealThreadsWriteTheChangesOfOneThread(int shardCount, int entryMicros, boolean endsRunsEarly)
            throws InterruptedException {
        SequencerOptions options =
                new SequencerOptions(TAIL_BYTES, shardCount, 1, endsRunsEarly ? 0 : Sequencer.FOLD_SLICE_STEPS);
        Log expected = replayRequests(new SequencerOptions(TAIL_BYTES, 1), ShardRunner.INLINE, entryMicros);
        try (ShardThreads threads = new ShardThreads(shardCount, new SimpleMeterRegistry())) {
            Log actual = replayRequests(options, threads, entryMicros);

            assertThat(actual.changes()).isEqualTo(expected.changes());
            assertThat(actual.metrics().shardedCommits().count()).isGreaterThan(30 * 60);
            assertThat(actual.metrics().shardRollbacks().count()).isGreaterThanOrEqualTo(endsRunsEarly ? 30 : 0);
        }
    }

    private record Log(List<String> changes, SequencerMetrics metrics) {}

    private static Log replayRequests(SequencerOptions options, ShardRunner runner, int entryMicros)
            throws InterruptedException {
        List<String> changes = new ArrayList<>();
        SequencerBenchmark.Replay replay = SequencerBenchmark.replayRequests(
                RECORDER,
                options,
                runner,
                new SequencerBenchmark.Arrivals(entryMicros, false),
                batch -> batch.assembleEntry().sections().stream()
                        .flatMap(section -> LogFormat.decodeSection(section.data()).stream())
                        .forEach(record -> describeChanges((PartitionRecord.Changes) record, changes)));
        changes.sort(null);
        return new Log(changes, replay.metrics());
    }

    private static void describeChanges(PartitionRecord.Changes record, List<String> descriptions) {
        record.changes()
                .forEach(change -> descriptions.add(record.timestamp() + " " + record.tableId() + " " + change));
    }
}
