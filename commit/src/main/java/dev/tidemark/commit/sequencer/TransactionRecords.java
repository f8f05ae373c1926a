package dev.tidemark.commit.sequencer;

import com.google.common.collect.Iterables;
import dev.tidemark.commit.change.StatementChanges;
import dev.tidemark.commit.change.TableChanges;
import dev.tidemark.commit.change.TransientRows;
import dev.tidemark.commit.format.StatementChange;
import dev.tidemark.commit.outcome.OutcomeRow;
import dev.tidemark.commit.protocol.CommitRequest;
import dev.tidemark.commit.protocol.CommitRequest.TransactionEnd;
import dev.tidemark.commit.protocol.EncodedEffect;
import dev.tidemark.commit.slot.PublishedTable;
import dev.tidemark.core.ClusterVersion;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.Publication;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.catalog.TableKind;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntFunction;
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
            if (!writer.getRepeatedChanges().isEmpty() && catalog.publications() != null) {
                boolean hasDdl = request.newCatalog() != null && index + 1 == transactions.size();
                writer.addStatementChanges(
                        timestamp, listStatementChanges(writer.getRepeatedChanges(), effects, hasDdl), partitionCount);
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

    /** From cluster version 6 on, the gateway derives those of a transaction with DDL. */
    private List<StatementChange> listStatementChanges(
            List<TableChanges> repeatedChanges, List<EncodedEffect> effects, boolean hasDdl) {
        Map<Integer, Optional<PublishedTable>> tablesById = new HashMap<>();
        IntFunction<@Nullable PublishedTable> tables = tableId -> tablesById
                .computeIfAbsent(tableId, _ -> Optional.ofNullable(findPublishedTable(tableId)))
                .orElse(null);
        if (!catalog.hasReached(ClusterVersion.V0_6)) {
            return TransientRows.listChanges(repeatedChanges, tables);
        }
        return hasDdl || !mayHaveStatementChanges(repeatedChanges)
                ? List.of()
                : StatementChanges.listChanges(
                        repeatedChanges,
                        () -> effects.stream()
                                .flatMap(effect -> effect.decode().changes().stream())
                                .toList(),
                        tables);
    }

    /** It spares the description of tables whose rows are only updated repeatedly. */
    private boolean mayHaveStatementChanges(List<TableChanges> repeatedChanges) {
        return TransientRows.hasDeletion(repeatedChanges)
                || Iterables.any(
                        catalog.getPublications().byName().values(),
                        publication -> Publication.omitsOperations(publication.operations()));
    }

    /** A table that the request creates is only a draft in {@link #catalog}. */
    private @Nullable PublishedTable findPublishedTable(int tableId) {
        return PublishedTable.describeTable(
                tableId,
                catalog.tables().get(tableId) instanceof TableDefinition table
                                && table.kind() != TableKind.BASE
                                && request.newCatalog() instanceof Catalog next
                        ? next
                        : catalog);
    }
}
