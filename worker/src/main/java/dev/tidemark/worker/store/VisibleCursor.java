package dev.tidemark.worker.store;

/** Returns, for each key of one layer, the newest entry at or before a read timestamp. That may be a tombstone. */
final class VisibleCursor extends Cursor {
    /** A frequently updated key has thousands of versions; past this many, a seek is cheaper than stepping over them. */
    private static final int MAX_SEQUENTIAL_SKIPS = 8;

    private final Cursor versions;
    private final long readTimestamp;
    private final KeyBuffer skippedKey = new KeyBuffer();

    VisibleCursor(Cursor versions, long readTimestamp) {
        this.versions = versions;
        this.readTimestamp = readTimestamp;
    }

    @Override
    boolean seek(byte[] targetKey, int targetLength, long targetTimestamp) {
        return versions.seek(targetKey, targetLength, readTimestamp) && skipNewerVersions();
    }

    @Override
    public boolean next() {
        return skipOlderVersions() && skipNewerVersions();
    }

    private boolean skipOlderVersions() {
        skippedKey.copyFrom(versions);
        for (int skipCount = 0; skipCount < MAX_SEQUENTIAL_SKIPS; skipCount++) {
            if (!versions.next()) {
                return false;
            }
            if (!skippedKey.matches(versions)) {
                return true;
            }
        }
        return versions.seek(skippedKey.array, skippedKey.length, -1);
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
