package dev.tidemark.sql.function;

import dev.tidemark.core.Row;
import java.util.Iterator;

/** A set-returning function. Any thread may call it. */
@FunctionalInterface
public interface SetFunction {
    /** Returns the rows for {@code arguments} lazily. Most functions have none if an argument is NULL. */
    Iterator<Row> generateRows(Row arguments);
}
