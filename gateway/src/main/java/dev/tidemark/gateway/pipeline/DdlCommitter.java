package dev.tidemark.gateway.pipeline;

import dev.tidemark.commit.outcome.Outcome;
import dev.tidemark.commit.outcome.OutcomeSignature;
import dev.tidemark.commit.outcome.TransactionId;
import dev.tidemark.core.Cancellation;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlState;
import dev.tidemark.gateway.monitor.SessionActivity;
import dev.tidemark.gateway.outcome.OutcomeReplay;
import dev.tidemark.gateway.outcome.OutcomeStore;
import dev.tidemark.gateway.settings.RequestScope;
import dev.tidemark.gateway.statement.CatalogChange;
import dev.tidemark.gateway.statement.CommitReport;
import dev.tidemark.gateway.statement.Statement;
import dev.tidemark.gateway.statement.StatementResult;
import dev.tidemark.sql.catalog.Catalog;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Commits the catalog changes of one DDL statement. The blind writes before it commit with the last change, or not at all. */
public final class DdlCommitter {
    private static final long UNDO_TIMEOUT_MILLIS = 10_000;

    private final SessionResources resources;
    private final StatementRunner runner;
    private final int statementNumber;
    private long submissionId;

    DdlCommitter(SessionResources resources, StatementRunner runner, int statementNumber) {
        this.resources = resources;
        this.runner = runner;
        this.statementNumber = statementNumber;
        if (hasEarlierWrites() && !runner.getTransaction().mayCommitWithDdl()) {
            commitEarlierWrites();
        }
    }

    /** Returns the cancellation for undoing a change of the catalog, which must also follow a statement that was cancelled. */
    public static Cancellation startUndoTimeout() {
        Cancellation cancellation = new Cancellation();
        CompletableFuture.delayedExecutor(UNDO_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
                .execute(() -> cancellation.cancel(SqlError.of(SqlState.QUERY_CANCELED, "timeout")));
        return cancellation;
    }

    /** Makes the statement, whose result depends on its execution with {@code seed}, fail with TM001 if another submission commits it. */
    public void requireOwnCommit(long seed) {
        submissionId = seed;
    }

    private boolean hasEarlierWrites() {
        return runner.getBufferedCount() > 0;
    }

    /** Commits the blind writes before the statement by themselves, unless they have committed. */
    void commitEarlierWrites() {
        if (hasEarlierWrites()) {
            runner.commitBufferedWritesBeforeDdl();
        }
    }

    private TransactionId.@Nullable Request peekRequestId() {
        return resources.settings().peekRequestId(hasEarlierWrites() ? 1 : 0);
    }

    /** Returns whether the statement needs an outcome even if it changes nothing, because a resubmission might. */
    public boolean hasRequestId() {
        return peekRequestId() != null;
    }

    /** Returns the row count of the statement with {@code digest} if it has committed under the request id, or else null. */
    public @Nullable Long replayIfCommitted(long digest, Cancellation cancellation) {
        OutcomeStore outcomes = resources.coordinator().getOutcomes();
        TransactionId.Request requestId = peekRequestId();
        Outcome outcome = requestId == null ? null : outcomes.findCommitted(requestId, cancellation);
        if (outcome == null) {
            return null;
        }
        OutcomeReplay replay = new OutcomeReplay(outcome, outcomes.getHorizon());
        long rowCount = replay.replayDefinition(createSignature(
                replay.resolveDigest(digest, resources.getSubmitter().computeRoleMask())));
        // A concurrent submission has committed the earlier writes too.
        commitEarlierWrites();
        recordCommit(outcome.timestamp());
        return rowCount;
    }

    /**
     * Commits {@code catalog} with {@code writes}, and throws the error of one that fails.
     *
     * @param rebaser see {@link CatalogChange}
     * @param completesStatement whether the change is the last one, which gets the request id and counts as the commit
     * @return the row count of the writes, or null if the step must be repeated, as when another change took the catalog's version first
     */
    public @Nullable Long commitCatalog(
            Catalog catalog,
            List<Statement> writes,
            long digest,
            Function<Catalog, Optional<Catalog>> rebaser,
            boolean completesStatement,
            Cancellation cancellation) {
        if (completesStatement && hasEarlierWrites()) {
            TransactionId earlierId = allocateId(resources.settings().peekRequestId());
            return commitWithEarlierWrites(
                    earlierId,
                    new CatalogChange(
                            catalog,
                            writes,
                            allocateId(peekRequestId()),
                            createSignature(digest),
                            rebaser,
                            resources.locks()));
        }
        resources.activity().setPhase(SessionActivity.Phase.COMMITTING, null);
        TransactionId id = completesStatement ? allocateId(peekRequestId()) : runner.allocateInternalTransactionId();
        CommitReport report = changeCatalog(
                new CatalogChange(catalog, writes, id, createSignature(digest), rebaser, resources.locks()),
                cancellation);
        if (report == null) {
            return null;
        }
        long rowCount = closeResults(report, 0);
        if (completesStatement) {
            recordCommit(report.timestamps().getLast());
        }
        return rowCount;
    }

    /** A change with writes shows their progress, and ends with its client. */
    private @Nullable CommitReport changeCatalog(CatalogChange change, Cancellation cancellation) {
        if (change.writes().isEmpty()) {
            return resources.coordinator().changeCatalog(change, cancellation);
        }
        SessionActivity activity = resources.activity();
        activity.beginWrite(false);
        try {
            return resources
                    .coordinator()
                    .changeCatalog(
                            change,
                            cancellation,
                            execution -> activity.setPhase(SessionActivity.Phase.COMMITTING, execution));
        } finally {
            activity.endWrite();
            activity.setPhase(SessionActivity.Phase.COMMITTING, null);
        }
    }

    private @Nullable Long commitWithEarlierWrites(TransactionId earlierId, CatalogChange change) {
        int earlierCount = runner.getBufferedCount();
        CommitReport report = runner.getTransaction()
                .commitWithDdl(earlierId, runner.listUnorderedWrites(), change)
                .orElse(null);
        if (report == null) {
            return null;
        }
        if (!report.timestamps().isEmpty()) {
            runner.recordCommitBeforeDdl(
                    report.timestamps().getFirst(),
                    report.findUnavailableResult(0, report.results().size()));
        }
        long rowCount = closeResults(report, earlierCount);
        if (report.timestamps().size() == 1) {
            // A concurrent submission has committed only the earlier writes.
            return null;
        }
        recordCommit(report.timestamps().getLast());
        return rowCount;
    }

    /** The undone writes belong to the first outcome after them, which is that of the earlier writes if there are any. */
    private OutcomeSignature createSignature(long digest) {
        OutcomeSignature signature = OutcomeSignature.createForDefinition(
                digest, hasEarlierWrites() ? List.of() : runner.listUnorderedWrites(), submissionId);
        if (!(peekRequestId() instanceof TransactionId.Request id)) {
            return signature;
        }
        RequestScope scope = resources.settings().getRequestScope();
        Set<Integer> submitterHashes = new TreeSet<>(scope.getQuerySubmitterHashes());
        submitterHashes.add(resources.getSubmitter().computeHash());
        submitterHashes.remove(0);
        return signature.withSubmitterHashes(submitterHashes).withAnsweredQueries(scope.listAnsweredQueries(id));
    }

    private TransactionId allocateId(TransactionId.@Nullable Request preferred) {
        return preferred != null ? preferred : runner.allocateSessionTransactionId();
    }

    /** Throws the error of {@code report}, or returns the row count of its results from {@code startIndex} on. */
    private long closeResults(CommitReport report, int startIndex) {
        report.results().forEach(result -> result.rows().close());
        if (report.error() != null) {
            runner.recordErrorTimestamp(report);
            throw report.error().toException();
        }
        return report.results().stream()
                .skip(startIndex)
                .mapToLong(StatementResult::rowCount)
                .sum();
    }

    private void recordCommit(long timestamp) {
        runner.recordCommit(statementNumber, timestamp);
        runner.sendCommitNotice(timestamp);
    }
}
