package dev.tidemark.sql.copy;

import dev.tidemark.core.Row;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlType;
import java.time.ZoneId;
import java.util.List;

/** Writer. */
public interface CopyWriter {
    static CopyWriter create(CopyOptions options, List<String> columnNames, List<SqlType> types, ZoneId zone) {
        throw SqlException.createUnsupported("COPY");
    }

    byte[] formatHeader();

    byte[] formatRow(Row row);

    byte[] formatTrailer();
}
