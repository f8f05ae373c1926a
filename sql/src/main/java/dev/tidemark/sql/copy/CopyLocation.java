package dev.tidemark.sql.copy;

import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.sql.value.ValueErrors;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The line that a reader has reached, for the context of its errors. */
final class CopyLocation {
    private final String tableName;
    private final List<String> columnNames;
    private long lineNumber = 1;

    CopyLocation(String tableName, List<String> columnNames) {
        this.tableName = tableName;
        this.columnNames = columnNames;
    }

    List<String> getColumnNames() {
        return columnNames;
    }

    void advanceLine() {
        lineNumber++;
    }

    SqlException createFormatError(String message) {
        return addLine(SqlError.of(SqlState.BAD_COPY_FILE_FORMAT, message));
    }

    SqlException addLine(SqlError error) {
        return error.withContext(describeLine()).toException();
    }

    /** {@code text} is the field, or null if it is not printable. */
    SqlException addColumn(SqlError error, int columnIndex, @Nullable String text) {
        return error.withContext(describeLine() + ", column " + columnNames.get(columnIndex)
                        + (text == null ? "" : ": " + ValueErrors.quoteInput(text)))
                .toException();
    }

    private String describeLine() {
        return "COPY " + tableName + ", line " + lineNumber;
    }
}
