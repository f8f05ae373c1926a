package dev.tidemark.sql.function;

import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.Sequences;
import dev.tidemark.sql.catalog.SystemObject;
import dev.tidemark.sql.catalog.SystemTables;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.catalog.TableKind;
import dev.tidemark.sql.catalog.ViewDefinition;
import dev.tidemark.sql.value.Texts;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The OIDs by which the system catalogs know schemas and relations. A table, view or index has its catalog id as its OID. */
public final class ObjectIds {
    public static final long CATALOG_SCHEMA = 11;
    public static final long PUBLIC_SCHEMA = 2200;
    private static final long INFORMATION_SCHEMA = 13_000;
    public static final long TIDEMARK_SCHEMA = 13_001;
    public static final Map<Long, String> SCHEMA_NAMES = Map.of(
            CATALOG_SCHEMA,
            "pg_catalog",
            PUBLIC_SCHEMA,
            "public",
            INFORMATION_SCHEMA,
            "information_schema",
            TIDEMARK_SCHEMA,
            "tidemark");

    static final List<String> SEARCH_PATH = List.of("pg_catalog", "public");

    /** The built-in relations of each schema are numbered from one of these OIDs, all below those of users' relations. */
    private static final long FIRST_CATALOG_RELATION = 10_000;

    private static final long FIRST_INFORMATION_RELATION = 14_000;
    private static final long FIRST_TIDEMARK_RELATION = 15_000;

    /** A primary key has no catalog id, so its index takes the id of its table plus this offset. */
    private static final long PRIMARY_KEY_OFFSET = 1_000_000_000L;
    /** The system relations that clients name in {@code classid} and {@code classoid} conditions. */
    private static final Map<Long, String> SYSTEM_RELATION_NAMES = Map.of(
            1247L,
            "pg_type",
            1249L,
            "pg_attribute",
            1255L,
            "pg_proc",
            1259L,
            "pg_class",
            1262L,
            "pg_database",
            2606L,
            "pg_constraint",
            2615L,
            "pg_namespace",
            2620L,
            "pg_trigger",
            3079L,
            "pg_extension");

    private ObjectIds() {}

    /** {@code index} is the index of {@code relation} among all built-in relations. */
    public static long getSystemRelationOid(SystemObject relation, int index) {
        return switch (relation.schema()) {
            case "tidemark" -> FIRST_TIDEMARK_RELATION + index;
            case "information_schema" -> FIRST_INFORMATION_RELATION + index;
            default ->
                SYSTEM_RELATION_NAMES.entrySet().stream()
                        .filter(entry -> entry.getValue().equals(relation.name()))
                        .map(Map.Entry::getKey)
                        .findFirst()
                        .orElse(FIRST_CATALOG_RELATION + index);
        };
    }

    public static long getSchemaOid(long relationOid) {
        if (relationOid >= SystemTables.FIRST_USER_ID) {
            return PUBLIC_SCHEMA;
        }
        if (relationOid >= FIRST_TIDEMARK_RELATION) {
            return TIDEMARK_SCHEMA;
        }
        return relationOid >= FIRST_INFORMATION_RELATION ? INFORMATION_SCHEMA : CATALOG_SCHEMA;
    }

    public static long getPrimaryKeyOid(TableDefinition table) {
        return PRIMARY_KEY_OFFSET + table.id();
    }

    /** Returns whether the user declared the primary key of {@code table}, which otherwise is a hidden row id. */
    public static boolean hasDeclaredPrimaryKey(TableDefinition table) {
        return !table.columns().get(table.primaryKey().getFirst()).hidden();
    }

    /** Returns the quoted names of the relations by OID. */
    public static Map<Long, String> listRelationNames(Catalog catalog) {
        Map<Long, String> names = new TreeMap<>(SYSTEM_RELATION_NAMES);
        for (TableDefinition table : catalog.tables().values()) {
            if (table.kind() == TableKind.BASE) {
                names.put((long) table.id(), table.name());
                table.indexes().forEach(index -> names.put((long) index.id(), index.name()));
                if (hasDeclaredPrimaryKey(table)) {
                    names.put(getPrimaryKeyOid(table), table.primaryKeyName());
                }
            }
        }
        for (ViewDefinition view : catalog.views().values()) {
            names.put((long) view.id(), view.name());
            view.indexes().forEach(index -> names.put((long) index.id(), index.name()));
        }
        Sequences.listSequences(catalog).forEach((id, sequence) -> names.put((long) id, sequence.getName()));
        names.replaceAll((_, name) -> Texts.quoteIdentifier(name));
        return names;
    }
}
