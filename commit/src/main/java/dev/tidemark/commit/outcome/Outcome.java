package dev.tidemark.commit.outcome;

import dev.tidemark.commit.change.StatementOutput;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The recorded end of a transaction: committed, or fenced so that it never will.
 *
 * @param outputs the output of each statement. A staged transaction retains only small results.
 * @param stageId the stage that the transaction committed, or 0. For a fence, 0, {@link #UNKNOWN_STAGE_ID} or {@link #FOREIGN_STAGE_ID}.
 * @param signature absent for a session id, a fence, and an outcome of a release up to 0.2.0
 */
public record Outcome(
        TransactionId id,
        long timestamp,
        boolean committed,
        List<StatementOutput> outputs,
        long stageId,
        @Nullable OutcomeSignature signature) {
    /** Marks the fence of an id that {@link OutcomeHorizon#mayBeForgotten may have committed} before it. */
    static final long UNKNOWN_STAGE_ID = 1;

    /** Marks the fence that stands for {@link #asSuccessorOf the outcome of another request}. It is never stored. */
    private static final long FOREIGN_STAGE_ID = 2;

    public static Outcome createFence(TransactionId id, long timestamp) {
        return new Outcome(id, timestamp, false, List.of(), 0, null);
    }

    /** Returns whether this is a fence that does not prove that nothing was written under its id. */
    public boolean isUnknown() {
        return !committed && stageId == UNKNOWN_STAGE_ID;
    }

    /**
     * Returns what this outcome of {@code X/n} means to the pipeline {@code X}, given the outcome of the transaction before it.
     * Releases up to 0.4.0 let a separate request use such an id. One that committed first acts as a fence.
     */
    public Outcome asSuccessorOf(Outcome predecessor) {
        return committed && predecessor.committed && timestamp < predecessor.timestamp
                ? new Outcome(id, timestamp, false, List.of(), FOREIGN_STAGE_ID, null)
                : this;
    }

    boolean isForeign() {
        return !committed && stageId == FOREIGN_STAGE_ID;
    }

    /** Returns the sum of the row counts of the statements that write. */
    public long getRowCount() {
        return outputs.stream()
                .filter(output -> !output.isQuery())
                .mapToLong(StatementOutput::rowCount)
                .sum();
    }
}
