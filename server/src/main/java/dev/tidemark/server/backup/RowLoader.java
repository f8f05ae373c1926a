package dev.tidemark.server.backup;

import com.google.common.collect.Lists;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlException;
import dev.tidemark.server.support.OperatorException;
import dev.tidemark.server.support.ParallelTasks;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** Inserts the rows of a backup in concurrent transactions. Those of the users' tables are large, because workers sort a stage faster than they insert single rows. */
final class RowLoader {
    private static final int MAX_TRANSACTION_BYTES = 16 << 20;
    private static final int THREAD_COUNT = Math.clamp(Runtime.getRuntime().availableProcessors(), 4, 12);

    private final RestoreWriter writer;
    private final Function<BackupRecord.Block, List<Row>> rowSelector;
    private final List<BackupRecord.Block> pendingBlocks = new ArrayList<>();
    private long pendingBytes;

    /** {@code rowSelector} returns those rows of a block that must be inserted. */
    RowLoader(RestoreWriter writer, Function<BackupRecord.Block, List<Row>> rowSelector) {
        this.writer = writer;
        this.rowSelector = rowSelector;
    }

    void loadFile(Path file) throws IOException {
        try (ParallelTasks tasks = new ParallelTasks(THREAD_COUNT, 2 * THREAD_COUNT * MAX_TRANSACTION_BYTES)) {
            BackupFile.readBlocks(file, block -> {
                if (!pendingBlocks.isEmpty() && pendingBlocks.getFirst().tableId() != block.tableId()) {
                    submitPendingBlocks(tasks);
                }
                pendingBlocks.add(block);
                pendingBytes += block.byteCount();
                if (block.hasOutcomes() || pendingBytes >= MAX_TRANSACTION_BYTES) {
                    submitPendingBlocks(tasks);
                }
            });
            submitPendingBlocks(tasks);
            tasks.awaitTasks();
        } catch (SqlException failure) {
            throw new OperatorException("cannot write the rows (%s); restore into a new cluster", failure.getMessage());
        }
    }

    private void submitPendingBlocks(ParallelTasks tasks) throws IOException {
        List<BackupRecord.Block> blocks = List.copyOf(pendingBlocks);
        if (!blocks.isEmpty()) {
            tasks.submitTask(
                    pendingBytes,
                    () -> writer.insertRows(blocks.getFirst().tableId(), Lists.transform(blocks, rowSelector::apply)));
        }
        pendingBlocks.clear();
        pendingBytes = 0;
    }
}
