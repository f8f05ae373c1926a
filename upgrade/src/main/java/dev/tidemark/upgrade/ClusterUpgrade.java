package dev.tidemark.upgrade;

import dev.tidemark.commit.control.ControlProtocol;
import dev.tidemark.commit.format.ControlRecord;
import dev.tidemark.commit.format.ControlRecord.DataUpgraded;
import dev.tidemark.commit.outcome.OutcomeSignature;
import dev.tidemark.commit.outcome.TransactionId;
import dev.tidemark.core.Cancellation;
import dev.tidemark.core.ClusterVersion;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.Update;
import dev.tidemark.core.VersionRange;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.gateway.coordinator.ClusterCoordinator;
import dev.tidemark.gateway.coordinator.SystemWrites;
import dev.tidemark.gateway.settings.Setting;
import dev.tidemark.gateway.statement.CatalogChange;
import dev.tidemark.gateway.statement.CommitReport;
import dev.tidemark.gateway.statement.Statement;
import dev.tidemark.gateway.view.PeriodicTask;
import dev.tidemark.log.LeaderClient;
import dev.tidemark.sql.binder.SystemCatalog;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.SystemTables;
import dev.tidemark.transport.Empty;
import dev.tidemark.transport.Endpoint;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Raises the cluster to the highest version that all nodes support: on an operator's command, or by itself if this release cannot serve
 * at the cluster's version. Then every gateway tries, and each step may be repeated, except the
 * last: one change of the catalog, which converts the definitions and raises the version. It commits only over a catalog of the earlier
 * version, so exactly one gateway succeeds. Below {@link Catalog#isUpgraded}, gateways admit no clients and maintain no views.
 */
public final class ClusterUpgrade implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ClusterUpgrade.class);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
    private static final long CALL_TIMEOUT_MILLIS = 5_000;
    private static final int MAX_SKIPPED_ID_COUNT = 1 << 20;

    private final ClusterCoordinator coordinator;
    private final LeaderClient leader;
    private final SystemCatalog systemCatalog;
    private final PeriodicTask task = new PeriodicTask("cluster-upgrade");
    private final Cancellation cancellation = task.getCancellation();
    private final UniqueKeyRepair uniqueKeyRepair;

    /** How many ids DDL may use during the next attempt. Each failed one doubles it. */
    private int skippedIdCount = 4_096;

    private ClusterUpgrade(ClusterCoordinator coordinator, LeaderClient leader, SystemCatalog systemCatalog) {
        this.coordinator = coordinator;
        this.leader = leader;
        this.systemCatalog = systemCatalog;
        uniqueKeyRepair = new UniqueKeyRepair(coordinator, cancellation);
    }

    /** Starts a thread that acts while {@code isAvailable}, and ends once the cluster has a version of this release. */
    public static ClusterUpgrade start(
            ClusterCoordinator coordinator,
            LeaderClient leader,
            SystemCatalog systemCatalog,
            BooleanSupplier isAvailable) {
        ClusterUpgrade upgrade = new ClusterUpgrade(coordinator, leader, systemCatalog);
        upgrade.task.start(
                POLL_INTERVAL,
                () -> {
                    if (coordinator.getCatalog().isUpgraded()) {
                        upgrade.close();
                    } else if (isAvailable.getAsBoolean()) {
                        Catalog catalog = coordinator.refreshCatalog(upgrade.cancellation);
                        if (!catalog.isUpgraded()) {
                            upgrade.tryRaiseVersion(catalog);
                        }
                    }
                },
                () -> {});
        return upgrade;
    }

    /** Returns the version that the cluster has afterwards. It follows DDL that commits first. */
    public static int raiseVersion(ClusterCoordinator coordinator, LeaderClient leader, SystemCatalog systemCatalog) {
        try (ClusterUpgrade upgrade = new ClusterUpgrade(coordinator, leader, systemCatalog)) {
            Catalog catalog;
            do {
                catalog = coordinator.refreshCatalog(upgrade.cancellation);
            } while (upgrade.tryRaiseVersion(catalog));
            return catalog.clusterVersion();
        }
    }

    @Override
    public void close() {
        task.close();
    }

    /** Returns false if the nodes allow no higher version than that of {@code catalog}. */
    private boolean tryRaiseVersion(Catalog catalog) {
        int targetVersion = VersionPolicy.computeTarget(VersionRange.SUPPORTED, callLeader(ControlProtocol.GET_REPORT));
        if (targetVersion <= catalog.clusterVersion()) {
            return false;
        }
        if (catalog.isUpgraded()) {
            checkPoolingDeclared(catalog, targetVersion);
        }
        boolean ranRelease2 = false;
        List<Statement> writes = List.of();
        if (!catalog.hasReached(ClusterVersion.V0_5)) {
            repairDerivedData(catalog);
            try (LegacyOutcomes outcomes = new LegacyOutcomes(coordinator, cancellation)) {
                ranRelease2 = outcomes.ranRelease2();
                writes = prepareOutcomeInsertion(outcomes.convertTimedOutcomes());
            }
        }
        commitRaise(
                new VersionRaise(
                        catalog, ranRelease2, targetVersion, systemCatalog, catalog.isUpgraded() ? skippedIdCount : 0),
                writes);
        skippedIdCount = Math.min(2 * skippedIdCount, MAX_SKIPPED_ID_COUNT);
        return true;
    }

    /** {@link ClusterVersion#V0_6} refuses request ids outside BEGIN in undeclared sessions, which must not surprise running applications. */
    static void checkPoolingDeclared(Catalog catalog, int targetVersion) {
        if (!catalog.hasReached(ClusterVersion.V0_6)
                && targetVersion >= ClusterVersion.V0_6.getNumber()
                && !catalog.settings().containsKey(Setting.POOLED.getKey())) {
            throw new SqlException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    ("the cluster stays at version %d until it declares tidemark.pooled: run ALTER SYSTEM SET tidemark.pooled = off"
                                    + " if no pooler other than PgBouncer is in use, or = on to refuse every request id outside BEGIN")
                            .formatted(catalog.clusterVersion()));
        }
    }

    /** Repairs what invalid commits of releases up to 0.3.0 could damage. A log of 0.4.0 records that as done. */
    private void repairDerivedData(Catalog catalog) {
        if (callLeader(ControlProtocol.GET_STATE).dataVersion() < DataUpgraded.UNIQUE_KEYS_VERIFIED) {
            coordinator.proposeRecord(new DataUpgraded(DataUpgraded.DERIVED_KEYSPACES_REBUILT), cancellation);
            uniqueKeyRepair.repairConstraints(catalog);
            coordinator.proposeRecord(new DataUpgraded(DataUpgraded.UNIQUE_KEYS_VERIFIED), cancellation);
        }
    }

    /** The sequencer's tail will not show these outcomes, so writes under their ids must probe the workers from now on. */
    private List<Statement> prepareOutcomeInsertion(List<Row> rows) {
        if (rows.isEmpty()) {
            return List.of();
        }
        long maxIdTime = rows.stream()
                .mapToLong(row ->
                        TransactionId.fromKeyColumns(row).parseTimeMicros().orElseThrow())
                .max()
                .orElseThrow();
        coordinator.proposeRecord(new ControlRecord.EarlyOutcomesAllowed(maxIdTime), cancellation);
        return List.of(SystemWrites.createInsertion(
                SystemTables.EXPIRING_OUTCOMES.id(),
                UpdateCursor.of(rows.stream().map(row -> new Update(row, 1)).toList())));
    }

    private void commitRaise(VersionRaise raise, List<Statement> writes) {
        CommitReport report = coordinator.changeCatalog(
                new CatalogChange(
                        raise.getCatalog(),
                        writes,
                        new TransactionId.Session("upgrade-" + UUID.randomUUID(), 1),
                        OutcomeSignature.createForDefinition(0, List.of(), 0),
                        raise::rebaseOnto,
                        null),
                cancellation);
        if (report == null) {
            return;
        }
        if (report.error() != null) {
            throw report.error().toException();
        }
        LOG.info("raised the cluster version to {}", raise.getCatalog().clusterVersion());
        CatalogUpgrade.listWarnings(raise.getCatalog()).forEach(LOG::warn);
    }

    private <R> R callLeader(Endpoint<Empty, R> endpoint) {
        return cancellation.await(leader.call(endpoint, Empty.INSTANCE, CALL_TIMEOUT_MILLIS));
    }
}
