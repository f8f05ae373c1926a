package dev.tidemark.sql.pgcatalog;

import static dev.tidemark.sql.pgcatalog.CatalogTable.defineTable;
import static dev.tidemark.sql.pgcatalog.CatalogTable.listValues;

import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.ColumnDefinition;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The catalog tables from which ORMs learn that the server generates a column's values. */
final class SequenceTables {
    private SequenceTables() {}

    static List<CatalogTable> createTables() {
        return List.of(
                defineTable(
                        "pg_sequence",
                        "seqrelid oid, seqtypid oid, seqstart int8, seqincrement int8, seqmax int8, seqcache int8",
                        "seqmin int8=1, seqcycle bool=f",
                        catalog -> listSequences(catalog).map(SequenceTables::describeSequence)),
                defineTable(
                        "pg_depend",
                        "objid oid, refobjid oid, refobjsubid int4, deptype \"char\"",
                        "classid oid=1259, objsubid int4=0, refclassid oid=1259",
                        catalog -> listSequences(catalog).map(SequenceTables::describeDependency)));
    }

    private static Stream<CatalogRelation.Sequence> listSequences(Catalog catalog) {
        return CatalogRelation.listRelations(catalog).flatMap(CatalogRelation::listSequences);
    }

    private static @Nullable Object[] describeSequence(CatalogRelation.Sequence sequence) {
        ColumnDefinition column = sequence.column();
        long maxValue = Long.MAX_VALUE >> (Long.SIZE - Byte.SIZE * ServerTables.getLength(column.type()));
        return listValues(
                sequence.oid(),
                column.type().getOid(),
                column.getNumbering().start(),
                column.getNumbering().increment(),
                maxValue,
                Math.max(1, column.getNumbering().cacheSize()));
    }

    private static @Nullable Object[] describeDependency(CatalogRelation.Sequence sequence) {
        return listValues(
                sequence.oid(),
                sequence.tableOid(),
                sequence.attributeNumber(),
                sequence.column().serial() ? "a" : "i");
    }
}
