package dev.tidemark.gateway.pipeline;

import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlState;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Which statements of the current pipeline are committed. Drivers report a whole batch as failed, so a later error says it. */
final class PipelineHistory {
    /** Beyond this many, the oldest adjacent transactions are described together. */
    private static final int MAX_ENTRY_COUNT = 100;

    /** Besides the retryable states, those after which the manual tells a client to send its request again. */
    private static final Set<SqlState> RESEND_STATES = EnumSet.of(
            SqlState.DISK_FULL,
            SqlState.OUT_OF_MEMORY,
            SqlState.LOCK_NOT_AVAILABLE,
            SqlState.ADMIN_SHUTDOWN,
            SqlState.REQUEST_FENCED);

    private final List<Entry> entries = new ArrayList<>();
    private int statementCount;
    private boolean hasCommitWithoutId;

    /** The number of the first statement whose transaction has not ended. */
    private int firstOpenNumber = 1;

    /** Consecutive statements that committed between two timestamps. */
    private record Entry(int firstNumber, int lastNumber, long firstTimestamp, long lastTimestamp) {
        String describe() {
            return (firstNumber == lastNumber
                            ? "statement " + firstNumber
                            : "statements " + firstNumber + " to " + lastNumber)
                    + (firstTimestamp == lastTimestamp
                            ? " at timestamp " + firstTimestamp
                            : " at timestamps " + firstTimestamp + " to " + lastTimestamp);
        }
    }

    /** Counts a statement and returns its 1-based number. */
    int addStatement() {
        return ++statementCount;
    }

    int getStatementCount() {
        return statementCount;
    }

    boolean hasCommit() {
        return !entries.isEmpty();
    }

    /** Records the commit of the open statements up to {@code lastNumber}. */
    void addCommit(int lastNumber, long timestamp, boolean hasRequestId) {
        hasCommitWithoutId |= !hasRequestId;
        entries.add(new Entry(Math.min(firstOpenNumber, lastNumber), lastNumber, timestamp, timestamp));
        endTransaction(lastNumber);
        if (entries.size() > MAX_ENTRY_COUNT) {
            mergeOldestAdjacentEntries();
        }
    }

    /** Records that the open statements up to {@code lastNumber} ended without writing. */
    void endTransaction(int lastNumber) {
        firstOpenNumber = lastNumber + 1;
    }

    /**
     * Returns {@code error}, with the fate of the earlier statements in its message if any of them is committed. It becomes TM004 if
     * its SQLSTATE would make the client repeat a commit that no request id protects.
     */
    SqlError annotateError(SqlError error) {
        if (entries.isEmpty()) {
            return error;
        }
        String committed = entries.stream().map(Entry::describe).collect(Collectors.joining(", "));
        String rest =
                error.state() == SqlState.STATEMENT_COMPLETION_UNKNOWN ? "outcome unknown" : "rolled back or skipped";
        SqlError annotated =
                error.withMessage("%s (committed earlier in this pipeline: %s; %s: statement %d and all later ones%s)"
                        .formatted(
                                error.message(),
                                committed,
                                rest,
                                firstOpenNumber,
                                hasCommitWithoutId ? "" : ", unless another submission has committed them"));
        if (!hasCommitWithoutId || !(error.state().isRetryable() || RESEND_STATES.contains(error.state()))) {
            return annotated;
        }
        SqlError incomplete = SqlError.of(
                        SqlState.REST_OF_PIPELINE_FENCED,
                        "SQLSTATE " + error.state().getCode() + ": " + annotated.message())
                .withHint("Send the pipeline again from statement %d. Do not repeat the earlier statements."
                        .formatted(firstOpenNumber));
        return error.detail() == null ? incomplete : incomplete.withDetail(error.detail());
    }

    void clear() {
        entries.clear();
        statementCount = 0;
        hasCommitWithoutId = false;
        firstOpenNumber = 1;
    }

    private void mergeOldestAdjacentEntries() {
        for (int index = 1; index < entries.size(); index++) {
            Entry earlier = entries.get(index - 1);
            if (earlier.lastNumber() + 1 == entries.get(index).firstNumber()) {
                Entry later = entries.remove(index);
                entries.set(
                        index - 1,
                        new Entry(
                                earlier.firstNumber(),
                                later.lastNumber(),
                                earlier.firstTimestamp(),
                                later.lastTimestamp()));
                return;
            }
        }
    }
}
