package dev.tidemark.server.archive;

import com.github.luben.zstd.util.Native;
import com.google.common.base.Suppliers;
import com.google.common.base.Throwables;
import com.google.common.collect.Comparators;
import dev.tidemark.commit.cluster.ClusterState;
import dev.tidemark.commit.control.ArchiveStatus;
import dev.tidemark.commit.control.ClockSample;
import dev.tidemark.commit.control.ControlProtocol;
import dev.tidemark.commit.control.ControlProtocol.ArchiverAssignment;
import dev.tidemark.commit.control.ControlledLog;
import dev.tidemark.commit.format.Topology;
import dev.tidemark.core.ClusterVersion;
import dev.tidemark.log.LeaderClient;
import dev.tidemark.log.LogFeed;
import dev.tidemark.server.archive.ArchiveProgress.Activity;
import dev.tidemark.transport.Transport;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The archive's threads on one log replica. One reports to the controller, and one checks the store. While the controller has chosen this node, one
 * copies the log and one maintains the base backups. A store that hangs does not block the reports. Any thread may call any method.
 */
public final class Archiver implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(Archiver.class);
    private static final Duration STEP_INTERVAL = Duration.ofMillis(250);
    private static final long REPORT_TIMEOUT_MILLIS = 1_000;
    private static final Duration MIN_RETRY_DELAY = Duration.ofSeconds(2);

    /** A base backup that fails near its end has loaded the workers for nothing. */
    private static final Duration MAX_BASE_RETRY_DELAY = Duration.ofMinutes(10);

    /** Bounds how long the status can call the present restorable after an object was deleted. */
    private static final Duration CHECK_INTERVAL = Duration.ofSeconds(20);

    private static final Duration MAINTENANCE_INTERVAL = Duration.ofHours(1);

    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(2);

    private final int nodeId;
    private final ArchiveOptions options;
    private final ControlledLog log;
    private final LogFeed feed;
    private final Transport transport;
    private final Supplier<LeaderClient> leader;
    private final ObjectStore store;
    private final ArchiveProgress progress = new ArchiveProgress();
    private final PendingClockSamples clockSamples = new PendingClockSamples();
    private final SavedArchiveStatus savedStatus;
    private final Supplier<ArchivePresence> presence;
    private final Supplier<ArchiveMaintenance> maintenance;
    private final List<Thread> threads = new ArrayList<>();
    private volatile boolean isAssigned;
    private volatile boolean isClosed;

    /** Whether the archive may have a new chain or unverified base backups, or the last maintenance has failed. */
    private volatile boolean needsMaintenance;

    private volatile @Nullable String standbyFailure;

    // Only the thread of the base backups uses these.
    private long lastMaintenanceNanos;
    private Duration baseRetryDelay = MIN_RETRY_DELAY;

    private interface Step {
        void run() throws InterruptedException;
    }

    private interface StoreTask {
        void run() throws IOException, InterruptedException;
    }

    public Archiver(
            int nodeId,
            ArchiveOptions options,
            Path statusFile,
            ControlledLog log,
            LogFeed feed,
            Transport transport,
            Supplier<LeaderClient> leader) {
        this.nodeId = nodeId;
        this.options = options;
        this.log = log;
        this.feed = feed;
        this.transport = transport;
        this.leader = leader;
        store = options.location().openStore();
        savedStatus = new SavedArchiveStatus(statusFile);
        progress.adoptStatus(savedStatus.readStatus());
        // The log has no id yet if this replica is new.
        presence =
                Suppliers.memoize(() -> new ArchivePresence(new LogSegments(store, log.getLogId()), System::nanoTime));
        maintenance = Suppliers.memoize(
                () -> new ArchiveMaintenance(store, log.getLogId(), options, log::getState, progress));
        startThread("archive-log", STEP_INTERVAL, this::copyLog);
        startThread("archive-base", STEP_INTERVAL, this::maintainBaseBackups);
        startThread("archive-check", CHECK_INTERVAL, this::checkStore);
        startThread("archive-status", STEP_INTERVAL, () -> savedStatus.saveStatus(progress.getStatus()));
        startThread("archive-report", STEP_INTERVAL, this::sendReport);
    }

    /** Returns the last known status, also on a node that is not the archiver. */
    public ArchiveStatus getStatus() {
        return getStandbyFailure() instanceof String failure
                ? progress.getStatus().withFailure(failure)
                : progress.getStatus();
    }

    /** Returns the end of the newest segment in the store, or 0 if that is before {@code minTimestamp}. */
    public long readNewestTimestamp(long minTimestamp) throws IOException {
        List<LogSegments.SegmentName> names = new LogSegments(store, log.getLogId()).listSegments(minTimestamp);
        return names.isEmpty() ? 0 : names.getLast().lastTimestamp();
    }

    /** Waits briefly for the last segment. */
    @Override
    public void close() {
        isClosed = true;
        try {
            threads.getFirst().join(CLOSE_TIMEOUT);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
        threads.forEach(Thread::interrupt);
        store.close();
    }

    /** No stored data depends on these threads, so only a failure of the JVM itself may halt the node. */
    private void startThread(String name, Duration interval, Step step) {
        threads.add(Thread.ofPlatform().name(name).daemon().start(() -> {
            try {
                while (!isClosed) {
                    try {
                        step.run();
                    } catch (RuntimeException | Error failure) {
                        Throwables.throwIfInstanceOf(failure, VirtualMachineError.class);
                        LOGGER.warn("{} has failed, and starts again", name, failure);
                        Thread.sleep(MIN_RETRY_DELAY);
                    }
                    Thread.sleep(interval);
                }
            } catch (InterruptedException _) {
                LOGGER.debug("{} has stopped", name);
            }
        }));
    }

    /** Returns the description of the failure of {@code task}, or null. */
    private @Nullable String tryTask(String action, StoreTask task) throws InterruptedException {
        try {
            // Unlike a class whose initializer has failed to load zstd, this call can be repeated.
            Native.load();
            task.run();
            return null;
        } catch (IOException | RuntimeException | Error failure) {
            Throwables.throwIfInstanceOf(failure, VirtualMachineError.class);
            LOGGER.debug("cannot {}", action, failure);
            return "node %d cannot %s at %s: %s"
                    .formatted(nodeId, action, options.location(), Throwables.getRootCause(failure));
        }
    }

    /** Returns whether {@code task} has succeeded, and otherwise reports its failure in the status. */
    private boolean runActivity(Activity activity, StoreTask task) throws InterruptedException {
        String failure = tryTask(activity.description, task);
        if (failure != null) {
            progress.recordFailure(activity, failure);
        }
        return failure == null;
    }

    private boolean isActive() {
        return isAssigned && !isClosed;
    }

    private @Nullable String getStandbyFailure() {
        return isAssigned ? null : standbyFailure;
    }

    private void sendReport() {
        ClusterState state = log.getState();
        if (state.topology().getPartitionCount() == 0) {
            return;
        }
        ControlProtocol.ArchiverReport report = new ControlProtocol.ArchiverReport(
                nodeId,
                isAssigned,
                progress.getStatus(),
                state.catalog().hasReached(ClusterVersion.V0_6) ? getStandbyFailure() : null);
        ArchiverAssignment assignment;
        try {
            assignment = leader.get()
                    .call(ControlProtocol.REPORT_ARCHIVER, report, REPORT_TIMEOUT_MILLIS)
                    .join();
        } catch (CompletionException failure) {
            LOGGER.debug("the controller does not answer", failure);
            return;
        }
        if (assignment.clockSample() instanceof ClockSample sample) {
            clockSamples.recordSample(sample);
        }
        boolean isChosen = assignment.nodeId() == nodeId;
        if (!isAssigned) {
            progress.adoptStatus(assignment.status());
        }
        if (isChosen != isAssigned) {
            LOGGER.info("this node {} the archive at {}", isChosen ? "writes" : "no longer writes", options.location());
            standbyFailure = null;
            isAssigned = isChosen;
        }
    }

    private void copyLog() throws InterruptedException {
        if (isActive() && !runActivity(Activity.LOG, this::copyEntriesWhileActive)) {
            Thread.sleep(MIN_RETRY_DELAY);
        }
    }

    private void copyEntriesWhileActive() throws IOException, InterruptedException {
        long archivedTimestamp = progress.getStatus().archivedTimestamp();
        presence.get()
                .checkWritable(
                        archivedTimestamp,
                        log.getState().topology().listNodes(Topology.Role.LOG).size());
        ClockSamples storedSamples = new ClockSamples(store, log.getLogId());
        try (LogArchiver archiver = new LogArchiver(
                new LogSegments(store, log.getLogId()),
                archivedTimestamp,
                feed,
                log::getState,
                System::nanoTime,
                segment -> {
                    if (progress.recordSegment(segment)) {
                        needsMaintenance = true;
                    }
                })) {
            while (isActive()) {
                clockSamples.writeSamples(storedSamples);
                if (!archiver.copyEntries()) {
                    Thread.sleep(STEP_INTERVAL);
                }
            }
            archiver.writePendingEntries();
        }
    }

    private void checkStore() throws InterruptedException {
        if (!isActive()) {
            standbyFailure = tryTask("take over the archive", () -> {
                long archivedTimestamp = progress.getStatus().archivedTimestamp();
                if (archivedTimestamp > 0 && log.getState().lastTimestamp() > 0) {
                    presence.get().checkVisible(archivedTimestamp);
                }
            });
        } else if (runActivity(Activity.CHECKS, () -> maintenance.get().checkObjects())) {
            progress.clearFailure(Activity.CHECKS);
        }
    }

    private void maintainBaseBackups() throws InterruptedException {
        if (!isActive() || !progress.isArchivingLog() || !isMaintenanceDue()) {
            return;
        }
        needsMaintenance = false;
        lastMaintenanceNanos = System.nanoTime();
        if (runActivity(Activity.BASES, this::maintainBasesWhileActive)) {
            progress.clearFailure(Activity.BASES);
            baseRetryDelay = MIN_RETRY_DELAY;
        } else {
            needsMaintenance = true;
            Thread.sleep(baseRetryDelay);
            baseRetryDelay = Comparators.min(baseRetryDelay.multipliedBy(2), MAX_BASE_RETRY_DELAY);
        }
    }

    private boolean isMaintenanceDue() {
        return needsMaintenance
                || maintenance.get().isBaseDue()
                || System.nanoTime() - lastMaintenanceNanos > MAINTENANCE_INTERVAL.toNanos();
    }

    private void maintainBasesWhileActive() throws IOException, InterruptedException {
        BaseArchiver writer = new BaseArchiver(
                new BaseBackups(store, log.getLogId()),
                transport,
                log::getState,
                () -> progress.getStatus().archivedTimestamp(),
                this::isActive);
        try {
            maintenance.get().maintainBases(writer::writeBaseBackup, this::isActive);
        } catch (CancellationException _) {
            needsMaintenance = true;
        }
    }
}
