package dev.tidemark.gateway.pipeline;

import dev.tidemark.gateway.admission.MemoryAccount;
import dev.tidemark.gateway.statement.Statement;
import dev.tidemark.gateway.wire.OutputBuffer;
import dev.tidemark.sql.syntax.StatementKind;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;

/** The queued statements of a session, and the output that waits behind them. */
final class StatementQueue {
    /** An estimate of the objects that a queued statement retains besides its parameters. */
    static final int STATEMENT_OVERHEAD_BYTES = 512;

    private final OutputBuffer output;
    private final MemoryAccount memory;
    private final DeferredError deferredError;
    private final List<QueuedStatement> statements = new ArrayList<>();
    private long retainedBytes;
    private int writeCount;
    private int successActionCount;

    /** The length of the prefix that ends with the last read-dependent write. */
    private int readDependentPrefixLength;

    StatementQueue(OutputBuffer output, MemoryAccount memory, DeferredError deferredError) {
        this.deferredError = deferredError;
        this.output = output;
        this.memory = memory;
    }

    void add(int number, StatementKind kind, List<Statement> parts, long inputBytes, ResultReceiver receiver) {

        long bytes = STATEMENT_OVERHEAD_BYTES + inputBytes + output.getDeferredBytes();
        memory.reserveBytes(bytes);
        statements.add(new QueuedStatement(
                number, kind, parts, receiver, output.takeDeferred(), bytes, new ArrayList<>(), new ArrayList<>(0)));
        output.startDeferring();
        retainedBytes += bytes;
        writeCount += kind == StatementKind.QUERY ? 0 : 1;
        if (kind == StatementKind.READ_DEPENDENT_WRITE) {
            readDependentPrefixLength = statements.size();
        }
    }

    /** Registers what reverts the current message, in case a statement before it turns out to fail. */
    void addUndoAction(Runnable action) {
        if (!statements.isEmpty()) {
            memory.reserveBytes(STATEMENT_OVERHEAD_BYTES);
            retainedBytes += STATEMENT_OVERHEAD_BYTES;
            statements.getLast().undoActions().add(action);
        } else if (deferredError.isPresent()) {
            deferredError.addUndoAction(action);
        }
    }

    /** Registers the effect of the current message, which takes place once the last statement has been answered. */
    void addSuccessAction(Runnable action) {
        memory.reserveBytes(STATEMENT_OVERHEAD_BYTES);
        retainedBytes += STATEMENT_OVERHEAD_BYTES;
        statements.getLast().successActions().add(action);
        successActionCount++;
    }

    boolean hasSuccessActions() {
        return successActionCount > 0;
    }

    /** Returns the first {@code count} statements, as a view. */
    List<QueuedStatement> getPrefix(int count) {
        return statements.subList(0, count);
    }

    int getSize() {
        return statements.size();
    }

    long getRetainedBytes() {
        return retainedBytes;
    }

    boolean hasWrites() {
        return writeCount > 0;
    }

    int getReadDependentPrefixLength() {
        return readDependentPrefixLength;
    }

    /**
     * Answers and removes the first {@code count} statements in order. If {@code answerer} throws, that statement has
     * failed: all later statements are dropped, with the responses to and the effects of the messages between them.
     *
     * @param answerer writes the result of the statement at an index
     */
    void answerPrefix(int count, IntConsumer answerer) {
        byte[] trailingOutput = output.takeDeferred();
        int index = 0;
        try {
            for (; index < count; index++) {
                output.writeBytes(statements.get(index).precedingOutput());
                answerer.accept(index);
                statements.get(index).successActions().forEach(Runnable::run);
                output.flushIfFull();
                if (deferredError.isPresent()) {
                    statements.get(index).undoActions().forEach(deferredError::addUndoAction);
                }
            }
        } catch (RuntimeException | StackOverflowError e) {
            statements
                    .subList(index, statements.size())
                    .reversed()
                    .forEach(skipped -> skipped.undoActions().reversed().forEach(Runnable::run));
            removePrefix(statements.size());
            throw e;
        }
        removePrefix(count);
        if (!statements.isEmpty()) {
            output.startDeferring();
        }
        output.writeBytes(trailingOutput);
    }

    private void removePrefix(int count) {
        List<QueuedStatement> removed = getPrefix(count);
        long bytes = 0;
        for (QueuedStatement statement : removed) {
            bytes += statement.retainedBytes()
                    + ((long) statement.undoActions().size()
                                    + statement.successActions().size())
                            * STATEMENT_OVERHEAD_BYTES;
            successActionCount -= statement.successActions().size();
            writeCount -= statement.kind() == StatementKind.QUERY ? 0 : 1;
        }
        removed.clear();
        memory.releaseBytes(bytes);
        retainedBytes -= bytes;
        readDependentPrefixLength = Math.max(0, readDependentPrefixLength - count);
    }
}
