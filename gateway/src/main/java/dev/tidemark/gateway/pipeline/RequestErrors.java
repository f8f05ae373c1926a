package dev.tidemark.gateway.pipeline;

import dev.tidemark.commit.outcome.OutcomeErrors;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.gateway.settings.SessionSettings;
import dev.tidemark.gateway.statement.StatementResult;
import dev.tidemark.gateway.transaction.Resubmission;
import org.jspecify.annotations.Nullable;

/** Chooses the errors of a session so that none hides a commit of its request, or claims one. For the session's thread only. */
public final class RequestErrors {
    private final TransactionMachine machine;
    private final SessionResources resources;
    private final SessionSettings settings;
    private final StatementRunner runner;
    private final PipelineHistory history;
    private final DeferredError deferredError;
    private boolean sessionFenced;
    private @Nullable SqlError definitionError;
    private boolean hasFailedInCommittedTransaction;

    RequestErrors(
            TransactionMachine machine,
            SessionResources resources,
            StatementRunner runner,
            PipelineHistory history,
            DeferredError deferredError) {
        this.machine = machine;
        this.resources = resources;
        this.settings = resources.settings();
        this.runner = runner;
        this.history = history;
        this.deferredError = deferredError;
    }

    /**
     * Returns whether the current statement may run, although another execution of it would have another result. Otherwise its request
     * id has committed, and TM001 is deferred. In split mode, the queue must be answered.
     *
     * @param mayDefer false if later transactions must not run without the statement, so that the error is thrown
     */
    public boolean tryBeginUnrepeatable(long seed, boolean mayDefer) {
        if (settings.peekRequestId() == null) {
            return true;
        }
        SqlError unavailable = findResubmissionError(OutcomeErrors.VALUES_NOT_RETAINED);
        if (unavailable == null) {
            runner.getTransaction().recordUnrepeatableResult(seed);
            return true;
        }
        machine.flushResults();
        if (!mayDefer) {
            throw describeSkippedRest(unavailable, machine.getPosition().hasUncommittedWrite())
                    .toException();
        }
        runner.reportUnavailableQuery(StatementResult.createUnavailable(0, unavailable));
        return false;
    }

    /** Notes that the definitions make the current statement, which is no write, fail with {@code error}. Its own request may have changed them. */
    public void recordDefinitionError(SqlError error) {
        definitionError = error;
        resources.recordQuerySubmitter();
    }

    /** Returns TM001 instead of the {@link #definitionError} if the request id has committed. */
    private SqlError explainDefinitionError(SqlError error) {
        boolean isSuspect = error.equals(definitionError) && !error.state().isRetryable();
        definitionError = null;
        if (!isSuspect || settings.peekRequestId() == null) {
            return error;
        }
        try {
            SqlError unavailable = findResubmissionError("this statement cannot be repeated: " + error.message());
            return unavailable == null ? error : describeSkippedRest(unavailable, false);
        } catch (SqlException lookUpFailure) {
            return lookUpFailure.getError();
        }
    }

    private @Nullable SqlError findResubmissionError(String reason) {
        Resubmission resubmission =
                runner.getTransaction().lookUpForQuery(runner.createWriteOptions(machine.getMode()), false);
        if (resubmission == null) {
            return null;
        }
        resubmission.checkSubmitter(resources.getSubmitter().computeHash());
        return resubmission.createUnavailableError(reason);
    }

    /** In split mode TM001 would claim too much if the writes of the id are still to come, or if the statement {@code mayCommitLater} than the id. */
    private SqlError describeSkippedRest(SqlError unavailable, boolean mayCommitLater) {
        return machine.isSplitPipeline()
                        && (mayCommitLater || settings.getRequestScope().isIdPending())
                ? OutcomeErrors.createRestSkipped(unavailable)
                : unavailable;
    }

    /** Returns whether responses are being discarded until {@link #throwDeferredError} reports why. */
    public boolean hasDeferredError() {
        return deferredError.isPresent();
    }

    /**
     * Throws the {@link DeferredError}, if there is one, because the client needs a response now. The queue must be answered.
     *
     * @param skipsStatement whether the current statement does not run because of that
     */
    public void throwDeferredError(boolean skipsStatement) {
        SqlError error = deferredError.getError();
        if (error != null) {
            // After only a query, the writes of the request are still to come.
            boolean isIncomplete = machine.getPosition().hasUncommittedWrite()
                    ? !runner.isTransactionResubmitted()
                    : machine.isSplitPipeline() && settings.peekRequestId() != null && !history.hasCommit();
            throw (!isInCommittedTransaction() && (skipsStatement || isIncomplete)
                            ? OutcomeErrors.createRestSkipped(error)
                            : error)
                    .toException();
        }
    }

    /** Returns whether all statements up to the next COMMIT, or the end of an atomic pipeline, belong to a transaction that has committed. */
    private boolean isInCommittedTransaction() {
        return !machine.isSplitPipeline() && runner.isTransactionResubmitted();
    }

    /** Returns what {@link #isInCommittedTransaction} was at the last error. */
    public boolean hasFailedInCommittedTransaction() {
        return hasFailedInCommittedTransaction;
    }

    /** Returns whether a commit has failed because a look-up has fenced the session. */
    public boolean isSessionFenced() {
        return sessionFenced;
    }

    /** Returns what the client receives for {@code error}, the first of its pipeline, and ends a deferred one. The queue must be answered. */
    SqlError convertError(SqlError error) {
        SqlError firstError = explainDefinitionError(error);
        SqlError deferred = deferredError.getError();
        if (deferred != null && runner.isTransactionUnanswered()) {
            runner.getTransaction().fail(deferred);
        }
        deferredError.finish();
        hasFailedInCommittedTransaction = isInCommittedTransaction();
        if (deferred != null && !OutcomeErrors.describesOutcome(firstError)) {
            // The client takes the error for that of the committed statement, whose result was the first to be
            // discarded.
            firstError =
                    hasFailedInCommittedTransaction ? deferred : OutcomeErrors.createRestFailed(deferred, firstError);
        }
        sessionFenced |= firstError.state() == SqlState.REQUEST_FENCED && settings.peekRequestId() == null;
        if (firstError.state() == SqlState.REQUEST_FENCED
                && !sessionFenced
                && (history.hasCommit() || settings.hasCommittedRequest())) {
            // The code of a fence would tell a driver that nothing was written under the id.
            firstError = OutcomeErrors.createRestFenced(firstError);
        }
        return (firstError.equals(deferred) && !machine.isInTransactionBlock())
                        || OutcomeErrors.isCommittedPrefix(firstError)
                ? firstError
                : history.annotateError(firstError);
    }
}
