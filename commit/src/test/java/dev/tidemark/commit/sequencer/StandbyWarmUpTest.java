package dev.tidemark.commit.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.commit.protocol.CommitRequest;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import org.junit.jupiter.api.Test;

class StandbyWarmUpTest {
    @Test
    void aSampleThatTheFollowerHasAppliedIsOrderedAndThenConflictsWithItself() {
        SequencerFixture log = new SequencerFixture();
        CommitRequest sample =
                log.draftInsert(1).withRead(SequencerFixture.selectKey(1)).buildRequest();
        log.submit(sample);
        SequencerMetrics metrics = SequencerMetrics.register(new SimpleMeterRegistry());

        new SampleReplay(sample, log.getState(), 1, metrics).orderCopies();

        // The sample, and all its 40 copies but the one that conflicts.
        assertThat(metrics.transactions().count()).isEqualTo(40);
        assertThat(metrics.mismatches().count()).isEqualTo(1);
    }
}
