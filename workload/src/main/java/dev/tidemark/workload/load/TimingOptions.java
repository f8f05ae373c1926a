package dev.tidemark.workload.load;

import static com.google.common.base.Preconditions.checkArgument;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import picocli.CommandLine.Option;

/** The length of each run of a closed-loop benchmark. */
public final class TimingOptions {
    @Option(
            names = "--duration",
            paramLabel = "SECONDS",
            description = "Measured time of each run (default: ${DEFAULT-VALUE}).")
    public int durationSeconds = 10;

    @Option(
            names = "--warmup",
            paramLabel = "SECONDS",
            description = "Unmeasured time before it (default: ${DEFAULT-VALUE}).")
    public int warmupSeconds = 3;

    public void validateRanges(List<Integer> sessionCounts) {
        checkArgument(
                durationSeconds > 0 && warmupSeconds >= 0,
                "--duration must be positive, and --warmup must not be negative");
        checkArgument(Collections.min(sessionCounts) > 0, "--sessions must be positive, but is %s", sessionCounts);
    }

    public Duration getWarmup() {
        return Duration.ofSeconds(warmupSeconds);
    }

    public Duration getDuration() {
        return Duration.ofSeconds(durationSeconds);
    }
}
