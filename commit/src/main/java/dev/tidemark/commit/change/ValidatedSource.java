package dev.tidemark.commit.change;

import dev.tidemark.dataflow.source.DataSource;
import dev.tidemark.dataflow.source.ObservedSource;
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
        if (catalog.getTable(spec.tableId()).kind() == TableKind.BASE) {
            reads.add(spec);
        }
        return updates;
    }
}
