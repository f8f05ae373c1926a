package dev.tidemark.commit.change;

import dev.tidemark.core.Row;
import dev.tidemark.sql.catalog.TableDefinition;
import java.util.function.Consumer;

/** Observes the growth of a change set. */
interface ChangeListener {
    ChangeListener NONE = createForResultRows(_ -> {});

    /** Returns a listener that ignores the updates, and passes each result row to {@code counter}. */
    static ChangeListener createForResultRows(Consumer<Row> counter) {
        return new ChangeListener() {
            @Override
            public void addUpdate(LiveStatement statement, TableUpdate update) {}

            @Override
            public void addRowUpdate(
                    LiveStatement statement, TableDefinition table, Row oldRow, Row newRow, long diff) {}

            @Override
            public void addOwnDeletion(LiveStatement statement, TableDefinition table, Row row, long diff) {}

            @Override
            public void countResultRow(Row row) {
                counter.accept(row);
            }
        };
    }

    void addUpdate(LiveStatement statement, TableUpdate update);

    /** Follows the calls of {@link #addUpdate} for one updated row. */
    void addRowUpdate(LiveStatement statement, TableDefinition table, Row oldRow, Row newRow, long diff);

    /** The same for a deletion from a table that {@code statement} writes twice, unless a cascade makes it. */
    void addOwnDeletion(LiveStatement statement, TableDefinition table, Row row, long diff);

    void countResultRow(Row row);
}
