package dev.tidemark.workload.load;

import static com.google.common.base.Preconditions.checkState;

import dev.tidemark.workload.client.Database;
import dev.tidemark.workload.client.RetryingClient;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;

/** Loads generated rows with concurrent COPY statements, one transaction per chunk. */
public record ParallelCopy(Database database, int sessionCount, int chunkRowCount) {
    /** Appends one line of COPY text for a row id, including the newline. */
    public interface RowFormatter {
        void appendRow(StringBuilder output, long id);
    }

    /** Loads ids {@code 1..rowCount} into {@code table}, and passes the running total to {@code progress}. */
    public void loadRows(String table, long rowCount, RowFormatter formatter, LongConsumer progress)
            throws SQLException {
        AtomicLong nextId = new AtomicLong(1);
        AtomicLong loadedCount = new AtomicLong();
        TaskGroup tasks = new TaskGroup();
        for (int index = 0; index < sessionCount; index++) {
            tasks.startTask(() -> {
                try (RetryingClient client = database.openBulkClient()) {
                    StringBuilder text = new StringBuilder();
                    long firstId;
                    while (!tasks.hasFailed() && (firstId = nextId.getAndAdd(chunkRowCount)) <= rowCount) {
                        long expectedCount = Math.min(chunkRowCount, rowCount - firstId + 1);
                        text.setLength(0);
                        for (long id = firstId; id < firstId + expectedCount; id++) {
                            formatter.appendRow(text, id);
                        }
                        long copiedCount = client.copyIn(table, text.toString().getBytes(StandardCharsets.UTF_8));
                        checkState(
                                copiedCount == expectedCount,
                                "COPY into %s reported %s rows, expected %s",
                                table,
                                copiedCount,
                                expectedCount);
                        progress.accept(loadedCount.addAndGet(copiedCount));
                    }
                }
            });
        }
        tasks.awaitTasks();
    }
}
