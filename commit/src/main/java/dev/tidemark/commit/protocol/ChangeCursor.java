package dev.tidemark.commit.protocol;

import dev.tidemark.commit.change.TableChanges;
import dev.tidemark.commit.format.EncodedChange;
import dev.tidemark.commit.format.RowChange;
import dev.tidemark.core.ByteWriter;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Row;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;

/**
 * Iterates over a <em>change list</em>: row changes in the encoding of the log, each after a fixed header with its table, the
 * hash of its key and its length. The sequencer can thus route and copy a change without decoding it. The concatenation of two
 * change lists is a change list. Not thread-safe.
 */
public final class ChangeCursor {
    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
    private static final int HEADER_BYTES = 3 * Integer.BYTES;

    private final byte[] array;
    private final int limit;
    /** The table id, with all bits inverted for an additive change. */
    private int tableTag;

    private int keyHash;
    private int offset;
    private int length;

    /** Starts before the first change in the first {@code limit} bytes of {@code array}. */
    public ChangeCursor(byte[] array, int limit) {
        this.array = array;
        this.limit = limit;
    }

    public ChangeCursor(Bytes changes) {
        this(changes.getArray(), changes.getLength());
    }

    /** Returns the change list of {@code tables}. */
    public static Bytes encode(List<TableChanges> tables) {
        int byteCount = 0;
        for (TableChanges table : tables) {
            for (RowChange change : table.changes()) {
                byteCount += estimateBytes(change);
            }
        }
        ByteWriter writer = new ByteWriter(byteCount);
        for (TableChanges table : tables) {
            for (RowChange change : table.changes()) {
                write(writer, table.additive() ? ~table.tableId() : table.tableId(), change);
            }
        }
        return Bytes.wrap(writer.toByteArray());
    }

    /** Appends {@code change} of the table {@code tableId}, which is not additive, to the change list in {@code writer}. */
    public static void write(ByteWriter writer, int tableId, RowChange change) {
        writer.writeFixedInt(tableId);
        writer.writeFixedInt(change.key().hashCode());
        writer.writeFixedInt(0);
        int changeOffset = writer.getLength();
        EncodedChange.write(writer, change);
        INTS.set(writer.getArray(), changeOffset - Integer.BYTES, writer.getLength() - changeOffset);
    }

    /** Returns a hash of a key that is distinct for each table, with {@code tableId} in its high half. */
    public static long combineIdentity(int tableId, int keyHash) {
        return (long) tableId << Integer.SIZE | Integer.toUnsignedLong(keyHash);
    }

    /** Returns about the size of the change list {@code changes} with all its rows written out, as a worker stores them. */
    static long estimateStoredBytes(Bytes changes) {
        long byteCount = changes.getLength();
        for (ChangeCursor cursor = new ChangeCursor(changes); cursor.advance(); ) {
            byteCount += EncodedChange.hasPatch(cursor.array, cursor.offset) ? cursor.length : 0;
        }
        return byteCount;
    }

    /** Moves to the next change, and returns false if there is none. */
    public boolean advance() {
        int headerOffset = offset + length;
        if (headerOffset == limit) {
            return false;
        }
        tableTag = (int) INTS.get(array, headerOffset);
        keyHash = (int) INTS.get(array, headerOffset + Integer.BYTES);
        length = (int) INTS.get(array, headerOffset + 2 * Integer.BYTES);
        offset = headerOffset + HEADER_BYTES;
        return true;
    }

    /** Moves before the first change. */
    public void rewind() {
        offset = 0;
        length = 0;
    }

    public int getTableId() {
        return isAdditive() ? ~tableTag : tableTag;
    }

    /** Returns {@link TableChanges#additive} of the current change. */
    public boolean isAdditive() {
        return tableTag < 0;
    }

    public int getKeyHash() {
        return keyHash;
    }

    /** Returns the length of the current change without its header. */
    public int getLength() {
        return length;
    }

    public boolean hasNewRow() {
        return EncodedChange.hasNewRow(array, offset);
    }

    public EncodedChange getChange() {
        return new EncodedChange(array, offset);
    }

    /** Copies the current change without its header. */
    public void copyChange(byte[] target, int targetOffset) {
        System.arraycopy(array, offset, target, targetOffset, length);
    }

    /** Appends the current change without its header, as the log holds it. */
    public void copyChange(ByteWriter writer) {
        writer.writeRaw(array, offset, length);
    }

    /** Appends the current change to the change list in {@code writer}. */
    public void copyWithHeader(ByteWriter writer) {
        writer.writeRaw(array, offset - HEADER_BYTES, HEADER_BYTES + length);
    }

    /** Decodes the remaining changes. Consecutive ones of the same table share an element. */
    public List<TableChanges> decodeRemaining() {
        List<TableChanges> tables = new ArrayList<>(1);
        while (advance()) {
            if (tables.isEmpty() || tables.getLast().tableId() != getTableId()) {
                tables.add(new TableChanges(getTableId(), isAdditive(), new ArrayList<>()));
            }
            tables.getLast().changes().add(getChange().decode());
        }
        return tables;
    }

    private static int estimateBytes(RowChange change) {
        Row oldRow = change.oldRow();
        Row newRow = change.newRow();
        return 2 * HEADER_BYTES
                + change.key().getLength()
                + (oldRow == null ? 0 : oldRow.getEncoded().length)
                + (newRow == null ? 0 : newRow.getEncoded().length);
    }
}
