package dev.tidemark.commit.reference;

import dev.tidemark.core.Multiset;
import dev.tidemark.core.Row;
import dev.tidemark.core.memory.MemoryContext;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rows of one table that a statement inserts and its own cascade deletes, so that its change set lacks them. Not thread-safe. */
final class CascadedInsertions {
    /** This object and its collections while they are small. */
    private static final int INSTANCE_BYTES = 768;

    private static final int ENTRY_BYTES = 144;

    private final Multiset<Row> insertedRows = new Multiset<>();
    private final Multiset<Row> deletedRows = new Multiset<>();
    private final MemoryContext memory;

    CascadedInsertions(MemoryContext memory) {
        this.memory = memory;
        memory.addBytes(INSTANCE_BYTES);
    }

    /** Adds one of the statement's own changes, or with a negative {@code diff} retracts one. */
    void addOwnChange(@Nullable Row oldRow, @Nullable Row newRow, long diff) {
        if (oldRow == null && newRow != null) {
            addRow(insertedRows, newRow, diff);
        }
    }

    /** The same for a change of a cascade, which follows the changes that cause it. */
    void addDerivedChange(Row oldRow, @Nullable Row newRow, long diff) {
        if (newRow == null && (diff > 0 ? insertedRows : deletedRows).getCount(oldRow) > 0) {
            addRow(deletedRows, oldRow, diff);
        }
    }

    private void addRow(Multiset<Row> rows, Row row, long diff) {
        rows.add(Row.wrapEncoded(row.getEncoded()), diff);
        memory.addBytes(diff * (ENTRY_BYTES + row.getEncoded().length));
    }

    List<Row> listRows() {
        List<Row> rows = new ArrayList<>();
        deletedRows.forEach((row, _) ->
                rows.addAll(Collections.nCopies((int) Math.max(0, insertedRows.getCount(row)), row)));
        return rows;
    }
}
