package dev.tidemark.gateway.session;

import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.gateway.plan.CompiledStatement;
import dev.tidemark.gateway.wire.ConnectionClosedException;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.UserDefinition;
import dev.tidemark.sql.statement.Action;

/** Checks statements against the role that the session's user has in the gateway's current catalog. */
final class AccessControl {
    private final GatewayServices services;
    private final String userName;
    private UserDefinition.Role role = UserDefinition.Role.READ_ONLY;
    private long catalogVersion = -1;

    AccessControl(GatewayServices services, String userName) {
        this.services = services;
        this.userName = userName;
    }

    /** Ends the session if its user was dropped. */
    UserDefinition.Role getRole() {
        Catalog catalog = services.coordinator().getCatalog();
        if (catalog.version() != catalogVersion) {
            UserDefinition user = services.users().findUser(catalog, userName);
            if (user == null) {
                throw new ConnectionClosedException(
                        SqlState.INVALID_AUTHORIZATION_SPECIFICATION, "user \"" + userName + "\" was dropped");
            }
            role = user.role();
            catalogVersion = catalog.version();
        }
        return role;
    }

    void checkStatement(CompiledStatement statement, boolean readOnlyTransaction) {
        UserDefinition.Role currentRole = getRole();
        boolean writes = switch (statement.getKind()) {
            case BLIND_WRITE, READ_DEPENDENT_WRITE, DDL -> true;
            case QUERY, SUBSCRIBE, SESSION -> false;
        };
        if (!writes) {
            return;
        }
        boolean administrative = statement.getAction() instanceof Action.Ddl ddl && ddl.administrative();
        if (currentRole == UserDefinition.Role.READ_ONLY
                || (administrative && currentRole != UserDefinition.Role.ADMINISTRATOR)) {
            throw new SqlException(
                    SqlState.INSUFFICIENT_PRIVILEGE,
                    "permission denied: %s needs %s, and user \"%s\" is not one"
                            .formatted(
                                    getCommandName(statement),
                                    administrative ? "an administrator" : "a read-write user",
                                    userName));
        }
        if (readOnlyTransaction) {
            throw new SqlException(
                    SqlState.READ_ONLY_SQL_TRANSACTION,
                    "cannot execute " + getCommandName(statement) + " in a read-only transaction");
        }
    }

    private static String getCommandName(CompiledStatement statement) {
        return statement.parsed().commandTag().replace(" 0", "");
    }
}
