package dev.tidemark.commit.reference;

import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.Row;
import dev.tidemark.core.Update;
import dev.tidemark.core.memory.MemoryContext;
import dev.tidemark.dataflow.source.DataSource;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.dataflow.source.KeyHashes;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.plan.Accumulation;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.util.AbstractSet;
import java.util.Collection;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/** Reads the rows of one table, or their numbers, by {@link Key}. It is immutable. */
final class KeyLookup {
    /** Every page of a read repeats its keys, and a read without an index scans the table once for each batch. */
    private static final int MAX_BATCH_KEY_COUNT = 8_192;

    private final int tableId;
    private final List<Integer> keyColumns;

    /** The same columns in the order of an index, if one starts with them. */
    private final List<Integer> readColumns;

    /** The index in a key of each of {@link #readColumns}, and the inverse. */
    private final List<Integer> readOrder;

    private final List<Integer> keyOrder;
    private final boolean isKeyOrder;
    private final ReadSpec.Reduction counting;

    KeyLookup(TableDefinition table, List<Integer> keyColumns) {
        tableId = table.id();
        this.keyColumns = keyColumns;
        List<Integer> prefix = table.findKeyPrefix(List.of(), keyColumns);
        readColumns = prefix.size() == keyColumns.size() && prefix.containsAll(keyColumns) ? prefix : keyColumns;
        isKeyOrder = readColumns.equals(keyColumns);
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
            DataSource source, TrackedKeys keys, long afterTimestamp, long timestamp, ObjLongConsumer<Key> consumer) {
        source.readChanges(keys.createRead().withReduction(counting), afterTimestamp, timestamp)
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
            TrackedKeys keys,
            long afterTimestamp,
            long timestamp,
            BiConsumer<Key, Update> consumer) {
        source.readChanges(keys.createRead(), afterTimestamp, timestamp).drain(update -> passRow(update, consumer));
    }

    private static Iterable<List<Key>> splitKeys(Collection<Key> keys) {
        return Iterables.partition(keys, Math.clamp(keys.size(), 1, MAX_BATCH_KEY_COUNT));
    }

    private ReadSpec createRead(Collection<Key> keys) {
        Set<Bytes> encodedKeys = HashSet.newHashSet(keys.size());
        keys.forEach(key -> encodedKeys.add(encodeKey(key)));
        return ReadSpec.of(tableId, new KeyCondition.Equal(readColumns, encodedKeys));
    }

    /** Returns a set for reads of changes that follows {@code keys}. */
    TrackedKeys createTrackedKeys(Set<Key> keys, MemoryContext memory) {
        return new TrackedKeys(keys, memory);
    }

    /** Follows a set of keys without copying it for each read, because a catch-up of few changes must not cost as much as all of them. */
    final class TrackedKeys {
        private static final int REORDERED_KEY_BYTES = 80;

        private final Set<Bytes> encodedKeys;
        private final MemoryContext memory;

        private TrackedKeys(Set<Key> keys, MemoryContext memory) {
            encodedKeys = isKeyOrder ? new EncodedKeys(keys) : new HashSet<>();
            this.memory = memory;
            if (!isKeyOrder) {
                keys.forEach(this::addKey);
            }
        }

        /** Call it for each key that the followed set  gains. It must lose none. */
        void addKey(Key key) {
            if (!isKeyOrder && encodedKeys.add(encodeKey(key))) {
                memory.addBytes(REORDERED_KEY_BYTES + key.encoded().getLength());
            }
        }

        private ReadSpec createRead() {
            return ReadSpec.of(
                    tableId,
                    encodedKeys.size() > KeyHashes.MAX_COUNT
                            ? KeyCondition.ALL
                            : new KeyCondition.Equal(readColumns, encodedKeys));
        }
    }

    private Bytes encodeKey(Key key) {
        return isKeyOrder ? key.encoded() : KeyCodec.encodeColumns(key.values(), readOrder);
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

    /** A view of the encodings of some keys. */
    private static final class EncodedKeys extends AbstractSet<Bytes> {
        private final Set<Key> keys;

        EncodedKeys(Set<Key> keys) {
            this.keys = keys;
        }

        @Override
        public Iterator<Bytes> iterator() {
            return Iterators.transform(keys.iterator(), Key::encoded);
        }

        @Override
        public boolean contains(@Nullable Object element) {
            return element instanceof Bytes encoded && keys.contains(new Key(encoded, Row.EMPTY));
        }

        @Override
        public int size() {
            return keys.size();
        }
    }
}
