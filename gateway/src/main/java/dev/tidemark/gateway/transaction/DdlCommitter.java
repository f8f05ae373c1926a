package dev.tidemark.gateway.transaction;

import dev.tidemark.commit.outcome.TransactionId;
import dev.tidemark.core.Cancellation;
import dev.tidemark.gateway.coordinator.CommitReport;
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
    private TransactionId.@Nullable Request requestId;

    DdlCommitter(SessionResources resources, StatementRunner runner, int statementNumber) {
        this.resources = resources;
        this.runner = runner;
        this.statementNumber = statementNumber;
    }

    /**
     * Commits {@code catalog} with {@code writes}, and throws the error of one that fails.
     *
     * @param completesStatement whether the change is the last one, which gets the request id and counts as the commit
     * @return the row count of the writes, or null if another change took the catalog's version first
     */
    public @Nullable Long commitCatalog(
            Catalog catalog, List<Statement> writes, boolean completesStatement, Cancellation cancellation) {
        resources.activity().setPhase(SessionActivity.Phase.COMMITTING, null);
        CommitReport report =
                resources.coordinator().changeCatalog(catalog, writes, allocateId(completesStatement), cancellation);
        if (report == null) {
            return null;
        }
        report.results().forEach(result -> result.rows().close());
        if (report.error() != null) {
            throw report.error().toException();
        }
        if (completesStatement) {
            runner.recordCommit(statementNumber, report.timestamps().getLast());
            runner.sendCommitNotice(report.timestamps().getLast());
        }
        return report.results().stream().mapToLong(StatementResult::rowCount).sum();
    }

    private TransactionId allocateId(boolean completesStatement) {
        if (!completesStatement) {
            return runner.allocateSessionTransactionId();
        }
        TransactionId id = requestId != null ? requestId : runner.allocateTransactionId();
        if (id instanceof TransactionId.Request request) {
            requestId = request;
        }
        return id;
    }
}
