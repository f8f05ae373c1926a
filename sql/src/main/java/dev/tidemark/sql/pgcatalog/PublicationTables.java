package dev.tidemark.sql.pgcatalog;

import static dev.tidemark.sql.pgcatalog.CatalogTable.defineTable;
import static dev.tidemark.sql.pgcatalog.CatalogTable.listValues;

import dev.tidemark.core.Row;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.ColumnDefinition;
import dev.tidemark.sql.catalog.Publication;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.syntax.QualifiedName;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The catalog tables of publications. */
final class PublicationTables {
    private PublicationTables() {}

    static List<CatalogTable> createTables() {
        return List.of(
                defineTable(
                        "pg_publication",
                        "oid oid, pubname name, puballtables bool, pubinsert bool, pubupdate bool, pubdelete bool, pubtruncate bool",
                        "pubowner oid=10, pubviaroot bool=f, pubgencols \"char\"=n",
                        catalog -> listPublications(catalog).map(PublicationTables::describePublication)),
                defineTable(
                        "pg_publication_rel",
                        "prpubid oid, prrelid oid",
                        "oid oid=0, prqual text, prattrs int2vector",
                        catalog -> listPublications(catalog)
                                .flatMap(publication -> publication.tableIds().stream()
                                        .filter(catalog.tables()::containsKey)
                                        .map(tableId -> listValues(publication.id(), tableId)))),
                defineTable(
                        "pg_publication_tables",
                        "pubname name, schemaname name, tablename name, attnames _name",
                        "rowfilter text",
                        catalog -> listPublications(catalog)
                                .flatMap(publication -> catalog.tables().values().stream()
                                        .filter(publication::includesTable)
                                        .map(table -> listValues(
                                                publication.name(),
                                                QualifiedName.PUBLIC_SCHEMA,
                                                table.name(),
                                                listColumnNames(table))))));
    }

    private static Stream<Publication> listPublications(Catalog catalog) {
        return catalog.getPublications().byName().values().stream();
    }

    private static @Nullable Object[] describePublication(Publication publication) {
        Set<Publication.Operation> operations = publication.operations();
        return listValues(
                publication.id(),
                publication.name(),
                publication.hasAllTables(),
                operations.contains(Publication.Operation.INSERT),
                operations.contains(Publication.Operation.UPDATE),
                operations.contains(Publication.Operation.DELETE),
                operations.contains(Publication.Operation.DELETE));
    }

    private static Row listColumnNames(TableDefinition table) {
        return CatalogTable.createRow(
                table.columns().stream().filter(column -> !column.hidden()).map(ColumnDefinition::name));
    }
}
