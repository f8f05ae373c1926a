package dev.tidemark.sql.ddl;

import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.sql.binder.RelationNames;
import dev.tidemark.sql.catalog.CommentTarget;
import dev.tidemark.sql.catalog.SchemaReferences;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.catalog.ViewDefinition;
import dev.tidemark.sql.syntax.Definition;
import dev.tidemark.sql.syntax.QualifiedName;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Renames tables, columns, indexes and constraints. */
final class Renames {
    private Renames() {}

    /** Returns {@code table} with its new name, or with that of a column. */
    static TableDefinition applyRename(CatalogEditor catalog, TableDefinition table, Definition.Rename rename) {
        if (rename.columnName() == null) {
            catalog.checkNoType(rename.newName());
            catalog.checkNewName(rename.newName(), false);
            new DependentViews(catalog, table)
                    .checkNoViewHas(SchemaReferences::regclassIds, "renaming a table whose name");
            return table.withIdentity(rename.newName(), table.kind());
        }
        int position = RelationNames.getColumn(table, rename.columnName());
        if (RelationNames.findColumn(table, rename.newName()) >= 0) {
            throw new SqlException(
                    SqlState.DUPLICATE_COLUMN,
                    "column \"" + rename.newName() + "\" of relation \"" + table.name() + "\" already exists");
        }
        new DependentViews(catalog, table)
                .checkNoViewHas(SchemaReferences::wholeRowTableIds, "renaming a column of a table whose whole rows");
        return table.withColumn(position, table.columns().get(position).withName(rename.newName()));
    }

    static void renameIndex(CatalogEditor catalog, Definition.RenameRelation rename) {
        String oldName = rename.name().name();
        CatalogEditor.NamedRelation relation =
                rename.name().canResolveIn(QualifiedName.PUBLIC_SCHEMA) ? catalog.findRelation(oldName) : null;
        if (relation == null) {
            catalog.reportConflict(
                    rename.ifExists(), SqlState.UNDEFINED_TABLE, "relation \"" + rename.name() + "\" does not exist");
        } else if (relation.kind() != Definition.ObjectKind.INDEX) {
            throw SqlException.createUnsupported("ALTER INDEX on " + relation.kind() + " \"" + oldName + "\"");
        } else if (catalog.getViews().get(relation.ownerId()) instanceof ViewDefinition view) {
            catalog.checkNewName(rename.newName(), false);
            CommentEditor.renamePart(catalog, view.id(), CommentTarget.Part.INDEX, oldName, rename.newName());
            catalog.getViews().put(view.id(), view.withIndexes(renameAmong(view.indexes(), oldName, rename.newName())));
        } else {
            catalog.putTable(renameIndex(
                    catalog,
                    Objects.requireNonNull(catalog.getTables().get(relation.ownerId())),
                    oldName,
                    rename.newName()));
        }
    }

    /** Returns {@code table} with the new name of an index and of its constraint, which a key table reports in errors. */
    static TableDefinition renameIndex(CatalogEditor catalog, TableDefinition table, String oldName, String newName) {
        catalog.checkNewName(newName, false);
        CommentEditor.renamePart(catalog, table.id(), CommentTarget.Part.INDEX, oldName, newName);
        if (table.hasKeyConstraint(oldName)) {
            CommentEditor.renamePart(catalog, table.id(), CommentTarget.Part.CONSTRAINT, oldName, newName);
        }
        List<TableDefinition.UniqueConstraint> constraints = new ArrayList<>(table.uniqueConstraints());
        for (int index = 0; index < constraints.size(); index++) {
            TableDefinition.UniqueConstraint old = constraints.get(index);
            if (old.name().equals(oldName)) {
                constraints.set(index, old.withStorage(newName, old.keyTableId()));
                catalog.putTable(PendingTables.createKeyTable(table, constraints.get(index)));
            }
        }
        return table.withStorage(
                        table.id(),
                        table.primaryKey(),
                        table.primaryKeyName().equals(oldName) ? newName : table.primaryKeyName())
                .withUniqueConstraints(constraints)
                .withIndexes(renameAmong(table.indexes(), oldName, newName));
    }

    private static List<TableDefinition.Index> renameAmong(
            List<TableDefinition.Index> indexes, String oldName, String newName) {
        return indexes.stream()
                .map(index -> index.name().equals(oldName) ? index.withName(newName) : index)
                .toList();
    }

    /** Returns {@code table} with the new name of a constraint that has no index. */
    static TableDefinition renameConstraint(TableDefinition table, String oldName, String newName) {
        return table.withColumns(table.columns().stream()
                        .map(column -> oldName.equals(column.notNullName()) ? column.withNotNullName(newName) : column)
                        .toList())
                .withChecks(table.checks().stream()
                        .map(check -> check.name().equals(oldName)
                                ? new TableDefinition.CheckConstraint(newName, check.predicate())
                                : check)
                        .toList())
                .withForeignKeys(table.foreignKeys().stream()
                        .map(key -> key.name().equals(oldName) ? key.withName(newName) : key)
                        .toList());
    }
}
