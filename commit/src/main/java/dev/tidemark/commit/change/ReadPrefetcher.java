package dev.tidemark.commit.change;

import dev.tidemark.commit.reference.ReferenceEnforcer;
import dev.tidemark.core.Bytes;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.sql.catalog.Catalog;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Reads in one round what the pending statements of a {@link LiveTransaction} will certainly read.
 *
 * @param hydrator evaluates a blind write, whose keys are then known
 * @param mayDeferProbe tests whether the workers check the keys of a statement in its stage
 */
record ReadPrefetcher(
        RecordingSource source,
        ChangeRouter router,
        KeyChecker keys,
        Consumer<LiveStatement> hydrator,
        Predicate<LiveStatement> mayDeferProbe) {
    /** The statements from {@code startIndex} on are pending. {@code isComplete} is whether no other can follow them. */
    void prefetchReads(List<LiveStatement> statements, int startIndex, boolean isComplete, Catalog catalog) {
        List<ReadSpec> reads = new ArrayList<>();
        List<ReadSpec> parentReads = new ArrayList<>(0);
        Map<Integer, Set<Bytes>> keysByTable = new HashMap<>(0);
        for (LiveStatement statement : statements.subList(startIndex, statements.size())) {
            if (isComplete && router.isStaged()) {
                break;
            }
            if (statement.readsTables()) {
                if (statements.size() > 1 && !statement.isHydrated()) {
                    reads.addAll(statement.getInitialReads());
                }
                continue;
            }
            if (isComplete) {
                hydrator.accept(statement);
            } else if (statement.isPointAccess() && router.retainsUpdates()) {
                router.runPrefetch(() -> hydrator.accept(statement));
            } else {
                // The statement may be skipped, and its updates could not be retracted if they were only in the stage.
                break;
            }
            if (statement.getFixedError() != null && !statement.hasReceivedError()) {
                // No later statement will run, and each might wait for the memory that this one was refused.
                break;
            }
            if (!mayDeferProbe.test(statement) && statement.resolveChanges(catalog) == null) {
                statement.getChanges().forEach(changes -> keys.collectKeys(changes, keysByTable));
                if (!router.isStaged() && statement.findReferences() instanceof ReferenceEnforcer references) {
                    references.collectParentReads(parentReads);
                }
            }
        }
        source.prefetchReads(reads, keysByTable, parentReads);
    }
}
