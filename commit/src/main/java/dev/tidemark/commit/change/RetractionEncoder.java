package dev.tidemark.commit.change;

import dev.tidemark.commit.format.ChunkData;
import dev.tidemark.commit.format.ChunkReference;
import dev.tidemark.commit.format.KeyBounds;
import dev.tidemark.commit.format.LogFormat;
import dev.tidemark.commit.format.RowReference;
import dev.tidemark.core.ByteWriter;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.Row;
import dev.tidemark.core.Update;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Collects the retractions of rows of one page, and describes them by a {@link RowReference} if that is cheaper. Not thread-safe. */
final class RetractionEncoder {
    /** Each replica reads the skipped rows too, which for a more selective statement costs more than the log saves. */
    private static final int MAX_READ_ROWS_PER_RETRACTION = 4;

    private final int tableId;
    private final ScanPositions positions;
    private final List<Update> page;
    private final ByteWriter chunk = new ByteWriter(0);
    private final BitSet retractedIndexes = new BitSet();

    RetractionEncoder(int tableId, ScanPositions positions, List<Update> page) {
        this.tableId = tableId;
        this.positions = positions;
        this.page = page;
    }

    /** Takes {@code update} and returns true if it retracts the row at {@code index} of the page. Indexes must ascend. */
    boolean tryAdd(TableUpdate update, int index) {
        Row row = page.get(index).row();
        if (update.tableId() != tableId || update.diff() != -1 || !update.row().equals(row)) {
            return false;
        }
        LogFormat.writeUpdate(chunk, row, -1);
        retractedIndexes.set(index);
        return true;
    }

    /** Returns the retractions as a reference; or adds them to {@code chunks}, and returns null. */
    @Nullable
    ChunkReference finish(int minReferencedBytes, List<ChunkData> chunks) {
        if (retractedIndexes.isEmpty()) {
            return null;
        }
        Bytes updates = Bytes.wrap(chunk.toByteArray());
        int firstIndex = retractedIndexes.nextSetBit(0);
        int lastIndex = retractedIndexes.length() - 1;
        int firstNumber = positions.rowNumbers().getInt(firstIndex);
        int rowCount = positions.rowNumbers().getInt(lastIndex) - firstNumber + 1;
        if (updates.getLength() < minReferencedBytes
                || rowCount > MAX_READ_ROWS_PER_RETRACTION * retractedIndexes.cardinality()) {
            chunks.add(new ChunkData(positions.partition(), tableId, updates));
            return null;
        }
        BitSet skippedRows = new BitSet(rowCount);
        skippedRows.set(0, rowCount);
        retractedIndexes.stream()
                .forEach(index -> skippedRows.clear(positions.rowNumbers().getInt(index) - firstNumber));
        return new ChunkReference(
                positions.partition(),
                tableId,
                new RowReference(
                        positions.timestamp(),
                        positions.keyColumns(),
                        new KeyBounds(encodeKey(firstIndex), encodeKey(lastIndex)),
                        positions.primaryKeys(),
                        rowCount,
                        Bytes.wrap(skippedRows.toByteArray()),
                        page.get(firstIndex).row().getWidth(),
                        updates.getLength(),
                        RowReference.computeChecksum(updates)));
    }

    private Bytes encodeKey(int index) {
        return KeyCodec.encodeColumns(page.get(index).row(), positions.keyColumns());
    }
}
