package dev.tidemark.worker.store;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads a keyspace at one timestamp. The caller must hold a {@link RunDirectory.Pin}. Not thread-safe. */
public final class Snapshot {
    private final List<Layer> layers;
    private final ValueKind kind;
    private final long timestamp;
    private @Nullable DeletionMask mask;

    /** For each layer, the cursor of the previous look-up, whose buffers and current block the next one reuses. */
    private final @Nullable Cursor[] lookUpCursors;

    /** If present, cursors are exact only for the keys that have it. */
    private final @Nullable ScanPrefix prefix;

    Snapshot(List<Layer> layers, ValueKind kind, long timestamp) {
        this(layers, kind, timestamp, null);
    }

    Snapshot(List<Layer> layers, ValueKind kind, long timestamp, @Nullable ScanPrefix prefix) {
        this.prefix = prefix;
        this.layers = layers;
        this.kind = kind;
        this.timestamp = timestamp;
        this.lookUpCursors = new Cursor[layers.size()];
    }

    /** Makes this new snapshot treat the versions that {@code newMask} selects as tombstones, and returns it. */
    Snapshot applyMask(@Nullable DeletionMask newMask) {
        mask = newMask;
        return this;
    }

    public long getTimestamp() {
        return timestamp;
    }

    /** Returns the value of {@code key}, or null if it has none. */
    public byte @Nullable [] get(byte[] key) {
        return get(key, 0);
    }

    /**
     * Returns false only if {@code key} has received no version after {@code afterTimestamp}, which must be retained. It reads only the layers that end
     * after that, and ignores range deletions.
     */
    public boolean mayHaveNewVersion(byte[] key, long afterTimestamp) {
        long keyHash = Keys.getHash(key, key.length);
        for (int index = 0; index < lookUpCursors.length; index++) {
            if (layers.get(index).getMaxTimestamp() > afterTimestamp && findVersion(index, key, keyHash) != null) {
                return true;
            }
        }
        return false;
    }

    /**
     * Returns a cursor with one entry per key. Deleted keys appear as tombstones, so that the caller can bound its work;
     * they include every key that had a value at a retained timestamp before this one.
     */
    public Cursor openCursor() {
        return openCursorAfter(-1);
    }

    /** Returns the cursor of {@link #openCursor} without the layers that end at or before {@code afterTimestamp}. */
    Cursor openCursorAfter(long afterTimestamp) {
        List<Cursor> cursors = new ArrayList<>(layers.size());
        for (int index = 0; index < layers.size(); index++) {
            Layer layer = layers.get(index);
            if (layer.getMinTimestamp() <= timestamp
                    && layer.getMaxTimestamp() > afterTimestamp
                    && (prefix == null || layer.mightContainPrefix(prefix))) {
                Cursor visible = openVisibleCursor(index);
                cursors.add(mask == null ? visible : mask.maskCursor(layer, visible));
            }
        }
        if (cursors.size() == 1) {
            return cursors.getFirst();
        }
        return kind instanceof ValueKind.Additive
                ? new FoldingCursor(new MergeCursor(cursors), kind::addDeltas)
                : new MergeCursor(cursors, true);
    }

    /**
     * Returns a key from {@code lowerKey} to {@code upperKey}, both inclusive, such that no key from {@code lowerKey} to before it
     * was given a value after {@code afterTimestamp}.
     */
    byte[] findFirstInsertion(long afterTimestamp, byte[] lowerKey, byte[] upperKey) {
        byte[] firstKey = upperKey;
        for (Layer layer : layers) {
            if (layer.getMinTimestamp() <= timestamp && layer.getMaxTimestamp() > afterTimestamp) {
                if (!(layer instanceof Memtable memtable)) {
                    return lowerKey;
                }
                firstKey = memtable.findFirstInsertion(afterTimestamp, lowerKey, firstKey);
            }
        }
        return firstKey;
    }

    /**
     * Returns a key below {@code upperKey} such that each layer that ends after {@code afterTimestamp} has few entries between the two; it is empty if few entries
     * precede {@code upperKey} at all. Cursors only ascend, so a descending scan reads such windows one after another.
     */
    byte[] findWindowStart(byte[] upperKey, long afterTimestamp) {
        byte[] start = Cursor.NO_BYTES;
        for (Layer layer : layers) {
            if (layer.getMaxTimestamp() <= afterTimestamp) {
                continue;
            }
            if (layer instanceof Memtable memtable) {
                start = selectLaterKey(start, memtable.findEarlierKey(upperKey));
            }
            for (Run run : layer.getRuns()) {
                start = selectLaterKey(start, new RunCursor(run).findEarlierKey(upperKey));
            }
        }
        return start;
    }

    /** Estimates the number of keys in a range from the block indexes. It ignores the memtables, whose size is bounded. */
    public long estimateKeyCount(byte[] lowerKey, byte[] upperKey) {
        return layers.stream()
                .flatMap(layer ->
                        layer instanceof RunLayer stored ? Stream.of(stored.newest()) : layer.getRuns().stream())
                .mapToLong(run -> new RunCursor(run).estimateKeyCount(lowerKey, upperKey))
                .sum();
    }

    /** Estimates the keys that {@link #estimateKeyCount} ignores. */
    public long estimateRecentKeyCount(byte[] lowerKey, byte[] upperKey) {
        return layers.stream()
                .mapToLong(
                        layer -> layer instanceof Memtable memtable ? memtable.estimateKeyCount(lowerKey, upperKey) : 0)
                .sum();
    }

    /** Returns the value of {@code key} in the layers from {@code firstLayerIndex} on. */
    byte @Nullable [] get(byte[] key, int firstLayerIndex) {
        long keyHash = Keys.getHash(key, key.length);
        byte[] sum = null;
        for (int index = firstLayerIndex; index < lookUpCursors.length; index++) {
            Cursor version = findVersion(index, key, keyHash);
            if (version != null) {
                if (kind instanceof ValueKind.Replacing) {
                    return mask != null && mask.isDeleted(layers.get(index), version) ? null : version.copyValue();
                }
                sum = kind.addDeltas(sum, version.copyValue());
            }
        }
        return sum;
    }

    /** The layer at {@code layerIndex} must start at or before the timestamp. */
    private Cursor openVisibleCursor(int layerIndex) {
        Layer layer = layers.get(layerIndex);
        return layer instanceof DeltaLayer deltas && !deltas.options().isTimeOrdered()
                ? deltas.openBoundedCursor(key -> kind instanceof ValueKind.Replacing ? get(key, layerIndex + 1) : null)
                : VisibleCursor.open(layer, timestamp, prefix);
    }

    private static byte[] selectLaterKey(byte[] key, byte @Nullable [] candidate) {
        return candidate != null && Arrays.compareUnsigned(candidate, key) > 0 ? candidate : key;
    }

    private @Nullable Cursor findVersion(int layerIndex, byte[] key, long keyHash) {
        Layer layer = layers.get(layerIndex);
        if (layer.getMinTimestamp() > timestamp) {
            return null;
        }
        Cursor version = layer.findVersion(key, keyHash, timestamp, lookUpCursors[layerIndex]);
        if (version != null) {
            lookUpCursors[layerIndex] = version;
        }
        return version;
    }
}
