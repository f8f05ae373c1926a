package dev.tidemark.core.disk;

import java.io.File;
import java.io.IOException;
import java.nio.file.Path;

/** A file system, or the share of one that a node may use. Any thread may call any method. */
public interface Volume {
    /** Returns the file system of the existing {@code directory}. */
    static Volume ofFileSystem(Path directory) {
        File file = directory.toFile();
        return new Volume() {
            @Override
            public long getTotalBytes() {
                return file.getTotalSpace();
            }

            @Override
            public long getFreeBytes() {
                return file.getUsableSpace();
            }
        };
    }

    long getTotalBytes();

    long getFreeBytes();

    /** Returns whether a write has failed with {@code failure} for lack of space, and not because the device has. */
    default boolean isSpaceError(IOException failure) {
        return SpaceErrors.isSpaceError(failure);
    }

    default Watermarks getWatermarks() {
        return new Watermarks(getTotalBytes());
    }
}
