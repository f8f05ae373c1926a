package dev.tidemark.workload.freight;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Stopwatch;
import dev.tidemark.workload.client.Database;
import dev.tidemark.workload.client.Dialect;
import dev.tidemark.workload.client.RetryingClient;
import dev.tidemark.workload.client.Sql;
import dev.tidemark.workload.load.CommonOptions;
import dev.tidemark.workload.load.ParallelCopy;
import dev.tidemark.workload.load.Report;
import dev.tidemark.workload.load.StaleCommitCheck;
import dev.tidemark.workload.load.UrlOption;
import dev.tidemark.workload.load.Violations;
import java.io.IOException;
import java.io.PrintStream;
import java.sql.SQLException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code workload init freight}: creates the schema and loads the dataset. */
@Command(
        name = "freight",
        description = "Create and load the freight tables, replacing those of an earlier init.",
        sortOptions = false)
public final class InitFreightCommand implements Callable<Integer> {
    private static final long PROGRESS_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

    @Mixin
    UrlOption url = new UrlOption();

    @Mixin
    CommonOptions common = new CommonOptions();

    @Option(
            names = "--scale",
            description = "1 is 30 million shipments and 30 million events (default: ${DEFAULT-VALUE}).")
    double scale = 1;

    @Option(
            names = "--holds",
            description = "Rows of holds, half of them backdated (default: 10 million x min(scale, 1)).")
    @Nullable
    Integer holdCount;

    @Option(names = "--no-views", description = "Create no views.")
    boolean noViews;

    @Option(names = "--load-sessions", description = "Concurrent COPY sessions (default: ${DEFAULT-VALUE}).")
    int sessionCount = Math.clamp(Runtime.getRuntime().availableProcessors(), 4, 16);

    @Option(names = "--copy-rows", description = "Rows per COPY statement (default: ${DEFAULT-VALUE}).")
    int chunkRowCount = 5000;

    @Option(names = "--load-first", description = "Build indexes and views after the load. Always so on PostgreSQL.")
    boolean loadFirst;

    /** The report of a load. */
    public record LoadReport(Dataset dataset, double seconds, List<String> violations) implements Report {
        @Override
        public void printFigures(PrintStream output) {
            output.printf(
                    Locale.ROOT,
                    "Loaded %,d shipments, %,d events and %,d holds in %.1f s.%n",
                    dataset.shipmentCount(),
                    dataset.eventCount(),
                    dataset.holdCount(),
                    seconds);
        }
    }

    @Override
    public Integer call() throws SQLException, IOException {
        return loadDataset().printReport(System.out, common.json);
    }

    /** Loads the dataset and checks the row counts. */
    public LoadReport loadDataset() throws SQLException {
        checkArgument(sessionCount > 0 && chunkRowCount > 0, "--load-sessions and --copy-rows must be positive");
        Dataset dataset = Dataset.createScaled(scale, holdCount, common.seed, !noViews);
        Database database = url.connectToDatabase();
        Dialect dialect = database.getDialect();
        Stopwatch stopwatch = Stopwatch.createStarted();
        Violations violations = new Violations();
        List<String> indexesAndViews = new ArrayList<>(FreightSchema.INDEXES);
        if (dataset.hasViews()) {
            indexesAndViews.addAll(FreightSchema.getViewStatements(dialect));
        }
        boolean deferred = loadFirst || dialect == Dialect.POSTGRESQL;
        try (RetryingClient client = database.openBulkClient()) {
            // The table freight_dataset marks the other tables as created by this command, and so as safe to drop.
            if (FreightSchema.containsTable(client, "freight_dataset")) {
                client.executeAll(FreightSchema.getDropStatements(dialect));
            }
            for (String table : FreightSchema.DATA_TABLES) {
                checkState(
                        !FreightSchema.containsTable(client, table),
                        "table %s exists and was not created by `workload init freight`",
                        table);
            }
            client.executeAll(FreightSchema.TABLES);
            client.executeAll(deferred ? List.of() : indexesAndViews);
            ParallelCopy copy = new ParallelCopy(database, sessionCount, chunkRowCount);
            Instant now = Instant.now();
            loadTable(copy, "shipments", dataset.shipmentCount(), dataset::appendShipment, violations);
            loadTable(copy, "shipment_events", dataset.eventCount(), dataset::appendEvent, violations);
            loadTable(
                    copy,
                    "holds",
                    dataset.holdCount(),
                    (output, id) -> dataset.appendHold(output, id, now),
                    violations);
            client.write(Sql.of("INSERT INTO dispatch_orders VALUES (?, 1, 1)", Pipeline.EXISTING_ORDER_ID));
            client.executeAll(deferred ? indexesAndViews : List.of());
            client.executeAll(
                    dialect == Dialect.POSTGRESQL
                            ? List.of("VACUUM ANALYZE shipments, shipment_events, holds")
                            : List.of());
            FreightSchema.writeDataset(client, dataset);
        }
        double seconds = stopwatch.elapsed().toMillis() / 1e3;
        StaleCommitCheck.checkCluster(database, violations);
        return new LoadReport(dataset, seconds, violations.getMessages());
    }

    private static void loadTable(
            ParallelCopy copy, String table, long rowCount, ParallelCopy.RowFormatter formatter, Violations violations)
            throws SQLException {
        long startNanos = System.nanoTime();
        AtomicLong printedIntervals = new AtomicLong();
        copy.loadRows(table, rowCount, formatter, loadedCount -> {
            long elapsedNanos = System.nanoTime() - startNanos;
            long intervals = elapsedNanos / PROGRESS_INTERVAL_NANOS;
            if (printedIntervals.getAndAccumulate(intervals, Math::max) < intervals || loadedCount == rowCount) {
                System.err.printf(
                        Locale.ROOT,
                        "%s: %,d of %,d rows, %,.0f rows/s%n",
                        table,
                        loadedCount,
                        rowCount,
                        loadedCount * 1e9 / elapsedNanos);
            }
        });
        try (RetryingClient client = copy.database().openBulkClient()) {
            violations.checkEquals(
                    "load",
                    "rows of " + table,
                    rowCount,
                    client.read(Sql.of("SELECT count(*) FROM " + table)).getLong(0));
        }
    }
}
