package dev.tidemark.server.backup;

import com.google.common.collect.Lists;
import dev.tidemark.commit.protocol.RowBlock;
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
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads several tables at a time, each from all partitions at once, and processes their pages on all cores.
 *
 * @param consumer is called by several threads at the same time
 */
record TableScanner(BackupSource source, BlockConsumer consumer) {
    /** A block of outcomes is restored as one transaction, which should be small enough to need no stage. */
    private static final int MAX_BLOCK_ROW_COUNT = 4_000;

    private static final int MAX_BLOCK_BYTES = 512 << 10;

    static final int MAX_CONCURRENT_TABLE_COUNT = 4;

    interface BlockConsumer {
        void acceptBlock(int tableId, RowBlock block) throws IOException;
    }

    interface RowConverter {
        /** Returns null to omit {@code row}. */
        @Nullable
        Row convertRow(Row row);
    }

    /** Passes the converted rows to the consumer, and returns their digests by table id. A null converter keeps all rows. */
    Map<Integer, TableDigest> scanTables(
            List<TableDefinition> tables, Function<TableDefinition, @Nullable RowConverter> converters)
            throws IOException {
        Map<Integer, TableDigest> digests = new ConcurrentHashMap<>();
        tables.forEach(table -> digests.put(table.id(), TableDigest.EMPTY));
        AtomicInteger finishedCount = new AtomicInteger();
        try (ParallelTasks scans = new ParallelTasks(MAX_CONCURRENT_TABLE_COUNT, MAX_CONCURRENT_TABLE_COUNT)) {
            for (TableDefinition table : tables) {
                scans.submitTask(1, () -> {
                    scanTable(table, converters.apply(table), digests);
                    if (table.kind() == TableKind.BASE) {
                        System.err.printf(
                                "read %,d rows of table %d of %d%n",
                                Objects.requireNonNull(digests.get(table.id())).rowCount(),
                                finishedCount.incrementAndGet(),
                                tables.size());
                    }
                });
            }
            scans.awaitTasks();
        }
        return digests;
    }

    private void scanTable(TableDefinition table, @Nullable RowConverter converter, Map<Integer, TableDigest> digests)
            throws IOException {
        try (UpdateCursor cursor = source.readBlocks(table);
                ParallelTasks tasks = BackupFile.createBlockTasks()) {
            while (cursor.next() instanceof List<Update> page) {
                RowBlock stored = RowBlock.fromPackedPage(page);
                if (stored.data().getLength() > 0) {
                    tasks.submitTask(stored.data().getLength(), () -> {
                        for (RowBlock block : converter == null ? List.of(stored) : convertBlock(stored, converter)) {
                            TableDigest.addRows(digests, table.id(), block);
                            consumer.acceptBlock(table.id(), block);
                        }
                    });
                }
            }
            tasks.awaitTasks();
        }
    }

    private static List<RowBlock> convertBlock(RowBlock stored, RowConverter converter) {
        List<List<Row>> blocks = new ArrayList<>();
        int blockBytes = 0;
        for (Row storedRow : stored.unpackRows()) {
            Row row = converter.convertRow(storedRow);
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
        return Lists.transform(blocks, RowBlock::packRows);
    }
}
