package dev.tidemark.sql.copy;

import dev.tidemark.core.Row;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlType;
import java.time.ZoneId;
import java.util.List;
import java.util.function.Consumer;

/** Turns the chunks of a COPY FROM stream into rows. */
public interface CopyReader {
    static CopyReader create(
            CopyOptions options, String tableName, List<String> columnNames, List<SqlType> types, ZoneId zone) {
        throw SqlException.createUnsupported("COPY");
    }

    void readChunk(byte[] chunk, int offset, int length, Consumer<Row> output);

    void finishInput(Consumer<Row> output);
}
