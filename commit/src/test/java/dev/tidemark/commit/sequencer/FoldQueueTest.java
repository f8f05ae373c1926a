package dev.tidemark.commit.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.commit.change.PlanDigest;
import dev.tidemark.commit.protocol.CarriedReads;
import dev.tidemark.commit.protocol.CommitRequest;
import dev.tidemark.commit.protocol.Program;
import dev.tidemark.core.Bytes;
import dev.tidemark.sql.expression.StatementContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class FoldQueueTest {
    private static final int EXPENSIVE_STEPS = 100;
    private static final int CHEAP_STEPS = 10;

    private final FoldQueue queue = new FoldQueue();
    private final List<Integer> stepsBySequence = new ArrayList<>();

    @Test
    void plansGetEqualStepsAndKeepTheOrderOfTheirRequests() {
        addCommits(EXPENSIVE_STEPS, 50);
        addCommits(CHEAP_STEPS, 100);

        List<Long> sequences = processCommits(55);

        assertThat(sequences.stream().filter(sequence -> sequence < 50)).containsExactly(0L, 1L, 2L, 3L, 4L);
        assertThat(sequences.stream().filter(sequence -> sequence >= 50)).isSorted();
        assertThat(queue.listCommits()).hasSize(95);
    }

    @Test
    void newPlanIsNextButGetsNoCreditForTheTimeBeforeIt() {
        addCommits(EXPENSIVE_STEPS, 50);
        processCommits(20);
        addCommits(CHEAP_STEPS, 100);

        List<Long> sequences = processCommits(11);

        assertThat(sequences.getFirst()).isEqualTo(50);
        assertThat(sequences.getLast()).isEqualTo(20);
    }

    /** Adds commits of the one plan whose folds take {@code steps}. */
    private void addCommits(int steps, int commitCount) {
        PlanDigest plan = new PlanDigest(0, steps);
        Bytes program = new Program(plan, StatementContext.EMPTY, List.of()).encode();
        CommitRequest request = new CommitRequest(
                0,
                0,
                0,
                new CommitRequest.Reads(CommitRequest.Folding.REEVALUATE, CarriedReads.EMPTY, List.of(), List.of()),
                List.of(new CommitRequest.StatementRequest(program, null, null, null)),
                Map.of(),
                null,
                List.of(),
                null,
                null,
                null,
                null);
        for (int count = 0; count < commitCount; count++) {
            queue.add(new PendingCommit(request, new CompletableFuture<>(), stepsBySequence.size(), 0));
            stepsBySequence.add(steps);
        }
    }

    private List<Long> processCommits(int commitCount) {
        List<Long> sequences = new ArrayList<>();
        while (sequences.size() < commitCount) {
            queue.processNext(commit -> {
                sequences.add(commit.sequence());
                return stepsBySequence.get((int) commit.sequence());
            });
        }
        return sequences;
    }
}
