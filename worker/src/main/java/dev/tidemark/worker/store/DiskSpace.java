package dev.tidemark.worker.store;

import dev.tidemark.core.disk.Volume;
import dev.tidemark.core.disk.Watermarks;
import java.io.IOException;
import java.nio.file.Path;

/**
 * The volume that the replicas of one worker share. No write takes it below its floor, and work that can wait, such as a merge or a copy,
 * first claims the space for its output. Any thread may call any method.
 */
public final class DiskSpace {
    /** A claim for optional work needs this many times its size, because other nodes may be claiming the same space. */
    private static final int OPTIONAL_CLAIM_FACTOR = 2;
    /** A claim for necessary work leaves its own size free, up to this share of the margin. */
    private static final int CLAIM_SLACK_DIVISOR = 4;

    private final Volume volume;
    private final Watermarks watermarks;
    private long claimedBytes;
    private volatile long growthWatermarkBytes;
    private volatile Pressure pressure = Pressure.NONE;

    /** How much work it is worth to reclaim space. */
    public enum Pressure {
        NONE,
        /** Writes will soon be refused. Checkpoints are frequent, and few tombstones justify a merge. */
        LOW_SPACE,
        /** Writes are refused. Rows that may have been overwritten justify a merge too. */
        FULL
    }

    /** A write to a file that no checkpoint lists. */
    public interface FileWrite {
        void run() throws IOException;
    }

    public DiskSpace(Volume volume) {
        this.volume = volume;
        this.watermarks = volume.getWatermarks();
        this.growthWatermarkBytes = watermarks.getMarginBytes();
    }

    public Pressure getPressure() {
        return pressure;
    }

    public void updatePressure(Pressure newPressure, long newGrowthWatermarkBytes) {
        pressure = newPressure;
        growthWatermarkBytes = newGrowthWatermarkBytes;
    }

    public long getFreeBytes() {
        return volume.getFreeBytes();
    }

    public Watermarks getWatermarks() {
        return watermarks;
    }

    /** Returns the free space above the watermark of growth, as far as this worker's own data determines it. */
    public long getRoomBytes() {
        return getFreeBytes() - growthWatermarkBytes;
    }

    /**
     * Runs {@code write}, which adds about {@code byteCount} bytes to {@code path}. It must not sync, because a failed sync may have lost other data.
     *
     * @throws DiskFullException if the volume is full
     */
    public void runWrite(Path path, long byteCount, FileWrite write) throws IOException {
        long freeBytes = getFreeBytes();
        if (freeBytes - byteCount < watermarks.getFloorBytes()) {
            throw new DiskFullException(path, freeBytes, null);
        }
        runMetadataWrite(path, write);
    }

    /** As {@link #runWrite}, but it may use the space below the floor. On most file systems a new directory or name needs a block too. */
    public void runMetadataWrite(Path path, FileWrite write) throws IOException {
        try {
            write.run();
        } catch (IOException failure) {
            if (volume.isSpaceError(failure)) {
                throw new DiskFullException(path, getFreeBytes(), failure);
            }
            throw failure;
        }
    }

    /** Returns whether the space was claimed. Only work that {@code isNecessary} may take the volume below the watermark of growth. */
    public synchronized boolean tryClaim(long byteCount, boolean isNecessary) {
        long totalBytes = claimedBytes + byteCount;
        boolean fits = isNecessary
                ? getFreeBytes() - watermarks.getFloorBytes() - totalBytes
                        >= Math.min(totalBytes, watermarks.getMarginBytes() / CLAIM_SLACK_DIVISOR)
                : getRoomBytes() >= OPTIONAL_CLAIM_FACTOR * totalBytes;
        claimedBytes += fits ? byteCount : 0;
        return fits;
    }

    public synchronized void releaseClaim(long byteCount) {
        claimedBytes -= byteCount;
    }
}
