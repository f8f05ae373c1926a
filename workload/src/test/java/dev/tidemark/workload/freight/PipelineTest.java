package dev.tidemark.workload.freight;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.workload.load.Violations;
import java.util.BitSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PipelineTest {
    @Test
    void makesEachUpdateOfSplitPipelineItsOwnTransaction() {
        assertThat(new Pipeline(RequestKind.PIPELINE_SPLIT, 11, -1).getTransactionEnds())
                .containsExactly(2, 3, 4, 5, 7, 8, 9, 10, 11);
        assertThat(new Pipeline(RequestKind.PIPELINE_ATOMIC, 11, -1).getTransactionEnds())
                .containsExactly(11);
    }

    @ParameterizedTest
    @CsvSource({
        "PIPELINE_SPLIT,-1,20",
        "PIPELINE_SPLIT,1,0",
        "PIPELINE_SPLIT,5,5",
        "PIPELINE_SPLIT,11,10",
        "PIPELINE_ATOMIC,11,0",
        "PIPELINE_BLIND,19,0"
    })
    void commitsThroughLastUpdateBeforeFailure(RequestKind kind, int failureIndex, int expectedCount) {
        assertThat(new Pipeline(kind, 20, failureIndex).getExpectedCommitCount())
                .isEqualTo(expectedCount);
    }

    @Test
    void detectsLeakedAndLostStatements() {
        Violations violations = new Violations();
        TableTracker tracker = new TableTracker(
                Dataset.createScaled(0.001, null, 1, true),
                new GeneratorShare(0, 1),
                new TableTracker.Totals(0, 0, 0, 0, 0, 0, 99));
        tracker.recordCommittedOrder(100);
        tracker.recordCommittedOrder(101);
        tracker.checkOrders(BitSet.valueOf(new long[] {0b101}), violations);
        assertThat(violations.getMessages())
                .satisfiesExactly(
                        message -> assertThat(message).startsWith("pipeline_leak: order 102"),
                        message -> assertThat(message).startsWith("pipeline_loss: order 101"));
    }
}
