package dev.tidemark.gateway.view;

import com.google.common.collect.Maps;
import dev.tidemark.core.Cancellation;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.gateway.coordinator.Coordinator;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.SystemTables;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.catalog.ViewFragment;
import io.micrometer.core.instrument.MeterRegistry;
import it.unimi.dsi.fastutil.HashCommon;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs on every gateway, and maintains its share of the stored copies of view fragments.
 *
 * <p>Each gateway has a <em>heartbeat</em>, a row of {@link SystemTables#VIEW_PROGRESS} with a negative key that it keeps setting to the
 * latest timestamp. Rendezvous hashing assigns the copies to the gateways with recent heartbeats, so only those of a gateway
 * that joins or stops move.
 */
public final class ViewMaintenance implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ViewMaintenance.class);

    private static final long HEARTBEAT_INTERVAL_MICROS = 500_000;
    private static final long HEARTBEAT_TIMEOUT_MICROS = 3_000_000;
    private static final Duration CHECK_DELAY = Duration.ofMillis(100);

    /** The pause between two transactions of one copy. Readers catch up on the changes of about this long. */
    private static final Duration MAINTENANCE_DELAY = Duration.ofMillis(100);

    /** After this many steps without a change, a copy waits until {@link IdleCopies} finds one. */
    private static final int MIN_IDLE_STEP_COUNT = 5;

    private record RunningCopy(CopyMaintainer maintainer, PeriodicTask task) {}

    private final Coordinator coordinator;
    private final MeterRegistry meters;
    private final PeriodicTask task = new PeriodicTask("view-assignment");
    private final Cancellation cancellation = task.getCancellation();
    private final ProgressWriter writer;
    private final PeriodicTask idleTask = new PeriodicTask("view-inputs");
    private final IdleCopies idleCopies;
    private final Map<Integer, RunningCopy> runningCopies = new ConcurrentHashMap<>();

    private final int heartbeatKey;

    /** The heartbeat keys of the gateways that were live at {@link #membersTimestamp}. */
    private List<Integer> members = List.of();

    private long membersTimestamp;
    private long cleanedVersion = -1;
    private volatile long latestTimestamp;

    private ViewMaintenance(int nodeId, Coordinator coordinator, MeterRegistry meters) {
        this.heartbeatKey = -1 - nodeId;
        this.coordinator = coordinator;
        this.meters = meters;
        this.writer = new ProgressWriter(coordinator, cancellation);
        this.idleCopies = new IdleCopies(coordinator, idleTask.getCancellation());
    }

    /** Starts in the background; it does not wait for the cluster. */
    public static ViewMaintenance start(int nodeId, Coordinator coordinator, MeterRegistry meters) {
        ViewMaintenance maintenance = new ViewMaintenance(nodeId, coordinator, meters);
        meters.gauge("tidemark.view.lag.seconds", maintenance, ViewMaintenance::getLagSeconds);
        meters.gauge("tidemark.view.maintained.copies", maintenance.runningCopies, Map::size);
        meters.counter(CopyMaintainer.BUILDS_METRIC);
        meters.counter(CopyMaintainer.ROWS_METRIC);
        maintenance.task.start(CHECK_DELAY, maintenance::reconcileCopies, () -> maintenance.stopCopiesExcept(Set.of()));
        maintenance.idleTask.start(
                MAINTENANCE_DELAY,
                () -> maintenance.idleCopies.checkInputs(CopyMaintainer.MAX_IDLE_LAG_MICROS),
                () -> {});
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
        if (!coordinator.isReady()) {
            return;
        }
        Catalog catalog = coordinator.getCatalog();
        List<ViewFragment> fragments = catalog.views().values().stream()
                .flatMap(view -> view.listFragments().stream())
                .filter(fragment -> !fragment.local())
                .toList();
        if (!fragments.isEmpty()) {
            refreshMembers();
        }
        Set<Integer> assignedIds = new HashSet<>();
        for (ViewFragment fragment : fragments) {
            for (TableDefinition.Index copy : fragment.table().indexes()) {
                if (isAssigned(copy.id(), heartbeatKey, members)) {
                    assignedIds.add(copy.id());
                    runningCopies.computeIfAbsent(copy.id(), _ -> startCopy(fragment, copy));
                }
            }
        }
        stopCopiesExcept(assignedIds);
        if (!assignedIds.isEmpty() && cleanedVersion != catalog.version()) {
            deleteObsoleteProgress(catalog);
            cleanedVersion = catalog.version();
        }
    }

    /** Returns whether the table {@code copyId} belongs to {@code member}, among {@code members}. */
    private static boolean isAssigned(int copyId, int member, List<Integer> members) {
        return members.stream()
                .max(Comparator.comparingLong(
                        candidate -> HashCommon.murmurHash3(((long) candidate << Integer.SIZE) + copyId)))
                .equals(Optional.of(member));
    }

    /** Reads the heartbeats, and renews this gateway's, when that is due. */
    private void refreshMembers() {
        long timestamp = coordinator.readLatestTimestamp(cancellation);
        latestTimestamp = timestamp;
        if (members.contains(heartbeatKey) && timestamp - membersTimestamp < HEARTBEAT_INTERVAL_MICROS) {
            return;
        }
        Map<Integer, Long> rows = readProgressRows();
        Long heartbeat = rows.get(heartbeatKey);
        writer.compareAndSet(
                heartbeatKey, heartbeat == null ? OptionalLong.empty() : OptionalLong.of(heartbeat), timestamp);
        // A gateway that joins takes nothing until its next call, by when those that join with it are listed too.
        members = List.copyOf(Maps.filterEntries(
                        rows, row -> row.getKey() < 0 && timestamp - row.getValue() < HEARTBEAT_TIMEOUT_MICROS)
                .keySet());
        membersTimestamp = timestamp;
    }

    private Map<Integer, Long> readProgressRows() {
        Map<Integer, Long> rows = new HashMap<>();
        coordinator
                .openSource(cancellation)
                .read(ReadSpec.of(SystemTables.VIEW_PROGRESS.id(), KeyCondition.ALL), latestTimestamp)
                .drain(update -> rows.put(
                        Math.toIntExact(update.row().getLong(0)), update.row().getLong(1)));
        return rows;
    }

    private RunningCopy startCopy(ViewFragment fragment, TableDefinition.Index copy) {
        LOG.info("This gateway now maintains the materialized view storage {}", copy.name());
        PeriodicTask copyTask =
                new PeriodicTask("view-maintenance-" + fragment.table().name());
        CopyMaintainer maintainer = new CopyMaintainer(
                coordinator, copyTask.getCancellation(), fragment.table().id(), copy, meters);
        copyTask.start(
                MAINTENANCE_DELAY, () -> maintainCopy(maintainer, copyTask.getCancellation()), maintainer::close);
        return new RunningCopy(maintainer, copyTask);
    }

    /** Runs one step, after waiting for a change if the copy is idle. */
    private void maintainCopy(CopyMaintainer maintainer, Cancellation copyCancellation) {
        if (maintainer.findIdleState(MIN_IDLE_STEP_COUNT) instanceof IdleCopies.Copy idle) {
            idleCopies.addCopy(idle);
            try {
                copyCancellation.await(idle.getResumption());
            } finally {
                idle.resumeMaintenance();
            }
            maintainer.resetIdleState();
        }
        maintainer.advanceCopy();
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
        readProgressRows().forEach((tableId, progress) -> {
            if (tableId >= 0 && tableId < catalog.nextId() && !catalog.tables().containsKey(tableId)) {
                writer.deleteRow(tableId, progress);
            }
        });
    }

    @Override
    public void close() {
        task.close();
        idleTask.close();
    }
}
