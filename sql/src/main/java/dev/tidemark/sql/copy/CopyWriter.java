package dev.tidemark.sql.copy;

import dev.tidemark.core.Row;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlType;
import java.nio.charset.StandardCharsets;
import java.time.ZoneId;
import java.util.List;

/** Formats the rows of COPY TO. The header and the trailer may be empty. */
public interface CopyWriter {
    static CopyWriter create(CopyOptions options, List<String> columnNames, List<SqlType> types, ZoneId zone) {
        if (!options.encoding().equals(StandardCharsets.UTF_8)) {
            throw SqlException.createUnsupported("COPY TO in an encoding other than UTF8");
        }
        return options.format() == CopyOptions.Format.BINARY
                ? new BinaryCopyWriter(types)
                : new DelimitedCopyWriter(options, columnNames, types, zone);
    }

    byte[] formatHeader();

    byte[] formatRow(Row row);

    byte[] formatTrailer();
}
