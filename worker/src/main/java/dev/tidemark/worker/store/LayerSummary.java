package dev.tidemark.worker.store;

import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * The sums of all immutable layers below one writable memtable of an additive keyspace. Nearly every layer holds nearly every group of an
 * aggregate, so no filter saves a seek, and a merge would rewrite all retained versions. The summary holds only the last value of each
 * group, and is built once the scans that it would have served have cost about as much. Any thread may use it.
 */
final class LayerSummary {
    /** The number of entries that a build processes in the time that a summary saves one scan. */
    private static final int ENTRIES_PER_SCAN = 64;

    private static final long MAX_ENTRY_COUNT = 256 << 10;

    private final RunDirectory directory;
    private final Memtable memtable;
    private final LongAdder scanCount = new LongAdder();
    private boolean isBuildStarted;
    private boolean isReleased;
    private long reservedBytes;
    private volatile @Nullable Layers layers;

    /** The memtable and the sums, which stand for all layers from {@code firstTimestamp} on. */
    private record Layers(List<Layer> newestFirst, long firstTimestamp) {}

    LayerSummary(RunDirectory directory, Memtable memtable) {
        this.directory = directory;
        this.memtable = memtable;
    }

    /** Returns layers whose sum is the keyspace at {@code timestamp}, or null if the scan must read all layers. */
    @Nullable
    List<Layer> findLayers(long timestamp) {
        Layers current = layers;
        if (current == null) {
            scanCount.increment();
            return null;
        }
        return timestamp >= current.firstTimestamp() ? current.newestFirst() : null;
    }

    /** Returns true at most once, if {@link #buildSums} of {@code immutableLayers} is due. */
    synchronized boolean tryStartBuild(List<Layer> immutableLayers) {
        boolean isDue = isBuildDue(immutableLayers);
        isBuildStarted |= isDue;
        return isDue;
    }

    synchronized boolean isBuildDue(List<Layer> immutableLayers) {
        long recordedScanCount = isBuildStarted ? 0 : scanCount.sum();
        if (recordedScanCount == 0) {
            return false;
        }
        long entryCount = immutableLayers.stream()
                .mapToLong(layer -> layer instanceof Memtable sealed ? sealed.getKeyCount() : layer.getEntryCount())
                .sum();
        return entryCount > 0 && entryCount <= Math.min(MAX_ENTRY_COUNT, recordedScanCount * ENTRIES_PER_SCAN);
    }

    /** Sums {@code immutableLayers}, unless the result would exceed the heap that the directory has left for small runs. */
    void buildSums(List<Layer> immutableLayers, ValueKind kind) {
        long timestamp =
                immutableLayers.stream().mapToLong(Layer::getMaxTimestamp).max().orElseThrow();
        Memtable sums = Memtable.createForPrefixScans();
        Cursor groups = new Snapshot(immutableLayers, kind, timestamp).openCursor();
        for (boolean found = groups.seek(Cursor.NO_BYTES); found; found = groups.next()) {
            if (!groups.isTombstone()) {
                sums.put(groups.copyKey(), timestamp, groups.copyValue());
                if (!tryReserveBytes(sums.getByteCount())) {
                    release();
                    return;
                }
            }
        }
        layers = new Layers(List.of(memtable, sums), timestamp);
    }

    /** Stops counting the heap of the sums. The keyspace must no longer expose them. */
    synchronized void release() {
        isReleased = true;
        directory.releaseHeap(reservedBytes);
        reservedBytes = 0;
    }

    private synchronized boolean tryReserveBytes(long totalBytes) {
        if (isReleased || (totalBytes > reservedBytes && !directory.tryReserveHeap(totalBytes - reservedBytes))) {
            return false;
        }
        reservedBytes = totalBytes;
        return true;
    }
}
