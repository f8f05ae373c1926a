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

/**
 * A view of a {@link RowChange} in the encoding of the log, which decodes only the parts that are asked for. Not thread-safe.
 *
 * <p>A byte of flags precedes the key, the old row and the new row, each after its length. The key is omitted if it is that of the
 * leading columns or of the last column of the first row. The new row can be a {@link RowPatch}. No catalog is needed to decode either.
 */
public final class EncodedChange {
    private static final int OLD_ROW_BIT = 1;
    private static final int NEW_ROW_BIT = 2;
    private static final int PATCH_BIT = 4;

    /** The flags above this shift are the <em>key source</em>: a number of leading columns, or one of the next two constants. */
    private static final int KEY_SOURCE_SHIFT = 3;

    private static final int EXPLICIT_KEY = 0;
    private static final int LAST_COLUMN = 31;

    /** Bounds the work of trying a column that is not the key, and of deriving the key on the sequencer's thread. */
    private static final int MAX_KEY_VALUE_BYTES = 128;

    private final byte[] array;
    private final int flags;
    private final int keyOffset;
    private final int keyLength;
    private final int oldRowOffset;

    /** 0 for an absent row; no encoded row is empty. */
    private final int oldRowLength;

    private final int newRowOffset;

    /** That of the row, also if {@link #array} holds a patch. */
    private final int newRowLength;

    /** Views the change that starts at {@code offset}. {@code array} must not be modified while the view is in use. */
    public EncodedChange(byte[] array, int offset) {
        this(array, new ByteReader(array, offset, array.length - offset));
    }

    /** Leaves {@code reader} at the new row. */
    private EncodedChange(byte[] array, ByteReader reader) {
        this.array = array;
        flags = reader.readByte();
        keyLength = flags >>> KEY_SOURCE_SHIFT == EXPLICIT_KEY ? reader.readCount() : 0;
        keyOffset = reader.skip(keyLength);
        oldRowLength = (flags & OLD_ROW_BIT) == 0 ? 0 : reader.readCount();
        oldRowOffset = reader.skip(oldRowLength);
        newRowLength = (flags & NEW_ROW_BIT) == 0 ? 0 : Math.toIntExact(reader.readUnsigned());
        newRowOffset = reader.getPosition();
    }

    /** Appends {@code change}. Equal changes have equal encodings. */
    public static void write(ByteWriter writer, RowChange change) {
        byte[] oldRow = change.oldRow() == null ? null : change.oldRow().getEncoded();
        byte[] newRow = change.newRow() == null ? null : change.newRow().getEncoded();
        byte[] firstRow = oldRow != null ? oldRow : newRow;
        int keySource = firstRow == null ? EXPLICIT_KEY : findKeySource(writer, change.key(), firstRow);
        int flagsOffset = writer.getLength();
        writer.writeByte(keySource << KEY_SOURCE_SHIFT
                | (oldRow == null ? 0 : OLD_ROW_BIT)
                | (newRow == null ? 0 : NEW_ROW_BIT));
        if (keySource == EXPLICIT_KEY) {
            writer.writeBytes(change.key().getArray());
        }
        if (oldRow != null) {
            writer.writeBytes(oldRow);
        }
        if (newRow != null) {
            writer.writeUnsigned(newRow.length);
            if (oldRow != null && RowPatch.tryWrite(writer, oldRow, newRow)) {
                writer.getArray()[flagsOffset] |= PATCH_BIT;
            } else {
                writer.writeRaw(newRow, 0, newRow.length);
            }
        }
    }

    /** Returns whether the change at {@code offset} holds its new row as a patch. */
    public static boolean hasPatch(byte[] array, int offset) {
        return (array[offset] & PATCH_BIT) != 0;
    }

    public static boolean hasNewRow(byte[] array, int offset) {
        return (array[offset] & NEW_ROW_BIT) != 0;
    }

    /** Consumes the change at {@code reader}, which reads {@code array}. */
    static RowChange read(byte[] array, ByteReader reader) {
        return new EncodedChange(array, reader).decode(reader);
    }

    public boolean hasKey(Bytes key) {
        return readKey().equals(key);
    }

    public boolean hasSameKey(EncodedChange other) {
        return hasKey(other.readKey());
    }

    public Bytes readKey() {
        int keySource = flags >>> KEY_SOURCE_SHIFT;
        if (keySource == EXPLICIT_KEY) {
            return Bytes.wrap(Arrays.copyOfRange(array, keyOffset, keyOffset + keyLength));
        }
        ByteReader row = oldRowLength > 0
                ? new ByteReader(array, oldRowOffset, oldRowLength)
                : new ByteReader(array, newRowOffset, newRowLength);
        int width = row.readCount();
        ByteWriter key = new ByteWriter(24);
        skipValues(row, keySource == LAST_COLUMN ? width - 1 : 0);
        for (int count = keySource == LAST_COLUMN ? 1 : keySource; count > 0; count--) {
            KeyCodec.writeEncodedValue(key, row);
        }
        return Bytes.wrap(key.toByteArray());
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
        return oldRowLength == 0
                ? null
                : Row.wrapEncoded(Arrays.copyOfRange(array, oldRowOffset, oldRowOffset + oldRowLength));
    }

    public @Nullable Row readNewRow() {
        return newRowLength == 0 ? null : Row.wrapEncoded(copyNewRow(openNewRow()));
    }

    /** Appends the {@link KeyCodec} key of the old row's {@code columns} to {@code key}. Returns false if there is no old row. */
    public boolean writeOldKey(ByteWriter key, int[] columns) {
        return writeKey(key, columns, array, oldRowOffset, oldRowLength);
    }

    /** The same for the new row. */
    public boolean writeNewKey(ByteWriter key, int[] columns) {
        return (flags & PATCH_BIT) == 0
                ? writeKey(key, columns, array, newRowOffset, newRowLength)
                : writeKey(key, columns, copyNewRow(openNewRow()), 0, newRowLength);
    }

    /** Returns true only if both rows are present and have the same values in {@code columns}. It examines only a patch. */
    public boolean keepsColumns(int[] columns) {
        boolean isKept = (flags & PATCH_BIT) != 0;
        for (int index = 0; isKept && index < columns.length; index++) {
            ByteReader value = openValue(array, oldRowOffset, oldRowLength, columns[index]);
            isKept = !RowPatch.replacesValue(openNewRow(), value.getPosition() - oldRowOffset);
        }
        return isKept;
    }

    public RowChange decode() {
        return decode(openNewRow());
    }

    private RowChange decode(ByteReader newRow) {
        return new RowChange(readKey(), readOldRow(), newRowLength == 0 ? null : Row.wrapEncoded(copyNewRow(newRow)));
    }

    private ByteReader openNewRow() {
        return new ByteReader(array, newRowOffset, array.length - newRowOffset);
    }

    /** Consumes the new row or its patch, which is at {@code reader}. */
    private byte[] copyNewRow(ByteReader reader) {
        return (flags & PATCH_BIT) == 0
                ? Arrays.copyOfRange(array, reader.skip(newRowLength), reader.getPosition())
                : RowPatch.applyPatch(array, oldRowOffset, reader, newRowLength);
    }

    /** It uses the space after the end of {@code scratch}, and leaves its length as it is. */
    private static int findKeySource(ByteWriter scratch, Bytes key, byte[] row) {
        int startLength = scratch.getLength();
        ByteReader values = new ByteReader(row);
        int width = values.readCount();
        int column = 0;
        boolean isPrefix = true;
        while (isPrefix
                && column < Math.min(width, LAST_COLUMN - 1)
                && scratch.getLength() - startLength < key.getLength()) {
            isPrefix = tryExtendKey(scratch, startLength, key, row, values);
            column++;
        }
        boolean isLeading = isPrefix && scratch.getLength() - startLength == key.getLength();
        scratch.truncate(startLength);
        if (isLeading || column == width) {
            return isLeading ? column : EXPLICIT_KEY;
        }
        skipValues(values, width - 1 - column);
        boolean isLast = tryExtendKey(scratch, startLength, key, row, values)
                && scratch.getLength() - startLength == key.getLength();
        scratch.truncate(startLength);
        return isLast ? LAST_COLUMN : EXPLICIT_KEY;
    }

    /** Consumes the next of {@code values}, and returns whether with its key, {@code scratch} holds a prefix of {@code key} from {@code startLength} on. */
    private static boolean tryExtendKey(ByteWriter scratch, int startLength, Bytes key, byte[] row, ByteReader values) {
        int offset = values.getPosition();
        ValueCodec.skipValue(values);
        if (values.getPosition() - offset > MAX_KEY_VALUE_BYTES) {
            return false;
        }
        KeyCodec.writeEncodedValue(scratch, new ByteReader(row, offset, values.getPosition() - offset));
        int length = scratch.getLength() - startLength;
        return length <= key.getLength()
                && Arrays.equals(scratch.getArray(), startLength, startLength + length, key.getArray(), 0, length);
    }

    private static boolean writeKey(ByteWriter key, int[] columns, byte[] source, int offset, int length) {
        if (length == 0) {
            return false;
        }
        for (int column : columns) {
            KeyCodec.writeEncodedValue(key, openValue(source, offset, length, column));
        }
        return true;
    }

    private static ByteReader openValue(byte[] source, int rowOffset, int rowLength, int column) {
        ByteReader reader = new ByteReader(source, rowOffset, rowLength);
        Objects.checkIndex(column, reader.readCount());
        skipValues(reader, column);
        return reader;
    }

    private static void skipValues(ByteReader reader, int count) {
        for (int index = 0; index < count; index++) {
            ValueCodec.skipValue(reader);
        }
    }
}
