package dev.tidemark.server.node;

import dev.tidemark.commit.control.Heartbeat;
import dev.tidemark.commit.disk.DiskLimits;
import dev.tidemark.commit.disk.DiskReport;
import dev.tidemark.commit.disk.WorkerUsage;
import dev.tidemark.core.FailStop;
import dev.tidemark.core.disk.Watermarks;
import dev.tidemark.worker.Worker;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Measures a node's disks for its heartbeats, and keeps the limits that the controller answers with. It has a thread of its own, so that a
 * disk that hangs stops no heartbeat. Any thread may call any method.
 */
final class DiskMonitor implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(DiskMonitor.class);

    private final NodeDisks disks;
    private final @Nullable LogRole log;
    private final @Nullable Worker worker;
    private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("disk-monitor").daemon().factory());
    private final SlotMetrics slotMetrics;
    private volatile DiskLimits limits = DiskLimits.UNLIMITED;
    private volatile DiskReport report;
    private boolean hasReserveFailed;

    DiskMonitor(NodeDisks disks, @Nullable LogRole log, @Nullable Worker worker, MeterRegistry registry) {
        this.disks = disks;
        this.log = log;
        this.worker = worker;
        report = createReport(measureUsage());
        slotMetrics = new SlotMetrics(registry);
        registerGauges(registry);
        if (log != null || worker != null) {
            executor.scheduleWithFixedDelay(this::refreshReport, 0, Heartbeat.INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
            executor.scheduleWithFixedDelay(this::updateSlotMetrics, 0, 1, TimeUnit.SECONDS);
        }
    }

    DiskReport getReport() {
        return report;
    }

    void adoptLimits(DiskLimits next) {
        if (next.refusesGrowth() && !limits.refusesGrowth()) {
            LOGGER.warn("the cluster refuses writes that add data. {}", next.detail());
        } else if (limits.refusesGrowth() && !next.refusesGrowth()) {
            LOGGER.info("the cluster accepts writes that add data again");
        }
        limits = next;
        if (log != null) {
            log.setDiskLimits(next);
        }
    }

    /** Returns the free space of the fuller volume, or null if the node stores nothing. */
    @Nullable
    Long findFreeBytes() {
        DiskReport current = report;
        return Stream.of(current.log(), findWorkerVolume(current))
                .filter(Objects::nonNull)
                .map(DiskReport.VolumeStatus::freeBytes)
                .min(Long::compare)
                .orElse(null);
    }

    /** Returns the free space above the watermark on the volume of this node's log replica. */
    long computeSpareLogBytes() {
        DiskReport current = report;
        DiskReport.VolumeStatus volume = Objects.requireNonNull(current.log());
        Watermarks watermarks = new Watermarks(volume.totalBytes());
        return volume.freeBytes()
                - (current.worker() instanceof DiskReport.WorkerStatus status
                                && status.volume().id().equals(volume.id())
                        ? watermarks.getGrowthBytes(
                                status.usage().mergeBytes(), status.usage().tableBytes())
                        : watermarks.getGrowthBytes(0, 0));
    }

    /** Returns what a lack of space prevents, or an empty string. */
    String describeShortage() {
        if (log != null && log.isWaitingForSpace()) {
            return "its log replica waits for disk space";
        }
        if (report.worker() instanceof DiskReport.WorkerStatus status
                && !status.usage().exhaustedPartitions().isEmpty()) {
            return "its disk is too full for some of its partitions";
        }
        return limits.refusesGrowth() ? "disks are full, so writes that add data are refused" : "";
    }

    @Override
    public void close() {
        executor.close();
    }

    private void refreshReport() {
        try {
            // In this order, a file that is deleted in between counts as released or as free.
            WorkerUsage usage = measureUsage();
            refreshVolumes();
            report = createReport(usage);
        } catch (RuntimeException | Error failure) {
            FailStop.halt("measuring the disks failed", failure);
        }
    }

    /** No data depends on a reserve, so the node continues without it. */
    private void refreshVolumes() {
        try {
            disks.refreshVolumes();
            hasReserveFailed = false;
        } catch (IOException failure) {
            if (!hasReserveFailed) {
                LOGGER.warn("cannot maintain the reserve file: {}", failure.toString());
            }
            hasReserveFailed = true;
        }
    }

    private @Nullable WorkerUsage measureUsage() {
        return worker == null ? null : worker.measureUsage();
    }

    private DiskReport createReport(@Nullable WorkerUsage usage) {
        DiskReport.WorkerStatus workerStatus = null;
        if (worker != null && usage != null) {
            worker.updateDiskPressure(usage, limits);
            workerStatus = new DiskReport.WorkerStatus(disks.measureWorkerVolume(), usage);
        }
        return new DiskReport(log == null ? null : disks.measureLogVolume(), workerStatus);
    }

    private void updateSlotMetrics() {
        if (log != null) {
            slotMetrics.recordState(log.getState());
        }
        if (worker != null) {
            slotMetrics.recordUsage(getUsage());
        }
    }

    private void registerGauges(MeterRegistry registry) {
        Gauge.builder("tidemark.disk.refusing.writes", () -> limits.refusesGrowth() ? 1 : 0)
                .description("1 while the cluster refuses writes that add data, otherwise 0")
                .register(registry);
        if (log != null) {
            registerVolumeGauges(
                    registry,
                    "log",
                    () -> Objects.requireNonNull(report.log()),
                    watermarks -> watermarks.getGrowthBytes(0, 0));
        }
        if (worker != null) {
            registerVolumeGauges(
                    registry,
                    "worker",
                    () -> Objects.requireNonNull(findWorkerVolume(report)),
                    watermarks -> watermarks.getGrowthBytes(
                            getUsage().mergeBytes(), getUsage().tableBytes()));
            Gauge.builder(
                            "tidemark.worker.history.bytes",
                            () -> getUsage().history().getByteCount())
                    .description("The disk space that only past timestamps need")
                    .register(registry);
            Gauge.builder(
                            "tidemark.worker.partitions.out.of.space",
                            () -> getUsage().exhaustedPartitions().size())
                    .description("The replicas of this worker that do not serve for lack of disk space")
                    .register(registry);
        }
    }

    private static void registerVolumeGauges(
            MeterRegistry registry,
            String role,
            Supplier<DiskReport.VolumeStatus> status,
            ToDoubleFunction<Watermarks> watermark) {
        Gauge.builder("tidemark.disk.free.bytes", () -> status.get().freeBytes())
                .tag("role", role)
                .register(registry);
        Gauge.builder(
                        "tidemark.disk.watermark.bytes",
                        () -> watermark.applyAsDouble(
                                new Watermarks(status.get().totalBytes())))
                .description("The free space below which this role has no room for more data")
                .tag("role", role)
                .register(registry);
    }

    private WorkerUsage getUsage() {
        return Objects.requireNonNull(report.worker()).usage();
    }

    private static DiskReport.@Nullable VolumeStatus findWorkerVolume(DiskReport report) {
        return report.worker() == null ? null : report.worker().volume();
    }
}
