package dev.tidemark.worker.store;

import dev.tidemark.core.ByteWriter;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.KeyCodec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An ordered map from keys to timestamped values. The apply thread writes it in timestamp order, background tasks replace
 * its immutable layers, and any thread reads it. It owns the runs of its layers.
 */
public final class Keyspace {
    /** Follows the keys of all rows and groups, so no scan returns it. */
    public static final Bytes RESERVED_KEY = KeyCodec.getPrefixEnd(Bytes.EMPTY);

    private static final int MAX_STORED_LAYER_COUNT = 256;

    private final RunDirectory directory;
    private final KeyspaceOptions options;
    private final MergePlanner planner;
    private final ReadCounter fullScans = new ReadCounter();
    private final ReadCounter keyReads = new ReadCounter();
    private final LayerSummary summary;
    private Memtable memtable;
    /** Newest first. The first layer is the writable memtable. */
    private volatile List<Layer> layers;

    /** Readers take it before {@link #layers}, because a deletion ends only after the layers no longer need it. */
    private volatile RangeDeletions deletions = RangeDeletions.NONE;

    /** The rows of the table, if this is one of its indexes. */
    private volatile @Nullable Keyspace indexedRows;

    /** Whether an additive keyspace has ever had {@link #RESERVED_KEY}. */
    private volatile boolean mayHaveReservedKey;

    private volatile Coverage coverage;
    private volatile long queuedBuildTimestamp = Coverage.NONE;
    private volatile boolean dropped;
    private volatile long rebuildRoomBytes = Long.MAX_VALUE;
    private volatile long rebuildNanos;
    private final DeletedRanges deletedRanges = new DeletedRanges(false);
    private final DeletedRanges deletedTails = new DeletedRanges(true);

    /** A merge of layers that hold {@code inputBytes}. */
    public record Compaction(long inputBytes, Runnable task) {
        public void run() {
            task.run();
        }
    }

    /**
     * Creates a keyspace that takes ownership of {@code immutableLayers}.
     *
     * @param completeSince the first readable timestamp; {@link Coverage#NONE} until {@link #addBaseLayer} is called
     */
    public Keyspace(RunDirectory directory, KeyspaceOptions options, List<Layer> immutableLayers, long completeSince) {
        this.directory = directory;
        this.options = options;
        this.coverage = Coverage.startAt(completeSince);
        this.memtable = new Memtable(options.servesLookUps());
        this.planner = new MergePlanner(directory, options);
        this.summary = new LayerSummary(directory);
        immutableLayers.forEach(this::detectReservedKey);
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

    public ReadCounter getReadCounter(boolean isFullScan) {
        return isFullScan ? fullScans : keyReads;
    }

    public Coverage getCoverage() {
        return coverage;
    }

    /** Returns whether a background task has yet to add rows or changes. */
    public boolean isBuilding() {
        Coverage current = coverage;
        return current.getCompleteSince() == Coverage.NONE && !current.isAbandoned();
    }

    /** Returns the timestamp at which a build that has not started will read the rows of the table, or {@link Coverage#NONE}. */
    public long getQueuedBuildTimestamp() {
        return queuedBuildTimestamp;
    }

    public void setQueuedBuildTimestamp(long timestamp) {
        queuedBuildTimestamp = timestamp;
    }

    /** Returns the current layers, or null if the keyspace is dropped. They include memtables, so a task must not hold them while it is queued. */
    public synchronized @Nullable RetainedLayers retainLayers() {
        if (dropped) {
            return null;
        }
        RetainedLayers rows = null;
        if (!deletions.listUnfinished().isEmpty()) {
            rows = Objects.requireNonNull(indexedRows).retainLayers();
            if (rows == null) {
                return null;
            }
        }
        layers.forEach(layer -> layer.getRuns().forEach(Run::retain));
        return new RetainedLayers(directory, layers, options.kind(), deletions, rows);
    }

    public boolean isDropped() {
        return dropped;
    }

    public Snapshot openSnapshot(long timestamp) {
        DeletionMask mask = createMask(timestamp);
        return new Snapshot(layers, options.kind(), timestamp).applyMask(mask);
    }

    /** Returns a scan of {@code snapshot}, which must be of this keyspace, and not of sums. */
    public RangeScan openScan(Snapshot snapshot) {
        return new RangeScan(snapshot, deletedRanges);
    }

    public RangeDeletions getDeletions() {
        return deletions;
    }

    /** Sets the deletions of a checkpoint, before any other call. */
    public void restoreDeletions(List<RangeDeletion> stored) {
        deletions = RangeDeletions.of(stored);
        deletions.listEffective(Long.MAX_VALUE).forEach(this::skipDeletedRange);
    }

    /** Makes this keyspace an index of {@code rows}. */
    public void setIndexedRows(Keyspace rows) {
        indexedRows = rows;
    }

    /** Adds {@code deletion}, which is newer than every version. Apply thread only. */
    public synchronized void addDeletion(RangeDeletion deletion) {
        if (deletion.test() == RangeDeletion.Test.LOOK_UP) {
            sealMemtable();
        }
        deletions = deletions.append(deletion);
        skipDeletedRange(deletion);
    }

    /** Replaces the unfinished deletion at {@code timestamp} by its tombstones, and takes ownership of {@code deltaRuns}. */
    public synchronized void finishDeletion(List<Run> deltaRuns, long timestamp) {
        insertDeltaLayer(MergePlanner.countNewerLayers(layers, timestamp), deltaRuns, timestamp);
        deletions = deletions.remove(timestamp);
    }

    public RangeScan openScan(long timestamp) {
        return openScan(timestamp, null);
    }

    /** Returns a scan for ranges whose keys all have {@code prefix}, or for any ranges if that is null. */
    public RangeScan openScan(long timestamp, @Nullable ScanPrefix prefix) {
        DeletionMask mask = createMask(timestamp);
        return new RangeScan(
                new Snapshot(selectScannedLayers(timestamp, prefix), options.kind(), timestamp, prefix).applyMask(mask),
                options.kind() instanceof ValueKind.Additive ? null : deletedRanges);
    }

    /** Returns whether {@link #RESERVED_KEY} has a value at {@code timestamp} in this additive keyspace. */
    public boolean containsReservedKey(long timestamp) {
        return mayHaveReservedKey && openSnapshot(timestamp).get(RESERVED_KEY.getArray()) != null;
    }

    /** Returns the layers that a scan at {@code timestamp} must read, and records that scan. */
    List<Layer> selectScannedLayers(long timestamp, @Nullable ScanPrefix prefix) {
        List<Layer> scanned = options.kind() instanceof ValueKind.Additive ? summary.findLayers(timestamp) : null;
        if (scanned == null) {
            scanned = layers;
            planner.recordScan();
        }
        if (prefix != null) {
            ((Memtable) scanned.getFirst()).recordPrefixScan();
        }
        return scanned;
    }

    /** Returns a scan from {@code upperKey}, exclusive, down to {@code lowerKey}, inclusive. */
    public DescendingScan openDescendingScan(long timestamp, Bytes lowerKey, Bytes upperKey) {
        // A sum depends on all layers, so none can be skipped.
        DeletedRanges ranges = options.kind() instanceof ValueKind.Replacing ? deletedTails : new DeletedRanges(true);
        return new DescendingScan(openSnapshot(timestamp), ranges, lowerKey, upperKey);
    }

    /** Returns an estimate of the number of keys that the next scan has to sort before it starts. */
    public int getUnorderedKeyCount() {
        return getUnorderedKeyCount(false);
    }

    /** {@code hasPrefix} tells whether that scan has a {@link ScanPrefix}. */
    public int getUnorderedKeyCount(boolean hasPrefix) {
        int keyCount = 0;
        for (Layer layer : options.servesLookUps() ? layers : List.<Layer>of()) {
            keyCount += layer instanceof Memtable recent ? recent.getUnorderedKeyCount(hasPrefix) : 0;
        }
        return keyCount;
    }

    /** Sets {@code key} to {@code value}, or deletes it if that is null. Apply thread only. */
    public void put(byte[] key, long timestamp, byte @Nullable [] value) {
        memtable.put(key, timestamp, value);
    }

    /** Like the other overload, for the contents of two writers. */
    public void put(ByteWriter key, long timestamp, ByteWriter value) {
        memtable.put(key.getArray(), key.getLength(), timestamp, value.getArray(), value.getLength());
    }

    /** Adds {@code additiveRow} to the value of {@code key} in an additive keyspace. Apply thread only. */
    public void add(byte[] key, long timestamp, byte[] additiveRow) {
        if (Arrays.equals(key, RESERVED_KEY.getArray())) {
            mayHaveReservedKey = true;
        }
        if (deletions.listAll().isEmpty()) {
            memtable.add(key, timestamp, additiveRow, (ValueKind.Additive) options.kind());
            return;
        }
        Cursor previous = maskVersion(memtable.findVersion(key, Keys.getHash(key, key.length), Long.MAX_VALUE, null));
        put(key, timestamp, options.kind().addDeltas(previous == null ? null : previous.copyValue(), additiveRow));
    }

    /** Lets the cache misses of the writes of {@code keys}, which follow, overlap. Apply thread only. */
    public void prefetchKeys(List<byte[]> keys) {
        memtable.prefetchKeys(keys);
    }

    /** Like {@link #put}. Returns a cursor at the previous version of {@code key} in the writable memtable, if any. */
    public @Nullable Cursor replace(byte[] key, long timestamp, byte @Nullable [] value) {
        int previous = memtable.put(key, timestamp, value);
        if (previous == VersionBuffer.NONE) {
            return null;
        }
        Cursor version = new SingleEntryCursor();
        memtable.loadVersion(previous, version);
        return maskVersion(version);
    }

    /** Makes {@code version} of the writable memtable a tombstone if a range deletion has deleted it. */
    private @Nullable Cursor maskVersion(@Nullable Cursor version) {
        if (version != null
                && createMask(Long.MAX_VALUE) instanceof DeletionMask mask
                && mask.isDeleted(memtable, version)) {
            version.setValue(null);
        }
        return version;
    }

    /** Returns the heap that the writable and the sealed memtables occupy. */
    public long getMemtableBytes() {
        long byteCount = 0;
        for (Layer layer : layers) {
            byteCount += layer instanceof Memtable ? layer.getByteCount() : 0;
        }
        return byteCount;
    }

    /** Estimates the size of the stored layers once all deleted rows are discarded. */
    public long estimateLiveBytes() {
        return CompactionPolicy.estimateLiveBytes(getStoredLayers(), deletions, Long.MAX_VALUE);
    }

    /** Estimates the bytes that a merge can discard once {@code since} has reached each range deletion. */
    public void measureDeletedBytes(BiConsumer<Long, Long> byteCountsByTimestamp) {
        RangeDeletions current = deletions;
        List<Layer> purgeable = current.listPurgeableLayers(getStoredLayers(), Long.MAX_VALUE);
        long remainingCount = current.estimateDeletedCount(purgeable, Long.MAX_VALUE);
        double entryBytes = (double)
                        purgeable.stream().mapToLong(Layer::getByteCount).sum()
                / Math.max(1, purgeable.stream().mapToLong(Layer::getEntryCount).sum());
        for (RangeDeletion deletion : current.listAll().reversed()) {
            long rowCount = Math.min(remainingCount, deletion.rowCount());
            remainingCount -= rowCount;
            byteCountsByTimestamp.accept(deletion.timestamp(), (long) (rowCount * entryBytes));
        }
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
        insertDeltaLayer(layers.size(), deltaRuns, timestamp);
        coverage = coverage.finishBuild(timestamp);
    }

    /** Records that the changes from {@code timestamp} on are left to a catch-up. Apply thread only. */
    public synchronized void deferChanges(long timestamp) {
        coverage = coverage.deferFrom(timestamp);
    }

    /**
     * Passes the changes that were deferred up to {@code timestamp} to a catch-up, and accepts later ones. It returns null
     * instead while a build or another catch-up runs. Apply thread only, between entries.
     */
    public synchronized Coverage.@Nullable TimestampRange startCatchUp(long timestamp) {
        if (coverage.since() == Coverage.NONE || coverage.catchUp() != null) {
            return null;
        }
        sealMemtable();
        coverage = coverage.startCatchUp(timestamp);
        return coverage.catchUp();
    }

    /** Completes the catch-up with the sum of its changes, and takes ownership of {@code deltaRuns}. */
    public synchronized void finishCatchUp(List<Run> deltaRuns) {
        long timestamp = Objects.requireNonNull(coverage.catchUp()).last();
        insertDeltaLayer(MergePlanner.countNewerLayers(layers, timestamp), deltaRuns, timestamp);
        coverage = coverage.finishCatchUp();
    }

    /** Returns whether the keyspace was abandoned for lack of disk space, and a new one would now fit. */
    public boolean isRebuildDue() {
        return coverage.isAbandoned()
                && System.nanoTime() - rebuildNanos >= 0
                && directory.getSpace().getRoomBytes() >= rebuildRoomBytes;
    }

    /**
     * Ends a build or catch-up without its result. The keyspace is never read or written again.
     *
     * @param requiredRoomBytes the {@link DiskSpace#getRoomBytes} with which a new build may succeed, or {@link Long#MAX_VALUE}
     */
    public synchronized void abandon(long requiredRoomBytes, long rebuildDelayNanos) {
        rebuildNanos = System.nanoTime() + rebuildDelayNanos;
        rebuildRoomBytes = requiredRoomBytes;
        coverage = Coverage.ABANDONED;
    }

    /** Writes {@code sealed} to a run, which replaces it. The result stays readable while the caller holds its pin. */
    public RunLayer flushMemtable(Memtable sealed, Horizon horizon) {
        RunLayer result = new LayerMerger(directory, options, limitHorizon(horizon), deletions)
                .mergeLayers(List.of(sealed), false);
        replaceLayers(List.of(sealed), result);
        return result;
    }

    /**
     * Discards what {@code horizon} makes unreadable, and returns the next merge if one is due. The merge owns its input
     * runs until it ends, so they outlive a {@link #drop} however late it starts. While a long merge runs, the layers that
     * are newer than its inputs can still be merged.
     */
    public synchronized @Nullable Compaction planCompaction(Horizon readerHorizon) {
        Horizon horizon = limitHorizon(readerHorizon);
        if (dropped) {
            return null;
        }
        discardUnreadableRuns(horizon);
        if (coverage.getCompleteSince() != Coverage.NONE) {
            deletions = deletions.removePurged(layers, horizon.since());
        }
        List<Layer> stored = getStoredLayers();
        MergePlanner.Merge merge = planner.planMerge(
                stored.subList(Math.max(0, stored.size() - summary.getMergeableLayerCount(layers)), stored.size()),
                coverage.since() != Coverage.NONE,
                new MergePlanner.Constraints(horizon, deletions, listMissingLayerTimestamps(), getBacklogLevel()));
        if (merge != null) {
            return createCompaction(merge, horizon);
        }
        return summary.tryPlanBuild(layers) ? new Compaction(0, this::buildSummary) : null;
    }

    /** Returns the next merge of a history that a slot holds before {@code readerSince}, so that its files do not exhaust the node's mappings. */
    public synchronized @Nullable Compaction planHeldHistoryMerge(Horizon horizon, long readerSince) {
        if (dropped || !options.isTimeOrdered() || horizon.since() >= readerSince) {
            return null;
        }
        MergePlanner.Merge merge = planner.planHeldHistoryMerge(getStoredLayers(), readerSince);
        return merge == null ? null : createCompaction(merge, horizon);
    }

    /** See {@link LayerTasks}. {@code task} returns the replacement of {@code layer}, or null to keep it. */
    synchronized @Nullable Compaction planLayerTask(
            Layer layer, long outputBytes, Function<RunDirectory, @Nullable RunLayer> task) {
        MergePlanner.Merge merge =
                !dropped && getStoredLayers().contains(layer) ? planner.planLayerTask(layer, outputBytes) : null;
        return merge == null ? null : createCompaction(merge, task);
    }

    /** Returns how far the merges or the passes of range deletions are behind, for {@link BackgroundThrottle#updateLimit}. */
    public int getBacklogLevel() {
        return options.isTimeOrdered() || dropped
                ? 0
                : Math.max(
                        CompactionPolicy.countExcessLayers(getStoredLayers(), options),
                        deletions.listUnfinished().size() - 1);
    }

    /** Returns whether layers have been added so much faster than they are merged that writes should wait. */
    public boolean hasCompactionBacklog() {
        return !options.isTimeOrdered() && !dropped && getStoredLayers().size() > MAX_STORED_LAYER_COUNT;
    }

    /** Releases all runs. Readers that already hold a pin can finish. */
    public synchronized void drop() {
        dropped = true;
        summary.release();
        layers.forEach(layer -> directory.releaseRuns(layer.getRuns()));
    }

    private NavigableSet<Long> listMissingLayerTimestamps() {
        NavigableSet<Long> timestamps = new TreeSet<>();
        deletions.listUnfinished().forEach(deletion -> timestamps.add(deletion.timestamp()));
        if (coverage.catchUp() instanceof Coverage.TimestampRange catchUp) {
            timestamps.add(catchUp.last());
        }
        return timestamps;
    }

    /** An unfinished deletion tells entries apart by their timestamps, so merges must keep those. */
    private Horizon limitHorizon(Horizon horizon) {
        List<RangeDeletion> unfinished = deletions.listUnfinished();
        return unfinished.isEmpty()
                ? horizon
                : horizon.limitSince(unfinished.getFirst().timestamp() - 1);
    }

    /** The caller must read {@link #layers} afterwards. */
    private @Nullable DeletionMask createMask(long timestamp) {
        RangeDeletions current = deletions;
        Keyspace rows = indexedRows;
        if (rows == null || current.listUnfinished().isEmpty()) {
            return DeletionMask.create(current, timestamp, null);
        }
        // The rows stay readable before a deletion only until it has finished, so they are captured first.
        RangeDeletions rowDeletions = rows.deletions;
        RetainedLayers pinnedRows = new RetainedLayers(directory, rows.layers, rows.options.kind(), rowDeletions, null);
        return DeletionMask.create(deletions, timestamp, pinnedRows::openSnapshot);
    }

    private void skipDeletedRange(RangeDeletion deletion) {
        if (deletion.test() == RangeDeletion.Test.KEY) {
            DeletedRange range =
                    new DeletedRange(deletion.range().lower(), deletion.range().upper(), deletion.timestamp());
            deletedRanges.addRange(range);
            deletedTails.addRange(range);
        }
    }

    private void insertDeltaLayer(int index, List<Run> deltaRuns, long timestamp) {
        if (dropped) {
            directory.releaseRuns(deltaRuns);
        } else if (!deltaRuns.isEmpty()) {
            spliceLayers(index, index, List.of(new DeltaLayer(deltaRuns, options, timestamp)));
        }
    }

    private void buildSummary() {
        LayerSummary.Layers inputs;
        RetainedLayers retained;
        synchronized (this) {
            if (dropped) {
                return;
            }
            inputs = summary.startBuild(layers);
            retained = Objects.requireNonNull(retainLayers());
        }
        try (retained) {
            LayerSummary.Sums sums = summary.buildSums(inputs, options.kind());
            synchronized (this) {
                summary.finishBuild(layers, sums);
            }
        }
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

    private Compaction createCompaction(MergePlanner.Merge merge, Horizon horizon) {
        RangeDeletions applied = deletions;
        return createCompaction(
                merge,
                _ -> new LayerMerger(directory, options, horizon, applied)
                        .mergeLayers(merge.inputs(), merge.discardsTombstones()));
    }

    private Compaction createCompaction(MergePlanner.Merge merge, Function<RunDirectory, @Nullable RunLayer> task) {
        List<Layer> inputs = merge.inputs();
        List<Run> inputRuns = inputs.stream()
                .flatMap(layer -> layer.getRuns().stream())
                .map(Run::retain)
                .toList();
        return new Compaction(inputs.stream().mapToLong(Layer::getByteCount).sum(), () -> {
            try {
                if (!dropped && task.apply(directory) instanceof RunLayer output) {
                    replaceLayers(inputs, output);
                } else {
                    cancelMerge(inputs);
                }
            } catch (DiskFullException _) {
                cancelMerge(inputs);
            }
            directory.releaseRuns(inputRuns);
            planner.releaseSpace(merge);
        });
    }

    private synchronized void cancelMerge(List<Layer> inputs) {
        planner.endMerge(inputs);
    }

    private void discardUnreadableRuns(Horizon horizon) {
        List<Layer> expired = CompactionPolicy.selectExpiredLayers(getStoredLayers(), options, horizon);
        if (!expired.isEmpty() && !planner.isMergingAny(expired)) {
            replaceLayers(expired, null);
        }
        for (Layer layer : layers) {
            if (layer instanceof RunLayer stored
                    && stored.superseded() != null
                    && stored.maxTimestamp() <= horizon.since()
                    && !planner.isMergingAny(List.of(layer))) {
                replaceLayers(
                        List.of(layer),
                        new RunLayer(
                                stored.newest().retain(),
                                null,
                                stored.minTimestamp(),
                                stored.maxTimestamp(),
                                stored.purgeTimestamp()));
            }
        }
    }

    private synchronized void replaceLayers(List<Layer> inputs, @Nullable RunLayer output) {
        planner.endMerge(inputs);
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
        int olderCount = layers.size() - toIndex;
        replacement.forEach(this::detectReservedKey);
        layers = List.copyOf(result);
        summary.recordSplice(layers, olderCount, toIndex - fromIndex, replacement.size());
    }

    private void detectReservedKey(Layer layer) {
        for (Run run : options.kind() instanceof ValueKind.Additive ? layer.getRuns() : List.<Run>of()) {
            if (!run.isAfterLastKey(RESERVED_KEY.getArray(), RESERVED_KEY.getLength())) {
                mayHaveReservedKey = true;
            }
        }
    }
}
