package dev.tidemark.worker.store;

import java.util.List;

/** Chooses adjacent layers to merge. It is size-tiered, so an entry is rewritten a logarithmic number of times. */
final class CompactionPolicy {
    private static final int MIN_MERGE_WIDTH = 4;

    /** Look-ups skip layers whose keys ascend with time by their bounds, and a merge only concatenates them, so this many count as one. */
    private static final int ASCENDING_LAYERS_PER_LAYER = 3;

    /** The tiers of a large keyspace have up to about this many layers when no merge is due. */
    private static final int NORMAL_LAYER_COUNT = 11;

    /**
     * An additive keyspace may have this many further layers that await the expiry of their versions. Its reads use a {@link LayerSummary},
     * and a merge would add the older layers to each version. A checkpoint every 3 s leaves 20 such layers.
     */
    private static final int MAX_RETAINED_ADDITIVE_LAYER_COUNT = 24;

    /** A layer whose older versions take this many times the size of its newest ones awaits their expiry. */
    private static final int SUPERSEDED_RATIO = 3;
    /** A layer joins a merge if it is at most this many times as large as the newer layers of that merge together. */
    private static final int SIZE_RATIO = 2;
    /** Smaller layers count as this size, because their cost to readers is not related to their size. */
    private static final long MIN_LAYER_BYTES = 64 << 10;
    /** All layers are merged when at least one entry in this many can be discarded. */
    private static final int GARBAGE_RATIO = 4;

    /** The same share of deleted rows for range deletions, which add no tombstones to the entries. */
    private static final int PURGE_RATIO = GARBAGE_RATIO - 1;

    /** The ratio while disk space is low, when rewriting is cheaper than refusing writes. */
    private static final int LOW_SPACE_GARBAGE_RATIO = 32;
    /** A deletion is large if it has at least one in this many entries, so a keyspace has at most this many. */
    private static final int LARGE_DELETION_RATIO = 8;

    /** A staged deletion with more runs is rewritten as one, because a scan seeks in each. */
    private static final int MAX_DELETION_RUN_COUNT = 8;

    private static final long MAX_SMALL_LAYER_BYTES = 1 << 20;
    private static final int MIN_SMALL_LAYER_COUNT = 16;

    private CompactionPolicy() {}

    /** Returns the oldest layers that can be removed without being read. */
    static List<Layer> selectExpiredLayers(List<Layer> stored, KeyspaceOptions options, Horizon horizon) {
        long oldestNeededTimestamp =
                options.isTimeOrdered() ? horizon.since() + 1 : horizon.getDiscardTimestamp(options.retention());

        int start = stored.size();
        while (start > 0 && stored.get(start - 1).getMaxTimestamp() < oldestNeededTimestamp) {
            start--;
        }
        return stored.subList(start, stored.size());
    }

    /** Returns the inputs of the most useful merge, newest first, or an empty list. */
    static List<Layer> selectInputs(
            List<Layer> stored,
            boolean endsWithOldest,
            KeyspaceOptions options,
            Horizon horizon,
            DiskSpace.Pressure pressure) {

        if (stored.isEmpty() || options.isTimeOrdered()) {
            return selectSmallLayers(stored);
        }
        boolean expires = options.retention() != KeyspaceOptions.Retention.VISIBLE_VERSIONS;
        if (endsWithOldest
                && expires
                && isMostlyExpired(stored.getLast(), horizon.getDiscardTimestamp(options.retention()))) {
            return List.of(stored.getLast());
        }
        if (endsWithOldest && hasExcessGarbage(stored, horizon, pressure)) {
            return stored;
        }
        long entryCount = countEntries(stored);
        boolean mayAwaitExpiry = stored.size() < getNormalLayerCount(stored, options);
        for (int start = 0, end = 0; start + MIN_MERGE_WIDTH <= stored.size(); start++) {
            end = Math.max(start, end);
            while (end < stored.size()
                    && !isRetainedLargeDeletion(stored.get(end), entryCount, horizon)
                    && !(mayAwaitExpiry && isMostlyRetainedVersions(stored.get(end), horizon))) {
                end++;
            }
            List<Layer> tier = start == end ? List.of() : selectTier(stored.subList(start, end));
            if (countWeightedLayers(tier) >= MIN_MERGE_WIDTH) {
                return tier;
            }
        }
        return stored.stream()
                .filter(layer -> layer instanceof DeltaLayer delta && needsRewrite(delta))
                .limit(1)
                .toList();
    }

    /**
     * Returns the oldest of {@code stored}, up to the newest that holds rows of range deletions, if merging them is worth the space that it
     * frees. The oldest rows of a table thus expire without a rewrite of the newer layers.
     */
    static List<Layer> selectPurgeInputs(
            List<Layer> stored, RangeDeletions deletions, Horizon horizon, DiskSpace.Pressure pressure) {
        if (deletions.needsFullPurge(stored, horizon.since())) {
            return stored;
        }
        List<Layer> purgeable = deletions.listPurgeableLayers(stored, horizon.since());
        if (purgeable.isEmpty()) {
            return List.of();
        }
        List<Layer> inputs = stored.subList(stored.indexOf(purgeable.getFirst()), stored.size());
        long deletedCount = deletions.estimateDeletedCount(inputs, horizon.since());
        boolean isDue = pressure == DiskSpace.Pressure.NONE
                ? 4 * deletedCount >= 3 * countEntries(inputs) || PURGE_RATIO * deletedCount >= countEntries(stored)
                : LOW_SPACE_GARBAGE_RATIO * deletedCount >= countEntries(inputs);
        return isDue ? inputs : List.of();
    }

    /** Returns by how many layers the merges of {@code stored} are behind. */
    static int countExcessLayers(List<Layer> stored, KeyspaceOptions options) {
        return Math.max(0, countWeightedLayers(stored) - getNormalLayerCount(stored, options));
    }

    private static int getNormalLayerCount(List<Layer> stored, KeyspaceOptions options) {
        long retainedCount = options.kind() instanceof ValueKind.Additive
                ? stored.stream()
                        .filter(CompactionPolicy::isMostlyOlderVersions)
                        .count()
                : 0;
        return NORMAL_LAYER_COUNT + (int) Math.min(retainedCount, MAX_RETAINED_ADDITIVE_LAYER_COUNT);
    }

    private static int countWeightedLayers(List<Layer> newestFirst) {
        int ascendingCount = 0;
        for (int index = 1; index < newestFirst.size(); index++) {
            if (newestFirst.get(index - 1) instanceof RunLayer newer
                    && newestFirst.get(index) instanceof RunLayer older
                    && newer.newest().ascendsFrom(older.newest())) {
                ascendingCount++;
            }
        }
        return newestFirst.size() - ascendingCount + ascendingCount / ASCENDING_LAYERS_PER_LAYER;
    }

    /** Merging such a layer now would rewrite the versions that are dropped as a whole file once {@code since} has passed it. */
    private static boolean isMostlyRetainedVersions(Layer layer, Horizon horizon) {
        return layer.getMaxTimestamp() > horizon.since() && isMostlyOlderVersions(layer);
    }

    private static boolean isMostlyOlderVersions(Layer layer) {
        return layer instanceof RunLayer runs
                && runs.superseded() instanceof Run superseded
                && superseded.getByteCount()
                        > Math.max(
                                MIN_LAYER_BYTES,
                                SUPERSEDED_RATIO * runs.newest().getByteCount());
    }

    private static long countEntries(List<Layer> layers) {
        return layers.stream().mapToLong(Layer::getEntryCount).sum();
    }

    /** Merging such a layer now would rewrite all the rows that a merge can discard once {@code since} has passed it. */
    private static boolean isRetainedLargeDeletion(Layer layer, long totalEntryCount, Horizon horizon) {
        return layer instanceof DeltaLayer
                && layer.getMaxTimestamp() > horizon.since()
                && layer.getByteCount() > MIN_LAYER_BYTES
                && countTombstones(layer) * LARGE_DELETION_RATIO >= totalEntryCount;
    }

    /** Reads rarely find their key in a deletion, and a later merge discards it, so rewriting it first would be wasted. */
    private static boolean needsRewrite(DeltaLayer layer) {
        boolean isDeletion = 2 * countTombstones(layer) > layer.getEntryCount();
        return layer.getByteCount() > MIN_LAYER_BYTES
                && (!isDeletion || layer.runs().size() > MAX_DELETION_RUN_COUNT);
    }

    private static long countTombstones(Layer layer) {
        List<Run> runs = layer instanceof RunLayer runLayer ? List.of(runLayer.newest()) : layer.getRuns();
        return runs.stream().mapToLong(run -> run.getSummary().tombstoneCount()).sum();
    }

    /** A time-ordered keyspace is merged only so that frequent staged commits do not keep thousands of files mapped. */
    private static List<Layer> selectSmallLayers(List<Layer> stored) {
        int start = 0;
        for (int end = 0; end <= stored.size(); end++) {
            if (end == stored.size() || stored.get(end).getByteCount() > MAX_SMALL_LAYER_BYTES) {
                if (end - start >= MIN_SMALL_LAYER_COUNT) {
                    return stored.subList(start, end);
                }
                start = end + 1;
            }
        }
        return List.of();
    }

    /**
     * Returns adjacent layers of a time-ordered keyspace up to {@code lastTimestamp}, among which enough are too large for {@link
     * #selectSmallLayers}, or an empty list. Their merge is too large to be selected again.
     */
    static List<Layer> selectHeldLayers(List<Layer> stored, long lastTimestamp) {
        int end = stored.size();
        int mediumCount = 0;
        for (int start = end - 1; start >= 0 && stored.get(start).getMaxTimestamp() <= lastTimestamp; start--) {
            long byteCount = stored.get(start).getByteCount();
            if (byteCount > MIN_SMALL_LAYER_COUNT * MAX_SMALL_LAYER_BYTES) {
                end = start;
                mediumCount = 0;
            } else if (byteCount > MAX_SMALL_LAYER_BYTES && ++mediumCount == MIN_SMALL_LAYER_COUNT) {
                return stored.subList(start, end);
            }
        }
        return List.of();
    }

    private static List<Layer> selectTier(List<Layer> candidates) {
        long totalBytes = getWeight(candidates.getFirst());
        int width = 1;
        while (width < candidates.size() && getWeight(candidates.get(width)) <= SIZE_RATIO * totalBytes) {
            totalBytes += getWeight(candidates.get(width++));
        }
        return candidates.subList(0, width);
    }

    static long getWeight(Layer layer) {
        return Math.max(MIN_LAYER_BYTES, layer.getByteCount());
    }

    /** A full merge removes all that this counts, so the same layers are never merged twice for this reason. */
    static boolean hasExcessGarbage(List<Layer> stored, Horizon horizon, DiskSpace.Pressure pressure) {
        long entryCount = 0;
        long discardableCount = 0;
        for (Layer layer : stored) {
            entryCount += layer.getEntryCount();
            if (layer.getMaxTimestamp() <= horizon.since()) {
                boolean mayOverwrite = pressure == DiskSpace.Pressure.FULL && layer != stored.getLast();
                discardableCount += mayOverwrite ? layer.getEntryCount() : countTombstones(layer);
            }
        }
        int ratio = pressure == DiskSpace.Pressure.NONE ? GARBAGE_RATIO : LOW_SPACE_GARBAGE_RATIO;
        return discardableCount > 0 && discardableCount * ratio >= entryCount;
    }

    /** Estimates the size of {@code layers} after a merge in which each tombstone up to {@code since} removes itself and one entry, and each range deletion its rows. */
    static long estimateLiveBytes(List<Layer> layers, RangeDeletions deletions, long since) {
        long byteCount = 0;
        long liveCount = -deletions.estimateDeletedCount(layers, since);
        double maxEntryBytes = 0;
        for (Layer layer : layers) {
            byteCount += layer.getByteCount();
            liveCount += layer.getEntryCount() - (layer.getMaxTimestamp() <= since ? 2 * countTombstones(layer) : 0);
            maxEntryBytes = Math.max(maxEntryBytes, (double) layer.getByteCount() / Math.max(1, layer.getEntryCount()));
        }
        return Math.clamp((long) (liveCount * maxEntryBytes), 0, byteCount);
    }

    private static boolean isMostlyExpired(Layer layer, long expiry) {
        return expiry - layer.getMinTimestamp() > layer.getMaxTimestamp() - expiry && expiry > layer.getMinTimestamp();
    }
}
