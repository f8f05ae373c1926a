package dev.tidemark.sql.copy;

import dev.tidemark.core.Row;
import dev.tidemark.core.SqlType;
import java.time.ZoneId;
import java.util.List;
import java.util.function.Consumer;

/** Turns the chunks of a COPY FROM stream into rows. Chunks may end anywhere. Every error names its line, and its column if it has one. */
public interface CopyReader {
    /** The rows have one value per element of {@code types}, with type modifiers applied. */
    static CopyReader create(
            CopyOptions options, String tableName, List<String> columnNames, List<SqlType> types, ZoneId zone) {
        CopyLocation location = new CopyLocation(tableName, columnNames);
        return options.format() == CopyOptions.Format.BINARY
                ? new BinaryCopyReader(location, types)
                : new DelimitedCopyReader(options, location, new LineParser(options, location, types, zone));
    }

    /** Passes each row that this chunk completes to {@code output}. The caller may reuse {@code chunk} afterwards. */
    void readChunk(byte[] chunk, int offset, int length, Consumer<Row> output);

    /** Reads the last line if it has no line terminator. */
    void finishInput(Consumer<Row> output);
}
