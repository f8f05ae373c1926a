package dev.tidemark.worker.store;

import org.jspecify.annotations.Nullable;

/** Returns, for each key of one layer, the newest entry at or before a read timestamp. That may be a tombstone. */
final class VisibleCursor extends Cursor {

    private final Cursor versions;
    private final long readTimestamp;
    private final KeyBuffer skippedKey = new KeyBuffer();

    private VisibleCursor(Cursor versions, long readTimestamp) {
        this.versions = versions;
        this.readTimestamp = readTimestamp;
    }

    /**
     * Returns a cursor over the entries of {@code layer} that are visible at {@code timestamp}, which it starts at or before. It may omit
     * the keys without {@code prefix}.
     */
    static Cursor open(Layer layer, long timestamp, @Nullable ScanPrefix prefix) {
        Cursor versions = prefix != null && layer instanceof Memtable memtable
                ? memtable.openPrefixCursor(prefix)
                : layer.openCursor(timestamp);
        boolean hasOnlyVisibleEntries = !(layer instanceof Memtable) && layer.getMaxTimestamp() <= timestamp;
        return hasOnlyVisibleEntries ? versions : new VisibleCursor(versions, timestamp);
    }

    @Override
    boolean seek(byte[] targetKey, int targetLength, long targetTimestamp) {
        return versions.seek(targetKey, targetLength, readTimestamp) && skipNewerVersions();
    }

    @Override
    public boolean next() {
        return versions.nextKey() && skipNewerVersions();
    }

    private boolean skipNewerVersions() {
        for (int skipCount = 1; versions.timestamp > readTimestamp; skipCount++) {
            if (!(skipCount % MAX_SEQUENTIAL_SKIPS == 0 ? seekReadTimestamp() : versions.next())) {
                return false;
            }
        }
        setEntry(versions);
        return true;
    }

    private boolean seekReadTimestamp() {
        skippedKey.copyFrom(versions);
        return versions.seek(skippedKey.array, skippedKey.length, readTimestamp);
    }
}
