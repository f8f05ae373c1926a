package dev.tidemark.worker.store;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * The sums of the oldest layers of an additive keyspace. Nearly every layer holds nearly every group of an aggregate, so no filter saves a
 * seek, and a merge would rewrite all retained versions. The summary holds only the last value of each group.
 *
 * <p>It stays valid while layers are added, flushed, or merged on either side of its boundary. A build moves the boundary up to the writable
 * memtable, once the scans that it would have served have cost about as much. It reads only the previous sums and the newer layers.
 *
 * <p>Any thread may call {@link #findLayers} and {@link #buildSums}. The other methods require the lock of the keyspace.
 */
final class LayerSummary {
    /** The number of entries that a build processes in the time that a summary saves one scan. */
    private static final int ENTRIES_PER_SCAN = 64;

    private static final long MAX_ENTRY_COUNT = 256 << 10;

    /** The layer count of sums that do not exist, or that no longer stand for a whole number of layers. */
    private static final int INVALID = -1;

    private final RunDirectory directory;
    private final LongAdder scanCount = new LongAdder();
    private @Nullable Sums sums;

    /** The number of oldest layers that {@link #sums} stands for. */
    private int summedLayerCount = INVALID;

    /** The same for the result of the running build. */
    private int buildLayerCount = INVALID;

    private boolean isBuildPending;
    private volatile @Nullable Layers layers;

    /** {@code groups} holds the sums from {@code firstTimestamp} on, and the directory counts {@code reservedBytes} of heap for it. */
    record Sums(Memtable groups, long firstTimestamp, long reservedBytes) {}

    /** Layers, of which the last may be sums, that stand for those of the keyspace from {@code firstTimestamp} on. */
    record Layers(List<Layer> newestFirst, long firstTimestamp) {}

    LayerSummary(RunDirectory directory) {
        this.directory = directory;
    }

    /** Returns layers whose sum is the keyspace at {@code timestamp}, or null if the scan must read all layers. */
    @Nullable
    List<Layer> findLayers(long timestamp) {
        Layers current = layers;
        if (current == null || current.newestFirst().size() > 2) {
            scanCount.increment();
        }
        return current != null && timestamp >= current.firstTimestamp() ? current.newestFirst() : null;
    }

    /** Follows the replacement of {@code removedCount} layers by {@code addedCount}, above {@code olderCount} others, which resulted in {@code allLayers}. */
    void recordSplice(List<Layer> allLayers, int olderCount, int removedCount, int addedCount) {
        summedLayerCount = adjustLayerCount(summedLayerCount, olderCount, removedCount, addedCount);
        buildLayerCount = adjustLayerCount(buildLayerCount, olderCount, removedCount, addedCount);
        publishLayers(allLayers);
    }

    /** Returns how many of the oldest layers a merge may include. It spans no boundary that a build is about to start from, or to set. */
    int getMergeableLayerCount(List<Layer> allLayers) {
        if (summedLayerCount != INVALID && (isBuildPending || isBuildDue(allLayers))) {
            return summedLayerCount;
        }
        return buildLayerCount == INVALID ? allLayers.size() : buildLayerCount;
    }

    /** Returns whether a build is due. The caller must then call {@link #startBuild} and {@link #finishBuild}, unless the keyspace is dropped. */
    boolean tryPlanBuild(List<Layer> allLayers) {
        boolean isPlanned = !isBuildPending && isBuildDue(allLayers);
        isBuildPending |= isPlanned;
        return isPlanned;
    }

    /** Returns the argument of {@link #buildSums}. */
    Layers startBuild(List<Layer> allLayers) {
        buildLayerCount = allLayers.size() - 1;
        List<Layer> inputs = listBuildInputs(allLayers);
        // Sums without any group have no timestamp of their own.
        long previousTimestamp = sums == null ? 0 : sums.firstTimestamp();
        return new Layers(
                inputs, inputs.stream().mapToLong(Layer::getMaxTimestamp).reduce(previousTimestamp, Math::max));
    }

    /** Returns the sum of {@code inputs}, or null if it would exceed the heap that the directory has left for small runs. */
    @Nullable
    Sums buildSums(Layers inputs, ValueKind kind) {
        long timestamp = inputs.firstTimestamp();
        Memtable result = Memtable.createForPrefixScans();
        long reservedBytes = 0;
        Cursor groups = new Snapshot(inputs.newestFirst(), kind, timestamp).openCursor();
        for (boolean found = groups.seek(Cursor.NO_BYTES); found; found = groups.next()) {
            if (!groups.isTombstone()) {
                result.put(groups.copyKey(), timestamp, groups.copyValue());
                long byteCount = result.getByteCount();
                if (byteCount > reservedBytes && !directory.tryReserveHeap(byteCount - reservedBytes)) {
                    directory.releaseHeap(reservedBytes);
                    return null;
                }
                reservedBytes = byteCount;
            }
        }
        return new Sums(result, timestamp, reservedBytes);
    }

    /**
     * Replaces the sums by {@code result}, unless a change of the layers has made it invalid. Null discards them, because a build would stay
     * due, and no layer above their boundary would be merged.
     */
    void finishBuild(List<Layer> allLayers, @Nullable Sums result) {
        if (result != null && buildLayerCount == INVALID) {
            directory.releaseHeap(result.reservedBytes());
        } else {
            releaseSums();
            sums = result;
            summedLayerCount = buildLayerCount;
            publishLayers(allLayers);
        }
        buildLayerCount = INVALID;
        isBuildPending = false;
        scanCount.reset();
    }

    /** Discards the sums and the result of a running build. */
    void release() {
        summedLayerCount = INVALID;
        buildLayerCount = INVALID;
        publishLayers(List.of());
    }

    private static int adjustLayerCount(int layerCount, int olderCount, int removedCount, int addedCount) {
        if (olderCount >= layerCount) {
            return layerCount;
        }
        // Only a replacement has the same sum as before.
        return removedCount > 0 && olderCount + removedCount <= layerCount
                ? layerCount - removedCount + addedCount
                : INVALID;
    }

    private boolean isBuildDue(List<Layer> allLayers) {
        long recordedScanCount = scanCount.sum();
        if (recordedScanCount == 0 || summedLayerCount == allLayers.size() - 1) {
            return false;
        }
        long entryCount = listBuildInputs(allLayers).stream()
                .mapToLong(layer -> layer instanceof Memtable sealed ? sealed.getKeyCount() : layer.getEntryCount())
                .sum();
        return entryCount > 0 && entryCount <= Math.min(MAX_ENTRY_COUNT, recordedScanCount * ENTRIES_PER_SCAN);
    }

    private List<Layer> listBuildInputs(List<Layer> allLayers) {
        Layers current = layers;
        List<Layer> scanned = current == null ? allLayers : current.newestFirst();
        return scanned.subList(1, scanned.size());
    }

    private void publishLayers(List<Layer> allLayers) {
        if (sums == null || summedLayerCount == INVALID) {
            layers = null;
            releaseSums();
            return;
        }
        List<Layer> scanned = new ArrayList<>(allLayers.subList(0, allLayers.size() - summedLayerCount));
        scanned.add(sums.groups());
        layers = new Layers(List.copyOf(scanned), sums.firstTimestamp());
    }

    private void releaseSums() {
        directory.releaseHeap(sums == null ? 0 : sums.reservedBytes());
        sums = null;
    }
}
