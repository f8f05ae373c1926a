package dev.tidemark.worker.table;

import com.google.common.primitives.Ints;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Row;
import dev.tidemark.core.codec.ByteReader;
import dev.tidemark.core.codec.ByteWriter;
import dev.tidemark.core.codec.KeyCodec;
import dev.tidemark.core.codec.ValueCodec;
import dev.tidemark.worker.store.DiffList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;

/**
 * Iterates over the updates in chunks of one table. It derives keys from the encoded rows, because decoding them would cost
 * more than sorting them. Not thread-safe.
 */
public final class ChunkCursor {
    private final StoredTable table;
    private final Iterator<Bytes> chunks;
    private final int columnCount;
    private final int[] primaryKeyColumns;

    /** The offsets in {@link #rowArray} of the first {@link #locatedColumnCount} columns. */
    private final int[] columnOffsets;

    private byte[] chunk = new byte[0];
    private ByteReader chunkReader = new ByteReader(chunk);
    private byte[] rowArray = chunk;
    private int rowOffset;
    private int rowLength;
    private int locatedColumnCount;
    private long diff;

    ChunkCursor(StoredTable table, List<Bytes> chunks) {
        this.table = table;
        this.chunks = chunks.iterator();
        columnCount = table.getDefinition().columns().size();
        primaryKeyColumns = Ints.toArray(table.getDefinition().primaryKey());
        columnOffsets = new int[columnCount];
    }

    /** Moves to the next update, and returns false after the last. Its row has the columns of the table's definition. */
    boolean next() {
        while (!chunkReader.hasRemaining()) {
            if (!chunks.hasNext()) {
                return false;
            }
            chunk = chunks.next().getArray();
            chunkReader = new ByteReader(chunk);
        }
        diff = chunkReader.readSigned();
        rowArray = chunk;
        rowLength = chunkReader.readCount();
        rowOffset = chunkReader.skip(rowLength);
        if (readRowWidth() != columnCount) {
            rowArray = table.resizeRow(copyRow(), columnCount).getEncoded();
            rowOffset = 0;
            rowLength = rowArray.length;
            readRowWidth();
        }
        return true;
    }

    long getDiff() {
        return diff;
    }

    Row copyRow() {
        return Row.wrapEncoded(Arrays.copyOfRange(rowArray, rowOffset, rowOffset + rowLength));
    }

    /** Writes the update as a {@link DiffList} of one row. */
    void writeDiffList(ByteWriter writer) {
        DiffList.write(writer, rowArray, rowOffset, rowLength, diff);
    }

    void writePrimaryKey(ByteWriter writer) {
        writeKey(writer, primaryKeyColumns);
    }

    /** Writes what {@link KeyCodec#writeColumns} would for the current row. */
    void writeKey(ByteWriter writer, int[] columns) {
        for (int column : columns) {
            while (locatedColumnCount <= column) {
                ByteReader reader = openColumn(locatedColumnCount - 1);
                ValueCodec.skipValue(reader);
                columnOffsets[locatedColumnCount++] = reader.getPosition();
            }
            KeyCodec.writeEncodedValue(writer, openColumn(column));
        }
    }

    /** Also locates the first column. */
    private long readRowWidth() {
        ByteReader reader = new ByteReader(rowArray, rowOffset, rowLength);
        long width = reader.readUnsigned();
        columnOffsets[0] = reader.getPosition();
        locatedColumnCount = 1;
        return width;
    }

    private ByteReader openColumn(int column) {
        return new ByteReader(rowArray, columnOffsets[column], rowOffset + rowLength - columnOffsets[column]);
    }
}
