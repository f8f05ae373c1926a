package dev.tidemark.workload.benchmark;

import static com.google.common.base.Preconditions.checkArgument;

import dev.tidemark.workload.cluster.PostgresCluster;
import dev.tidemark.workload.load.TimingOptions;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that {@code run micro} and {@code compare} share. */
final class MicroOptions {
    @Option(
            names = "--benchmarks",
            split = ",",
            paramLabel = "NAME",
            description = "Some of ${COMPLETION-CANDIDATES} (default: all).")
    List<Microbenchmark> benchmarks = List.of(Microbenchmark.values());

    @Option(
            names = "--clients",
            split = ",",
            paramLabel = "NAME",
            description = "Some of ${COMPLETION-CANDIDATES} (default: the first).")
    List<ClientKind> clients = List.of(ClientKind.JDBC_PREPARED);

    @Option(names = "--rows", description = "Rows of the table that is updated and read (default: ${DEFAULT-VALUE}).")
    int rowCount = 10_000_000;

    @Option(
            names = "--counter-table",
            paramLabel = "NAME",
            description = "The name of that table. Concurrent runs need one each (default: ${DEFAULT-VALUE}).")
    String counterTable = "micro_counters";

    @Mixin
    TimingOptions timing = new TimingOptions();

    @Option(
            names = "--postgres-bin",
            paramLabel = "DIRECTORY",
            description = "The PostgreSQL programs (default: $TIDEMARK_POSTGRES_BIN, or the PATH).")
    @Nullable
    Path postgresDirectory;

    void validateRanges(List<Integer> sessionCounts) {
        checkArgument(rowCount >= 1000, "--rows must be at least 1000, but is %s", rowCount);
        checkArgument(
                counterTable.matches("micro_[a-z0-9_]+") && !counterTable.startsWith("micro_events"),
                "--counter-table must match micro_[a-z0-9_]+ and not start with micro_events, but is %s",
                counterTable);
        timing.validateRanges(sessionCounts);
    }

    Path findPostgresDirectory() {
        return Optional.ofNullable(postgresDirectory)
                .or(PostgresCluster::findBinaryDirectory)
                .orElseThrow(() -> new IllegalArgumentException("initdb is not on the PATH; set --postgres-bin"));
    }

    Trial createTrial(Microbenchmark benchmark, ClientKind client, int sessionCount, long seed) {
        return new Trial(
                benchmark,
                client,
                sessionCount,
                counterTable,
                rowCount,
                timing.getWarmup(),
                timing.getDuration(),
                seed);
    }
}
