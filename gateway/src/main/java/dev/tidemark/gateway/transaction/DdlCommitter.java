package dev.tidemark.gateway.transaction;

import dev.tidemark.commit.outcome.Outcome;
import dev.tidemark.commit.outcome.TransactionId;
import dev.tidemark.core.Cancellation;
import dev.tidemark.gateway.coordinator.CommitReport;
import dev.tidemark.gateway.coordinator.OutcomeReplay;
import dev.tidemark.gateway.coordinator.OutcomeStore;
import dev.tidemark.gateway.coordinator.Statement;
import dev.tidemark.gateway.coordinator.StatementResult;
import dev.tidemark.gateway.monitor.SessionActivity;
import dev.tidemark.sql.catalog.Catalog;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Commits the catalog changes of one DDL statement. */
public final class DdlCommitter {
    private final SessionResources resources;
    private final StatementRunner runner;
    private final int statementNumber;
    private final TransactionId.@Nullable Request requestId;

    DdlCommitter(SessionResources resources, StatementRunner runner, int statementNumber) {
        this.resources = resources;
        this.runner = runner;
        this.statementNumber = statementNumber;
        requestId = resources.settings().peekRequestId();
    }

    /** Returns whether the statement needs an outcome even if it changes nothing, because a resubmission might. */
    public boolean hasRequestId() {
        return requestId != null;
    }

    /** Returns the row count of the statement with {@code digest} if it has committed under the request id, or else null. */
    public @Nullable Long replayIfCommitted(long digest, Cancellation cancellation) {
        OutcomeStore outcomes = resources.coordinator().getOutcomes();
        Outcome outcome = requestId == null ? null : outcomes.findCommitted(requestId, cancellation);
        if (outcome == null) {
            return null;
        }
        long rowCount = new OutcomeReplay(outcome, outcomes.getHorizon()).replayDefinition(digest);
        recordCommit(outcome.timestamp());
        return rowCount;
    }

    /**
     * Commits {@code catalog} with {@code writes}, and throws the error of one that fails.
     *
     * @param completesStatement whether the change is the last one, which gets the request id and counts as the commit
     * @return the row count of the writes, or null if another change took the catalog's version first
     */
    public @Nullable Long commitCatalog(
            Catalog catalog,
            List<Statement> writes,
            long digest,
            boolean completesStatement,
            Cancellation cancellation) {
        resources.activity().setPhase(SessionActivity.Phase.COMMITTING, null);
        TransactionId id = !completesStatement
                ? runner.allocateInternalTransactionId()
                : requestId != null ? requestId : runner.allocateSessionTransactionId();
        CommitReport report = resources.coordinator().changeCatalog(catalog, writes, id, digest, cancellation);
        if (report == null) {
            return null;
        }
        report.results().forEach(result -> result.rows().close());
        if (report.error() != null) {
            throw report.error().toException();
        }
        if (completesStatement) {
            recordCommit(report.timestamps().getLast());
        }
        return report.results().stream().mapToLong(StatementResult::rowCount).sum();
    }

    private void recordCommit(long timestamp) {
        runner.recordCommit(statementNumber, timestamp);
        runner.sendCommitNotice(timestamp);
    }
}
