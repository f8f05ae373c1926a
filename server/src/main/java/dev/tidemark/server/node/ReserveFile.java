package dev.tidemark.server.node;

import dev.tidemark.core.disk.Volume;
import dev.tidemark.core.disk.Watermarks;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.ThreadLocalRandom;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file without contents of value, whose space a node takes back when its volume is full. A running node releases only half, because
 * whatever has filled the volume may take that too. The other half lets the node start again.
 */
record ReserveFile(Path directory, Volume volume) {
    static final String NAME = "reserve";
    private static final Logger LOGGER = LoggerFactory.getLogger(ReserveFile.class);
    private static final int STEP_BYTES = 2 << 20;

    /** Deletes the file if the volume is full. A starting node calls it before its first write. */
    void releaseIfFull() throws IOException {
        if (volume.getFreeBytes() < volume.getWatermarks().getDeletionBytes() && Files.deleteIfExists(getPath())) {
            LOGGER.warn("deleted {}, because its disk is full", getPath());
        }
    }

    /** Halves the file if the volume is full, and extends it by one step if there is room. */
    void adjustSize() throws IOException {
        Watermarks watermarks = volume.getWatermarks();
        long freeBytes = volume.getFreeBytes();
        long sizeBytes = getPath().toFile().length();
        long missingBytes = watermarks.getReserveBytes() - sizeBytes;
        if (freeBytes < watermarks.getDeletionBytes() && sizeBytes > watermarks.getReserveBytes() / 2) {
            try (FileChannel channel = FileChannel.open(getPath(), StandardOpenOption.WRITE)) {
                channel.truncate(watermarks.getReserveBytes() / 2);
            }
            LOGGER.warn("released half of {}, because its disk is full", getPath());
        } else if (missingBytes > 0 && freeBytes - missingBytes > watermarks.getMarginBytes()) {
            // A compressing file system would store no zeros.
            byte[] contents = new byte[(int) Math.min(missingBytes, STEP_BYTES)];
            ThreadLocalRandom.current().nextBytes(contents);
            Files.write(getPath(), contents, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
        }
    }

    private Path getPath() {
        return directory.resolve(NAME);
    }
}
