package dev.tidemark.sql.ddl;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.sql.binder.RelationNames;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.CommentTarget;
import dev.tidemark.sql.catalog.Sequences;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.catalog.TypeDefinition;
import dev.tidemark.sql.catalog.ViewDefinition;
import dev.tidemark.sql.syntax.Definition;
import dev.tidemark.sql.syntax.QualifiedName;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Sets comments, and makes them follow their subjects. */
final class CommentEditor {
    private CommentEditor() {}

    static void setComment(CatalogEditor editor, Definition.Comment comment) {
        CommentTarget target = resolveTarget(editor, comment);
        if (!hasTarget(editor.buildCatalog(), target, Set.of(target.ownerId()))) {
            throw new SqlException(
                    SqlState.UNDEFINED_OBJECT,
                    "constraint \"" + target.name() + "\" for \"" + comment.name() + "\" does not exist");
        }
        if (comment.text() == null) {
            editor.getComments().remove(target);
        } else {
            editor.getComments().put(target, comment.text());
        }
    }

    private static CommentTarget resolveTarget(CatalogEditor editor, Definition.Comment comment) {
        QualifiedName name = comment.name();
        int ownerId;
        if (comment.kind() != null && comment.kind().isType()) {
            ownerId = TypeEditor.getType(editor, name, comment.kind()).id();
        } else {
            CatalogEditor.NamedRelation relation = RelationChecks.getRelation(editor, name);
            if (comment.kind() != null && comment.kind() != relation.kind()) {
                throw new SqlException(
                        SqlState.WRONG_OBJECT_TYPE, "\"" + name + "\" is not of the kind " + comment.kind());
            }
            ownerId = relation.ownerId();
            if (relation.kind() == Definition.ObjectKind.INDEX || relation.kind() == Definition.ObjectKind.SEQUENCE) {
                if (comment.kind() == null) {
                    throw new SqlException(
                            SqlState.WRONG_OBJECT_TYPE, "\"" + name + "\" is neither a table nor a view");
                }
                if (relation.kind() == Definition.ObjectKind.INDEX) {
                    return CommentTarget.ofIndex(ownerId, name.name());
                }
            }
        }
        if (comment.columnName() instanceof String columnName) {
            int position = editor.getViews().get(ownerId) instanceof ViewDefinition view
                    ? view.columnNames().indexOf(columnName)
                    : RelationNames.findColumn(
                            Objects.requireNonNull(editor.getTables().get(ownerId)), columnName);
            if (position < 0) {
                throw new SqlException(
                        SqlState.UNDEFINED_COLUMN,
                        "column \"" + columnName + "\" of relation \"" + name + "\" does not exist");
            }
            return CommentTarget.ofColumn(ownerId, position);
        }
        return comment.constraintName() == null
                ? CommentTarget.ofOwner(ownerId)
                : CommentTarget.ofConstraint(ownerId, comment.constraintName());
    }

    static void renamePart(CatalogEditor editor, int ownerId, CommentTarget.Part part, String oldName, String newName) {
        if (editor.getComments().remove(new CommentTarget(ownerId, part, 0, oldName)) instanceof String text) {
            editor.getComments().put(new CommentTarget(ownerId, part, 0, newName), text);
        }
    }

    /** Returns {@code catalog} with the comments of each key of {@code newIds} on the relation that has replaced it. */
    static Catalog replaceOwners(Catalog catalog, Map<Integer, Integer> newIds) {
        Map<CommentTarget, String> comments = new LinkedHashMap<>();
        catalog.comments()
                .forEach((target, text) -> comments.put(
                        new CommentTarget(
                                newIds.getOrDefault(target.ownerId(), target.ownerId()),
                                target.part(),
                                target.position(),
                                target.name()),
                        text));
        return catalog.withComments(ImmutableMap.copyOf(comments));
    }

    /** Returns {@code catalog} without the comments on dropped objects. */
    static Catalog removeStaleComments(Catalog catalog) {
        if (catalog.comments().isEmpty()) {
            return catalog;
        }
        Set<Integer> sequenceIds = Sequences.listSequences(catalog).keySet();
        return catalog.withComments(ImmutableMap.copyOf(
                Maps.filterKeys(catalog.comments(), target -> hasTarget(catalog, target, sequenceIds))));
    }

    private static boolean hasTarget(Catalog catalog, CommentTarget target, Set<Integer> sequenceIds) {
        int id = target.ownerId();
        TableDefinition table = catalog.tables().get(id);
        ViewDefinition view = catalog.views().get(id);
        String name = target.name();
        return switch (target.part()) {
            case OWNER -> table != null || view != null || catalog.types().containsKey(id) || sequenceIds.contains(id);
            case COLUMN ->
                table == null
                        ? view != null
                        : !table.columns().get(target.position()).hidden();
            case INDEX ->
                table == null
                        ? view != null && hasIndex(view.indexes(), name)
                        : table.hasPrimaryKey(name) || hasIndex(table.indexes(), name);
            case CONSTRAINT ->
                table == null
                        ? catalog.types().get(id) instanceof TypeDefinition.Domain domain
                                && (name.equals(domain.notNullName())
                                        || domain.checks().stream()
                                                .anyMatch(check -> check.name().equals(name)))
                        : table.hasConstraint(name);
        };
    }

    private static boolean hasIndex(List<TableDefinition.Index> indexes, String name) {
        return indexes.stream().anyMatch(index -> index.name().equals(name));
    }
}
