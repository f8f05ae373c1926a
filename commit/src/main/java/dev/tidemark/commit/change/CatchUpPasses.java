package dev.tidemark.commit.change;

import dev.tidemark.dataflow.source.DataSource;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Advances the dataflows of a {@link LiveTransaction} that is not small, and has it check its statements again. Not thread-safe. */
final class CatchUpPasses {
    private final LiveTransaction transaction;
    private final List<LiveStatement> statements;
    private final TransactionHost host;
    private final RecordingSource source;
    private final ChangeRouter router;
    private final ReferenceSchedule references;

    /** Present during a pass, and between those of a complete transaction whose statements all succeed. */
    private @Nullable AffectedStatements affectedStatements;

    CatchUpPasses(
            LiveTransaction transaction,
            TransactionHost host,
            RecordingSource source,
            ChangeRouter router,
            ReferenceSchedule references) {
        this.transaction = transaction;
        statements = transaction.getStatements();
        this.host = host;
        this.source = source;
        this.router = router;
        this.references = references;
    }

    /**
     * Runs the pass from {@code previousTimestamp} to that of the transaction, which must be before its first statement.
     *
     * @param partial present if the pass skips the unchanged keys
     * @param failedIndex that of the first statement that had not succeeded, or the number of statements
     * @param isComplete whether no statement will be added
     */
    void runPass(@Nullable PartialCatchUp partial, long previousTimestamp, int failedIndex, boolean isComplete) {
        AffectedStatements affected =
                affectedStatements == null ? new AffectedStatements(statements, router, host) : affectedStatements;
        affectedStatements = affected;
        references.startCatchUp(previousTimestamp);
        DataSource changes = affected.startCatchUp(previousTimestamp, transaction.getTimestamp());
        // A statement that has failed is checked again, even without changes.
        affected.markAdvanced(failedIndex);
        source.runWithChanges(
                changes,
                partial == null
                        ? () -> advanceDataflows(affected, previousTimestamp)
                        : () -> advancePartially(partial, affected, previousTimestamp));
        if (!isComplete || Math.min(failedIndex, transaction.getSucceededCount()) < statements.size()) {
            discardState();
        }
    }

    /** Discards what only successive passes over the same evaluations can share. */
    void discardState() {
        references.discardRetainedChecks();
        if (affectedStatements != null) {
            affectedStatements.close();
            affectedStatements = null;
        }
    }

    /**
     * Feeds every hydrated dataflow the new updates, and the changes in the change sets of the statements before it. The
     * dataflows after a statement that fails now are left behind, so the caller must treat that failure as final.
     */
    private void advanceDataflows(AffectedStatements affected, long previousTimestamp) {
        Overlay previousOverlay = new Overlay(host.getDataflowLimits().memory());
        for (int index = 0;
                transaction.getError() == null
                        && index < statements.size()
                        && statements.get(index).isHydrated();
                index++) {
            LiveStatement statement = statements.get(index);
            host.getCancellation().throwIfCancelled();
            List<TableChanges> previousChanges = statement.getVisibleChanges();
            statement.setSource(transaction.createSource(router.addSpilledRows(source, index), previousOverlay));
            if (affected.isAffected(index)) {
                affected.markAdvanced(index);
                statement.advanceTimestamp(previousTimestamp, transaction.getTimestamp(), affected);
            }
            transaction.finishStatement(statement);
            previousOverlay.applyStatement(index, statement, previousChanges);
            transaction.checkTransactionEnd(() -> transaction.createSource(source, previousOverlay));
        }
        previousOverlay.releaseMemory();
    }

    /** As {@link #advanceDataflows}, but it resolves and checks only the keys that have changed, and the statements that have some. */
    private void advancePartially(PartialCatchUp partial, AffectedStatements affected, long previousTimestamp) {
        long timestamp = transaction.getTimestamp();
        try (PartialPass pass = partial.startPass(previousTimestamp, timestamp)) {
            partial.markCommittedKeys(pass, previousTimestamp, timestamp);
            for (int index = 0; transaction.getError() == null && index < statements.size(); index++) {
                PartialCatchUp.Resolution resolution = null;
                if (affected.isAffected(index)
                        || pass.hasChangedKeys()
                        || statements.get(index).hasReceivedError()
                        || references.checksEarlierStatements(index)) {
                    affected.markAdvanced(index);
                    resolution = partial.advanceStatement(
                            pass, index, router.addSpilledRows(source, index), timestamp, affected);
                }
                if (transaction.finishPartially(resolution, pass.getOverlay())) {
                    pass.applyUpTo(index + 1);
                    transaction.checkTransactionEnd(() -> pass.createSource(source));
                }
            }
        }
    }
}
