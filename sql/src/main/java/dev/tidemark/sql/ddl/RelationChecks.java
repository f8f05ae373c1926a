package dev.tidemark.sql.ddl;

import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.SequenceDefinition;
import dev.tidemark.sql.syntax.Definition;
import dev.tidemark.sql.syntax.QualifiedName;
import dev.tidemark.sql.syntax.SessionCommand;

/** Resolves the names in the statements that have no effect, so that a misspelled one is an error. */
public final class RelationChecks {
    private RelationChecks() {}

    public static void checkRelations(Catalog catalog, SessionCommand.CheckRelations command) {
        CatalogEditor editor = new CatalogEditor(catalog);
        for (QualifiedName name : command.relations()) {
            if (command.kind() != null && command.kind().isType()) {
                TypeEditor.getType(editor, name, command.kind());
                continue;
            }
            if (command.kind() == Definition.ObjectKind.PUBLICATION) {
                PublicationEditor.getPublication(editor, name.toString());
                continue;
            }
            if (command.kind() == Definition.ObjectKind.SCHEMA) {
                if (!name.toString().equals(QualifiedName.PUBLIC_SCHEMA)) {
                    throw SqlException.createUnsupported("a schema other than public");
                }
                continue;
            }
            CatalogEditor.NamedRelation relation = getRelation(editor, name);
            if (command.kind() != null && command.kind() != relation.kind()) {
                // PostgreSQL reports REFRESH of a table as unsupported.
                boolean isRefreshOfTable = command.kind() == Definition.ObjectKind.MATERIALIZED_VIEW
                        && relation.kind() == Definition.ObjectKind.TABLE;
                throw new SqlException(
                        isRefreshOfTable ? SqlState.FEATURE_NOT_SUPPORTED : SqlState.WRONG_OBJECT_TYPE,
                        "\"" + name + "\" is not of the kind " + command.kind());
            }
        }
    }

    static CatalogEditor.NamedRelation getRelation(CatalogEditor editor, QualifiedName name) {
        CatalogEditor.NamedRelation relation =
                name.canResolveIn(QualifiedName.PUBLIC_SCHEMA) ? editor.findRelation(name.name()) : null;
        if (relation == null && new SequenceEditor(editor).findByName(name) instanceof SequenceDefinition sequence) {
            relation = new CatalogEditor.NamedRelation(Definition.ObjectKind.SEQUENCE, sequence.id());
        }
        if (relation == null) {
            throw new SqlException(SqlState.UNDEFINED_TABLE, "relation \"" + name + "\" does not exist");
        }
        return relation;
    }
}
