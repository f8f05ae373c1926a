package dev.tidemark.commit.change;

import dev.tidemark.dataflow.source.DataSource;
import dev.tidemark.dataflow.source.ObservedSource;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.SystemTables;
import dev.tidemark.sql.catalog.TableKind;

/**
 * Records the reads of base tables, without their rows, for validation at a commit.
 *
 * <p>The stored rows of a view and their progress change with every refresh, while the view does not. They are left out:
 * a view is read as those rows plus the changes of its inputs, and recording the latter covers it.
 */
public final class ValidatedSource extends ObservedSource {
    private final Catalog catalog;
    private final ReadSet reads;

    public ValidatedSource(DataSource source, Catalog catalog, ReadSet reads) {
        super(source);
        this.catalog = catalog;
        this.reads = reads;
    }

    @Override
    protected UpdateCursor observeRead(ReadSpec spec, UpdateCursor updates) {
        TableKind kind = catalog.getTable(spec.tableId()).kind();
        // A table that the transaction has created has no name yet in the shared catalog. Its rows change when an
        // earlier write catches up.
        if (kind == TableKind.BASE || (kind == TableKind.SYSTEM && spec.tableId() >= SystemTables.FIRST_USER_ID)) {
            reads.add(spec);
        }
        return updates;
    }
}
