package dev.tidemark.gateway.pipeline;

import dev.tidemark.core.SqlError;
import dev.tidemark.gateway.admission.MemoryAccount;
import dev.tidemark.gateway.wire.OutputBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The error of a resubmitted statement that is committed, but whose results are not retained. Sending it at once would skip the
 * rest of the pipeline, which may not have committed. So the rest runs first, and its responses are discarded.
 */
final class DeferredError {
    private final OutputBuffer output;
    private final MemoryAccount memory;
    private final List<Runnable> undoActions = new ArrayList<>();
    private final List<Runnable> noticeSenders = new ArrayList<>();
    private @Nullable SqlError error;

    DeferredError(OutputBuffer output, MemoryAccount memory) {
        this.output = output;
        this.memory = memory;
    }

    @Nullable
    SqlError getError() {
        return error;
    }

    boolean isPresent() {
        return error != null;
    }

    /** Discards all responses from now on, unless an earlier error already does. */
    void start(SqlError deferred) {
        if (error == null) {
            error = deferred;
            output.startDiscarding();
        }
    }

    /** Registers what reverts a message that the client will take for skipped. */
    void addUndoAction(Runnable action) {
        memory.restoreBytes(StatementQueue.STATEMENT_OVERHEAD_BYTES);
        undoActions.add(action);
    }

    /** Runs {@code sender} now, or just before the error is sent if responses are being discarded. */
    void sendNotice(Runnable sender) {
        if (error == null) {
            sender.run();
        } else {
            memory.restoreBytes(StatementQueue.STATEMENT_OVERHEAD_BYTES);
            noticeSenders.add(sender);
        }
    }

    /** Reverts those messages, and lets the next response through. */
    void finish() {
        if (error != null) {
            error = null;
            output.stopDiscarding();
            undoActions.reversed().forEach(Runnable::run);
            memory.releaseBytes(
                    (long) (undoActions.size() + noticeSenders.size()) * StatementQueue.STATEMENT_OVERHEAD_BYTES);
            undoActions.clear();
            noticeSenders.forEach(Runnable::run);
            noticeSenders.clear();
        }
    }
}
