package dev.tidemark.sql.pgcatalog;

import static dev.tidemark.sql.pgcatalog.CatalogTable.defineTable;
import static dev.tidemark.sql.pgcatalog.CatalogTable.listValues;

import dev.tidemark.core.Row;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.Privilege;
import dev.tidemark.sql.catalog.Privileges;
import dev.tidemark.sql.catalog.UserDefinition;
import dev.tidemark.sql.value.Texts;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The tables behind the views and functions that describe privileges. PostgreSQL has none of them. */
final class PrivilegeTables {
    private PrivilegeTables() {}

    static List<CatalogTable> createTables() {
        return List.of(
                defineTable("pg_grant", "relid oid, grantee name, privilege text", "", PrivilegeTables::listGrants),
                defineTable(
                        "pg_inherited_role",
                        "member name, rolname name, direct bool, reads_all bool, writes_all bool",
                        "",
                        PrivilegeTables::listInheritedRoles));
    }

    /** Returns {@code pg_class.relacl}. */
    static @Nullable Row formatAccessList(Catalog catalog, long relationOid) {
        return catalog.getPrivileges().grants().get((int) relationOid) instanceof Map<String, Set<Privilege>> byName
                ? CatalogTable.createRow(byName.entrySet().stream()
                        .map(entry ->
                                (entry.getKey().equals(Privileges.PUBLIC) ? "" : Texts.quoteIdentifier(entry.getKey()))
                                        + entry.getValue().stream()
                                                .sorted()
                                                .map(privilege -> String.valueOf(privilege.getCode()))
                                                .collect(Collectors.joining("", "=", "/tidemark"))))
                : null;
    }

    private static Stream<@Nullable Object[]> listGrants(Catalog catalog) {
        Stream.Builder<@Nullable Object[]> rows = Stream.builder();
        catalog.getPrivileges()
                .grants()
                .forEach((id, byName) -> byName.forEach((name, privileges) ->
                        privileges.forEach(privilege -> rows.add(listValues(id, name, privilege.name())))));
        return rows.build();
    }

    /** Each user inherits from itself. */
    private static Stream<@Nullable Object[]> listInheritedRoles(Catalog catalog) {
        Privileges privileges = catalog.getPrivileges();
        return catalog.users().values().stream().flatMap(user -> {
            UserDefinition.Role role = privileges.resolveRole(user, catalog.users());
            return privileges.collectRoleNames(user.name()).stream()
                    .map(name -> listValues(
                            user.name(),
                            name,
                            privileges
                                    .parentsByMember()
                                    .getOrDefault(user.name(), Set.of())
                                    .contains(name),
                            role != UserDefinition.Role.RESTRICTED,
                            role.compareTo(UserDefinition.Role.READ_WRITE) >= 0));
        });
    }
}
