package dev.tidemark.commit.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.commit.change.ExecutablePlan;
import dev.tidemark.commit.protocol.CommitRequest;
import dev.tidemark.commit.protocol.Program;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.Row;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.expression.StatementContext;
import dev.tidemark.sql.parser.StatementParser;
import dev.tidemark.sql.statement.Action;
import dev.tidemark.sql.statement.Planner;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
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

    @Test
    void anUpdateByKeyIsFoldedAndCommittedAsAStage() {
        SequencerFixture log = new SequencerFixture();
        CommitRequest sample = createUpdateSample(log);
        SequencerMetrics metrics = SequencerMetrics.register(new SimpleMeterRegistry());
        assertThat(SampleReplay.isStageable(sample)).isTrue();
        assertThat(SampleReplay.isStageable(log.draftInsert(1).buildRequest())).isFalse();

        new SampleReplay(sample, log.getState(), 1, metrics).orderAsStage();

        // The sample, 10 copies and the stage. The copy that follows the stage cannot be folded.
        assertThat(metrics.transactions().count()).isEqualTo(12);
        assertThat(metrics.folds().count()).isEqualTo(11);
        assertThat(metrics.mismatches().count()).isEqualTo(1);
    }

    private static CommitRequest createUpdateSample(SequencerFixture log) {
        Catalog catalog = log.getState().catalog();
        Action action = new Planner(List.of(), UnaryOperator.identity())
                .plan(
                        StatementParser.parse("UPDATE t SET amount = amount + 1 WHERE id = 1")
                                .getFirst(),
                        catalog,
                        List.of())
                .action();
        ExecutablePlan plan = ExecutablePlan.compile(((Action.Write) action).plan(), catalog);
        CommitRequest update = log.draftInsert(1)
                .withRows(Row.of(1L, 0L), Row.of(1L, 1L))
                .withCarriedRead(SequencerFixture.selectKey(1))
                .buildRequest();
        return new CommitRequest(
                update.readTimestamp(),
                update.catalogVersion(),
                update.arrivalTimestamp(),
                new CommitRequest.Reads(
                        CommitRequest.Folding.BY_ROW, update.reads().carried(), List.of(), List.of()),
                List.of(new CommitRequest.StatementRequest(
                        new Program(plan.getDigest(), StatementContext.EMPTY, List.of()).encode(),
                        update.statements().getFirst().effect(),
                        new CommitRequest.Selection.ByKey(SequencerFixture.TABLE.id(), KeyCodec.encode(1L)),
                        null)),
                Map.of(plan.getDigest(), plan.getEncoded()),
                null,
                update.transactions(),
                null,
                null,
                null,
                null);
    }
}
