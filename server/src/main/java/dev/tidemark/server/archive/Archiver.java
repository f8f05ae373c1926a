package dev.tidemark.server.archive;

import com.google.common.base.Throwables;
import com.google.common.collect.Comparators;
import dev.tidemark.commit.cluster.ClusterState;
import dev.tidemark.commit.control.ArchiveStatus;
import dev.tidemark.commit.control.ControlProtocol;
import dev.tidemark.commit.control.ControlProtocol.ArchiverAssignment;
import dev.tidemark.commit.control.ControlledLog;
import dev.tidemark.log.LeaderClient;
import dev.tidemark.log.LogFeed;
import dev.tidemark.server.support.Timestamps;
import dev.tidemark.transport.Transport;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The archive's threads on one log replica: one reports to the controller, and while that has chosen this node, one copies the log and one
 * writes base backups. A store that hangs blocks only the last two. Any thread may call any method.
 */
public final class Archiver implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(Archiver.class);
    private static final Duration STEP_INTERVAL = Duration.ofMillis(250);
    private static final long REPORT_TIMEOUT_MILLIS = 1_000;
    private static final Duration MIN_RETRY_DELAY = Duration.ofSeconds(2);

    /** A base backup that fails near its end has loaded the workers for nothing. */
    private static final Duration MAX_BASE_RETRY_DELAY = Duration.ofMinutes(10);

    /** Listing the whole archive finds objects that someone has deleted. */
    private static final Duration INSPECTION_INTERVAL = Duration.ofHours(1);

    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(2);

    private final int nodeId;
    private final ArchiveOptions options;
    private final ControlledLog log;
    private final LogFeed feed;
    private final Transport transport;
    private final Supplier<LeaderClient> leader;
    private final ObjectStore store;
    private final ArchiveProgress progress = new ArchiveProgress();
    private final List<Thread> threads = new ArrayList<>();
    private volatile boolean isAssigned;
    private volatile boolean isClosed;

    /** Whether the archive may have a new chain since it was last listed. */
    private volatile boolean needsInspection;

    // Only the thread of the base backups uses these.
    private long lastInspectionNanos;
    private Duration baseRetryDelay = MIN_RETRY_DELAY;

    private interface Step {
        void run() throws InterruptedException;
    }

    public Archiver(
            int nodeId,
            ArchiveOptions options,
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
        startThread("archive-log", this::copyLog);
        startThread("archive-base", this::maintainBaseBackups);
        startThread("archive-report", this::sendReport);
    }

    /** Returns the last known status, also on a node that is not the archiver. */
    public ArchiveStatus getStatus() {
        return progress.getStatus();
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

    private void startThread(String name, Step step) {
        threads.add(Thread.ofPlatform().name(name).daemon().start(() -> {
            try {
                while (!isClosed) {
                    step.run();
                    Thread.sleep(STEP_INTERVAL);
                }
            } catch (InterruptedException _) {
                LOGGER.debug("{} has stopped", name);
            }
        }));
    }

    private boolean isActive() {
        return isAssigned && !isClosed;
    }

    private void sendReport() {
        if (log.getState().topology().getPartitionCount() == 0) {
            return;
        }
        ArchiverAssignment assignment;
        try {
            assignment = leader.get()
                    .call(
                            ControlProtocol.REPORT_ARCHIVER,
                            new ControlProtocol.ArchiverReport(nodeId, isAssigned, getStatus()),
                            REPORT_TIMEOUT_MILLIS)
                    .join();
        } catch (CompletionException failure) {
            LOGGER.debug("the controller does not answer", failure);
            return;
        }
        boolean isChosen = assignment.nodeId() == nodeId;
        if (!isAssigned) {
            progress.adoptStatus(assignment.status());
        }
        if (isChosen != isAssigned) {
            LOGGER.info("this node {} the archive at {}", isChosen ? "writes" : "no longer writes", options.location());
            isAssigned = isChosen;
        }
    }

    private void copyLog() throws InterruptedException {
        if (!isActive()) {
            return;
        }
        try (LogArchiver archiver = new LogArchiver(
                new LogSegments(store, log.getLogId()),
                getStatus().archivedTimestamp(),
                feed,
                log::getState,
                System::nanoTime,
                (lastTimestamp, mayStartChain) -> {
                    progress.recordSegment(lastTimestamp);
                    if (mayStartChain) {
                        needsInspection = true;
                    }
                })) {
            while (isActive()) {
                if (!archiver.copyEntries()) {
                    Thread.sleep(STEP_INTERVAL);
                }
            }
            archiver.writePendingEntries();
        } catch (IOException | RuntimeException failure) {
            progress.recordLogFailure(describeFailure("archive the log", failure));
            Thread.sleep(MIN_RETRY_DELAY);
        }
    }

    private void maintainBaseBackups() throws InterruptedException {
        boolean isDue = needsInspection
                || (getStatus().baseTimestamp() > 0
                        && (isBaseDue() || System.nanoTime() - lastInspectionNanos > INSPECTION_INTERVAL.toNanos()));
        if (!isActive() || !isDue) {
            return;
        }
        try {
            needsInspection = false;
            inspectArchive();
            if (isBaseDue()) {
                writeBaseBackup();
            }
            progress.recordBaseFailure("");
            baseRetryDelay = MIN_RETRY_DELAY;
        } catch (CancellationException _) {
            needsInspection = true;
        } catch (IOException | RuntimeException failure) {
            progress.recordBaseFailure(describeFailure("maintain the base backups", failure));
            needsInspection = true;
            Thread.sleep(baseRetryDelay);
            baseRetryDelay = Comparators.min(baseRetryDelay.multipliedBy(2), MAX_BASE_RETRY_DELAY);
        }
    }

    private void writeBaseBackup() throws IOException, InterruptedException {
        BaseBackup base = new BaseArchiver(
                        new BaseBackups(store, log.getLogId()),
                        transport,
                        log::getState,
                        () -> getStatus().archivedTimestamp(),
                        this::isActive)
                .writeBaseBackup();
        inspectArchive();
        if (getStatus().baseTimestamp() < base.getTimestamp()) {
            throw new IOException("the archived log does not continue the new base backup");
        }
        LOGGER.info("archived a base backup at {}", Timestamps.formatTimestamp(base.getTimestamp()));
    }

    private void inspectArchive() throws IOException {
        lastInspectionNanos = System.nanoTime();
        List<ArchivedRange> ranges = ArchivedRange.listRanges(store, log.getLogId());
        long minTimestamp = log.getState().lastTimestamp() - TimeUnit.MICROSECONDS.convert(options.retention());
        progress.recordRanges(ranges, minTimestamp);
        ArchiveRetention.deleteObsoleteObjects(store, log.getLogId(), ranges, minTimestamp);
    }

    private boolean isBaseDue() {
        ClusterState state = log.getState();
        long baseTimestamp = getStatus().baseTimestamp();
        return baseTimestamp == 0
                || state.lastTimestamp() - baseTimestamp >= TimeUnit.MICROSECONDS.convert(options.baseInterval());
    }

    private String describeFailure(String action, Exception failure) {
        LOGGER.debug("cannot {}", action, failure);
        return "node %d cannot %s at %s: %s"
                .formatted(nodeId, action, options.location(), Throwables.getRootCause(failure));
    }
}
