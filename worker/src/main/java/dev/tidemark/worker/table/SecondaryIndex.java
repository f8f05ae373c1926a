package dev.tidemark.worker.table;

import com.google.common.primitives.Ints;
import dev.tidemark.commit.format.RowChange;
import dev.tidemark.core.ByteReader;
import dev.tidemark.core.ByteWriter;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.ValueCodec;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.dataflow.source.RowSelector;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.function.ComputedKeys;
import dev.tidemark.worker.store.Cursor;
import dev.tidemark.worker.store.DeltaBuffer;
import dev.tidemark.worker.store.DeltaSorter;
import dev.tidemark.worker.store.DiffList;
import dev.tidemark.worker.store.Keyspace;
import dev.tidemark.worker.store.KeyspaceOptions;
import dev.tidemark.worker.store.ValueKind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An exact, versioned index. A key is the indexed columns, as far as {@link DerivedKeys} stores them, followed by the
 * primary key, and its value is the length of that primary key.
 * It holds no other columns, so most updates of a row do not touch it.
 *
 * @param selector selects the rows that have an entry; null unless the index is partial
 * @param computedKeys null unless the index is computed
 */
public record SecondaryIndex(
        TableDefinition.Index definition,
        Keyspace keyspace,
        @Nullable RowSelector selector,
        @Nullable ComputedKeys computedKeys)
        implements DerivedKeyspace {
    static final KeyspaceOptions OPTIONS =
            new KeyspaceOptions(ValueKind.REPLACING, false, KeyspaceOptions.Retention.VISIBLE_VERSIONS);

    private record Entry(Bytes key, @Nullable Bytes value) {}

    public SecondaryIndex(TableDefinition.Index definition, Keyspace keyspace) {
        this(
                definition,
                keyspace,
                definition.isPartial()
                        ? RowSelector.compile(
                                KeyCondition.ALL, Expressions.combineConjuncts(definition.listConditions()))
                        : null,
                definition.isComputed() ? new ComputedKeys(definition.listComputedKeys()) : null);
    }

    /** Returns the primary key of the row that the index entry {@code entry} refers to. */
    public static byte[] getPrimaryKey(Cursor entry) {
        return entry.copyIndexedKey();
    }

    /** Returns whether an entry may be out of order among its neighbors, because its columns were not stored whole. */
    public static boolean isTruncated(int indexKeyLength, byte[] primaryKey) {
        return indexKeyLength - primaryKey.length >= DerivedKeys.MAX_COLUMN_BYTES;
    }

    public static byte[] getPrimaryKey(byte[] indexKey, byte[] indexValue) {
        int length = (int) new ByteReader(indexValue).readUnsigned();
        return Arrays.copyOfRange(indexKey, indexKey.length - length, indexKey.length);
    }

    /** Returns the columns of {@code table} that a key consists of. Those of a computed index start with one that no table has. */
    public List<Integer> listKeyColumns(TableDefinition table) {
        List<Integer> columns =
                new ArrayList<>(computedKeys == null ? definition.columns() : List.of(Integer.MAX_VALUE));
        columns.addAll(table.primaryKey());
        return columns;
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
    public long tryApplyChanges(List<RowChange> changes, long timestamp, DerivationBudget budget) {
        List<Entry> entries = new ArrayList<>();
        long byteCount;
        try {
            byteCount = computedKeys == null
                    ? collectEntries(changes, budget, entries)
                    : collectComputedEntries(changes, budget, entries);
        } catch (RuntimeException | StackOverflowError _) {
            // The catch-up reports the failure if it recurs.
            return BUDGET_EXCEEDED;
        }

        if (byteCount != BUDGET_EXCEEDED) {
            for (Entry entry : entries) {
                keyspace.put(
                        entry.key().getArray(),
                        timestamp,
                        entry.value() == null ? null : entry.value().getArray());
            }
        }
        return byteCount;
    }

    /** An expression can take far longer than the size of its row suggests. */
    private long collectComputedEntries(List<RowChange> changes, DerivationBudget budget, List<Entry> entries) {
        long[] byteCount = {BUDGET_EXCEEDED};
        return budget.tryEvaluate(() -> (byteCount[0] = collectEntries(changes, budget, entries)) != BUDGET_EXCEEDED)
                ? byteCount[0]
                : BUDGET_EXCEEDED;
    }

    /** Adds the entries of {@code changes} to {@code entries}, and returns their size or {@link #BUDGET_EXCEEDED}. */
    private long collectEntries(List<RowChange> changes, DerivationBudget budget, List<Entry> entries) {
        ByteWriter scratch = new ByteWriter(32);
        long byteCount = 0;
        InputColumns inputColumns = null;
        for (RowChange wholeChange : changes) {
            boolean usesEncodings = selector == null
                    && computedKeys == null
                    && isShort(wholeChange.oldRow())
                    && isShort(wholeChange.newRow());
            RowChange change = wholeChange;
            if (!usesEncodings) {
                inputColumns = inputColumns == null ? new InputColumns(definition.collectInputColumns()) : inputColumns;
                change = inputColumns.decodeChange(wholeChange);
            }
            if (change == null) {
                continue;
            }
            if (computedKeys != null && !budget.allowsRow()) {
                return BUDGET_EXCEEDED;
            }
            byte[] primaryKey = change.key().getArray();
            byte[] oldKey = findKey(change.oldRow(), usesEncodings, primaryKey, scratch);
            byte[] newKey = findKey(change.newRow(), usesEncodings, primaryKey, scratch);
            if (Arrays.equals(oldKey, newKey)) {
                continue;
            }
            if (oldKey != null) {
                entries.add(new Entry(Bytes.wrap(oldKey), null));
                byteCount += oldKey.length + ENTRY_OVERHEAD_BYTES;
            }
            if (newKey != null) {
                entries.add(new Entry(Bytes.wrap(newKey), Bytes.wrap(encodeValue(primaryKey, scratch))));
                byteCount += newKey.length + ENTRY_OVERHEAD_BYTES;
            }
            if (!budget.allowsBytes(byteCount)) {
                return BUDGET_EXCEEDED;
            }
        }
        return byteCount;
    }

    @Override
    public boolean tryWriteDeltas(ChunkCursor updates, DeltaSorter deltas, DerivationBudget budget) {
        int[] columns = Ints.toArray(definition.columns());
        ByteWriter value = new ByteWriter(16);
        while (updates.next()) {
            if (selector != null && !selector.matchesFilter(updates.copyFullRow())) {
                continue;
            }
            Row keyValues;
            try {
                keyValues = computedKeys == null ? null : computedKeys.evaluateKeys(updates.copyFullRow());
            } catch (SqlException e) {
                // The row has no entry for lack of memory, so a later call must continue with it.
                updates.repeatUpdate();
                throw e;
            }
            DeltaBuffer buffer = deltas.reserveEntry();
            ByteWriter key = buffer.startKey();
            if (keyValues == null) {
                updates.writeDerivedKey(key, columns);
            } else {
                writeValues(key, keyValues);
            }
            int primaryKeyOffset = key.getLength();
            updates.writePrimaryKey(key);
            value.reset();
            value.writeUnsigned(key.getLength() - primaryKeyOffset);
            DiffList.write(buffer.startValue(), value.getArray(), 0, value.getLength(), updates.getDiff());
            if (!budget.allowsBytes(deltas.getByteCount()) || (keyValues != null && !budget.allowsRow())) {
                return false;
            }
        }
        return true;
    }

    /** The key of a longer row is cheaper to derive from values that are shortened first. */
    private static boolean isShort(@Nullable Row row) {
        return row == null || row.getEncoded().length <= DerivedKeys.MAX_COLUMN_BYTES;
    }

    /** Returns the same as {@link #encodeKey(List, Row, byte[], ByteWriter)}, without decoding the row. */
    private byte[] deriveKey(byte[] encodedRow, byte[] primaryKey, ByteWriter scratch) {
        scratch.reset();
        List<Integer> columns = definition.columns();
        for (int index = 0; index < columns.size(); index++) {
            ByteReader values = new ByteReader(encodedRow);
            values.readUnsigned();
            for (int skippedCount = columns.get(index); skippedCount > 0; skippedCount--) {
                ValueCodec.skipValue(values);
            }
            KeyCodec.writeEncodedValue(scratch, values);
        }
        scratch.truncate(DerivedKeys.MAX_COLUMN_BYTES);
        scratch.writeRaw(primaryKey, 0, primaryKey.length);
        return scratch.toByteArray();
    }

    private byte @Nullable [] findKey(@Nullable Row row, boolean usesEncodings, byte[] primaryKey, ByteWriter scratch) {
        if (row != null && usesEncodings) {
            return deriveKey(row.getEncoded(), primaryKey, scratch);
        }
        return row == null || (selector != null && !selector.matchesFilter(row))
                ? null
                : computedKeys == null
                        ? encodeKey(definition.columns(), row, primaryKey, scratch)
                        : encodeKey(computedKeys.evaluateKeys(row), primaryKey, scratch);
    }

    /** Returns the key of a row in a computed index, whose keys have {@code keyValues} for it. */
    public static byte[] encodeKey(Row keyValues, byte[] primaryKey, ByteWriter scratch) {
        scratch.reset();
        writeValues(scratch, keyValues);
        scratch.writeRaw(primaryKey, 0, primaryKey.length);
        return scratch.toByteArray();
    }

    private static void writeValues(ByteWriter key, Row keyValues) {
        int keyOffset = key.getLength();
        for (Object value : keyValues.getValues()) {
            DerivedKeys.writeValue(key, keyOffset, value);
        }
    }

    /** Returns the key of {@code row} in an index on {@code columns}. */
    public static byte[] encodeKey(List<Integer> columns, Row row, byte[] primaryKey, ByteWriter scratch) {
        scratch.reset();
        for (int column : columns) {
            DerivedKeys.writeValue(scratch, 0, row.get(column));
        }
        scratch.writeRaw(primaryKey, 0, primaryKey.length);
        return scratch.toByteArray();
    }

    private static byte[] encodeValue(byte[] primaryKey, ByteWriter scratch) {
        scratch.reset();
        scratch.writeUnsigned(primaryKey.length);
        return scratch.toByteArray();
    }
}
