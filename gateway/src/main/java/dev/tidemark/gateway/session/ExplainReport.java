package dev.tidemark.gateway.session;

import dev.tidemark.core.Row;
import dev.tidemark.gateway.pipeline.ResultReceiver;
import dev.tidemark.gateway.statement.CommitReport;
import dev.tidemark.gateway.statement.StatementResult;
import dev.tidemark.sql.statement.Action;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The rows of EXPLAIN. */
final class ExplainReport {
    private ExplainReport() {}

    static List<Row> formatPlan(Action.Explain explain) {
        return explain.lines().stream().map(line -> Row.of(line)).toList();
    }

    /** Consumes {@code result}, and returns the plan followed by what running it took. */
    static List<Row> formatRun(
            Action.Explain explain, StatementResult result, ResultReceiver.@Nullable Commit commit, long startNanos) {
        long[] returnedCount = {0};
        result.rows().drain(update -> returnedCount[0] += update.diff());
        boolean isWrite = !(explain.action() instanceof Action.Query);
        List<Row> rows = new ArrayList<>(formatPlan(explain));
        rows.add(Row.of("Rows: " + (isWrite ? result.rowCount() : returnedCount[0])));
        if (commit != null) {
            CommitReport.Statistics statistics = commit.statistics();
            rows.add(Row.of("Attempts: " + statistics.attemptCount()));
            rows.add(Row.of("Rows scanned: " + statistics.scannedRowCount()));
            rows.add(Row.of("Updates caught up: " + statistics.caughtUpUpdateCount()));
            rows.add(Row.of("Updates folded: " + statistics.foldedUpdateCount()));
            rows.add(Row.of("Reservations: " + statistics.reservationCount()));
            rows.add(Row.of("Staged chunks: " + statistics.stagedChunkCount()));
            rows.add(Row.of("Commit timestamp: " + commit.timestamp()));
        } else if (isWrite) {
            rows.add(Row.of("Commit timestamp: none yet"));
        }
        rows.add(Row.of(String.format(Locale.ROOT, "Execution Time: %.3f ms", (System.nanoTime() - startNanos) / 1e6)));
        return rows;
    }
}
