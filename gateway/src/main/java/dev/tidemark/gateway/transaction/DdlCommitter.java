package dev.tidemark.gateway.transaction;

import dev.tidemark.commit.outcome.Outcome;
import dev.tidemark.commit.outcome.OutcomeSignature;
import dev.tidemark.commit.outcome.TransactionId;
import dev.tidemark.core.Cancellation;
import dev.tidemark.gateway.coordinator.CatalogChange;
import dev.tidemark.gateway.coordinator.CommitReport;
import dev.tidemark.gateway.coordinator.OutcomeReplay;
import dev.tidemark.gateway.coordinator.OutcomeStore;
import dev.tidemark.gateway.coordinator.Statement;
import dev.tidemark.gateway.coordinator.StatementResult;
import dev.tidemark.gateway.coordinator.WritesBeforeDdl;
import dev.tidemark.gateway.monitor.SessionActivity;
import dev.tidemark.sql.catalog.Catalog;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Commits the catalog changes of one DDL statement. The blind writes before it commit with the last change, or not at all. */
public final class DdlCommitter {
    private final SessionResources resources;
    private final StatementRunner runner;
    private final int statementNumber;
    private final TransactionId.@Nullable Request requestId;

    /** Present until the blind writes before the statement have committed. */
    private @Nullable EarlierWrites earlier;

    private record EarlierWrites(OpenTransaction transaction, WritesBeforeDdl writes) {}

    DdlCommitter(SessionResources resources, StatementRunner runner, int statementNumber) {
        this.resources = resources;
        this.runner = runner;
        this.statementNumber = statementNumber;
        if (runner.findBufferingTransaction() instanceof OpenTransaction buffering) {
            WritesBeforeDdl writes = buffering.prepareCommitBeforeDdl(
                    allocateId(resources.settings().peekRequestId()));
            if (writes == null) {
                runner.commitBufferedWritesBeforeDdl();
            } else {
                earlier = new EarlierWrites(buffering, writes);
            }
        }
        requestId = resources.settings().peekRequestId(earlier == null ? 0 : 1);
    }

    /** Commits the blind writes before the statement by themselves, unless they have committed. */
    void commitEarlierWrites() {
        if (earlier instanceof EarlierWrites(OpenTransaction transaction, WritesBeforeDdl writes)) {
            CommitReport report = transaction.finishCommit(
                    () -> writes.commitSeparately(resources.activity().getCancellation()));
            recordEarlierCommit(report);
            closeResults(report, 0);
        }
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
        long rowCount = new OutcomeReplay(outcome, outcomes.getHorizon()).replayDefinition(createSignature(digest));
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
        if (completesStatement && earlier != null) {
            return commitWithEarlierWrites(
                    earlier,
                    new CatalogChange(catalog, writes, allocateId(requestId), createSignature(digest), rebaser),
                    cancellation);
        }
        resources.activity().setPhase(SessionActivity.Phase.COMMITTING, null);
        TransactionId id = completesStatement ? allocateId(requestId) : runner.allocateInternalTransactionId();
        CommitReport report = resources
                .coordinator()
                .changeCatalog(new CatalogChange(catalog, writes, id, createSignature(digest), rebaser), cancellation);
        if (report == null) {
            return null;
        }
        long rowCount = closeResults(report, 0);
        if (completesStatement) {
            recordCommit(report.timestamps().getLast());
        }
        return rowCount;
    }

    private @Nullable Long commitWithEarlierWrites(
            EarlierWrites waiting, CatalogChange step, Cancellation cancellation) {
        CommitReport report = waiting.transaction()
                .finishCommit(() -> Optional.ofNullable(waiting.writes().commitWith(step, cancellation)))
                .orElse(null);
        if (report == null) {
            return null;
        }
        recordEarlierCommit(report);
        long rowCount = closeResults(report, report.committedStatementCount());
        if (report.timestamps().size() == 1) {
            // A concurrent submission has committed only the earlier writes.
            return null;
        }
        recordCommit(report.timestamps().getLast());
        return rowCount;
    }

    private void recordEarlierCommit(CommitReport report) {
        if (!report.timestamps().isEmpty()) {
            earlier = null;
            runner.recordCommitBeforeDdl(
                    report.timestamps().getFirst(),
                    report.results().stream()
                            .map(StatementResult::unavailableError)
                            .filter(Objects::nonNull)
                            .findFirst()
                            .orElse(null));
        }
    }

    /** The undone writes belong to the first outcome after them, which is that of the earlier writes if there are any. */
    private OutcomeSignature createSignature(long digest) {
        return OutcomeSignature.createForDefinition(digest, earlier == null ? runner.listUnorderedWrites() : List.of());
    }

    private TransactionId allocateId(TransactionId.@Nullable Request preferred) {
        return preferred != null ? preferred : runner.allocateSessionTransactionId();
    }

    /** Throws the error of {@code report}, or returns the row count of its results from {@code startIndex} on. */
    private long closeResults(CommitReport report, int startIndex) {
        report.results().forEach(result -> result.rows().close());
        if (report.error() != null) {
            if (report.errorTimestamp() != 0) {
                resources.settings().setCommitTimestamp(report.errorTimestamp());
            }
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
