package dev.tidemark.server.backup;

import dev.tidemark.core.Row;
import dev.tidemark.core.Update;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.server.support.ParallelTasks;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.catalog.TableKind;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads tables one after another, each from all partitions at once, and processes their pages on all cores.
 *
 * @param consumer is called by several threads at the same time
 */
record TableScanner(BackupSource source, BlockConsumer consumer) {
    /** A block of outcomes is restored as one transaction, which should be small enough to need no stage. */
    private static final int MAX_BLOCK_ROW_COUNT = 4_000;

    private static final int MAX_BLOCK_BYTES = 512 << 10;

    interface BlockConsumer {
        void acceptBlock(BackupRecord.Rows rows) throws IOException;
    }

    interface RowConverter {
        /** Returns null to omit {@code row}. */
        @Nullable
        Row convertRow(Row row);
    }

    /** Passes the converted rows to the consumer, and returns their digests by table id. */
    Map<Integer, TableDigest> scanTables(
            List<TableDefinition> tables, Function<TableDefinition, RowConverter> converters) throws IOException {
        Map<Integer, TableDigest> digests = new ConcurrentHashMap<>();
        try (ParallelTasks tasks = BackupFile.createBlockTasks()) {
            for (TableDefinition table : tables) {
                digests.put(table.id(), TableDigest.EMPTY);
                scanTable(table, converters.apply(table), tasks, digests);
                if (table.kind() == TableKind.BASE) {
                    System.err.printf(
                            "read %,d rows of table %d of %d%n",
                            Objects.requireNonNull(digests.get(table.id())).rowCount(), digests.size(), tables.size());
                }
            }
        }
        return digests;
    }

    private void scanTable(
            TableDefinition table, RowConverter converter, ParallelTasks tasks, Map<Integer, TableDigest> digests)
            throws IOException {
        try (UpdateCursor cursor = source.readRows(table)) {
            while (cursor.next() instanceof List<Update> page) {
                long byteCount = page.stream()
                        .mapToLong(update -> update.row().getEncoded().length)
                        .sum();
                tasks.submitTask(byteCount, () -> {
                    for (List<Row> rows : splitPage(page, converter)) {
                        TableDigest.addRows(digests, table.id(), rows);
                        consumer.acceptBlock(new BackupRecord.Rows(table.id(), rows));
                    }
                });
            }
        }
        tasks.awaitTasks();
    }

    private static List<List<Row>> splitPage(List<Update> page, RowConverter converter) {
        List<List<Row>> blocks = new ArrayList<>();
        int blockBytes = 0;
        for (Update update : page) {
            Row row = converter.convertRow(update.row());
            if (row == null) {
                continue;
            }
            if (blocks.isEmpty()
                    || blockBytes >= MAX_BLOCK_BYTES
                    || blocks.getLast().size() == MAX_BLOCK_ROW_COUNT) {
                blocks.add(new ArrayList<>());
                blockBytes = 0;
            }
            blocks.getLast().add(row);
            blockBytes += row.getEncoded().length;
        }
        return blocks;
    }
}
