package dev.tidemark.server.archive;

import java.io.IOException;

/** The store has delivered an object, but its contents are wrong. Reading it again will not help. */
public final class DamagedArchiveException extends IOException {
    private final String key;

    DamagedArchiveException(String key, String problem) {
        super(key + " " + problem);
        this.key = key;
    }

    String getKey() {
        return key;
    }
}
