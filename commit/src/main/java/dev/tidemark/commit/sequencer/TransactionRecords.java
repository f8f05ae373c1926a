package dev.tidemark.commit.sequencer;

import dev.tidemark.commit.outcome.OutcomeRow;
import dev.tidemark.commit.protocol.CommitRequest;
import dev.tidemark.commit.protocol.CommitRequest.TransactionEnd;
import dev.tidemark.commit.protocol.EncodedEffect;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.catalog.TableKind;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The changes and the outcome rows of the first {@code transactionCount} transactions of {@code request}, whose timestamps are consecutive. */
record TransactionRecords(
        CommitRequest request,
        FoldEvaluator.Result result,
        Catalog catalog,
        long firstTimestamp,
        int transactionCount,
        int partitionCount)
        implements Batch.Part {
    @Override
    public void writeRecords(SectionWriter writer) {
        List<TransactionEnd> transactions = request.transactions();
        long stageId = request.stage() == null ? 0 : request.stage().stageId();
        OutcomeRow outcomes = null;
        int startIndex = 0;
        for (int index = 0; index < transactionCount; index++) {
            TransactionEnd transaction = transactions.get(index);
            long timestamp = firstTimestamp + index;
            List<EncodedEffect> effects = result.listCommittedEffects(request, startIndex, transaction.endIndex());
            writer.addEffects(timestamp, effects, partitionCount);
            if (effects.size() > 1 && catalog.publications() != null) {
                writer.addTransientRows(timestamp, this::findPublishedTable, partitionCount);
            }
            outcomes = transaction.firstId() == null
                    ? Objects.requireNonNull(outcomes)
                    : OutcomeRow.startCommitted(transaction.firstId(), stageId);
            outcomes.addTransaction(transaction.signature(), effects.size());
            for (EncodedEffect effect : effects) {
                outcomes.addOutput(effect.output());
            }
            if (index + 1 == transactionCount || transactions.get(index + 1).firstId() != null) {
                outcomes.createInsertions(
                        timestamp,
                        (tableId, insertion) -> writer.addOutcome(timestamp, tableId, insertion, partitionCount));
            }
            startIndex = transaction.endIndex();
        }
    }

    /** A table that the request creates is only a draft in {@link #catalog}. */
    private @Nullable TableDefinition findPublishedTable(int tableId) {
        TableDefinition table = catalog.tables().get(tableId);
        if (table != null && table.kind() != TableKind.BASE && request.newCatalog() instanceof Catalog next) {
            table = next.tables().get(tableId);
        }
        return table != null && catalog.getPublications().includesTable(table) ? table : null;
    }
}
