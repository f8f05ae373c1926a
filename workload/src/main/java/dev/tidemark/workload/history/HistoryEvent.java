package dev.tidemark.workload.history;

import dev.tidemark.workload.client.ClientResult;
import dev.tidemark.workload.client.Sql;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;

/**
 * What a client saw of one transaction.
 *
 * @param lowerBound the highest timestamp that any session had received before this transaction was sent, or the
 *     timestamp of the preceding transaction of its pipeline
 * @param timestamp the commit or read timestamp; for a {@link Response.Untimed}, the lower bound
 */
record HistoryEvent(
        String requestId, long sendNanos, long lowerBound, long timestamp, List<Sql> statements, Response response) {
    /** Timestamp order; a read sees the commit with the same timestamp. */
    static final Comparator<HistoryEvent> REPLAY_ORDER =
            Comparator.comparingLong(HistoryEvent::timestamp).thenComparing(event -> !event.hasCommitted());

    /** The server's answer to a transaction. */
    sealed interface Response {
        /** An acknowledged write, with one result per statement. */
        record Commit(List<ClientResult> results, HoldInterval holdInterval) implements Response {}

        /** A write that a look-up reported as committed. The row count is defined only for a single statement. */
        record RecoveredCommit(long rowCount) implements Response {}

        /** A read-only transaction, with one result per statement. */
        record Read(List<ClientResult> results) implements Response {}

        /** A data-dependent error in the state at the event's timestamp. */
        record Failure(String sqlState) implements Response {}

        /**
         * A 40001 that blames one of the {@code results}, which the transaction received before {@code endNanos}. The event's timestamp is
         * its lower bound, and it has one more statement if that was sent and not answered.
         */
        record Conflict(List<ClientResult> results, long endNanos) implements Response {}

        /** A response without a timestamp, which must be right at some instant before {@code endNanos}. */
        sealed interface Untimed extends Response {
            long endNanos();
        }

        /** A data-dependent error. */
        record UntimedFailure(String sqlState, long endNanos) implements Untimed {}

        /** The results of a transaction that then rolled back, with one result per statement. */
        record UntimedRead(List<ClientResult> results, long endNanos) implements Untimed {}
    }

    /** Returns whether the event is a committed write, whose timestamp no other write may have. */
    boolean hasCommitted() {
        return response instanceof Response.Commit || response instanceof Response.RecoveredCommit;
    }

    /** Returns the event without the statements that got one of {@link Interruption#SQL_STATES}. */
    HistoryEvent removeInterruptedStatements() {
        return switch (response) {
            case Response.Commit commit ->
                removeInterruptedStatements(commit.results(), kept -> new Response.Commit(kept, commit.holdInterval()));
            case Response.UntimedRead read ->
                removeInterruptedStatements(read.results(), kept -> new Response.UntimedRead(kept, read.endNanos()));
            default -> this;
        };
    }

    private HistoryEvent removeInterruptedStatements(
            List<ClientResult> results, Function<List<ClientResult>, Response> createResponse) {
        List<Sql> keptStatements = new ArrayList<>();
        List<ClientResult> keptResults = new ArrayList<>();
        for (int index = 0; index < statements.size(); index++) {
            if (!Interruption.isInterrupted(results.get(index))) {
                keptStatements.add(statements.get(index));
                keptResults.add(results.get(index));
            }
        }
        return new HistoryEvent(
                requestId, sendNanos, lowerBound, timestamp, keptStatements, createResponse.apply(keptResults));
    }

    /** Identifies the event in a violation message. */
    String describeEvent() {
        return "%s %s at %d %s".formatted(response.getClass().getSimpleName(), requestId, timestamp, statements);
    }
}
