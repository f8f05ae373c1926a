package dev.tidemark.server.backup;

import com.google.common.collect.Iterables;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.tidemark.commit.format.ControlRecord;
import dev.tidemark.commit.outcome.OutcomeHorizon;
import dev.tidemark.core.Cancellation;
import dev.tidemark.core.SqlType;
import dev.tidemark.gateway.coordinator.ClusterCoordinator;
import dev.tidemark.server.admin.AdminClient;
import dev.tidemark.server.support.OperatorException;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.ColumnDefinition;
import dev.tidemark.sql.catalog.Privileges;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.catalog.TableKind;
import dev.tidemark.sql.catalog.UserDefinition;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;

/**
 * Loads a backup into a new cluster. The tables are {@link TableKind#RESTORING} until their rows have been read back and match the
 * backup's digests; one catalog change then gives them their names and adds the views, so no client sees a part.
 */
final class Restoration {
    private static final String TEMPORARY_NAME_PREFIX = "restoring_";

    private final AdminClient client;
    private final ClusterCoordinator coordinator;
    private final RestoreWriter writer;
    private final TargetOutcomes targetOutcomes;
    private final Cancellation cancellation = new Cancellation();

    Restoration(AdminClient client, ClusterCoordinator coordinator) {
        this.client = client;
        this.coordinator = coordinator;
        writer = new RestoreWriter(coordinator);
        targetOutcomes = new TargetOutcomes(coordinator);
    }

    /** Fails if the cluster has or had tables. */
    void checkTarget() {
        checkUnused(coordinator.refreshCatalog(cancellation));
    }

    /**
     * @param verified the result of verifying {@code file}
     * @param awaitsTimedIds whether the tables appear only once a timed id with the current time is accepted
     */
    BackupFile.Summary restoreFile(Path file, BackupFile.Summary verified, boolean awaitsTimedIds) throws IOException {
        BackupFile.Summary backup = BackupUpgrade.upgradeBackup(verified, client, coordinator);
        Catalog saved = backup.header().catalog();
        System.err.println("restoring " + backup.describe());
        Catalog loading = changeCatalog(current -> createLoadingCatalog(backup.header(), current));
        // The source may have committed or fenced any id after the backup, so none may count as new.
        long restoreTimestamp = coordinator.readLatestTimestamp(cancellation);
        client.proposeRecord(new ControlRecord.BackupRestored(restoreTimestamp, 0));
        backup.header()
                .sequences()
                .forEach((sequenceId, allocatedCount) ->
                        client.proposeRecord(new ControlRecord.SequenceAdvanced(sequenceId, allocatedCount)));
        targetOutcomes.deleteConflicts(file, backup, writer);
        new RowLoader(writer, targetOutcomes::listInsertableRows).loadFile(file);
        writer.rebuildMissingKeys(saved);
        try (BackupSnapshot snapshot = new BackupSnapshot(client, coordinator)) {
            if (!new TableScanner(snapshot, (_, _) -> {})
                    .scanTables(backup.header().listTables(), _ -> null)
                    .equals(backup.digests())) {
                throw new OperatorException("the restored rows differ from the backup; restore into a new cluster");
            }
        }
        restoreOutcomeHorizon(backup, restoreTimestamp);
        if (awaitsTimedIds) {
            awaitTimestamp(restoreTimestamp + OutcomeHorizon.MAX_ID_LEAD_MICROS);
        }
        changeCatalog(current -> {
            if (current.nextId() != loading.nextId()) {
                throw new OperatorException(
                        "a client created a table or view during the restore; restore into a new cluster");
            }
            return createRestoredCatalog(saved, current);
        });
        return backup;
    }

    private static void checkUnused(Catalog catalog) {
        if (!catalog.isUnused()) {
            throw new OperatorException("the cluster has or had tables; restore into a new cluster");
        }
    }

    private Catalog createLoadingCatalog(BackupRecord.Header header, Catalog current) {
        checkUnused(current);
        // Computing the final catalog first refuses unusable users before anything is written.
        Map<Integer, TableDefinition> tables =
                new TreeMap<>(createRestoredCatalog(header.catalog(), current).tables());
        // This table marks the catalog as restoring even if the backup has no tables.
        TableDefinition marker = TableDefinition.create(
                header.catalog().nextId(),
                "",
                TableKind.RESTORING,
                List.of(ColumnDefinition.of("id", SqlType.INT8)),
                List.of(0),
                "");
        for (TableDefinition table : Iterables.concat(header.listTables(), List.of(marker))) {
            tables.put(table.id(), table.withIdentity(TEMPORARY_NAME_PREFIX + table.id(), TableKind.RESTORING));
        }
        return current.withDefinitions(marker.id() + 1, tables, Map.of()).withNextVersion();
    }

    private Catalog createRestoredCatalog(Catalog saved, Catalog current) {
        Privileges privileges = RestoredUsers.mergePrivileges(saved, current);
        Map<String, UserDefinition> users = RestoredUsers.mergeUsers(
                saved.users(), current.users(), privileges.noLoginNames(), client.isPasswordRequired());
        return current.withDefinitions(current.nextId(), saved.tables(), saved.views())
                .withPublications(saved.getPublications())
                .withSequences(saved.sequences())
                .withTypes(saved.types())
                .withComments(saved.comments())
                .withPrivileges(privileges)
                .withNextVersion()
                .withUsersAndSettings(users, RestoredUsers.mergeSettings(saved.settings(), current.settings()));
    }

    private void restoreOutcomeHorizon(BackupFile.Summary backup, long restoreTimestamp) {
        long backupTimestamp = backup.header().timestamp();
        OutcomeHorizon saved =
                Objects.requireNonNullElse(backup.outcomeHorizon(), new OutcomeHorizon(backupTimestamp, 0, 0, 0, 0, 0));
        client.proposeRecord(new ControlRecord.RetentionAdvanced(
                0,
                Math.min(saved.purgeTimestamp(), restoreTimestamp),
                Math.min(saved.expiryTimestamp(), restoreTimestamp),
                0));
    }

    private void awaitTimestamp(long timestamp) {
        long remainingMicros = timestamp - coordinator.readLatestTimestamp(cancellation);
        if (remainingMicros > 0) {
            System.err.printf(
                    "waiting %d s, until no timed request id of the source can pass for a new one; --no-wait skips this%n",
                    Math.ceilDiv(remainingMicros, 1_000_000));
            Uninterruptibles.sleepUninterruptibly(remainingMicros, TimeUnit.MICROSECONDS);
        }
    }

    /** Applies {@code change} to the latest catalog, in which clients may change users and settings at any time. */
    private Catalog changeCatalog(UnaryOperator<Catalog> change) {
        while (true) {
            Catalog changed = change.apply(coordinator.refreshCatalog(cancellation));
            if (writer.tryChangeCatalog(changed)) {
                return changed;
            }
        }
    }
}
