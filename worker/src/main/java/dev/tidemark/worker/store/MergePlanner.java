package dev.tidemark.worker.store;

import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the next merge of one keyspace among the layers that no other merge has, and claims the disk space for it. Any thread may call
 * {@link #recordScan} and {@link #releaseSpace}. The other methods require the lock of the keyspace.
 */
final class MergePlanner {
    /** A merge of this size proceeds on a disk that is low on space, so that reads stay fast. */
    private static final long MAX_SMALL_OUTPUT_BYTES = 1 << 20;

    private final RunDirectory directory;
    private final KeyspaceOptions options;
    private final Set<Layer> mergingLayers = new HashSet<>();
    private final ScanCostTracker scanCosts = new ScanCostTracker();

    /** The caller must pass {@code inputs} to {@link #endMerge}, and then the merge to {@link #releaseSpace}. It will free about {@code freedBytes}. */
    record Merge(List<Layer> inputs, boolean discardsTombstones, long claimedBytes, long freedBytes) {}

    /**
     * What a choice depends on besides the layers.
     *
     * @param missingLayerTimestamps the positions at which background tasks will insert their layers
     */
    record Constraints(
            Horizon horizon, RangeDeletions deletions, NavigableSet<Long> missingLayerTimestamps, int backlogLevel) {}

    MergePlanner(RunDirectory directory, KeyspaceOptions options) {
        this.directory = directory;
        this.options = options;
    }

    /** An empty memtable counts as newer than any timestamp. */
    static int countNewerLayers(List<Layer> newestFirst, long timestamp) {
        return (int) newestFirst.stream()
                .takeWhile(layer -> layer.getMinTimestamp() > timestamp)
                .count();
    }

    void recordScan() {
        scanCosts.recordScan();
    }

    boolean isMergingAny(List<Layer> layers) {
        return !Collections.disjoint(layers, mergingLayers);
    }

    void endMerge(List<Layer> inputs) {
        inputs.forEach(mergingLayers::remove);
    }

    /** Must follow the release of the inputs of {@code merge}, so that their space always counts as released. */
    void releaseSpace(Merge merge) {
        directory.releaseClaim(merge.claimedBytes());
        directory.addMergeGarbage(-merge.freedBytes());
    }

    /** Returns a merge of some of {@code stored} that spans no missing layer, if one is due. */
    @Nullable
    Merge planMerge(List<Layer> stored, boolean includesOldest, Constraints constraints) {
        List<Layer> remaining = stored;
        for (long timestamp : constraints.missingLayerTimestamps().descendingSet()) {
            int newerCount = countNewerLayers(remaining, timestamp);
            if (planAdjacentMerge(remaining.subList(0, newerCount), false, constraints) instanceof Merge merge) {
                return merge;
            }
            remaining = remaining.subList(newerCount, remaining.size());
        }
        return planAdjacentMerge(remaining, includesOldest, constraints);
    }

    /** See {@link Keyspace#planHeldHistoryMerge}. */
    @Nullable
    Merge planHeldHistoryMerge(List<Layer> stored, long readerSince) {
        List<Layer> inputs =
                mergingLayers.isEmpty() ? CompactionPolicy.selectHeldLayers(stored, readerSince) : List.of();
        long outputBytes = inputs.stream().mapToLong(Layer::getByteCount).sum();
        return !inputs.isEmpty() && directory.tryClaimSpace(outputBytes, false)
                ? startMerge(inputs, false, outputBytes)
                : null;
    }

    /** Reserves {@code layer} for a task that writes {@code outputBytes}, unless a merge has it or the disk lacks the space. */
    @Nullable
    Merge planLayerTask(Layer layer, long outputBytes) {
        return !mergingLayers.contains(layer) && (outputBytes == 0 || directory.tryClaimSpace(outputBytes, true))
                ? startMerge(List.of(layer), false, outputBytes)
                : null;
    }

    private @Nullable Merge planAdjacentMerge(List<Layer> adjacent, boolean includesOldest, Constraints constraints) {
        Horizon horizon = constraints.horizon();
        RangeDeletions deletions = constraints.deletions();
        List<Layer> candidates = adjacent.stream()
                .takeWhile(layer -> !mergingLayers.contains(layer))
                .toList();
        boolean endsWithOldest = includesOldest && candidates.size() == adjacent.size();
        DiskSpace.Pressure pressure = directory.getSpace().getPressure();
        List<Layer> purged = endsWithOldest
                ? CompactionPolicy.selectPurgeInputs(candidates, deletions, horizon, pressure)
                : List.of();
        List<Layer> inputs = purged.isEmpty()
                ? CompactionPolicy.selectInputs(candidates, endsWithOldest, options, horizon, pressure)
                : purged;
        if (inputs.isEmpty()
                && mergingLayers.isEmpty()
                && constraints.missingLayerTimestamps().isEmpty()) {
            inputs = scanCosts.selectInputs(adjacent);
        }
        if (inputs.isEmpty()) {
            return null;
        }
        boolean discardsTombstones = endsWithOldest && inputs.getLast() == adjacent.getLast();
        long outputBytes =
                CompactionPolicy.estimateLiveBytes(inputs, deletions, discardsTombstones ? horizon.since() : 0);
        boolean freesSpace = discardsTombstones
                && (options.retention() != KeyspaceOptions.Retention.VISIBLE_VERSIONS
                        || !purged.isEmpty()
                        || CompactionPolicy.hasExcessGarbage(inputs, horizon, pressure));
        if (directory.tryClaimSpace(
                outputBytes, freesSpace || constraints.backlogLevel() > 1 || outputBytes <= MAX_SMALL_OUTPUT_BYTES)) {
            return startMerge(inputs, discardsTombstones, outputBytes);
        }
        // A merge of newer layers may fit.
        return planAdjacentMerge(adjacent.subList(0, adjacent.indexOf(inputs.getLast())), false, constraints);
    }

    private Merge startMerge(List<Layer> inputs, boolean discardsTombstones, long claimedBytes) {
        mergingLayers.addAll(inputs);
        long freedBytes = discardsTombstones
                ? inputs.stream().mapToLong(Layer::getByteCount).sum() - claimedBytes
                : 0;
        directory.addMergeGarbage(freedBytes);
        return new Merge(inputs, discardsTombstones, claimedBytes, freedBytes);
    }
}
