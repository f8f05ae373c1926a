package dev.tidemark.commit.reference;

import com.google.common.collect.Iterables;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.Update;
import dev.tidemark.dataflow.source.DataSource;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.plan.Accumulation;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.ObjLongConsumer;

/** Reads the rows of one table, or their numbers, by {@link Key}. It is immutable. */
final class KeyLookup {
    /** Every page of a read repeats its keys, and a read without an index scans the table once for each batch. */
    private static final int MAX_BATCH_KEY_COUNT = 8_192;

    /** For more keys, it is cheaper to read all changes of the table. */
    private static final int MAX_TRACKED_KEY_COUNT = 1_024;

    private final int tableId;
    private final List<Integer> keyColumns;

    /** The same columns in the order of an index, if one starts with them. */
    private final List<Integer> readColumns;

    /** The index in a key of each of {@link #readColumns}, and the inverse. */
    private final List<Integer> readOrder;

    private final List<Integer> keyOrder;
    private final ReadSpec.Reduction counting;

    KeyLookup(TableDefinition table, List<Integer> keyColumns) {
        tableId = table.id();
        this.keyColumns = keyColumns;
        List<Integer> prefix = table.findKeyPrefix(List.of(), keyColumns);
        readColumns = prefix.size() == keyColumns.size() && prefix.containsAll(keyColumns) ? prefix : keyColumns;
        readOrder = readColumns.stream().map(keyColumns::indexOf).toList();
        keyOrder = keyColumns.stream().map(readColumns::indexOf).toList();
        List<Expression> keys = readColumns.stream()
                .<Expression>map(column -> new Expression.Column(
                        column, table.columns().get(column).type()))
                .toList();
        counting = new ReadSpec.Accumulate(new Accumulation(null, keys, List.of()), null);
    }

    int getTableId() {
        return tableId;
    }

    /** Returns the read that counts the rows of {@code keys}. It does not depend on the other columns. */
    ReadSpec createCountingRead(Collection<Key> keys) {
        return createRead(keys).withReduction(counting);
    }

    /** Passes each of {@code keys} to {@code consumer} with its count at {@code timestamp}, unless its read fails. */
    void readCounts(DataSource source, Collection<Key> keys, long timestamp, ObjLongConsumer<Key> consumer) {
        for (List<Key> batch : splitKeys(keys)) {
            Object2LongOpenHashMap<Key> counts = new Object2LongOpenHashMap<>();
            source.read(createCountingRead(batch), timestamp).drain(update -> passCount(update, counts::addTo));
            batch.forEach(key -> consumer.accept(key, counts.getLong(key)));
        }
    }

    /** Passes the changes of those counts to {@code consumer}, and possibly those of other keys. */
    void readCountChanges(
            DataSource source,
            Collection<Key> keys,
            long afterTimestamp,
            long timestamp,
            ObjLongConsumer<Key> consumer) {
        source.readChanges(createChangeRead(keys).withReduction(counting), afterTimestamp, timestamp)
                .drain(update -> passCount(update, consumer));
    }

    void readRows(DataSource source, Collection<Key> keys, long timestamp, BiConsumer<Key, Update> consumer) {
        for (List<Key> batch : splitKeys(keys)) {
            source.read(createRead(batch), timestamp).drain(update -> passRow(update, consumer));
        }
    }

    /** As {@link #readCountChanges}, for the rows. */
    void readRowChanges(
            DataSource source,
            Collection<Key> keys,
            long afterTimestamp,
            long timestamp,
            BiConsumer<Key, Update> consumer) {
        source.readChanges(createChangeRead(keys), afterTimestamp, timestamp)
                .drain(update -> passRow(update, consumer));
    }

    private static Iterable<List<Key>> splitKeys(Collection<Key> keys) {
        return Iterables.partition(keys, Math.clamp(keys.size(), 1, MAX_BATCH_KEY_COUNT));
    }

    private ReadSpec createRead(Collection<Key> keys) {
        Set<Bytes> encodedKeys = HashSet.newHashSet(keys.size());
        boolean isKeyOrder = readColumns.equals(keyColumns);
        keys.forEach(
                key -> encodedKeys.add(isKeyOrder ? key.encoded() : KeyCodec.encodeColumns(key.values(), readOrder)));
        return ReadSpec.of(tableId, new KeyCondition.Equal(readColumns, encodedKeys));
    }

    private ReadSpec createChangeRead(Collection<Key> keys) {
        return keys.size() <= MAX_TRACKED_KEY_COUNT ? createRead(keys) : ReadSpec.of(tableId, KeyCondition.ALL);
    }

    private void passCount(Update update, ObjLongConsumer<Key> consumer) {
        if (Key.find(update.row(), keyOrder) instanceof Key key) {
            consumer.accept(key, update.row().getLong(keyOrder.size()) * update.diff());
        }
    }

    private void passRow(Update update, BiConsumer<Key, Update> consumer) {
        if (Key.find(update.row(), keyColumns) instanceof Key key) {
            consumer.accept(key, update);
        }
    }
}
