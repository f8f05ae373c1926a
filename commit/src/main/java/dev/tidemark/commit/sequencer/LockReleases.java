package dev.tidemark.commit.sequencer;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;

/** When the advisory locks were last released, as far as a bounded table knows. Not thread-safe. */
final class LockReleases {
    private final int maxLockCount;

    /** In ascending order of their timestamps. */
    private final Long2ObjectLinkedOpenHashMap<Release> releasesByLockId = new Long2ObjectLinkedOpenHashMap<>();

    /** No release that {@link #releasesByLockId} lacks is later. */
    private long horizonTimestamp;

    /** {@code otherTimestamp} is that of the last release by an owner other than {@code ownerId}. */
    private record Release(long ownerId, long timestamp, long otherTimestamp) {}

    /** All earlier releases must be at or before {@code startTimestamp}. */
    LockReleases(int maxLockCount, long startTimestamp) {
        this.maxLockCount = maxLockCount;
        horizonTimestamp = startTimestamp;
    }

    void recordRelease(long lockId, long ownerId, long timestamp) {
        releasesByLockId.putAndMoveToLast(lockId, new Release(ownerId, timestamp, getLastRelease(lockId, ownerId)));
        if (releasesByLockId.size() > maxLockCount) {
            horizonTimestamp = releasesByLockId.removeFirst().timestamp();
        }
    }

    /** Returns a timestamp after which no owner other than {@code ownerId} has released {@code lockId}. */
    long getLastRelease(long lockId, long ownerId) {
        Release release = releasesByLockId.get(lockId);
        return release == null
                ? horizonTimestamp
                : release.ownerId() == ownerId ? release.otherTimestamp() : release.timestamp();
    }
}
