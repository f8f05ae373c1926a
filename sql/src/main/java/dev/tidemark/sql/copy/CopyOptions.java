package dev.tidemark.sql.copy;

import dev.tidemark.core.SqlException;
import java.util.List;
import java.util.Map;

/** Options. */
public record CopyOptions(Format format) {
    /** The file format. */
    public enum Format {
        TEXT,
        CSV,
        BINARY
    }

    public static CopyOptions parseOptions(Map<String, List<String>> options) {
        throw SqlException.createUnsupported("COPY");
    }
}
