package dev.tidemark.gateway.statement;

import dev.tidemark.core.SqlError;
import dev.tidemark.dataflow.source.UpdateCursor;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The result of one statement.
 *
 * @param rows the RETURNING rows or the rows of a query, in order; a diff above 1 repeats its row. The receiver closes it.
 * @param unavailableError present if the statement has committed earlier, and the client must receive this error instead of a result
 */
public record StatementResult(
        long rowCount, UpdateCursor rows, @Nullable SqlError unavailableError) {
    public StatementResult(long rowCount, UpdateCursor rows) {
        this(rowCount, rows, null);
    }

    public static StatementResult createUnavailable(long rowCount, SqlError error) {
        return new StatementResult(rowCount, UpdateCursor.of(List.of()), error);
    }
}
