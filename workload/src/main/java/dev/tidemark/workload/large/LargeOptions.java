package dev.tidemark.workload.large;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.List;
import picocli.CommandLine.Option;

/** The options that {@code run large} and {@code compare} share. */
public final class LargeOptions {
    private static final int MIN_ROW_COUNT = 10_000;

    @Option(
            names = "--rollups",
            split = ",",
            paramLabel = "NAME",
            description = "Some of ${COMPLETION-CANDIDATES} (default: all).")
    List<Rollup> rollups = List.of(Rollup.values());

    @Option(names = "--large-rows", description = "Rows that a rollup reads (default: ${DEFAULT-VALUE}).")
    int rowCount = 2_000_000;

    @Option(
            names = "--ingest-rate",
            description = "Rows per second into the input of a rollup (default: ${DEFAULT-VALUE}).")
    int ingestRate = 40_000;

    @Option(
            names = "--small-rate",
            description =
                    "Small INSERT ... SELECT statements per second beside that ingest (default: ${DEFAULT-VALUE}).")
    int smallRate = 1_000;

    @Option(
            names = "--overlapping",
            description =
                    "UPDATEs of the same tenth of the rows, in sequence and at once; 0 omits them (default: ${DEFAULT-VALUE}).")
    int overlappingCount = 10;

    public void validateRanges() {
        checkArgument(
                rowCount >= MIN_ROW_COUNT && rowCount % MIN_ROW_COUNT == 0,
                "--large-rows must be a positive multiple of %s, but is %s",
                MIN_ROW_COUNT,
                rowCount);
        checkArgument(ingestRate > 0, "--ingest-rate must be positive, but is %s", ingestRate);
        checkArgument(smallRate > 0, "--small-rate must be positive, but is %s", smallRate);
        checkArgument(overlappingCount >= 0, "--overlapping must not be negative, but is %s", overlappingCount);
    }
}
