package dev.tidemark.workload.load;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/**
 * The average number of cores over a period.
 *
 * @param generatorCores used by this process
 * @param stealCores that the hypervisor withheld from this machine although they had work
 */
public record CpuUsage(double generatorCores, double stealCores) {
    /** The unit of {@code /proc/stat} is 1/100 s. */
    private static final long NANOS_PER_TICK = 10_000_000;

    private static final int STEAL_FIELD_INDEX = 8;

    /** The cumulative times at one moment. */
    public record Sample(long wallNanos, long processNanos, long stealNanos) {
        public static Sample takeSample() throws IOException {
            return new Sample(
                    System.nanoTime(),
                    ProcessHandle.current()
                            .info()
                            .totalCpuDuration()
                            .orElse(Duration.ZERO)
                            .toNanos(),
                    parseStealNanos(Files.readAllLines(Path.of("/proc/stat")).getFirst()));
        }

        public CpuUsage computeUsageSince(Sample start) {
            double elapsedNanos = wallNanos - start.wallNanos;
            return new CpuUsage(
                    (processNanos - start.processNanos) / elapsedNanos, (stealNanos - start.stealNanos) / elapsedNanos);
        }
    }

    static long parseStealNanos(String cpuLine) {
        List<String> fields = Splitter.on(' ').omitEmptyStrings().splitToList(cpuLine);
        return Long.parseLong(fields.get(STEAL_FIELD_INDEX)) * NANOS_PER_TICK;
    }
}
