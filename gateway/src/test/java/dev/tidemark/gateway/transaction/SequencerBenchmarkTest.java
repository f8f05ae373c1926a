package dev.tidemark.gateway.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.commit.sequencer.SequencerMetrics;
import org.junit.jupiter.api.Test;

class SequencerBenchmarkTest {
    @Test
    void freightMixIsFoldedWithoutMismatches() throws InterruptedException {
        SequencerMetrics metrics = SequencerBenchmark.replayRequests(
                        new RequestRecorder(FreightMix.computeRates(2.4), 30, 15))
                .metrics();

        assertThat(metrics.transactions().count()).isGreaterThan(30 * 120);
        assertThat(metrics.folds().count()).isGreaterThan(30 * 12);
        assertThat(metrics.mismatches().count()).isZero();
    }
}
