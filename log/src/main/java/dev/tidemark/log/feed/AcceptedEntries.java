package dev.tidemark.log.feed;

import dev.tidemark.log.LogEntry;
import dev.tidemark.log.store.EntryCache;
import dev.tidemark.log.store.SegmentLog;
import dev.tidemark.log.store.StoredEntry;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;

/**
 * Locates the accepted entries since one snapshot. The state machine thread adds entries, and any thread may read.
 *
 * <p>A replica can apply an entry before its own disk has it, and the disk may still hold an overwritten entry at that
 * index. Reads from the log are therefore checked against the term that was applied.
 */
final class AcceptedEntries {
    private static final long NOT_ACCEPTED = 0;
    private static final int SAMPLE_INTERVAL_BYTES = 512 << 10;
    private static final int MAX_NON_BLOCKING_BYTES = 128 << 10;
    private static final int MAX_RESPONSE_BYTES = 4 << 20;
    /** A cursor advances at most this far per round trip, however few partitions it follows. */
    private static final int MAX_SCANNED_BYTES = 16 << 20;

    private static final int ENTRY_OVERHEAD_BYTES = 256;

    private final SegmentLog log;
    private final EntryCache cache;
    /** For each run of consecutive indexes, the term of its entries or {@link #NOT_ACCEPTED}. */
    private final ConcurrentNavigableMap<Long, Long> termsByFirstIndex = new ConcurrentSkipListMap<>();
    /** A sparse index, for cursors that know only their timestamp. */
    private final ConcurrentNavigableMap<Long, Long> nextIndexesByTimestamp = new ConcurrentSkipListMap<>();

    private volatile long nextIndex;
    private volatile long lastTimestamp;
    private long lastTerm = NOT_ACCEPTED;
    private long bytesSinceSample;

    /** The result of a read. */
    sealed interface Read {
        /** The next entries, which are none if the replica does not have them yet. */
        record Found(List<LogEntry> entries, long nextIndex) implements Read {}

        record Truncated() implements Read {}

        /** A non-blocking read would have needed the disk or copied too much. */
        record WouldBlock() implements Read {}
    }

    AcceptedEntries(SegmentLog log, long maxCacheBytes, long snapshotIndex, long snapshotTimestamp) {
        cache = new EntryCache(maxCacheBytes);
        this.log = log;
        nextIndex = snapshotIndex + 1;
        lastTimestamp = snapshotTimestamp;
        nextIndexesByTimestamp.put(snapshotTimestamp, nextIndex);
        termsByFirstIndex.put(nextIndex, NOT_ACCEPTED);
    }

    long getLastTimestamp() {
        return lastTimestamp;
    }

    void addEntry(StoredEntry entry, long entryTimestamp) {
        if (entry.index() != nextIndex) {
            termsByFirstIndex.put(nextIndex, NOT_ACCEPTED);
        }
        if (entry.index() != nextIndex || entry.term() != lastTerm) {
            termsByFirstIndex.put(entry.index(), entry.term());
            lastTerm = entry.term();
        }
        cache.addEntry(entry, System.nanoTime());
        nextIndex = entry.index() + 1;
        lastTimestamp = entryTimestamp;
        bytesSinceSample += getWeight(entry);
        if (bytesSinceSample >= SAMPLE_INTERVAL_BYTES) {
            bytesSinceSample = 0;
            addSample();
        }
    }

    /** Reads the entries of one response. Unless {@code mayBlock}, they must be few and cached. */
    Read readEntries(FeedRequest request, boolean mayBlock) {
        long endIndex = nextIndex;
        long index = findStartIndex(request);
        BitSet partitions = BitSet.valueOf(request.partitions().getArray());
        List<LogEntry> entries = new ArrayList<>();
        long scannedBytes = 0;
        long responseBytes = 0;
        for (;
                index < endIndex
                        && (entries.isEmpty()
                                || (scannedBytes < MAX_SCANNED_BYTES && responseBytes < MAX_RESPONSE_BYTES));
                index++) {
            Map.Entry<Long, Long> run = termsByFirstIndex.floorEntry(index);
            if (run == null) {
                return new Read.Truncated();
            }
            if (run.getValue() == NOT_ACCEPTED) {
                continue;
            }
            StoredEntry stored = cache.findEntry(index);
            if (!mayBlock && (stored == null || scannedBytes + getWeight(stored) >= MAX_NON_BLOCKING_BYTES)) {
                return new Read.WouldBlock();
            }
            stored = stored != null ? stored : log.findEntry(index);
            if (stored == null || stored.term() != run.getValue()) {
                return index < log.getFirstIndex() ? new Read.Truncated() : new Read.Found(entries, index);
            }
            scannedBytes += getWeight(stored);
            LogEntry entry = EntryFormat.decodeEntry(stored.payload(), partitions);
            if (entry.lastTimestamp() <= request.afterTimestamp()) {
                continue;
            }
            if (entries.isEmpty() && entry.previousTimestamp() != request.afterTimestamp()) {
                return new Read.Truncated();
            }
            entries.add(entry);
            responseBytes += EntryFormat.getEncodedBytes(entry) + ENTRY_OVERHEAD_BYTES;
        }
        return new Read.Found(entries, index);
    }

    /** Makes the current position a starting point, so that the entries after a snapshot stay reachable. */
    void addSample() {
        nextIndexesByTimestamp.put(lastTimestamp, nextIndex);
        long firstIndex = Math.min(log.getFirstIndex(), nextIndex);
        while (nextIndexesByTimestamp.firstEntry().getValue() < firstIndex) {
            nextIndexesByTimestamp.pollFirstEntry();
        }
        Long firstRunIndex = termsByFirstIndex.floorKey(firstIndex);
        if (firstRunIndex != null) {
            termsByFirstIndex.headMap(firstRunIndex).clear();
        }
    }

    /** Returns an index at or before the requested entry, or 0 if none is known. */
    private long findStartIndex(FeedRequest request) {
        Map.Entry<Long, Long> sample = nextIndexesByTimestamp.floorEntry(request.afterTimestamp());
        return Math.max(request.nextIndex(), sample == null ? 0 : sample.getValue());
    }

    private static long getWeight(StoredEntry entry) {
        return entry.payload().length + ENTRY_OVERHEAD_BYTES;
    }
}
