package dev.tidemark.server.archive;

import dev.tidemark.commit.control.ArchiveStatus;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.TimeGauge;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** The gauges of the archive, which every log replica reports. */
public final class ArchiveMetrics {
    private ArchiveMetrics() {}

    /** {@code lastTimestamp} returns the end of the log. */
    public static void registerGauges(
            MeterRegistry registry, Supplier<ArchiveStatus> status, LongSupplier lastTimestamp) {
        TimeGauge.builder(
                        "tidemark.archive.lag",
                        () -> computeAge(lastTimestamp, status.get().archivedTimestamp()),
                        TimeUnit.MICROSECONDS)
                .description("How far the archived log is behind, which the loss of the whole cluster would lose")
                .register(registry);
        TimeGauge.builder(
                        "tidemark.archive.base.age",
                        () -> computeAge(lastTimestamp, status.get().baseTimestamp()),
                        TimeUnit.MICROSECONDS)
                .description("The age of the newest base backup that the archived log continues")
                .register(registry);
        TimeGauge.builder(
                        "tidemark.archive.gap.age",
                        () -> computeAge(lastTimestamp, status.get().gapTimestamp()),
                        TimeUnit.MICROSECONDS)
                .description("The age of the newest gap in the archived log")
                .register(registry);
        Gauge.builder("tidemark.archive.failing", () -> status.get().failure().isEmpty() ? 0 : 1)
                .description("1 if the last attempt to write the archive has failed, otherwise 0")
                .register(registry);
    }

    private static double computeAge(LongSupplier lastTimestamp, long timestamp) {
        return timestamp == 0 ? Double.POSITIVE_INFINITY : Math.max(0, lastTimestamp.getAsLong() - timestamp);
    }
}
