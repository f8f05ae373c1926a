package dev.tidemark.commit.sequencer;

import dev.tidemark.core.SqlType;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.ColumnDefinition;
import dev.tidemark.sql.catalog.Publication;
import dev.tidemark.sql.catalog.Publications;
import dev.tidemark.sql.catalog.TableDefinition;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Catalogs with the table of {@link SequencerFixture}, which is published. */
final class LargeCatalogs {
    private LargeCatalogs() {}

    /** The definition of the table takes about {@code byteCount} bytes, also in the feed. Its names do not depend on that number. */
    static Catalog createPublished(int byteCount) {
        ColumnDefinition added = ColumnDefinition.of("note", SqlType.TEXT).withMissingValue("x".repeat(byteCount));
        return createPublished(SequencerFixture.TABLE.withColumns(
                List.of(SequencerFixture.TABLE.columns().getFirst(), added)));
    }

    static Catalog createPublished(TableDefinition table) {
        return new Catalog(1, table.id() + 1, Map.of(table.id(), table), Map.of(), Map.of(), Map.of())
                .withPublications(Publications.NONE.withPublication(
                        "all", new Publication(1, "all", true, Set.of(), Set.of(Publication.Operation.INSERT))));
    }
}
