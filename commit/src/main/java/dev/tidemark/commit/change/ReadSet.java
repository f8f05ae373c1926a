package dev.tidemark.commit.change;

import dev.tidemark.commit.format.KeyBounds;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Update;
import dev.tidemark.core.codec.Codec;
import dev.tidemark.core.memory.MemoryContext;
import dev.tidemark.dataflow.source.DataSource;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.dataflow.source.KeyHashes;
import dev.tidemark.dataflow.source.KeySummary;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.sql.catalog.TableDefinition;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The reads that a transaction depends on, without their rows. Equality reads that differ only in their keys are merged,
 * into a {@link KeySummary}, so their size is bounded. Any thread may use it, because a parallel join reads on several.
 */
public final class ReadSet {
    private static final int MAX_KEY_COUNT = 16_384;
    private static final int MAX_KEY_BYTES = 1 << 20;
    private static final int SPEC_OVERHEAD_BYTES = 256;

    /** Past this size of all reads, a set of hashes that grows is replaced by its range, unless {@link #memory} has room for it. */
    private static final long MAX_UNCOUNTED_BYTES = 2 << 20;

    /** The same whatever the room. It bounds the size of a commit request. */
    private static final long MAX_COUNTED_BYTES = 4L * Long.BYTES * KeyHashes.MAX_COUNT;

    private static final Codec<ReadSpec> SPEC_CODEC = Codec.of(ReadSpec.class);

    private final Set<ReadSpec> otherSpecs = new LinkedHashSet<>();
    private final Map<ReadSpec, KeySummary> keySets = new LinkedHashMap<>();

    /** See {@link #getSizeBytes}. */
    private long sizeBytes;

    private final @Nullable MemoryContext memory;
    private long countedBytes;
    private int maxKeyCount = MAX_KEY_COUNT;

    /** Creates a set whose hashes stay small. */
    public ReadSet() {
        memory = null;
    }

    /** Creates a set for the keys of large batches. Its size past {@link #MAX_UNCOUNTED_BYTES} counts in {@code memory} until that is closed. */
    public ReadSet(MemoryContext memory) {
        this.memory = memory;
    }

    /** Returns an empty set for a copy of others, whose memory counts in those. */
    public static ReadSet createCopyTarget() {
        return createCopyTarget(MAX_KEY_COUNT);
    }

    /** The same, and it keeps only the hashes of more than {@code maxKeyCount} keys. */
    public static ReadSet createCopyTarget(int maxKeyCount) {
        ReadSet reads = new ReadSet(MemoryContext.UNTRACKED);
        reads.maxKeyCount = maxKeyCount;
        return reads;
    }

    public synchronized void add(ReadSpec spec) {
        ReadSpec selection = new ReadSpec(
                spec.tableId(), spec.condition(), spec.filter(), spec.countsKeys() ? spec.reduction() : null);
        if (spec.condition() instanceof KeyCondition.Equal || spec.condition() instanceof KeyCondition.Hashed) {
            List<Integer> columns = spec.condition().getColumns();
            ReadSpec shape = selection.withCondition(new KeyCondition.Equal(columns, Set.of()));
            KeySummary keySet = keySets.get(shape);
            if (keySet == null) {
                keySet = createKeySet(columns);
                keySets.put(retainSpec(shape), keySet);
            }
            growKeySet(keySet, keys -> keys.addKeys(spec.condition()));
        } else if (!otherSpecs.contains(selection)) {
            otherSpecs.add(retainSpec(selection));
        }
    }

    private void growKeySet(KeySummary keySet, Consumer<KeySummary> addition) {
        sizeBytes -= keySet.estimateHeapBytes();
        addition.accept(keySet);
        long newBytes = sizeBytes + keySet.estimateHeapBytes();
        if (newBytes > MAX_UNCOUNTED_BYTES + countedBytes
                && (memory == null || newBytes > MAX_COUNTED_BYTES || memory.isUnderPressure())) {
            keySet.discardHashes();
        }
        sizeBytes += keySet.estimateHeapBytes();
        long excessBytes = Math.max(0, sizeBytes - MAX_UNCOUNTED_BYTES);
        if (memory != null && excessBytes != countedBytes) {
            memory.addBytes(excessBytes - countedBytes);
            countedBytes = excessBytes;
        }
    }

    /** Counts {@code spec}, and returns an equal one that takes about twice its encoded size, because its arrays are not decoded. */
    private ReadSpec retainSpec(ReadSpec spec) {
        byte[] encoded = SPEC_CODEC.encode(spec);
        sizeBytes += SPEC_OVERHEAD_BYTES + 2L * encoded.length;
        return encoded.length > SPEC_OVERHEAD_BYTES ? SPEC_CODEC.decode(encoded) : spec;
    }

    /** Returns the heap size of the reads, without those of {@link #addAll}. */
    synchronized long getSizeBytes() {
        return sizeBytes;
    }

    /** Replaces the reads by one of each of their whole tables. */
    synchronized void widenToTables() {
        Set<Integer> tableIds = new LinkedHashSet<>();
        collectTableIds(tableIds);
        otherSpecs.clear();
        keySets.clear();
        sizeBytes = 0;
        tableIds.forEach(tableId -> add(ReadSpec.of(tableId, KeyCondition.ALL)));
    }

    synchronized void collectTableIds(Set<Integer> tableIds) {
        otherSpecs.forEach(spec -> tableIds.add(spec.tableId()));
        keySets.keySet().forEach(spec -> tableIds.add(spec.tableId()));
    }

    /** Adds the row of {@code table} with {@code primaryKey}, whether it is present or absent. */
    public synchronized void addKey(TableDefinition table, Bytes primaryKey) {
        growKeySet(getPrimaryKeys(table), keys -> keys.addKey(primaryKey));
    }

    /** Adds the rows of {@code table} whose primary keys are within {@code bounds}. */
    public synchronized void addKeyRange(TableDefinition table, KeyBounds bounds) {
        growKeySet(getPrimaryKeys(table), keys -> keys.addRange(bounds.minKey(), bounds.maxKey()));
    }

    /** Adds every read of {@code other}. */
    public synchronized void addAll(ReadSet other) {
        otherSpecs.addAll(other.otherSpecs);
        other.keySets.forEach((shape, keySet) -> keySets.computeIfAbsent(shape, _ -> createKeySet(keySet.getColumns()))
                .addAll(keySet));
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

    private KeySummary getPrimaryKeys(TableDefinition table) {
        ReadSpec shape = ReadSpec.of(table.id(), new KeyCondition.Equal(table.primaryKey(), Set.of()));
        return keySets.computeIfAbsent(shape, _ -> createKeySet(table.primaryKey()));
    }

    private KeySummary createKeySet(List<Integer> columns) {
        return new KeySummary(columns, maxKeyCount, MAX_KEY_BYTES);
    }
}
