package dev.tidemark.gateway.coordinator;

import dev.tidemark.commit.outcome.OutcomeSignature;
import dev.tidemark.commit.outcome.TransactionId;
import dev.tidemark.core.SqlError;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a transaction has told its client before its commit. Its outcome records this, so that a resubmission can follow the
 * same path, and a concurrent submission that commits first must agree with it. For one thread.
 */
final class SentResults {
    private final List<Write> writes = new ArrayList<>();
    private final List<OutcomeSignature.UndoneWrite> undoneWrites = new ArrayList<>();
    private List<OutcomeSignature.UndoneWrite> unorderedWrites = List.of();
    private final InferredParameterTypes undoneTypes = new InferredParameterTypes();
    private long submissionId;
    private boolean hasQueryAfterWrite;
    private @Nullable TransactionId id;

    /** {@code undoneCount} is the size that {@link #undoneWrites} had when the write ran. */
    record Write(Statement statement, long rowCount, int undoneCount) {}

    List<Write> getWrites() {
        return writes;
    }

    void addWrite(Statement statement, long rowCount) {
        submissionId = statement.context().seed();
        writes.add(new Write(statement, rowCount, undoneWrites.size()));
    }

    void addFailedWrite(Statement statement, SqlError error) {
        undoneTypes.addStatement(statement);
        submissionId = statement.context().seed();
        addUndoneWrite(
                undoneWrites.size(),
                new OutcomeSignature.UndoneWrite(
                        writes.size(), statement.digest().getAsLong(), 0, error.state(), error.constraintName()));
    }

    /**
     * Records the queued {@code statements} of a commit that has failed with {@code error}. {@code results} start with those of the
     * buffered writes. A query is recorded only if it is the one that failed.
     */
    void addFailedRound(List<Statement> statements, List<StatementResult> results, SqlError error) {
        int bufferedCount = writes.size();
        int failedIndex = results.size() - bufferedCount;
        if (failedIndex < 0 || failedIndex >= statements.size()) {
            return;
        }
        for (int index = 0; index < failedIndex; index++) {
            if (!statements.get(index).digest().isQuery()) {
                addWrite(
                        statements.get(index),
                        results.get(bufferedCount + index).rowCount());
            }
        }
        // The digest of a failed COPY would wait for data that the client may not send.
        if (statements.get(failedIndex).input() == null) {
            addFailedWrite(statements.get(failedIndex), error);
        }
    }

    void setUnorderedWrites(List<OutcomeSignature.UndoneWrite> unordered) {
        unorderedWrites = unordered;
    }

    long countWritesOfEarlierBlocks() {
        return unorderedWrites.stream()
                .filter(OutcomeSignature.UndoneWrite::isOfEarlierBlock)
                .count();
    }

    boolean hasUndoneWrites() {
        return !undoneWrites.isEmpty();
    }

    /** Undoes all writes, and returns them together with those that were undone before. */
    List<OutcomeSignature.UndoneWrite> undoAllWrites() {
        rollBackTo(0);
        return undoneWrites;
    }

    InferredParameterTypes getUndoneTypes() {
        return undoneTypes;
    }

    void addQuery() {
        hasQueryAfterWrite |= !writes.isEmpty();
    }

    /** Returns whether the client may have seen a value that a write generated, without RETURNING. */
    boolean hasQueryAfterWrite() {
        return hasQueryAfterWrite;
    }

    void rollBackTo(int writeCount) {
        while (writes.size() > writeCount) {
            Write write = writes.removeLast();
            undoneTypes.addStatement(write.statement());
            addUndoneWrite(
                    write.undoneCount(),
                    new OutcomeSignature.UndoneWrite(
                            writes.size(), write.statement().digest().getAsLong(), write.rowCount(), null, null));
        }
    }

    /** Names the transaction, unless it has a name already. */
    void endTransaction(TransactionId transactionId) {
        id = id == null ? transactionId : id;
    }

    /** Returns what the outcome of {@code transactionId} records, or null unless results of that transaction were sent. */
    OutcomeSignature.@Nullable Interaction findInteraction(TransactionId transactionId) {
        return transactionId.equals(id) && !(writes.isEmpty() && undoneWrites.isEmpty() && unorderedWrites.isEmpty())
                ? new OutcomeSignature.Interaction(
                        submissionId,
                        Stream.concat(undoneWrites.stream(), unorderedWrites.stream())
                                .toList())
                : null;
    }

    private void addUndoneWrite(int index, OutcomeSignature.UndoneWrite write) {
        if (undoneWrites.size() < OutcomeSignature.MAX_UNDONE_WRITE_COUNT) {
            undoneWrites.add(index, write);
        }
    }
}
