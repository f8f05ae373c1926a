package dev.tidemark.gateway.pipeline;

import dev.tidemark.commit.change.PlanFootprint;
import dev.tidemark.commit.outcome.OutcomeErrors;
import dev.tidemark.commit.outcome.TransactionId;
import dev.tidemark.core.Cancellation;
import dev.tidemark.core.SqlException;
import dev.tidemark.gateway.pipeline.TransactionCatalog.PlannedEdit;
import dev.tidemark.gateway.statement.Statement;
import dev.tidemark.gateway.transaction.Resubmission;
import dev.tidemark.gateway.transaction.WriteOptions;
import dev.tidemark.gateway.wire.MessageWriter;
import dev.tidemark.sql.catalog.Catalog;
import java.util.List;

/** Turns one DDL statement of an open transaction into writes, so that savepoints, validation and outcomes treat it like any other statement. */
record TransactionalDdl(SessionResources resources, StatementRunner runner, DdlStatement ddl, WriteOptions options) {
    /** The parts to queue and answer at once. {@code onSuccess} must run after the last of them. */
    record Parts(List<Statement> parts, long retainedBytes, Runnable onSuccess) {}

    /** Plans the statement, and reserves its ids. An error that follows from the catalog becomes that of its only part. */
    Parts planParts() {
        OpenTransaction transaction = runner.getTransaction();
        if (transaction.lookUpResubmission(options, true) instanceof Resubmission resubmission) {
            // The shared catalog has the effect of the whole transaction.
            return new Parts(TransactionCatalog.listReplayedParts(ddl, resubmission), 0, () -> {});
        }
        TransactionCatalog catalog = transaction.openCatalog(runner::allocateInternalTransactionId);
        Cancellation cancellation = resources.activity().getCancellation();
        while (true) {
            Catalog shared = resources.coordinator().refreshCatalog(cancellation);
            TransactionCatalog.Edit edit;
            try {
                edit = catalog.planEdit(ddl, transaction.getBufferedCount(), shared);
            } catch (SqlException e) {
                e.throwIfAbort();
                checkNoConcurrentSubmission(cancellation);
                return new Parts(List.of(catalog.createFailingPart(ddl)), 0, () -> {});
            }
            if (catalog.tryReserveIds(new PlannedEdit(edit, shared), cancellation) instanceof PlannedEdit reserved) {
                reserved.edit().countViolations(reserved.shared(), cancellation);
                DdlStatement.Effect effect = reserved.edit().getEffect();
                if (effect.catalog() != null) {
                    transaction.markCatalogChanged();
                }
                return new Parts(reserved.edit().listParts(), PlanFootprint.estimateCopyBytes(shared), () -> {
                    catalog.addEdit(reserved.edit());
                    effect.notices().forEach(notice -> resources.sendNotice(MessageWriter.Severity.NOTICE, notice));
                });
            }
        }
    }

    /** The DDL of another submission makes the statement fail, although its request has committed. */
    private void checkNoConcurrentSubmission(Cancellation cancellation) {
        if (options.requestId() instanceof TransactionId.Request id
                && resources.coordinator().getOutcomes().findCommitted(id, cancellation) != null) {
            throw OutcomeErrors.CONCURRENT_SUBMISSION.toException();
        }
    }
}
