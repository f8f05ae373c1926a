package dev.tidemark.worker.store;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;

/**
 * Proposes the merges that frequent scans justify. A scan seeks in every layer, because no Bloom filter covers a range. Layers
 * are merged once the seeks that the merge would have saved have cost as much as the merge itself, so at most that cost is
 * spent again if the scans stop.
 */
final class ScanCostTracker {
    /** A merge rewrites about this many bytes in the time of one seek. */
    private static final long BYTES_PER_SEEK = 192;

    private final LongAdder recentScanCount = new LongAdder();
    /** For each number of older layers, the seeks that scans have made in a layer above that many. */
    private final LongArrayList seekCounts = new LongArrayList();

    /** Any thread may call it. */
    void recordScan() {
        recentScanCount.increment();
    }

    /** Returns the newest layers of {@code stored} if their merge is due, or an empty list. One thread at a time. */
    List<Layer> selectInputs(List<Layer> stored) {
        long scanCount = recentScanCount.sumThenReset();
        seekCounts.size(stored.size());
        seekCounts.replaceAll((long seekCount) -> seekCount + scanCount);
        int selectedCount = 0;
        long savedSeekCount = 0;
        long mergedBytes = 0;
        for (int index = 0; index < stored.size(); index++) {
            mergedBytes += CompactionPolicy.getWeight(stored.get(index));
            if (savedSeekCount * BYTES_PER_SEEK >= mergedBytes) {
                selectedCount = index + 1;
            }
            savedSeekCount += seekCounts.getLong(stored.size() - 1 - index);
        }
        if (selectedCount > 0) {
            seekCounts.size(stored.size() - selectedCount + 1);
        }
        return stored.subList(0, selectedCount);
    }
}
