package dev.tidemark.worker.store;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** A write of a file that no checkpoint lists yet has failed for lack of space. All durable files are intact. */
public final class DiskFullException extends UncheckedIOException {
    public DiskFullException(Path path, long freeBytes, @Nullable IOException cause) {
        super(new IOException(
                "cannot write " + path + ", because its disk has only " + freeBytes + " bytes free", cause));
    }
}
