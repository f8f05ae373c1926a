package dev.tidemark.sql.ddl;

import dev.tidemark.core.ClusterVersion;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.SqlType;
import dev.tidemark.core.TypeKind;
import dev.tidemark.sql.binder.RelationNames;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.ColumnDefinition;
import dev.tidemark.sql.catalog.ForeignKey;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.function.CastContext;
import dev.tidemark.sql.function.Casts;
import dev.tidemark.sql.function.ObjectIds;
import dev.tidemark.sql.syntax.Definition;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Defines foreign keys, and keeps them consistent with the tables that they connect. */
final class ForeignKeyEditor {
    private static final List<Set<TypeKind>> EQUALLY_ENCODED_KINDS =
            List.of(Set.of(TypeKind.INT2, TypeKind.INT4, TypeKind.INT8), Set.of(TypeKind.TEXT, TypeKind.VARCHAR));

    private ForeignKeyEditor() {}

    /** Resolves {@code node}, a constraint of {@code child} that gets {@code name}. */
    static ForeignKey defineKey(CatalogEditor catalog, TableDefinition child, Definition.Reference node, String name) {
        Catalog current = catalog.buildCatalog();
        TableDefinition parent = RelationNames.getTable(current, node.parent());
        List<Integer> parentColumns = node.parentColumnNames().isEmpty()
                ? getPrimaryKey(parent)
                : RelationNames.getColumns(parent, node.parentColumnNames());
        List<Integer> columns = RelationNames.getColumns(child, node.columnNames());
        if (columns.size() != parentColumns.size()) {
            throw new SqlException(
                    SqlState.INVALID_FOREIGN_KEY,
                    "number of referencing and referenced columns for foreign key disagree");
        }
        ForeignKey key = new ForeignKey(
                name,
                columns,
                parent.id(),
                parentColumns,
                node.onDelete(),
                node.onUpdate(),
                node.deferral(),
                node.validated(),
                false,
                node.validated() || !current.hasReached(ClusterVersion.V0_6) ? 0 : catalog.allocateId());
        if (key.findReferencedKeyName(parent) == null) {
            throw new SqlException(
                    SqlState.INVALID_FOREIGN_KEY,
                    "there is no unique constraint matching given keys for referenced table \"" + parent.name() + "\"");
        }
        checkTypes(key, child, parent);
        return current.hasReached(ClusterVersion.V0_6) ? key.withCurrentKeyOf(parent) : key;
    }

    /**
     * Drops the foreign keys that have lost one of their own columns, and with {@code cascade} those that have lost the referenced key,
     * even if another key has the same columns.
     *
     * @param earlierTables the tables before one clause or statement that drops objects, and renames none
     * @throws SqlException 2BP01 for one of the latter without {@code cascade}, and as {@link #checkTypes} does
     */
    static void reconcileKeys(CatalogEditor catalog, Map<Integer, TableDefinition> earlierTables, boolean cascade) {
        for (TableDefinition child : List.copyOf(catalog.getTables().values())) {
            List<ForeignKey> retained = child.foreignKeys().stream()
                    .filter(key -> isRetained(catalog, child, key, earlierTables.get(key.parentTableId()), cascade))
                    .toList();
            if (retained.size() < child.foreignKeys().size()) {
                catalog.putTable(child.withForeignKeys(retained));
            }
        }
    }

    private static boolean isRetained(
            CatalogEditor catalog,
            TableDefinition child,
            ForeignKey key,
            @Nullable TableDefinition earlierParent,
            boolean cascade) {
        if (key.columns().stream()
                .anyMatch(position -> child.columns().get(position).hidden())) {
            return false;
        }
        TableDefinition parent = catalog.getTables().get(key.parentTableId());
        if (parent != null
                && key.findReferencedKeyName(parent) instanceof String keyName
                && (earlierParent == null || keyName.equals(key.findReferencedKeyName(earlierParent)))) {
            checkTypes(key, child, parent);
            return true;
        }
        String description = "constraint " + key.name() + " on table " + child.name();
        if (!cascade) {
            throw SqlError.of(
                            SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
                            "cannot drop " + (parent == null ? "a table" : "a key of table " + parent.name())
                                    + " because other objects depend on it")
                    .withDetail(description + " depends on it")
                    .withHint("Use DROP ... CASCADE to drop the dependent objects too.")
                    .toException();
        }
        catalog.addNotice(SqlState.SUCCESSFUL_COMPLETION, "drop cascades to " + description);
        return false;
    }

    private static List<Integer> getPrimaryKey(TableDefinition table) {
        if (ObjectIds.hasDeclaredPrimaryKey(table)) {
            return table.primaryKey();
        }
        return table.uniqueConstraints().stream()
                .filter(TableDefinition.UniqueConstraint::primary)
                .findFirst()
                .orElseThrow(() -> new SqlException(
                        SqlState.UNDEFINED_OBJECT,
                        "there is no primary key for referenced table \"" + table.name() + "\""))
                .columns();
    }

    /** Keys are compared by their encoding, so it throws 42804 or 0A000 unless equal values of two paired columns have the same one. */
    private static void checkTypes(ForeignKey key, TableDefinition child, TableDefinition parent) {
        GeneratedColumns.checkActions(key, child);
        for (int index = 0; index < key.columns().size(); index++) {
            ColumnDefinition column = child.columns().get(key.columns().get(index));
            ColumnDefinition parentColumn =
                    parent.columns().get(key.parentColumns().get(index));
            SqlType type = column.type().withoutModifiers();
            SqlType parentType = parentColumn.type().withoutModifiers();
            if (type.equals(parentType)
                    || (!type.isArray()
                            && !parentType.isArray()
                            && EQUALLY_ENCODED_KINDS.stream()
                                    .anyMatch(kinds ->
                                            kinds.contains(type.kind()) && kinds.contains(parentType.kind())))) {
                continue;
            }
            if (Casts.isAllowed(type, parentType, CastContext.IMPLICIT)) {
                throw SqlException.createUnsupported("a foreign key from type " + type + " to type " + parentType);
            }
            throw SqlError.of(
                            SqlState.DATATYPE_MISMATCH,
                            "foreign key constraint \"" + key.name() + "\" cannot be implemented")
                    .withDetail("Key columns \"" + column.name() + "\" of the referencing table and \""
                            + parentColumn.name() + "\" of the referenced table are of incompatible types: " + type
                            + " and " + parentType + ".")
                    .toException();
        }
    }
}
