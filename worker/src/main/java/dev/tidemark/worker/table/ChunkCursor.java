package dev.tidemark.worker.table;

import com.google.common.primitives.Ints;
import dev.tidemark.core.ByteReader;
import dev.tidemark.core.ByteWriter;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.Row;
import dev.tidemark.core.ValueCodec;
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

    private final int[] primaryKeyColumns;

    /** The offsets in {@link #chunk} of the first {@link #locatedColumnCount} columns. */
    private final int[] columnOffsets;

    private byte[] chunk = new byte[0];
    private ByteReader chunkReader = new ByteReader(chunk);
    private int rowWidth;
    private int rowOffset;
    private int rowLength;
    private int locatedColumnCount;
    private long diff;
    private boolean isRepeating;

    ChunkCursor(StoredTable table, List<Bytes> chunks) {
        this.table = table;
        this.chunks = chunks.iterator();

        primaryKeyColumns = Ints.toArray(table.getDefinition().primaryKey());
        columnOffsets = new int[table.getDefinition().columns().size()];
    }

    /** Moves to the next update, and returns false after the last. Its row lacks the columns that were added later. */
    boolean next() {
        if (isRepeating) {
            isRepeating = false;
            return true;
        }
        while (!chunkReader.hasRemaining()) {
            if (!chunks.hasNext()) {
                return false;
            }
            chunk = chunks.next().getArray();
            chunkReader = new ByteReader(chunk);
        }
        diff = chunkReader.readSigned();
        rowLength = chunkReader.readCount();
        rowOffset = chunkReader.skip(rowLength);
        ByteReader row = new ByteReader(chunk, rowOffset, rowLength);
        rowWidth = (int) row.readUnsigned();
        columnOffsets[0] = row.getPosition();
        locatedColumnCount = 1;
        return true;
    }

    /** Makes the next call of {@link #next} stay at the current update. */
    void repeatUpdate() {
        isRepeating = true;
    }

    long getDiff() {
        return diff;
    }

    /** Returns the row as it was staged, without decoding it. */
    Row copyEncodedRow() {
        return Row.wrapEncoded(Arrays.copyOfRange(chunk, rowOffset, rowOffset + rowLength));
    }

    /** Returns the row with the columns of the table's definition. */
    Row copyFullRow() {
        return table.decodeRow(Arrays.copyOfRange(chunk, rowOffset, rowOffset + rowLength));
    }

    /** Returns the array that holds the current row. The caller must not change it. */
    byte[] getChunk() {
        return chunk;
    }

    /**
     * Fills {@code offsets} with those of the row's first columns in {@link #getChunk}, and last with the end of those columns. It returns false
     * if the row has too few columns.
     */
    boolean tryLocateColumns(int[] offsets) {
        if (offsets.length - 1 > rowWidth) {
            return false;
        }
        ByteReader reader = openLocatedColumn(0);
        offsets[0] = reader.getPosition();
        for (int index = 1; index < offsets.length; index++) {
            ValueCodec.skipValue(reader);
            offsets[index] = reader.getPosition();
        }
        return true;
    }

    /** Writes the update as a {@link DiffList} of one row. */
    void writeDiffList(ByteWriter writer) {
        DiffList.write(writer, chunk, rowOffset, rowLength, diff);
    }

    void writePrimaryKey(ByteWriter writer) {
        for (int column : primaryKeyColumns) {
            KeyCodec.writeEncodedValue(writer, openColumn(column));
        }
    }

    /** Writes what {@link DerivedKeys#writeValue} would for {@code columns} of the current row. */
    void writeDerivedKey(ByteWriter writer, int[] columns) {
        int keyOffset = writer.getLength();
        for (int column : columns) {
            if (column >= rowWidth) {
                DerivedKeys.writeValue(
                        writer,
                        keyOffset,
                        table.getDefinition().columns().get(column).missingValue());
            } else if (rowLength > DerivedKeys.MAX_COLUMN_BYTES) {
                DerivedKeys.writeValue(writer, keyOffset, ValueCodec.readValue(openColumn(column)));
            } else {
                KeyCodec.writeEncodedValue(writer, openColumn(column));
                writer.truncate(keyOffset + DerivedKeys.MAX_COLUMN_BYTES);
            }
        }
    }

    private ByteReader openColumn(int column) {
        while (locatedColumnCount <= column) {
            ByteReader reader = openLocatedColumn(locatedColumnCount - 1);
            ValueCodec.skipValue(reader);
            columnOffsets[locatedColumnCount++] = reader.getPosition();
        }
        return openLocatedColumn(column);
    }

    private ByteReader openLocatedColumn(int column) {
        return new ByteReader(chunk, columnOffsets[column], rowOffset + rowLength - columnOffsets[column]);
    }
}
