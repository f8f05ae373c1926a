package dev.tidemark.commit.format;

import dev.tidemark.core.ByteReader;
import dev.tidemark.core.ByteWriter;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.Row;
import dev.tidemark.core.ValueCodec;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A view of a {@link RowChange} in the encoding of the log, which decodes only the parts that are asked for. */
public final class EncodedChange {
    /** The bits of the component mask that the derived codec of {@link RowChange} writes. */
    private static final int KEY_BIT = 1;

    private static final int OLD_ROW_BIT = 2;
    private static final int NEW_ROW_BIT = 4;

    private final byte[] array;
    private final int keyOffset;
    private final int keyLength;
    private final int oldRowOffset;
    /** 0 for an absent row; no encoded row is empty. */
    private final int oldRowLength;

    private final int newRowOffset;
    private final int newRowLength;

    /** Views the change that starts at {@code offset}. {@code array} must not be modified while the view is in use. */
    public EncodedChange(byte[] array, int offset) {
        this.array = array;
        ByteReader reader = new ByteReader(array, offset, array.length - offset);
        int mask = reader.readByte();
        keyLength = reader.readCount();
        keyOffset = reader.skip(keyLength);
        oldRowLength = (mask & OLD_ROW_BIT) == 0 ? 0 : reader.readCount();
        oldRowOffset = reader.skip(oldRowLength);
        newRowLength = (mask & NEW_ROW_BIT) == 0 ? 0 : reader.readCount();
        newRowOffset = reader.getPosition();
    }

    /** Writes {@code change} as it appears in a {@link PartitionRecord.Changes}. */
    public static void write(ByteWriter writer, RowChange change) {
        Row oldRow = change.oldRow();
        Row newRow = change.newRow();
        writer.writeByte(KEY_BIT | (oldRow == null ? 0 : OLD_ROW_BIT) | (newRow == null ? 0 : NEW_ROW_BIT));
        writer.writeBytes(change.key().getArray());
        if (oldRow != null) {
            writer.writeBytes(oldRow.getEncoded());
        }
        if (newRow != null) {
            writer.writeBytes(newRow.getEncoded());
        }
    }

    public boolean hasKey(Bytes key) {
        return hasKey(key.getArray(), 0, key.getLength());
    }

    public boolean hasSameKey(EncodedChange other) {
        return hasKey(other.array, other.keyOffset, other.keyLength);
    }

    public Bytes readKey() {
        return Bytes.wrap(Arrays.copyOfRange(array, keyOffset, keyOffset + keyLength));
    }

    /** Returns 0 if there is no old row. */
    public int getOldRowLength() {
        return oldRowLength;
    }

    /** Returns 0 if there is no new row. */
    public int getNewRowLength() {
        return newRowLength;
    }

    public @Nullable Row readOldRow() {
        return readRow(oldRowOffset, oldRowLength);
    }

    public @Nullable Row readNewRow() {
        return readRow(newRowOffset, newRowLength);
    }

    /** Appends the {@link KeyCodec} key of the old row's {@code columns} to {@code key}. Returns false if there is no old row. */
    public boolean writeOldKey(ByteWriter key, int[] columns) {
        return writeKey(key, columns, oldRowOffset, oldRowLength);
    }

    /** The same for the new row. */
    public boolean writeNewKey(ByteWriter key, int[] columns) {
        return writeKey(key, columns, newRowOffset, newRowLength);
    }

    public RowChange decode() {
        return new RowChange(readKey(), readOldRow(), readNewRow());
    }

    private boolean hasKey(byte[] source, int offset, int length) {
        return Arrays.equals(array, keyOffset, keyOffset + keyLength, source, offset, offset + length);
    }

    private @Nullable Row readRow(int offset, int length) {
        return length == 0 ? null : Row.wrapEncoded(Arrays.copyOfRange(array, offset, offset + length));
    }

    private boolean writeKey(ByteWriter key, int[] columns, int offset, int length) {
        if (length == 0) {
            return false;
        }
        for (int column : columns) {
            ByteReader reader = new ByteReader(array, offset, length);
            Objects.checkIndex(column, reader.readCount());
            for (int index = 0; index < column; index++) {
                ValueCodec.skipValue(reader);
            }
            KeyCodec.writeEncodedValue(key, reader);
        }
        return true;
    }
}
