package dev.tidemark.server.backup;

import dev.tidemark.core.Cancellation;
import dev.tidemark.gateway.coordinator.ClusterCoordinator;
import dev.tidemark.server.admin.AdminClient;
import dev.tidemark.server.support.OperatorException;
import dev.tidemark.server.support.Polling;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.upgrade.CatalogUpgrade;
import java.time.Duration;

/** Converts the definitions of a backup to the version of the cluster that restores it. */
final class BackupUpgrade {
    /** A new cluster gets its version from the first gateway that reaches it. */
    private static final Duration VERSION_TIMEOUT = Duration.ofSeconds(30);

    private BackupUpgrade() {}

    static BackupFile.Summary upgradeBackup(
            BackupFile.Summary backup, AdminClient client, ClusterCoordinator coordinator) {
        if (!Polling.waitUntil(
                VERSION_TIMEOUT,
                () -> coordinator.refreshCatalog(new Cancellation()).isUpgraded())) {
            throw new OperatorException("the cluster does not serve yet; check 'tidemark cluster status'");
        }
        int targetVersion = coordinator.getCatalog().clusterVersion();
        BackupRecord.Header header = backup.header();
        if (header.catalog().clusterVersion() > targetVersion) {
            throw new OperatorException(
                    "the backup has cluster version %d and the cluster only %d; restore it with a later release",
                    header.catalog().clusterVersion(), targetVersion);
        }
        Catalog upgraded =
                CatalogUpgrade.upgradeBackup(header.catalog(), targetVersion, client.createSystemCatalog(coordinator));
        CatalogUpgrade.listWarnings(upgraded).forEach(warning -> System.err.println("warning: " + warning));
        return new BackupFile.Summary(
                new BackupRecord.Header(header.timestamp(), upgraded, header.sequences()),
                backup.digests(),
                backup.outcomeHorizon());
    }
}
