package dev.tidemark.gateway.pipeline;

import dev.tidemark.gateway.statement.Statement;
import dev.tidemark.sql.syntax.StatementKind;
import java.util.List;

/**
 * A statement that waits for its evaluation.
 *
 * @param number the 1-based position in the pipeline
 * @param parts one per table for TRUNCATE, otherwise exactly one; the last one gives the result
 * @param precedingOutput the responses to the messages between the previous queued statement and this one
 * @param undoActions what reverts the messages between this statement and the next, which are skipped if it fails
 * @param successActions the effects of those messages that wait until this statement is answered
 */
record QueuedStatement(
        int number,
        StatementKind kind,
        List<Statement> parts,

        ResultReceiver receiver,
        byte[] precedingOutput,
        long retainedBytes,
        List<Runnable> undoActions,
        List<Runnable> successActions) {
    /** Returns the bytes that the statement retains once it is evaluated. The data of a COPY is consumed by then. */
    long getBufferedBytes() {
        return parts.getFirst().input() == null ? retainedBytes : StatementQueue.STATEMENT_OVERHEAD_BYTES;
    }

    boolean isReadDependent() {
        return kind == StatementKind.READ_DEPENDENT_WRITE;
    }
}
