package dev.tidemark.server.archive;

import java.io.IOException;

/** The store has delivered an object, but its contents are wrong. Reading it again will not help. */
public final class DamagedArchiveException extends IOException {
    DamagedArchiveException(String message) {
        super(message);
    }
}
