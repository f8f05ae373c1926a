package dev.tidemark.commit.outcome;

import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlState;

/** The errors of a write whose request id cannot commit. Only that of a fence says that nothing was written under the id. */
public final class OutcomeErrors {
    public static final SqlError CONCURRENT_SUBMISSION = SqlError.of(
                    SqlState.SERIALIZATION_FAILURE,
                    "could not serialize access: a concurrent submission of the same request id has committed")
            .withHint("Send the transaction again with the same request id.");

    /** A reason for {@link #createResultsUnavailable}. */
    public static final String VALUES_NOT_RETAINED = "the values that this statement returned are not retained";

    private static final String COMMITTED_PREFIX = "the request id has committed only the writes before statement ";

    private OutcomeErrors() {}

    public static SqlError createFenced(Outcome fence) {
        TransactionId id = fence.id();
        if (fence.isForeign()) {
            return createError(
                            SqlState.REQUEST_COMMITTED_WITH_OTHER_STATEMENTS,
                            id,
                            "was used by a separate request at timestamp " + fence.timestamp())
                    .withHint(
                            "The earlier transactions of this request are committed. Send the others under a new request id.");
        }
        if (fence.isUnknown()) {
            return createError(
                            SqlState.REQUEST_TOO_OLD,
                            id,
                            "was fenced by a look-up, which could not tell whether it had committed")
                    .withHint(
                            "Unless it was first sent after the look-up's retained_since, check the data before you send it under a new request id.");
        }
        return createError(SqlState.REQUEST_FENCED, id, "was fenced by a look-up and can never commit")
                .withHint("Send the transaction again under a new request id.");
    }

    /** Returns what {@code fenced} means for a client whose pipeline has earlier transactions. */
    public static SqlError createRestFenced(SqlError fenced) {
        return createIncomplete(fenced.message());
    }

    /** Returns what {@code unavailable}, an error of {@link #createResultsUnavailable}, means if it keeps a later write from running. */
    public static SqlError createRestSkipped(SqlError unavailable) {
        return createIncomplete(unavailable.message() + ", so the rest of its pipeline could not run");
    }

    /** Returns what {@code unavailable} means if a later statement of its pipeline has failed with {@code failure}. */
    public static SqlError createRestFailed(SqlError unavailable, SqlError failure) {
        return createIncomplete("%s, and a later statement has failed with SQLSTATE %s: %s"
                .formatted(unavailable.message(), failure.state().getCode(), failure.message()));
    }

    /** Returns whether the SQLSTATE of {@code error} tells a client that its request may have committed. */
    public static boolean describesOutcome(SqlError error) {
        return switch (error.state()) {
            case REQUEST_RESULTS_UNAVAILABLE,
                    REQUEST_COMMITTED_WITH_OTHER_STATEMENTS,
                    REQUEST_TOO_OLD,
                    REST_OF_PIPELINE_FENCED,
                    STATEMENT_COMPLETION_UNKNOWN -> true;
            default -> false;
        };
    }

    private static SqlError createIncomplete(String message) {
        return SqlError.of(SqlState.REST_OF_PIPELINE_FENCED, message)
                .withHint(
                        "tidemark.outcome() tells which transactions of the pipeline committed. Send the others under a new request id.");
    }

    public static SqlError createOtherStatements(Outcome outcome) {
        return createError(
                        SqlState.REQUEST_COMMITTED_WITH_OTHER_STATEMENTS,
                        outcome.id(),
                        "is already committed at timestamp " + outcome.timestamp()
                                + " with other statements or parameter values, or by another user")
                .withHint(
                        "A request has taken effect under this id. If this was its resubmission, do not send it again under a new id. Give an unrelated request its own id.");
    }

    /**
     * Returns the TM002 of a transaction that repeats all writes of {@code outcome}, and continues.
     *
     * @param seed that of its first further write or, if {@code isCommitted}, of the DDL statement that is all of {@code outcome}
     */
    public static SqlError createFurtherWrite(Outcome outcome, long seed, boolean isCommitted) {
        return createOtherStatements(outcome).withDetail(describePrefix(seed, isCommitted));
    }

    /** Returns whether {@code error} is that of {@link #createFurtherWrite} with these arguments. */
    public static boolean isFurtherWrite(SqlError error, long seed, boolean isCommitted) {
        return error.state() == SqlState.REQUEST_COMMITTED_WITH_OTHER_STATEMENTS
                && describePrefix(seed, isCommitted).equals(error.detail());
    }

    private static String describePrefix(long seed, boolean isCommitted) {
        return "It has committed only the writes %s the execution %x."
                .formatted(isCommitted ? "up to" : "before", seed);
    }

    /** Returns the TM004 of a pipeline of which a driver's Sync may have committed a prefix. TM002 would make its client take the rest for committed. */
    public static SqlError createCommittedPrefix(int nextStatementNumber) {
        return SqlError.of(
                        SqlState.REST_OF_PIPELINE_FENCED,
                        COMMITTED_PREFIX + nextStatementNumber
                                + " of this pipeline; that statement and all later ones have not run")
                .withHint(
                        "A driver may have sent Sync within the request. Send it from statement %d on under a new request id."
                                .formatted(nextStatementNumber));
    }

    public static boolean isCommittedPrefix(SqlError error) {
        return error.state() == SqlState.REST_OF_PIPELINE_FENCED
                && error.message().startsWith(COMMITTED_PREFIX);
    }

    /** {@code reason} completes a sentence that starts with "but". */
    public static SqlError createResultsUnavailable(Outcome outcome, String reason) {
        return createError(
                        SqlState.REQUEST_RESULTS_UNAVAILABLE,
                        outcome.id(),
                        "is already committed at timestamp " + outcome.timestamp() + " with " + outcome.getRowCount()
                                + " rows, but " + reason)
                .withHint("The transaction has taken effect. Do not send it again under a new request id.");
    }

    public static SqlError createTooOld(TransactionId id) {
        return createError(
                        SqlState.REQUEST_TOO_OLD,
                        id,
                        "is too old to tell whether this transaction has committed under it")
                .withHint(
                        "Check the data before you send it again under a new request id. If the id is new, check the client's clock, and that no restore has started in the last minute.");
    }

    public static SqlError createPossiblyForgotten(TransactionId id) {
        return createError(
                        SqlState.REQUEST_TOO_OLD,
                        id,
                        "has no outcome, but a restore or an earlier release may have discarded one; this write has not run")
                .withHint(
                        "Use a timed id. Once no client will retry a request from before that, an administrator can allow new permanent ids with SELECT * FROM tidemark.accept_permanent_ids().");
    }

    public static SqlError createRestoring(TransactionId id) {
        return createError(
                SqlState.CANNOT_CONNECT_NOW, id, "cannot be looked up until the restore of the cluster has finished");
    }

    static SqlError createAheadOfCluster(TransactionId id, long timestamp) {
        return createError(
                        SqlState.INVALID_PARAMETER_VALUE,
                        id,
                        "has a time more than " + OutcomeHorizon.MAX_ID_LEAD_MICROS / 1_000_000
                                + " s after the cluster's time, " + timestamp / 1_000)
                .withHint("Check the clocks of the client and of the log leader.");
    }

    private static SqlError createError(SqlState state, TransactionId id, String predicate) {
        String name =
                id instanceof TransactionId.Request(String text) ? "request id \"" + text + "\"" : "the transaction";
        return SqlError.of(state, name + " " + predicate);
    }
}
