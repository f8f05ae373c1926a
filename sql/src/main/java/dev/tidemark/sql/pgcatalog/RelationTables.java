package dev.tidemark.sql.pgcatalog;

import static dev.tidemark.sql.pgcatalog.CatalogTable.defineTable;
import static dev.tidemark.sql.pgcatalog.CatalogTable.listValues;

import com.google.common.collect.ObjectArrays;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlType;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.ColumnDefinition;
import dev.tidemark.sql.catalog.CommentTarget;
import dev.tidemark.sql.catalog.ForeignKey;
import dev.tidemark.sql.catalog.SystemObject;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.value.Texts;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The catalog tables that describe users' relations, columns, indexes and constraints. */
final class RelationTables {
    /** Constraints have no catalog ids, so they are numbered from this OID in each read. */
    private static final long FIRST_CONSTRAINT_OID = 2_000_000_000L;

    /** The OIDs of {@code pg_type}, {@code pg_class} and {@code pg_constraint}. */
    private static final long TYPE_CLASS_OID = 1247;

    private static final long RELATION_CLASS_OID = 1259;
    private static final long CONSTRAINT_CLASS_OID = 2606;

    private RelationTables() {}

    static List<CatalogTable> createTables(Supplier<List<SystemObject.Table>> systemRelations) {
        Function<Catalog, Stream<CatalogRelation>> listAll = catalog -> Stream.concat(
                CatalogRelation.listSystemRelations(systemRelations.get()), CatalogRelation.listRelations(catalog));
        return List.of(
                defineTable(
                        "pg_class",
                        "oid oid, relname name, relnamespace oid, relkind \"char\", relam oid, relnatts int2, relchecks int2, relhasindex bool, relhastriggers bool, relreplident \"char\", relacl _text",
                        """
                        relowner oid=10, reltype oid=0, reloftype oid=0, relfilenode oid=0, reltablespace oid=0, relpages int4=0, reltuples float4=-1,
                        reltoastrelid oid=0, relisshared bool=f, relpersistence "char"=p, relhasrules bool=f, relhassubclass bool=f,
                        relrowsecurity bool=f, relforcerowsecurity bool=f, relispopulated bool=t, relispartition bool=f,
                        reloptions _text, relpartbound text""",
                        catalog -> {
                            Set<Long> linkedOids = ForeignKeyColumns.collectTableOids(catalog);
                            return listAll.apply(catalog)
                                    .map(relation ->
                                            describeRelation(relation, catalog, linkedOids.contains(relation.oid())));
                        }),
                defineTable(
                        "pg_attribute",
                        "attrelid oid, attname name, atttypid oid, attlen int2, attnum int2, atttypmod int4, attndims int2, attnotnull bool, atthasdef bool, attidentity \"char\", attgenerated \"char\"",
                        """
                         attisdropped bool=f, attislocal bool=t, attinhcount int2=0, attcollation oid=0, attstorage "char"=p,
                        attcompression "char"=, attstattarget int2, attacl _text, attoptions _text, attfdwoptions _text""",
                        catalog -> describeColumns(listAll.apply(catalog), RelationTables::describeAttribute)),
                defineTable(
                        "pg_attrdef",
                        "adrelid oid, adnum int2, adbin text",
                        "",
                        catalog -> describeColumns(listAll.apply(catalog), RelationTables::describeDefault)
                                .filter(values -> values[2] != null)),
                defineTable(
                        "pg_index",
                        "indexrelid oid, indrelid oid, indnatts int2, indnkeyatts int2, indisunique bool, indisprimary bool, indkey int2vector, indoption int2vector, indclass _oid, indpred text, indexprs text",
                        """
                        indnullsnotdistinct bool=f, indisexclusion bool=f, indimmediate bool=t, indisclustered bool=f, indisvalid bool=t, indisready bool=t,
                        indislive bool=t, indisreplident bool=f""",
                        catalog -> CatalogRelation.listRelations(catalog)
                                .flatMap(relation ->
                                        relation.indexes().stream().map(index -> describeIndex(relation, index)))),
                defineTable(
                        "pg_constraint",
                        "oid oid, conname name, contype \"char\", conrelid oid, contypid oid, conindid oid, conkey _int2, conbin text, "
                                + ForeignKeyColumns.DECLARATIONS,
                        """
                        connamespace oid=2200, conenforced bool=t,  conparentid oid=0, conislocal bool=t, coninhcount int2=0,
                        connoinherit bool=f, conperiod bool=f, confdelsetcols _int2""",
                        catalog -> listConstraints(catalog).stream()
                                .map(constraint -> constraint.describeConstraint(catalog))),
                defineTable(
                        "pg_description",
                        "objoid oid, classoid oid, objsubid int4, description text",
                        "",
                        RelationTables::listComments),
                defineTable(
                        PgCatalog.DEFINITIONS_TABLE,
                        "objid oid, objsubid int4, definition text, prettydefinition text",
                        "",
                        RelationTables::listDefinitions));
    }

    private record Constraint(
            long oid,
            String name,
            String kind,
            long ownerOid,
            long indexOid,
            @Nullable Row key,
            @Nullable String predicateText,
            String definition,
            @Nullable Object[] foreignKeyValues) {
        @Nullable
        Object[] describeConstraint(Catalog catalog) {
            boolean isOnDomain = catalog.types().containsKey((int) ownerOid);
            return ObjectArrays.concat(
                    listValues(
                            oid,
                            name,
                            kind,
                            isOnDomain ? 0L : ownerOid,
                            isOnDomain ? ownerOid : 0L,
                            indexOid,
                            key,
                            predicateText),
                    foreignKeyValues,
                    Object.class);
        }
    }

    /** PostgreSQL enforces foreign keys with triggers, and psql looks for them only in a table that {@code hasTriggers}. */
    private static @Nullable Object[] describeRelation(CatalogRelation relation, Catalog catalog, boolean hasTriggers) {
        long accessMethod = switch (relation.kind()) {
            case "v", "S" -> 0;
            case "i" -> ServerTables.INDEX_ACCESS_METHOD;
            default -> ServerTables.TABLE_ACCESS_METHOD;
        };
        return listValues(
                relation.oid(),
                relation.name(),
                relation.getSchemaOid(),
                relation.kind(),
                accessMethod,
                relation.columns().size(),
                relation.checks().size(),
                !relation.indexes().isEmpty(),
                hasTriggers,
                catalog.getPublications().fullIdentityTableIds().contains((int) relation.oid()) ? "f" : "d",
                PrivilegeTables.formatAccessList(catalog, relation.oid()));
    }

    private static Stream<@Nullable Object[]> describeColumns(
            Stream<CatalogRelation> relations, BiFunction<CatalogRelation, Integer, @Nullable Object[]> describer) {
        return relations.flatMap(relation ->
                IntStream.range(0, relation.columns().size()).mapToObj(index -> describer.apply(relation, index)));
    }

    private static @Nullable Object[] describeAttribute(CatalogRelation relation, int index) {
        ColumnDefinition column = relation.columns().get(index);
        SqlType type = column.type();
        String identity = column.sequenceId() == null || column.serial() ? "" : column.generatedAlways() ? "a" : "d";
        return listValues(
                relation.oid(),
                column.name(),
                TypeTables.getDeclaredOid(type, column.domain()),
                TypeTables.getLength(type),
                index + 1,
                TypeTables.getDeclaredModifier(type, column.domain()),
                type.isArray() ? 1 : 0,
                column.notNull(),
                relation.formatDefault(column) != null,
                identity,
                column.isGenerated() ? "s" : "");
    }

    private static @Nullable Object[] describeDefault(CatalogRelation relation, int index) {
        return listValues(
                relation.oid(),
                index + 1,
                relation.formatDefault(relation.columns().get(index)));
    }

    private static @Nullable Object[] describeIndex(CatalogRelation relation, CatalogRelation.Index index) {
        int width = index.columns().size();
        Row zeros = Row.of(Collections.nCopies(width, 0L).toArray());
        return listValues(
                index.oid(),
                relation.oid(),
                width,
                width,
                index.isUnique(),
                index.isPrimary(),
                relation.getAttributeNumbers(index.columns()),
                Row.of(IntStream.range(0, width).mapToObj(index::getOptionBits).toArray()),
                zeros,
                index.predicateText(),
                index.formatExpressions());
    }

    private static List<Constraint> listConstraints(Catalog catalog) {
        List<Constraint> constraints = new ArrayList<>();
        for (CatalogRelation relation : CatalogRelation.listRelations(catalog).toList()) {
            for (CatalogRelation.Index index : relation.indexes()) {
                if (index.isConstraint()) {
                    constraints.add(new Constraint(
                            FIRST_CONSTRAINT_OID + constraints.size(),
                            index.name(),
                            index.isPrimary() ? "p" : "u",
                            relation.oid(),
                            index.oid(),
                            relation.getAttributeNumbers(index.columns()),
                            null,
                            (index.isPrimary() ? "PRIMARY KEY " : "UNIQUE ") + index.formatColumns(),
                            ForeignKeyColumns.listDefaults()));
                }
            }
            for (CatalogRelation.Check check : relation.checks()) {
                constraints.add(new Constraint(
                        FIRST_CONSTRAINT_OID + constraints.size(),
                        check.name(),
                        "c",
                        relation.oid(),
                        0,
                        check.columns().isEmpty() ? null : relation.getAttributeNumbers(check.columns()),
                        check.predicateText(),
                        "CHECK (" + check.predicateText() + ")",
                        ForeignKeyColumns.listDefaults()));
            }
            if (catalog.tables().get((int) relation.oid()) instanceof TableDefinition table
                    && relation.kind().equals("r")) {
                for (ForeignKey key : table.foreignKeys()) {
                    ForeignKeyColumns columns =
                            new ForeignKeyColumns(key, table, catalog.getTable(key.parentTableId()));
                    constraints.add(new Constraint(
                            FIRST_CONSTRAINT_OID + constraints.size(),
                            key.name(),
                            "f",
                            relation.oid(),
                            columns.getIndexOid(),
                            columns.getAttributeNumbers(),
                            null,
                            columns.formatDefinition(),
                            columns.listValues()));
                }
            }
        }
        TypeTables.listDomains(catalog)
                .forEach(domain -> domain.checks().forEach(check -> {
                    String text = TypeTables.formatExpression(check.predicate(), catalog);
                    constraints.add(new Constraint(
                            FIRST_CONSTRAINT_OID + constraints.size(),
                            check.name(),
                            "c",
                            domain.id(),
                            0,
                            null,
                            text,
                            "CHECK (" + text + ")",
                            ForeignKeyColumns.listDefaults()));
                }));
        return constraints;
    }

    private static Stream<@Nullable Object[]> listComments(Catalog catalog) {
        if (catalog.comments().isEmpty()) {
            return Stream.of();
        }
        Stream.Builder<@Nullable Object[]> rows = Stream.builder();
        Function<CommentTarget, @Nullable String> texts = catalog.comments()::get;
        catalog.types()
                .keySet()
                .forEach(id -> rows.add(listValues(id, TYPE_CLASS_OID, 0, texts.apply(CommentTarget.ofOwner(id)))));
        listConstraints(catalog)
                .forEach(constraint -> rows.add(listValues(
                        constraint.oid,
                        CONSTRAINT_CLASS_OID,
                        0,
                        texts.apply(CommentTarget.ofConstraint((int) constraint.ownerOid, constraint.name)))));
        CatalogRelation.listRelations(catalog)
                .filter(relation -> !relation.kind().equals("i"))
                .forEach(relation -> {
                    int id = (int) relation.oid();
                    rows.add(listValues(id, RELATION_CLASS_OID, 0, texts.apply(CommentTarget.ofOwner(id))));
                    relation.indexes()
                            .forEach(index -> rows.add(listValues(
                                    index.oid(),
                                    RELATION_CLASS_OID,
                                    0,
                                    texts.apply(CommentTarget.ofIndex(id, index.name())))));
                    for (int position = 0, attributeNumber = 0;
                            position < relation.storedColumns().size();
                            position++) {
                        if (!relation.storedColumns().get(position).hidden()) {
                            rows.add(listValues(
                                    id,
                                    RELATION_CLASS_OID,
                                    ++attributeNumber,
                                    texts.apply(CommentTarget.ofColumn(id, position))));
                        }
                    }
                });
        return rows.build().filter(values -> values[3] != null);
    }

    /** Lists the SQL text of each view, constraint and index, and with a positive {@code objsubid} that of each index column. */
    private static Stream<@Nullable Object[]> listDefinitions(Catalog catalog) {
        Stream.Builder<@Nullable Object[]> rows = Stream.builder();
        catalog.views()
                .values()
                .forEach(view ->
                        rows.add(listValues(view.id(), 0, " " + view.queryText() + ";", " " + view.queryText() + ";")));
        listConstraints(catalog)
                .forEach(constraint ->
                        rows.add(listValues(constraint.oid, 0, constraint.definition, constraint.definition)));
        for (CatalogRelation relation : CatalogRelation.listRelations(catalog).toList()) {
            for (CatalogRelation.Index index : relation.indexes()) {
                String head = (index.isUnique() ? "CREATE UNIQUE INDEX " : "CREATE INDEX ")
                        + Texts.quoteIdentifier(index.name()) + " ON ";
                String tail = Texts.quoteIdentifier(relation.name()) + " USING btree " + index.formatColumns()
                        + (index.predicateText() == null ? "" : " WHERE " + index.predicateText());
                rows.add(listValues(index.oid(), 0, head + "public." + tail, head + tail));
                for (int position = 1; position <= index.columns().size(); position++) {
                    String name = index.formatKey(position - 1);
                    rows.add(listValues(index.oid(), position, name, name));
                }
            }
        }
        return rows.build();
    }
}
