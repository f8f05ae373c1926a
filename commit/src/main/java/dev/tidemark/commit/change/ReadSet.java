package dev.tidemark.commit.change;

import dev.tidemark.commit.format.KeyBounds;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.Update;
import dev.tidemark.core.codec.Codec;
import dev.tidemark.dataflow.source.DataSource;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.sql.catalog.TableDefinition;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The reads that a transaction depends on, without their rows. Equality reads that differ only in their keys are merged,
 * and past a limit they widen to the range of those keys, so their size is bounded. Any thread may use it, because a parallel join reads on several.
 */
public final class ReadSet {
    private static final int MAX_KEY_COUNT = 16_384;
    private static final int MAX_KEY_BYTES = 1 << 20;
    private static final int SPEC_OVERHEAD_BYTES = 256;
    private static final int KEY_OVERHEAD_BYTES = 64;
    private static final Codec<ReadSpec> SPEC_CODEC = Codec.of(ReadSpec.class);

    private final Set<ReadSpec> otherSpecs = new LinkedHashSet<>();
    private final Map<ReadSpec, KeySet> keySets = new LinkedHashMap<>();

    /** The heap size of what {@link #add} has retained. */
    private long sizeBytes;

    public synchronized void add(ReadSpec spec) {
        ReadSpec selection = new ReadSpec(
                spec.tableId(), spec.condition(), spec.filter(), spec.countsKeys() ? spec.reduction() : null);
        if (spec.condition() instanceof KeyCondition.Equal equal) {
            ReadSpec shape = WorkingSet.removeKeys(selection);
            KeySet keySet = keySets.get(shape);
            if (keySet == null) {
                keySet = new KeySet(equal.columns());
                keySets.put(retainSpec(shape), keySet);
            }
            sizeBytes -= keySet.estimateBytes();
            equal.keys().forEach(keySet::add);
            sizeBytes += keySet.estimateBytes();
        } else if (!otherSpecs.contains(selection)) {
            otherSpecs.add(retainSpec(selection));
        }
    }

    /** Counts {@code spec}, and returns an equal one that takes about twice its encoded size, because its arrays are not decoded. */
    private ReadSpec retainSpec(ReadSpec spec) {
        byte[] encoded = SPEC_CODEC.encode(spec);
        sizeBytes += SPEC_OVERHEAD_BYTES + 2L * encoded.length;
        return encoded.length > SPEC_OVERHEAD_BYTES ? SPEC_CODEC.decode(encoded) : spec;
    }

    /** Returns the heap size of the reads that {@link #add} has added. */
    synchronized long getSizeBytes() {
        return sizeBytes;
    }

    /** Replaces the reads by one of each of their whole tables. */
    synchronized void widenToTables() {
        List<Integer> tableIds = Stream.concat(otherSpecs.stream(), keySets.keySet().stream())
                .map(ReadSpec::tableId)
                .distinct()
                .toList();
        otherSpecs.clear();
        keySets.clear();
        sizeBytes = 0;
        tableIds.forEach(tableId -> add(ReadSpec.of(tableId, KeyCondition.ALL)));
    }

    /** Adds the row of {@code table} with {@code primaryKey}, whether it is present or absent. */
    public synchronized void addKey(TableDefinition table, Bytes primaryKey) {
        getPrimaryKeys(table).add(primaryKey);
    }

    /** Adds the rows of {@code table} whose primary keys are within {@code bounds}. */
    public synchronized void addKeyRange(TableDefinition table, KeyBounds bounds) {
        KeySet keySet = getPrimaryKeys(table);
        keySet.keys = null;
        keySet.add(bounds.minKey());
        keySet.add(bounds.maxKey());
    }

    /** Adds every read of {@code other}. A set of keys that either side has widened takes constant time. */
    public synchronized void addAll(ReadSet other) {
        otherSpecs.addAll(other.otherSpecs);
        other.keySets.forEach((shape, keySet) ->
                keySets.computeIfAbsent(shape, _ -> new KeySet(keySet.columns)).addAll(keySet));
    }

    synchronized void removeTables(IntPredicate isRemoved) {
        otherSpecs.removeIf(spec -> isRemoved.test(spec.tableId()));
        keySets.keySet().removeIf(spec -> isRemoved.test(spec.tableId()));
    }

    public synchronized boolean isEmpty() {
        return otherSpecs.isEmpty() && keySets.isEmpty();
    }

    public synchronized List<ReadSpec> toSpecs() {
        if (isEmpty()) {
            return List.of();
        }
        List<ReadSpec> specs = new ArrayList<>(otherSpecs);
        keySets.forEach((shape, keySet) -> specs.add(shape.withCondition(keySet.toCondition())));
        return specs;
    }

    /** Returns whether {@code source} has an update in {@code (afterTimestamp, timestamp]} that one of the reads selects. */
    public boolean hasChanges(DataSource source, long afterTimestamp, long timestamp) {
        for (ReadSpec spec : toSpecs()) {
            try (UpdateCursor changes = source.readChanges(spec, afterTimestamp, timestamp)) {
                for (List<Update> batch = changes.next(); batch != null; batch = changes.next()) {
                    if (!batch.isEmpty()) {
                        return true;
                    }
                }
            }
        }
        return false;
    }

    private KeySet getPrimaryKeys(TableDefinition table) {
        ReadSpec shape = ReadSpec.of(table.id(), new KeyCondition.Equal(table.primaryKey(), Set.of()));
        return keySets.computeIfAbsent(shape, _ -> new KeySet(table.primaryKey()));
    }

    private static final class KeySet {
        private final List<Integer> columns;
        private @Nullable Set<Bytes> keys = new HashSet<>();
        private @Nullable Bytes minKey;
        private Bytes maxKey = Bytes.EMPTY;
        private long keyBytes;

        KeySet(List<Integer> columns) {
            this.columns = columns;
        }

        void add(Bytes key) {
            if (minKey == null || key.compareTo(minKey) < 0) {
                minKey = key;
            }
            if (key.compareTo(maxKey) > 0) {
                maxKey = key;
            }
            if (keys != null && keys.add(key)) {
                keyBytes += key.getLength();
                keys = keys.size() > MAX_KEY_COUNT || keyBytes > MAX_KEY_BYTES ? null : keys;
            }
        }

        long estimateBytes() {
            return keys == null ? 0 : keyBytes + (long) KEY_OVERHEAD_BYTES * keys.size();
        }

        void addAll(KeySet other) {
            if (other.keys == null) {
                keys = null;
            }
            if (keys != null && other.keys != null) {
                other.keys.forEach(this::add);
            } else if (other.minKey != null) {
                add(other.minKey);
                add(other.maxKey);
            }
        }

        KeyCondition toCondition() {
            return keys != null
                    ? new KeyCondition.Equal(columns, new HashSet<>(keys))
                    : new KeyCondition.Range(columns, Objects.requireNonNull(minKey), KeyCodec.getPrefixEnd(maxKey));
        }
    }
}
