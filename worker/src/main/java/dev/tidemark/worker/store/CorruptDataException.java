package dev.tidemark.worker.store;

import java.nio.file.Path;

/** Stored bytes that are missing or fail their checksum. The replica that owns them must be copied again. */
public final class CorruptDataException extends RuntimeException {
    public CorruptDataException(Path file, String problem) {
        super(file + " is corrupt: " + problem);
    }
}
