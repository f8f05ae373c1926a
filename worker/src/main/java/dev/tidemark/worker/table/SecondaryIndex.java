package dev.tidemark.worker.table;

import com.google.common.primitives.Ints;
import dev.tidemark.commit.format.RowChange;
import dev.tidemark.core.Row;
import dev.tidemark.core.codec.ByteReader;
import dev.tidemark.core.codec.ByteWriter;
import dev.tidemark.core.codec.KeyCodec;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.worker.store.Cursor;
import dev.tidemark.worker.store.DeltaBuffer;
import dev.tidemark.worker.store.DiffList;
import dev.tidemark.worker.store.Keyspace;
import dev.tidemark.worker.store.KeyspaceOptions;
import dev.tidemark.worker.store.ValueKind;
import java.util.Arrays;
import java.util.List;

/**
 * An exact, versioned index. A key is the indexed columns followed by the primary key, and its value is the length of
 * that primary key. It holds no other columns, so most updates of a row do not touch it.
 */
public record SecondaryIndex(TableDefinition.Index definition, Keyspace keyspace) implements DerivedKeyspace {
    static final KeyspaceOptions OPTIONS =
            new KeyspaceOptions(ValueKind.REPLACING, false, KeyspaceOptions.Retention.VISIBLE_VERSIONS);

    /** Returns the primary key of the row that the index entry {@code entry} refers to. */
    public static byte[] getPrimaryKey(Cursor entry) {
        return entry.copyKeySuffix((int) entry.readValue().readUnsigned());
    }

    public static byte[] getPrimaryKey(byte[] indexKey, byte[] indexValue) {
        int length = (int) new ByteReader(indexValue).readUnsigned();
        return Arrays.copyOfRange(indexKey, indexKey.length - length, indexKey.length);
    }

    @Override
    public int getId() {
        return definition.id();
    }

    @Override
    public Keyspace getKeyspace() {
        return keyspace;
    }

    @Override
    public void applyChanges(List<RowChange> changes, long timestamp) {
        ByteWriter scratch = new ByteWriter(32);
        for (RowChange change : changes) {
            byte[] primaryKey = change.key().getArray();
            byte[] oldKey = change.oldRow() == null ? null : encodeKey(change.oldRow(), primaryKey, scratch);
            byte[] newKey = change.newRow() == null ? null : encodeKey(change.newRow(), primaryKey, scratch);
            if (Arrays.equals(oldKey, newKey)) {
                continue;
            }
            if (oldKey != null) {
                keyspace.put(oldKey, timestamp, null);
            }
            if (newKey != null) {
                keyspace.put(newKey, timestamp, encodeValue(primaryKey, scratch));
            }
        }
    }

    @Override
    public void writeDeltas(ChunkCursor updates, DeltaBuffer deltas) {
        int[] columns = Ints.toArray(definition.columns());
        ByteWriter value = new ByteWriter(16);
        while (updates.next()) {
            ByteWriter key = deltas.startKey();
            updates.writeKey(key, columns);
            int primaryKeyOffset = key.getLength();
            updates.writePrimaryKey(key);
            value.reset();
            value.writeUnsigned(key.getLength() - primaryKeyOffset);
            DiffList.write(deltas.startValue(), value.getArray(), 0, value.getLength(), updates.getDiff());
        }
    }

    private byte[] encodeKey(Row row, byte[] primaryKey, ByteWriter scratch) {
        scratch.reset();
        KeyCodec.writeColumns(scratch, row, definition.columns());
        scratch.writeRaw(primaryKey, 0, primaryKey.length);
        return scratch.toByteArray();
    }

    private static byte[] encodeValue(byte[] primaryKey, ByteWriter scratch) {
        scratch.reset();
        scratch.writeUnsigned(primaryKey.length);
        return scratch.toByteArray();
    }
}
