package dev.tidemark.commit.change;

import dev.tidemark.dataflow.source.DataSource;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.TableKind;

/**
 * Records the reads of base tables, without their rows, for validation at a commit.
 *
 * <p>The stored rows of a view and their progress change with every refresh, while the view does not. They are left out:
 * a view is read as those rows plus the changes of its inputs, and recording the latter covers it.
 */
public record ValidatedSource(DataSource source, Catalog catalog, ReadSet reads) implements DataSource {
    @Override
    public UpdateCursor read(ReadSpec spec, long timestamp) {
        recordRead(spec);
        return source.read(spec, timestamp);
    }

    @Override
    public UpdateCursor readChanges(ReadSpec spec, long afterTimestamp, long timestamp) {
        recordRead(spec);
        return source.readChanges(spec, afterTimestamp, timestamp);
    }

    @Override
    public boolean servesCommittedHistory() {
        return source.servesCommittedHistory();
    }

    @Override
    public boolean isThreadSafe() {
        return source.isThreadSafe();
    }

    private void recordRead(ReadSpec spec) {
        if (catalog.getTable(spec.tableId()).kind() == TableKind.BASE) {
            reads.add(spec);
        }
    }
}
