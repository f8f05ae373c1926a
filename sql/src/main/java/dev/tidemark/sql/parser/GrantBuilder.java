package dev.tidemark.sql.parser;

import com.google.common.base.Enums;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.sql.catalog.Privilege;
import dev.tidemark.sql.syntax.Definition;
import dev.tidemark.sql.syntax.QualifiedName;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;

/** Builds GRANT and REVOKE. */
final class GrantBuilder {
    private GrantBuilder() {}

    static Definition buildRoleGrant(SqlParser.GrantRolesContext context) {
        if (context.privilegeList().ALL() != null) {
            throw Tokens.createSyntaxError(
                    "syntax error", context.privilegeList().getStart());
        }
        return new Definition.GrantRoles(
                context.GRANT() != null, listNames(context.privilegeList()), Tokens.getNames(context.identifier()));
    }

    static Definition buildPrivilegeGrant(SqlParser.GrantPrivilegesContext context) {
        boolean isGranted = context.GRANT() != null;
        List<String> names = listNames(context.privilegeList());
        List<String> granteeNames = Tokens.getNames(context.identifier());
        SqlParser.GrantTargetContext target = context.grantTarget();
        if (Tokens.findName(target.identifier()) instanceof String container) {
            boolean isDatabase = target.DATABASE() != null;
            if (!container.equals(isDatabase ? "tidemark" : QualifiedName.PUBLIC_SCHEMA)) {
                throw new SqlException(
                        isDatabase ? SqlState.INVALID_CATALOG_NAME : SqlState.INVALID_SCHEMA_NAME,
                        (isDatabase ? "database" : "schema") + " \"" + container + "\" does not exist");
            }
            if (target.ALL() == null) {
                if (!isGranted || !names.equals(List.of(isDatabase ? "connect" : "usage"))) {
                    throw SqlException.createUnsupported("this privilege on a schema or database");
                }
                // Every user has it.
                return new Definition.GrantPrivileges(true, Set.of(), false, List.of(), granteeNames);
            }
        }
        return new Definition.GrantPrivileges(
                isGranted,
                names.isEmpty()
                        ? null
                        : names.stream().map(GrantBuilder::parsePrivilege).collect(Collectors.toSet()),
                target.SEQUENCE() != null || target.SEQUENCES() != null,
                target.ALL() != null
                        ? null
                        : target.qualifiedName().stream()
                                .map(Tokens::getQualifiedName)
                                .toList(),
                granteeNames);
    }

    private static List<String> listNames(SqlParser.PrivilegeListContext context) {
        return context.privilege().stream().map(Tokens::getName).toList();
    }

    private static Privilege parsePrivilege(String name) {
        if (Enums.getIfPresent(Privilege.class, name.toUpperCase(Locale.ROOT)).orNull()
                instanceof Privilege privilege) {
            return privilege;
        }
        throw Set.of("trigger", "maintain").contains(name)
                ? SqlException.createUnsupported("the privilege " + name)
                : new SqlException(SqlState.SYNTAX_ERROR, "unrecognized privilege type \"" + name + "\"");
    }
}
