package dev.tidemark.commit.outcome;

import dev.tidemark.commit.change.StatementOutput;
import java.util.List;

/**
 * The recorded end of a transaction: committed, or fenced so that it never will.
 *
 * @param outputs the output of each statement. For a staged transaction the rows are only the sequencer's corrections.
 * @param stageId the stage that the transaction committed, or 0
 */
public record Outcome(
        TransactionId id, long timestamp, boolean committed, List<StatementOutput> outputs, long stageId) {
    public static Outcome createFence(TransactionId id, long timestamp) {
        return new Outcome(id, timestamp, false, List.of(), 0);
    }

    /** Returns the sum of the row counts of the statements that write. */
    public long getRowCount() {
        return outputs.stream()
                .filter(output -> !output.isQuery())
                .mapToLong(StatementOutput::rowCount)
                .sum();
    }
}
