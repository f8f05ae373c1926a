package dev.tidemark.commit.disk;

import dev.tidemark.core.disk.Watermarks;

/** One volume, with the sum of what the log replicas and workers on it need. Not thread-safe. */
final class SharedVolume {
    /** A worker stores a change in the rows, in the history and in indexes. The margin absorbs larger factors. */
    private static final int WORKER_AMPLIFICATION = 2;
    /** This share of the margin is left to the history even on a full volume, so that a shortage alone ends no hold. */
    private static final int MIN_HISTORY_DIVISOR = 8;
    /** All growth is refused below the size of a request, so that it does not depend on the size of a write. */
    private static final long MIN_GROWTH_BYTES = 2 << 20;
    /** Growth resumes with this share of the margin more, because checkpoints and merges make the free space fluctuate. */
    private static final int HYSTERESIS_DIVISOR = 32;

    private final int nodeId;
    private final Watermarks watermarks;
    private long freeBytes = Long.MAX_VALUE;
    private long unwrittenBytes;
    private long mergeBytes;
    private long tableBytes;
    private long storedBytes;
    private long historyBytes;
    private long releasedBytes;
    private int logCount;
    private int workerCount;
    /** The share of all partitions that each worker hosts, summed. */
    private double partitionShare;

    /** {@code nodeId} names the volume in messages. */
    SharedVolume(int nodeId, long totalBytes) {
        this.nodeId = nodeId;
        this.watermarks = new Watermarks(totalBytes);
    }

    void addLog(DiskReport.VolumeStatus status) {
        freeBytes = Math.min(freeBytes, status.freeBytes());
        logCount++;
    }

    void addWorker(DiskReport.WorkerStatus status, double workerPartitionShare) {
        freeBytes = Math.min(freeBytes, status.volume().freeBytes());
        unwrittenBytes += status.usage().unwrittenBytes();
        mergeBytes += status.usage().mergeBytes();
        tableBytes += status.usage().tableBytes();
        storedBytes += status.usage().storedBytes();
        releasedBytes += status.usage().releasedBytes();
        historyBytes += status.usage().history().getByteCount();
        partitionShare += workerPartitionShare;
        workerCount++;
    }

    long getGrowthAllowance() {
        return computeAllowance(getGrowthWatermark());
    }

    long getGrowthAllowanceAfterReclaiming() {
        long excessHistoryBytes = workerCount == 0 ? 0 : Math.max(0, historyBytes - workerCount * getHistoryQuota());
        return getGrowthAllowance() + convertToAllowance(releasedBytes + excessHistoryBytes);
    }

    /** Returns by how much the allowance for growth will exceed the least that is useful, once the history is within its quota. */
    long computeGrowthSurplus(boolean isRefusing) {
        long minBytes = MIN_GROWTH_BYTES + (isRefusing ? watermarks.getMarginBytes() / HYSTERESIS_DIVISOR : 0);
        return getGrowthAllowanceAfterReclaiming() - minBytes;
    }

    long getUpdateAllowance() {
        return computeAllowance(watermarks.getMarginBytes());
    }

    long getStagedDeletionAllowance() {
        return computeAllowance(watermarks.getStagedDeletionBytes(mergeBytes));
    }

    long getDeletionAllowance() {
        return computeAllowance(watermarks.getDeletionBytes());
    }

    /** A stage may occupy as much as it leaves to other writes. The log does not retain a stage. */
    long getStageQuota() {
        return partitionShare == 0
                ? DiskLimits.UNLIMITED_BYTES
                : (long) (computeRoom(getGrowthWatermark()) / partitionShare);
    }

    /** The history of each worker may likewise occupy as much as it leaves. */
    long getHistoryQuota() {
        return Math.max(computeRoom(getGrowthWatermark()), watermarks.getMarginBytes() / MIN_HISTORY_DIVISOR)
                / workerCount;
    }

    /** Returns whether the volume would be above the watermark of growth if each of its workers had this data in place of its own. */
    boolean hasCapacity(long workerStoredBytes, long workerMergeBytes, long workerTableBytes) {
        return freeBytes + storedBytes + historyBytes + releasedBytes - workerCount * workerStoredBytes
                >= watermarks.getGrowthBytes(workerCount * workerMergeBytes, workerCount * workerTableBytes);
    }

    String describeSpace() {
        return "The disk of node %d has %d MiB free, and keeps %d MiB for deletions and compaction."
                .formatted(nodeId, freeBytes >> 20, getGrowthWatermark() >> 20);
    }

    private long getGrowthWatermark() {
        return watermarks.getGrowthBytes(mergeBytes, tableBytes);
    }

    private long computeRoom(long watermarkBytes) {
        return freeBytes - unwrittenBytes - watermarkBytes;
    }

    private long computeAllowance(long watermarkBytes) {
        return convertToAllowance(computeRoom(watermarkBytes));
    }

    private long convertToAllowance(long roomBytes) {
        return (long) (roomBytes / (logCount + WORKER_AMPLIFICATION * partitionShare));
    }
}
