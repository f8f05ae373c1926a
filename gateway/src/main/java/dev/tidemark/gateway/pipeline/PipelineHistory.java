package dev.tidemark.gateway.pipeline;

import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** Which statements of the current pipeline are committed. Drivers report a whole batch as failed, so a later error says it. */
final class PipelineHistory {
    /** Beyond this many, the oldest adjacent transactions are described together. */
    private static final int MAX_ENTRY_COUNT = 100;

    private final List<Entry> entries = new ArrayList<>();
    private int statementCount;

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
    void addCommit(int lastNumber, long timestamp) {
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

    /** Returns {@code error}, with the fate of the earlier statements in its message if any of them is committed. */
    SqlError annotateError(SqlError error) {
        if (entries.isEmpty()) {
            return error;
        }
        String committed = entries.stream().map(Entry::describe).collect(Collectors.joining(", "));
        String rest =
                error.state() == SqlState.STATEMENT_COMPLETION_UNKNOWN ? "outcome unknown" : "rolled back or skipped";
        return error.withMessage("%s (committed earlier in this pipeline: %s; %s: statement %d and all later ones)"
                .formatted(error.message(), committed, rest, firstOpenNumber));
    }

    void clear() {
        entries.clear();
        statementCount = 0;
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
