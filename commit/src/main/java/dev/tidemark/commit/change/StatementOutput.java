package dev.tidemark.commit.change;

import dev.tidemark.core.Update;
import java.util.List;

/**
 * What a statement tells its client.
 *
 * @param rows its RETURNING rows, or the rows of a query before they are sorted
 * @param resultTypeHash the {@link ExecutablePlan#getResultTypeHash} of the plan that produced {@code rows}
 */
public record StatementOutput(long rowCount, List<Update> rows, boolean isQuery, int resultTypeHash) {}
