package dev.tidemark.worker.store;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A layer in files. Nearly all reads want the newest version of each key, so those are stored apart from the others: a
 * frequently updated key then costs a read no more than any other, and the history is dropped without a rewrite.
 *
 * @param newest one entry for each key
 * @param superseded the other versions, if there are any
 */
public record RunLayer(Run newest, @Nullable Run superseded, long minTimestamp, long maxTimestamp, long purgeTimestamp)
        implements Layer {
    @Override
    public long getPurgeTimestamp() {
        return purgeTimestamp;
    }

    /** Writes a copy of this layer without the versions after {@code lastTimestamp}. */
    public RunLayer copyVersionsUpTo(RunDirectory directory, long lastTimestamp) {
        return LayerMerger.copyVersionsUpTo(directory, this, lastTimestamp);
    }

    @Override
    public long getMinTimestamp() {
        return minTimestamp;
    }

    @Override
    public long getMaxTimestamp() {
        return maxTimestamp;
    }

    @Override
    public long getByteCount() {
        return newest.getByteCount() + (superseded == null ? 0 : superseded.getByteCount());
    }

    @Override
    public long getEntryCount() {
        return newest.getSummary().entryCount();
    }

    @Override
    public List<Run> getRuns() {
        return superseded == null ? List.of(newest) : List.of(newest, superseded);
    }

    @Override
    public Cursor openCursor(long oldestTimestamp) {
        return superseded == null || oldestTimestamp >= maxTimestamp
                ? new RunCursor(newest)
                : new MergeCursor(List.of(new RunCursor(newest), new RunCursor(superseded)));
    }

    @Override
    public boolean mightContainPrefix(ScanPrefix prefix) {
        return newest.mightContainPrefix(prefix);
    }

    @Override
    public @Nullable Cursor findVersion(byte[] key, long keyHash, long timestamp, @Nullable Cursor previousCursor) {
        RunCursor reused =
                previousCursor instanceof RunCursor previous && previous.isReadingRun(newest) ? previous : null;
        // A block that is already decoded answers faster than the Bloom filter, whose word is rarely in a processor
        // cache.
        boolean isNearby = reused != null && reused.isAheadInCurrentBlock(key, key.length, Long.MAX_VALUE);
        if (!isNearby && !newest.mightContain(key, keyHash)) {
            return null;
        }
        RunCursor cursor = reused != null ? reused : new RunCursor(newest);
        boolean found = isNearby ? cursor.advanceTo(key, key.length, Long.MAX_VALUE) : cursor.seek(key);
        if (!found || cursor.compareKey(key) != 0) {
            return null;
        }
        if (cursor.timestamp <= timestamp) {
            return cursor;
        }
        cursor = superseded == null ? null : new RunCursor(superseded);
        return cursor != null && cursor.seekVersion(key, timestamp) ? cursor : null;
    }
}
