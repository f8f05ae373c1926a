package dev.tidemark.gateway.view;

import dev.tidemark.core.Cancellation;
import dev.tidemark.core.Update;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.ViewProgress;
import dev.tidemark.gateway.coordinator.Coordinator;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.SystemTables;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.catalog.ViewFragment;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs on every gateway, and maintains the stored copies of all view fragments while this gateway holds the lease.
 *
 * <p>The lease is a row of {@link SystemTables#VIEW_PROGRESS} that its holder keeps setting to the latest timestamp. Any
 * gateway takes it over once it is stale.
 */
public final class ViewMaintenance implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ViewMaintenance.class);

    /** No table has this id. */
    private static final int LEASE_KEY = 0;

    private static final long LEASE_RENEWAL_MICROS = 500_000;
    private static final long LEASE_TIMEOUT_MICROS = 3_000_000;
    private static final Duration CHECK_DELAY = Duration.ofMillis(100);

    /** The pause between two transactions of one copy. Readers catch up on the changes of about this long. */
    private static final Duration MAINTENANCE_DELAY = Duration.ofMillis(100);

    private record RunningCopy(CopyMaintainer maintainer, PeriodicTask task) {}

    private final Coordinator coordinator;
    private final MeterRegistry meters;
    private final PeriodicTask task = new PeriodicTask("view-lease");
    private final Cancellation cancellation = task.getCancellation();
    private final ProgressWriter writer;
    private final Map<Integer, RunningCopy> runningCopies = new ConcurrentHashMap<>();

    /** The values that this gateway last tried to give the lease. It holds the lease while the row has one of them. */
    private long confirmedLease = -1;

    private long attemptedLease = -1;
    private long cleanedVersion = -1;
    private volatile long latestTimestamp;

    private ViewMaintenance(Coordinator coordinator, MeterRegistry meters) {
        this.coordinator = coordinator;
        this.meters = meters;
        this.writer = new ProgressWriter(coordinator, cancellation);
    }

    /** Starts in the background; it does not wait for the cluster. */
    public static ViewMaintenance start(Coordinator coordinator, MeterRegistry meters) {
        ViewMaintenance maintenance = new ViewMaintenance(coordinator, meters);
        meters.gauge("tidemark.view.lag.seconds", maintenance, ViewMaintenance::getLagSeconds);
        meters.gauge("tidemark.view.maintained.copies", maintenance.runningCopies, Map::size);
        meters.counter(CopyMaintainer.BUILDS_METRIC);
        meters.counter(CopyMaintainer.ROWS_METRIC);
        maintenance.task.start(CHECK_DELAY, maintenance::reconcileCopies, () -> maintenance.stopCopiesExcept(Set.of()));
        return maintenance;
    }

    private double getLagSeconds() {
        long latest = latestTimestamp;
        long oldest = runningCopies.values().stream()
                .mapToLong(copy -> copy.maintainer().getProgress())
                .reduce(latest, Math::min);
        return (latest - oldest) / 1e6;
    }

    private void reconcileCopies() {
        Catalog catalog = coordinator.getCatalog();
        List<ViewFragment> fragments = catalog.views().values().stream()
                .flatMap(view -> view.listFragments().stream())
                .filter(fragment -> !fragment.local())
                .toList();
        if (fragments.isEmpty() || !holdLease()) {
            stopCopiesExcept(Set.of());
            return;
        }
        stopCopiesExcept(catalog.tables().keySet());
        for (ViewFragment fragment : fragments) {
            fragment.table()
                    .indexes()
                    .forEach(copy -> runningCopies.computeIfAbsent(copy.id(), _ -> startCopy(fragment, copy)));
        }
        if (cleanedVersion != catalog.version()) {
            deleteObsoleteProgress(catalog);
            cleanedVersion = catalog.version();
        }
    }

    /** Renews or takes the lease when that is due, and returns whether this gateway holds it. */
    private boolean holdLease() {
        long timestamp = coordinator.readLatestTimestamp(cancellation);
        latestTimestamp = timestamp;
        OptionalLong lease = ViewProgress.readProgress(coordinator.openSource(cancellation), LEASE_KEY, timestamp);
        boolean held =
                lease.isPresent() && (lease.getAsLong() == confirmedLease || lease.getAsLong() == attemptedLease);
        if (lease.isPresent() && timestamp - lease.getAsLong() < (held ? LEASE_RENEWAL_MICROS : LEASE_TIMEOUT_MICROS)) {
            return held;
        }
        // The outcome of a renewal can be unknown. A takeover is not recorded before it commits, because two gateways
        // may attempt it with the same timestamp.
        attemptedLease = held ? timestamp : -1;
        writer.compareAndSet(LEASE_KEY, lease, timestamp);
        confirmedLease = timestamp;
        if (!held) {
            LOG.info("This gateway now maintains the materialized views");
        }
        return true;
    }

    private RunningCopy startCopy(ViewFragment fragment, TableDefinition.Index copy) {
        PeriodicTask copyTask =
                new PeriodicTask("view-maintenance-" + fragment.table().name());
        CopyMaintainer maintainer = new CopyMaintainer(
                coordinator, copyTask.getCancellation(), fragment.table().id(), copy, meters);
        copyTask.start(MAINTENANCE_DELAY, maintainer::advanceCopy, maintainer::close);
        return new RunningCopy(maintainer, copyTask);
    }

    private void stopCopiesExcept(Set<Integer> tableIds) {
        runningCopies.forEach((tableId, copy) -> {
            if (!tableIds.contains(tableId)) {
                copy.task().close();
                runningCopies.remove(tableId);
            }
        });
    }

    /** Ids are never reused, so a row whose id was assigned and is not in {@code catalog} belongs to a dropped table. */
    private void deleteObsoleteProgress(Catalog catalog) {
        List<Update> rows = new ArrayList<>();
        coordinator
                .openSource(cancellation)
                .read(ReadSpec.of(SystemTables.VIEW_PROGRESS.id(), KeyCondition.ALL), latestTimestamp)
                .drain(rows::add);
        for (Update update : rows) {
            int tableId = Math.toIntExact(update.row().getLong(0));
            if (tableId != LEASE_KEY
                    && tableId < catalog.nextId()
                    && !catalog.tables().containsKey(tableId)) {
                writer.deleteRow(tableId, update.row().getLong(1));
            }
        }
    }

    @Override
    public void close() {
        task.close();
    }
}
