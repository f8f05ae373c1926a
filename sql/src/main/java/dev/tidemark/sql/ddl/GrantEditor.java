package dev.tidemark.sql.ddl;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.Privilege;
import dev.tidemark.sql.catalog.Privileges;
import dev.tidemark.sql.catalog.Sequences;
import dev.tidemark.sql.catalog.TableKind;
import dev.tidemark.sql.catalog.UserDefinition;
import dev.tidemark.sql.syntax.Definition;
import dev.tidemark.sql.syntax.QualifiedName;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/** Grants and revokes privileges on relations. */
final class GrantEditor {
    /** The only user while the catalog has none. */
    private static final String INITIAL_USER_NAME = "tidemark";

    private GrantEditor() {}

    static void applyGrant(CatalogEditor editor, Definition.GrantPrivileges grant) {
        Catalog catalog = editor.buildCatalog();
        Set<Integer> sequenceIds = Sequences.listSequences(catalog).keySet();
        Collection<Integer> ids = grant.names() instanceof List<QualifiedName> names
                ? names.stream()
                        .map(name -> resolveRelation(editor, name, grant.isOnSequences()))
                        .toList()
                : grant.isOnSequences() ? sequenceIds : listTablesAndViews(catalog);
        for (String name : grant.granteeNames()) {
            UserDefinition user = catalog.users().get(name);
            if (user == null
                    && !name.equals(Privileges.PUBLIC)
                    && !(catalog.users().isEmpty() && name.equals(INITIAL_USER_NAME))) {
                throw new SqlException(SqlState.UNDEFINED_OBJECT, UserEditor.describeMissingUser(name));
            }
            for (boolean isSequence : List.of(false, true)) {
                List<Integer> selectedIds = ids.stream()
                        .filter(id -> sequenceIds.contains(id) == isSequence)
                        .toList();
                Set<Privilege> valid = isSequence ? Privilege.OF_SEQUENCES : Privilege.OF_TABLES;
                Set<Privilege> privileges = Objects.requireNonNullElse(grant.privileges(), valid);
                if (!selectedIds.isEmpty() && !valid.containsAll(privileges)) {
                    throw new SqlException(
                            SqlState.INVALID_GRANT_OPERATION,
                            "invalid privilege types " + Sets.difference(privileges, valid) + " for a "
                                    + (isSequence ? "sequence" : "table"));
                }
                editor.setPrivileges(
                        editor.getPrivileges().withGrants(selectedIds, name, privileges, grant.isGranted()));
            }
            if (user != null && !ids.isEmpty()) {
                checkRole(editor, user, grant);
            }
        }
    }

    /** A REVOKE that the role of {@code user} overrides must not pass for a protection. */
    private static void checkRole(CatalogEditor editor, UserDefinition user, Definition.GrantPrivileges grant) {
        if (user.role() == UserDefinition.Role.RESTRICTED) {
            return;
        }
        String message = "user \"%s\" is %s, which applies to every relation, until ALTER USER makes it RESTRICTED"
                .formatted(user.name(), user.role().name().replace('_', ' '));
        if (!grant.isGranted()
                && Objects.requireNonNullElse(grant.privileges(), Privilege.OF_TABLES).stream()
                        .anyMatch(privilege -> user.role().compareTo(privilege.getImplyingRole()) >= 0)) {
            throw new SqlException(SqlState.INVALID_GRANT_OPERATION, message);
        }
        editor.addNotice(SqlState.SUCCESSFUL_COMPLETION, message);
    }

    /** Returns {@code catalog} without the grants on dropped relations. */
    static Catalog removeStaleGrants(Catalog catalog) {
        if (catalog.getPrivileges().grants().isEmpty()) {
            return catalog;
        }
        Set<Integer> ids = Sets.union(
                listTablesAndViews(catalog), Sequences.listSequences(catalog).keySet());
        return catalog.withPrivileges(catalog.getPrivileges().mapRelations(id -> ids.contains(id) ? id : null));
    }

    private static Set<Integer> listTablesAndViews(Catalog catalog) {
        return Sets.union(
                Maps.filterValues(catalog.tables(), table -> table.kind() == TableKind.BASE)
                        .keySet(),
                catalog.views().keySet());
    }

    private static int resolveRelation(CatalogEditor editor, QualifiedName name, boolean mustBeSequence) {
        CatalogEditor.NamedRelation relation = RelationChecks.getRelation(editor, name);
        if (relation.kind() == Definition.ObjectKind.INDEX
                || (mustBeSequence && relation.kind() != Definition.ObjectKind.SEQUENCE)) {
            throw new SqlException(
                    SqlState.WRONG_OBJECT_TYPE, "\"" + name + "\" is not a " + (mustBeSequence ? "sequence" : "table"));
        }
        return relation.ownerId();
    }
}
