package dev.tidemark.worker.store;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An ordered map from keys to timestamped values. The apply thread writes it in timestamp order, background tasks replace
 * its immutable layers, and any thread reads it. It owns the runs of its layers.
 */
public final class Keyspace {
    private static final int MAX_STORED_LAYER_COUNT = 256;
    private static final int MAX_PACED_LAYER_COUNT = 12;

    private final RunDirectory directory;
    private final KeyspaceOptions options;
    private final Set<Layer> mergingLayers = new HashSet<>();
    private final ScanCostTracker scanCosts = new ScanCostTracker();
    private Memtable memtable;
    /** Newest first. The first layer is the writable memtable. */
    private volatile List<Layer> layers;

    private volatile long completeSince;
    private volatile boolean dropped;
    private volatile @Nullable DeletedRange deletedRange;

    /** A merge of layers that hold {@code inputBytes}. */
    public record Compaction(long inputBytes, Consumer<IntConsumer> task) {
        /** Runs the merge. It regularly reports its progress in bytes to {@code pacer}, which may block. */
        public void run(IntConsumer pacer) {
            task.accept(pacer);
        }
    }

    /**
     * Creates a keyspace that takes ownership of {@code immutableLayers}.
     *
     * @param completeSince see {@link #isCompleteAt}; {@link Long#MAX_VALUE} until {@link #addBaseLayer} is called
     */
    public Keyspace(RunDirectory directory, KeyspaceOptions options, List<Layer> immutableLayers, long completeSince) {
        this.directory = directory;
        this.options = options;
        this.completeSince = completeSince;
        this.memtable = new Memtable(options.servesLookUps());
        this.layers =
                Stream.concat(Stream.of(memtable), immutableLayers.stream()).toList();
    }

    public KeyspaceOptions getOptions() {
        return options;
    }

    /** Returns all layers, newest first. */
    public List<Layer> getLayers() {
        return layers;
    }

    public long getCompleteSince() {
        return completeSince;
    }

    /** Returns false if the keyspace is derived from existing rows and had not been built at {@code timestamp}. */
    public boolean isCompleteAt(long timestamp) {
        return completeSince <= timestamp;
    }

    public boolean isBuilding() {
        return completeSince == Long.MAX_VALUE;
    }

    public boolean isDropped() {
        return dropped;
    }

    public Snapshot openSnapshot(long timestamp) {
        return new Snapshot(layers, options.kind(), timestamp);
    }

    public RangeScan openScan(long timestamp) {
        scanCosts.recordScan();
        boolean tracksDeletions = options.kind() instanceof ValueKind.Replacing;
        return new RangeScan(
                openSnapshot(timestamp), deletedRange, range -> deletedRange = tracksDeletions ? range : null);
    }

    /** Returns an estimate of the number of keys that the next scan has to sort before it starts. */
    public int getUnorderedKeyCount() {
        int keyCount = 0;
        for (Layer layer : layers) {
            keyCount += layer instanceof Memtable recent ? recent.getUnorderedKeyCount() : 0;
        }
        return keyCount;
    }

    /** Sets {@code key} to {@code value}, or deletes it if that is null. Apply thread only. */
    public void put(byte[] key, long timestamp, byte @Nullable [] value) {
        memtable.put(key, timestamp, value);
    }

    /** Adds {@code additiveRow} to the value of {@code key} in an additive keyspace. Apply thread only. */
    public void add(byte[] key, long timestamp, byte[] additiveRow) {
        Cursor previous = findUnsealedVersion(key);
        put(key, timestamp, options.kind().addDeltas(previous == null ? null : previous.copyValue(), additiveRow));
    }

    /** Returns a cursor at the newest version of {@code key} in the writable memtable, if any. Apply thread only. */
    public @Nullable Cursor findUnsealedVersion(byte[] key) {
        return memtable.findVersion(key, Keys.getHash(key, key.length), Long.MAX_VALUE, null);
    }

    /** Returns the heap that the writable and the sealed memtables occupy. */
    public long getMemtableBytes() {
        return layers.stream()
                .filter(Memtable.class::isInstance)
                .mapToLong(Layer::getByteCount)
                .sum();
    }

    /** Starts a new memtable and returns the other layers, which are all immutable. Apply thread only. */
    public synchronized List<Layer> sealMemtable() {
        // An empty memtable is replaced too, because it would allocate for the load of its predecessor.
        int replacedCount = memtable.getEntryCount() == 0 ? 1 : 0;
        memtable = memtable.createSuccessor();
        spliceLayers(0, replacedCount, List.of(memtable));
        return layers.subList(1, layers.size());
    }

    /** Makes {@code deltaRuns} visible at {@code timestamp}, and becomes an owner of them. Apply thread only. */
    public synchronized void commitDeltas(List<Run> deltaRuns, long timestamp) {
        List<Run> runs = deltaRuns.stream()
                .filter(run -> run.getSummary().entryCount() > 0)
                .map(Run::retain)
                .toList();
        if (!runs.isEmpty()) {
            sealMemtable();
            spliceLayers(1, 1, List.of(new DeltaLayer(runs, options, timestamp)));
        }
    }

    /** Completes a build with the contents at {@code timestamp}, and takes ownership of {@code deltaRuns}. */
    public synchronized void addBaseLayer(List<Run> deltaRuns, long timestamp) {
        if (dropped) {
            directory.releaseRuns(deltaRuns);
            return;
        }
        if (!deltaRuns.isEmpty()) {
            spliceLayers(layers.size(), layers.size(), List.of(new DeltaLayer(deltaRuns, options, timestamp)));
        }
        completeSince = timestamp;
    }

    /** Writes {@code sealed} to a run, which replaces it. The result stays readable while the caller holds its pin. */
    public RunLayer flushMemtable(Memtable sealed, Horizon horizon) {
        RunLayer result = new LayerMerger(directory, options, horizon, _ -> {}).mergeLayers(List.of(sealed), false);
        replaceLayers(List.of(sealed), result);
        return result;
    }

    /**
     * Discards what {@code horizon} makes unreadable, and returns the next merge if one is due. The merge owns its input
     * runs until it ends, so they outlive a {@link #drop} however late it starts. While a long merge runs, the layers that
     * are newer than its inputs can still be merged.
     */
    public synchronized @Nullable Compaction planCompaction(Horizon horizon) {
        if (dropped) {
            return null;
        }
        discardUnreadableRuns(horizon);
        List<Layer> stored = getStoredLayers();
        List<Layer> candidates = stored.stream()
                .takeWhile(layer -> !mergingLayers.contains(layer))
                .toList();
        boolean endsWithOldest = candidates.size() == stored.size() && !isBuilding();
        List<Layer> inputs = CompactionPolicy.selectInputs(candidates, endsWithOldest, options, horizon);
        if (inputs.isEmpty() && mergingLayers.isEmpty()) {
            inputs = scanCosts.selectInputs(stored);
        }
        return inputs.isEmpty()
                ? null
                : createCompaction(inputs, endsWithOldest && inputs.getLast() == stored.getLast(), horizon);
    }

    /** Returns whether reads visit so many layers that merges should run at full speed. */
    public boolean needsUnpacedMerges() {
        return hasMoreLayersThan(MAX_PACED_LAYER_COUNT);
    }

    /** Returns whether layers have been added so much faster than they are merged that writes should wait. */
    public boolean hasCompactionBacklog() {
        return hasMoreLayersThan(MAX_STORED_LAYER_COUNT);
    }

    /** Releases all runs. Readers that already hold a pin can finish. */
    public synchronized void drop() {
        dropped = true;
        layers.forEach(layer -> directory.releaseRuns(layer.getRuns()));
    }

    private boolean hasMoreLayersThan(int layerCount) {
        return !options.isTimeOrdered() && !dropped && getStoredLayers().size() > layerCount;
    }

    /** Returns the layers that are older than every memtable. */
    private List<Layer> getStoredLayers() {
        List<Layer> current = layers;
        int start = current.size();
        while (!(current.get(start - 1) instanceof Memtable)) {
            start--;
        }
        return current.subList(start, current.size());
    }

    private Compaction createCompaction(List<Layer> inputs, boolean includesOldest, Horizon horizon) {
        mergingLayers.addAll(inputs);
        List<Run> inputRuns = inputs.stream()
                .flatMap(layer -> layer.getRuns().stream())
                .map(Run::retain)
                .toList();
        return new Compaction(inputs.stream().mapToLong(Layer::getByteCount).sum(), pacer -> {
            if (!dropped) {
                replaceLayers(
                        inputs,
                        new LayerMerger(directory, options, horizon, pacer).mergeLayers(inputs, includesOldest));
            }
            directory.releaseRuns(inputRuns);
        });
    }

    private void discardUnreadableRuns(Horizon horizon) {
        List<Layer> expired = CompactionPolicy.selectExpiredLayers(getStoredLayers(), options, horizon);
        if (!expired.isEmpty() && Collections.disjoint(expired, mergingLayers)) {
            replaceLayers(expired, null);
        }
        for (Layer layer : layers) {
            if (!mergingLayers.contains(layer)
                    && layer instanceof RunLayer stored
                    && stored.superseded() != null
                    && stored.maxTimestamp() <= horizon.since()) {
                replaceLayers(
                        List.of(layer),
                        new RunLayer(stored.newest().retain(), null, stored.minTimestamp(), stored.maxTimestamp()));
            }
        }
    }

    private synchronized void replaceLayers(List<Layer> inputs, @Nullable RunLayer output) {
        inputs.forEach(mergingLayers::remove);
        boolean keepsOutput = output != null && output.getEntryCount() > 0 && !dropped;
        if (!dropped) {
            int start = layers.indexOf(inputs.getFirst());
            spliceLayers(start, start + inputs.size(), keepsOutput ? List.of(output) : List.of());
            inputs.forEach(layer -> directory.releaseRuns(layer.getRuns()));
        }
        if (output != null && !keepsOutput) {
            directory.releaseRuns(output.getRuns());
        }
    }

    private void spliceLayers(int fromIndex, int toIndex, List<Layer> replacement) {
        List<Layer> result = new ArrayList<>(layers.subList(0, fromIndex));
        result.addAll(replacement);
        result.addAll(layers.subList(toIndex, layers.size()));
        layers = List.copyOf(result);
    }
}
