package dev.tidemark.worker;

import dev.tidemark.core.disk.Volume;
import java.io.File;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.util.Arrays;

/** A volume that holds only {@code directory}, and whose capacity a test can reduce. Its watermarks are those of 64 MiB. */
public final class TestVolume implements Volume {
    public static final long UNLIMITED_BYTES = 1L << 40;

    private final Path directory;
    private volatile long capacityBytes = UNLIMITED_BYTES;

    public TestVolume(Path directory) {
        this.directory = directory;
    }

    /** Sets the capacity so that {@code byteCount} bytes are free now. */
    public void setFreeBytes(long byteCount) {
        capacityBytes = byteCount == UNLIMITED_BYTES ? byteCount : getUsedBytes() + byteCount;
    }

    public long getUsedBytes() {
        return sumFileBytes(directory.toFile());
    }

    @Override
    public long getTotalBytes() {
        return 64 << 20;
    }

    @Override
    public long getFreeBytes() {
        return capacityBytes == UNLIMITED_BYTES ? capacityBytes : capacityBytes - getUsedBytes();
    }

    /** A test makes the creation of a file fail by putting a directory at its path, or the reverse. */
    @Override
    public boolean isSpaceError(IOException failure) {
        return (failure instanceof FileSystemException
                        && getFreeBytes() < getWatermarks().getMarginBytes())
                || Volume.super.isSpaceError(failure);
    }

    private static long sumFileBytes(File file) {
        return file.listFiles() instanceof File[] children
                ? Arrays.stream(children).mapToLong(TestVolume::sumFileBytes).sum()
                : file.length();
    }
}
