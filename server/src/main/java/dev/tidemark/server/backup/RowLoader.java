package dev.tidemark.server.backup;

import com.google.common.collect.Lists;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlException;
import dev.tidemark.server.support.OperatorException;
import dev.tidemark.server.support.ParallelTasks;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.function.Function;

/** Inserts the rows of a backup in concurrent transactions. Those of the users' tables are large, because workers sort a stage faster than they insert single rows. */
final class RowLoader {
    private static final int MIN_TRANSACTION_BYTES = 16 << 20;

    /** Each transaction adds a layer to every partition, so larger ones leave less to merge. */
    private static final int MAX_TRANSACTION_BYTES = 64 << 20;

    private static final int MAX_TRANSACTION_HEAP_BYTES = 32 << 20;

    /** The rows of an uncompressed block are objects. */
    private static final long ROW_OBJECT_FACTOR = 2;

    private static final int THREAD_COUNT = Math.clamp(Runtime.getRuntime().availableProcessors(), 4, 12);
    private static final int QUEUED_TRANSACTION_COUNT = 2;

    private final RestoreWriter writer;
    private final Function<BackupRecord.Block, List<Row>> rowSelector;

    /** The table that has had no block for the longest time is first. */
    private final SequencedMap<Integer, PendingBlocks> pendingByTableId = new LinkedHashMap<>(16, 0.75f, true);

    /** The blocks of the next transaction of one table. */
    private static final class PendingBlocks {
        private final List<BackupRecord.Block> blocks = new ArrayList<>();
        private long byteCount;
        private long heapBytes;
    }

    /** {@code rowSelector} returns those rows of a block that must be inserted. */
    RowLoader(RestoreWriter writer, Function<BackupRecord.Block, List<Row>> rowSelector) {
        this.writer = writer;
        this.rowSelector = rowSelector;
    }

    void loadFile(Path file) throws IOException {
        // A small file must still give each thread several transactions.
        int transactionBytes =
                Math.clamp(Files.size(file) / THREAD_COUNT, MIN_TRANSACTION_BYTES, MAX_TRANSACTION_BYTES);
        try (ParallelTasks tasks = new ParallelTasks(THREAD_COUNT, THREAD_COUNT + QUEUED_TRANSACTION_COUNT)) {
            BackupFile.readBlocks(file, block -> {
                PendingBlocks pending = pendingByTableId.computeIfAbsent(block.tableId(), _ -> new PendingBlocks());
                pending.blocks.add(block);
                pending.byteCount += block.byteCount();
                pending.heapBytes += block instanceof BackupRecord.CompressedRows compressed
                        ? compressed.data().getLength()
                        : ROW_OBJECT_FACTOR * block.byteCount();
                if (block.hasOutcomes()
                        || pending.byteCount >= transactionBytes
                        || pending.heapBytes >= MAX_TRANSACTION_HEAP_BYTES) {
                    submitPendingBlocks(block.tableId(), tasks);
                } else if (pendingByTableId.size() > TableScanner.MAX_CONCURRENT_TABLE_COUNT) {
                    submitPendingBlocks(pendingByTableId.firstEntry().getKey(), tasks);
                }
            });
            for (int tableId : List.copyOf(pendingByTableId.keySet())) {
                submitPendingBlocks(tableId, tasks);
            }
            tasks.awaitTasks();
        } catch (SqlException failure) {
            throw new OperatorException("cannot write the rows (%s); restore into a new cluster", failure.getMessage());
        }
    }

    private void submitPendingBlocks(int tableId, ParallelTasks tasks) throws IOException {
        List<BackupRecord.Block> blocks = Objects.requireNonNull(pendingByTableId.remove(tableId)).blocks;
        tasks.submitTask(1, () -> writer.insertRows(tableId, Lists.transform(blocks, rowSelector::apply)));
    }
}
