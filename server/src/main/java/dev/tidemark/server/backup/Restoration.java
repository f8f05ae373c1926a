package dev.tidemark.server.backup;

import dev.tidemark.commit.format.ControlRecord;
import dev.tidemark.commit.outcome.OutcomeHorizon;
import dev.tidemark.commit.outcome.TransactionId;
import dev.tidemark.core.Cancellation;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.Update;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.gateway.coordinator.ClusterCoordinator;
import dev.tidemark.gateway.coordinator.CommitReport;
import dev.tidemark.gateway.coordinator.SystemWrites;
import dev.tidemark.server.admin.AdminClient;
import dev.tidemark.server.support.OperatorException;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.SystemTables;
import dev.tidemark.sql.catalog.TableDefinition;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Loads a backup into a new cluster. The tables have temporary names until their rows have been read back and match the
 * backup's digests; one catalog change then gives them their names and adds the views, so no client sees a part.
 */
final class Restoration {
    private static final int MAX_CONCURRENT_COMMITS = 16;
    private static final int MAX_ATTEMPT_COUNT = 20;
    private static final String TEMPORARY_NAME_PREFIX = "restoring_";

    private final AdminClient client;
    private final ClusterCoordinator coordinator;
    private final Cancellation cancellation = new Cancellation();
    private final String sessionId = "restore-" + UUID.randomUUID();
    private final AtomicLong transactionCount = new AtomicLong();

    Restoration(AdminClient client, ClusterCoordinator coordinator) {
        this.client = client;
        this.coordinator = coordinator;
    }

    BackupFile.Summary restoreFile(Path file) throws IOException {
        Catalog initial = coordinator.refreshCatalog(cancellation);
        if (initial.nextId() != SystemTables.FIRST_USER_ID) {
            throw new OperatorException("the cluster has or had tables; restore into a new cluster");
        }
        BackupFile.Summary backup = BackupFile.readFile(file, _ -> {});
        System.err.println("restoring " + backup.describe());
        restoreOutcomeHorizon(backup);
        Catalog saved = backup.header().catalog();
        Map<Integer, TableDefinition> renamedTables = new TreeMap<>(saved.tables());
        backup.header()
                .listTables()
                .forEach(table -> renamedTables.put(
                        table.id(), table.withIdentity(TEMPORARY_NAME_PREFIX + table.id(), table.kind())));
        changeCatalog(new Catalog(
                initial.version() + 1, saved.nextId(), renamedTables, Map.of(), initial.users(), initial.settings()));
        backup.header()
                .sequences()
                .forEach((sequenceId, allocatedCount) ->
                        client.proposeRecord(new ControlRecord.SequenceAdvanced(sequenceId, allocatedCount)));
        loadRows(file);
        try (BackupSnapshot snapshot = new BackupSnapshot(client, coordinator)) {
            if (!snapshot.computeDigests().equals(backup.digests())) {
                throw new OperatorException(
                        "the restored rows differ from the backup; restore into a new cluster that no client writes to");
            }
        }
        changeCatalog(new Catalog(
                initial.version() + 2,
                saved.nextId(),
                saved.tables(),
                saved.views(),
                RestoredUsers.mergeUsers(saved.users(), initial.users()),
                mergeMaps(saved.settings(), initial.settings())));
        return backup;
    }

    /** The source may have committed a timed id of any time so far after the backup, so none may count as not committed. */
    private void restoreOutcomeHorizon(BackupFile.Summary backup) {
        long timestamp = coordinator.readLatestTimestamp(cancellation);
        OutcomeHorizon saved = Objects.requireNonNullElse(
                backup.outcomeHorizon(), new OutcomeHorizon(backup.header().timestamp(), 0, 0, 0));
        client.proposeRecord(new ControlRecord.BackupRestored(timestamp));
        client.proposeRecord(new ControlRecord.RetentionAdvanced(
                0, Math.min(saved.purgeTimestamp(), timestamp), Math.min(saved.expiryTimestamp(), timestamp), 0));
    }

    private void loadRows(Path file) throws IOException {
        Deque<CompletableFuture<Void>> commits = new ArrayDeque<>();
        try {
            BackupFile.readFile(file, rows -> {
                if (commits.size() == MAX_CONCURRENT_COMMITS) {
                    commits.remove().join();
                }
                commits.add(CompletableFuture.runAsync(() -> insertRows(rows), Thread::startVirtualThread));
            });
            commits.forEach(CompletableFuture::join);
        } catch (CompletionException failure) {
            throw new OperatorException("cannot write the rows (%s); restore into a new cluster", failure.getMessage());
        }
    }

    private void insertRows(BackupRecord.Rows block) {
        for (int attempt = 1; ; attempt++) {
            try {
                commitRows(block);
                return;
            } catch (SqlException failure) {
                if (!failure.getState().isRetryable() || attempt == MAX_ATTEMPT_COUNT) {
                    throw failure;
                }
            }
        }
    }

    private void commitRows(BackupRecord.Rows block) {
        List<Update> updates =
                block.rows().stream().map(row -> new Update(row, 1)).toList();
        SystemWrites.commitStatements(
                coordinator,
                List.of(SystemWrites.createInsertion(block.tableId(), UpdateCursor.of(updates))),
                createTransactionId(),
                cancellation);
    }

    private void changeCatalog(Catalog catalog) {
        CommitReport report = coordinator.changeCatalog(catalog, List.of(), createTransactionId(), 0, cancellation);
        if (report == null) {
            throw new OperatorException("a client changed the catalog during the restore; restore into a new cluster");
        }
        if (report.error() != null) {
            throw report.error().toException();
        }
    }

    private TransactionId createTransactionId() {
        return new TransactionId.Session(sessionId, transactionCount.incrementAndGet());
    }

    private static <V> Map<String, V> mergeMaps(Map<String, V> base, Map<String, V> overrides) {
        Map<String, V> merged = new TreeMap<>(base);
        merged.putAll(overrides);
        return merged;
    }
}
