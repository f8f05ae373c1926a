package dev.tidemark.sql.pgcatalog;

import static dev.tidemark.sql.pgcatalog.CatalogTable.defineTable;
import static dev.tidemark.sql.pgcatalog.CatalogTable.listValues;

import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.SequenceDefinition;
import dev.tidemark.sql.catalog.Sequences;
import dev.tidemark.sql.catalog.TableDefinition;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The catalog tables from which ORMs learn that the server generates a column's values. */
final class SequenceTables {
    private SequenceTables() {}

    static List<CatalogTable> createTables() {
        return List.of(
                defineTable(
                        "pg_sequence",
                        "seqrelid oid, seqtypid oid, seqstart int8, seqincrement int8, seqmax int8, seqmin int8, seqcache int8, seqcycle bool",
                        "",
                        catalog -> Sequences.listSequences(catalog).values().stream()
                                .map(SequenceTables::describeSequence)),
                defineTable(
                        "pg_depend",
                        "objid oid, refobjid oid, refobjsubid int4, deptype \"char\"",
                        "classid oid=1259, objsubid int4=0, refclassid oid=1259",
                        catalog -> Sequences.listSequences(catalog).values().stream()
                                .filter(sequence -> sequence.owner() != null)
                                .map(sequence -> describeDependency(sequence, catalog))));
    }

    private static @Nullable Object[] describeSequence(SequenceDefinition sequence) {
        SequenceDefinition.Range range = sequence.range();
        return listValues(
                sequence.id(),
                sequence.type().getOid(),
                sequence.start(),
                range.increment(),
                range.maximum(),
                range.minimum(),
                Math.max(1, sequence.cacheSize()),
                range.cycles());
    }

    private static @Nullable Object[] describeDependency(SequenceDefinition sequence, Catalog catalog) {
        SequenceDefinition.Owner owner = Objects.requireNonNull(sequence.owner());
        TableDefinition table = catalog.getTable(owner.tableId());
        return listValues(
                sequence.id(),
                table.id(),
                table.columns().subList(0, owner.position() + 1).stream()
                        .filter(column -> !column.hidden())
                        .count(),
                owner.isBuiltIn() && !table.columns().get(owner.position()).serial() ? "i" : "a");
    }
}
