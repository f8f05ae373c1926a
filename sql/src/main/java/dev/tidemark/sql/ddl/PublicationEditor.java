package dev.tidemark.sql.ddl;

import dev.tidemark.core.Limits;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.sql.binder.RelationNames;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.Publication;
import dev.tidemark.sql.catalog.SystemTables;
import dev.tidemark.sql.syntax.Definition;
import dev.tidemark.sql.syntax.QualifiedName;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Changes publications. */
final class PublicationEditor {
    private final CatalogEditor editor;
    private final Catalog catalog;

    PublicationEditor(CatalogEditor editor, Catalog catalog) {
        this.editor = editor;
        this.catalog = catalog;
    }

    void applyStatement(Definition.PublicationChange statement) {
        switch (statement) {
            case Definition.CreatePublication create -> createPublication(create);
            case Definition.AlterPublication alter -> alterPublication(alter);
            case Definition.DropPublications drop ->
                drop.names().forEach(name -> dropPublication(name, drop.ifExists()));
        }
    }

    private void createPublication(Definition.CreatePublication create) {
        if (editor.getPublications().byName().containsKey(create.name())) {
            throw new SqlException(SqlState.DUPLICATE_OBJECT, "publication \"" + create.name() + "\" already exists");
        }
        if (editor.getPublications().byName().size() >= Limits.MAX_PUBLICATION_COUNT) {
            throw new SqlException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "the catalog can have at most " + Limits.MAX_PUBLICATION_COUNT + " publications");
        }
        editor.putTable(SystemTables.STATEMENT_CHANGES);
        putPublication(new Publication(
                editor.allocateId(),
                create.name(),
                create.hasAllTables(),
                resolveTables(create.tables()),
                create.operations()));
    }

    private void alterPublication(Definition.AlterPublication alter) {
        Publication publication = getPublication(editor, alter.name());
        if (alter.tableChange() != null) {
            publication = publication.withTableIds(
                    changeTables(publication, alter.tableChange(), resolveTables(alter.tables())));
        }
        putPublication(alter.operations() == null ? publication : publication.withOperations(alter.operations()));
    }

    private Set<Integer> changeTables(
            Publication publication, Definition.TableListChange change, Set<Integer> namedIds) {
        if (publication.hasAllTables()) {
            throw new SqlException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "publication \"" + publication.name() + "\" is defined as FOR ALL TABLES");
        }
        Set<Integer> tableIds =
                new HashSet<>(change == Definition.TableListChange.SET ? Set.of() : publication.tableIds());
        tableIds.retainAll(catalog.tables().keySet());
        for (int tableId : namedIds) {
            String subject = "relation \"" + catalog.getTable(tableId).name() + "\" is ";
            if (change == Definition.TableListChange.DROP) {
                if (!tableIds.remove(tableId)) {
                    throw new SqlException(SqlState.UNDEFINED_OBJECT, subject + "not part of the publication");
                }
            } else if (!tableIds.add(tableId)) {
                throw new SqlException(
                        SqlState.DUPLICATE_OBJECT,
                        subject + "already member of publication \"" + publication.name() + "\"");
            }
        }
        return tableIds;
    }

    private void dropPublication(String name, boolean ifExists) {
        if (!editor.getPublications().byName().containsKey(name)) {
            editor.reportConflict(ifExists, SqlState.UNDEFINED_OBJECT, describeMissingPublication(name));
        }
        editor.setPublications(editor.getPublications().withPublication(name, null));
    }

    private Set<Integer> resolveTables(List<QualifiedName> names) {
        return names.stream().map(this::resolveTable).collect(Collectors.toUnmodifiableSet());
    }

    private int resolveTable(QualifiedName name) {
        if (RelationNames.findView(catalog, name) != null) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "cannot add relation \"" + name + "\" to publication, because it is a view");
        }
        return RelationNames.getTable(catalog, name).id();
    }

    private void putPublication(Publication publication) {
        editor.setPublications(editor.getPublications().withPublication(publication.name(), publication));
    }

    static Publication getPublication(CatalogEditor editor, String name) {
        Publication publication = editor.getPublications().byName().get(name);
        if (publication == null) {
            throw new SqlException(SqlState.UNDEFINED_OBJECT, describeMissingPublication(name));
        }
        return publication;
    }

    private static String describeMissingPublication(String name) {
        return "publication \"" + name + "\" does not exist";
    }
}
