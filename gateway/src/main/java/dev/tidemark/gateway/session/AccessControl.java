package dev.tidemark.gateway.session;

import dev.tidemark.core.Row;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.Update;
import dev.tidemark.dataflow.source.Cursors;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.gateway.auth.Login;
import dev.tidemark.gateway.feed.SlotClient;
import dev.tidemark.gateway.monitor.SessionActivity;
import dev.tidemark.gateway.monitor.SystemRelations;
import dev.tidemark.gateway.pipeline.SessionCatalog;
import dev.tidemark.gateway.plan.CompiledStatement;
import dev.tidemark.gateway.settings.SessionSettings;
import dev.tidemark.gateway.wire.ConnectionClosedException;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.UserDefinition;
import dev.tidemark.sql.catalog.UserDefinition.Role;
import dev.tidemark.sql.statement.Action;
import dev.tidemark.sql.syntax.DataStatement;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Checks statements against the role of the session's user: when they start, and again with each catalog that they run with.
 * A write commits only under the catalog that it was last planned with, so none commits after its user has lost the role.
 * For the session's thread only.
 */
final class AccessControl {
    private final GatewayServices services;
    private final SessionActivity activity;
    private @Nullable UserDefinition user;
    private long catalogVersion;

    AccessControl(GatewayServices services, SessionActivity activity) {
        this.services = services;
        this.activity = activity;
        this.catalogVersion = activity.getLogin().catalogVersion() - 1;
        getRole();
    }

    /** Ends the session if its user was dropped. */
    Role getRole() {
        return getRole(services.coordinator().getCatalog());
    }

    /** Returns the role after all acknowledged DDL, for an action that no commit validates. */
    Role refreshRole() {
        return getRole(services.coordinator().refreshCatalog(activity.getCancellation()));
    }

    /** Returns the role in {@code catalog}, or in a later one that the session has seen. */
    private Role getRole(Catalog catalog) {
        if (catalog.version() > catalogVersion) {
            Login login = activity.getLogin();
            UserDefinition current = services.users().findUser(catalog, login);
            if (current == null) {
                throw new ConnectionClosedException(login.createDroppedError());
            }
            user = current;
            catalogVersion = catalog.version();
        }
        return Objects.requireNonNull(user).role();
    }

    UserDefinition getUser() {
        getRole();
        return Objects.requireNonNull(user);
    }

    UserDefinition refreshUser() {
        refreshRole();
        return getUser();
    }

    void checkStatement(CompiledStatement statement, boolean readOnlyTransaction) {
        Role requiredRole = getRequiredRole(statement);
        if (getRole().compareTo(requiredRole) < 0) {
            // The role may just have been granted through another gateway.
            checkRole(statement, services.coordinator().refreshCatalog(activity.getCancellation()));
        }
        if (readOnlyTransaction && requiredRole != Role.READ_ONLY) {
            throw createReadOnlyRefusal(getCommandName(statement));
        }
    }

    /** A locking read can delay other transactions, so it needs what a write needs. */
    void checkLockingRead(boolean readOnlyTransaction) {
        checkWritingQuery("SELECT FOR UPDATE", readOnlyTransaction);
    }

    /** Throws unless the session may write, which the part {@code commandName} of a query needs. */
    void checkWritingQuery(String commandName, boolean readOnlyTransaction) {
        if (getRole() == Role.READ_ONLY && refreshRole() == Role.READ_ONLY) {
            throw createDenial(commandName, Role.READ_WRITE);
        }
        if (readOnlyTransaction) {
            throw createReadOnlyRefusal(commandName);
        }
    }

    /** Throws unless the user may lock rows under {@code catalog}. */
    void checkLockingRole(Catalog catalog) {
        if (getRole(catalog) == Role.READ_ONLY) {
            throw createDenial("SELECT FOR UPDATE", Role.READ_WRITE);
        }
    }

    /** Throws unless the user may run {@code statement} under {@code catalog}. */
    void checkRole(CompiledStatement statement, Catalog catalog) {
        Role requiredRole = getRequiredRole(statement);
        if (getRole(catalog).compareTo(requiredRole) < 0) {
            throw createDenial(getCommandName(statement), requiredRole);
        }
    }

    /**
     * Returns {@code subscription} without the rows that were written after DROP USER. The gateway's catalog is at least as
     * recent as each batch.
     */
    UpdateCursor guardSubscription(UpdateCursor subscription, boolean usesSlot) {
        return Cursors.create(
                () -> {
                    List<Update> batch = subscription.next();
                    UserDefinition current = getUser();
                    if (usesSlot) {
                        SlotClient.checkPrivilege(current);
                    }
                    return batch;
                },
                subscription::close);
    }

    /** Ends the session instead if the rows come from a catalog without its user. A reader may refresh the gateway's catalog. */
    List<Row> readSystemRelation(String name, Row arguments, SessionSettings settings, SessionCatalog catalog) {
        List<Row> rows = services.systemRelations()
                .readRelation(
                        name,
                        new SystemRelations.Request(
                                arguments, activity, this::refreshRole, settings, catalog::resolveCatalog));
        getRole();
        return rows;
    }

    private SqlException createDenial(String commandName, Role requiredRole) {
        return new SqlException(
                SqlState.INSUFFICIENT_PRIVILEGE,
                "permission denied: %s needs %s, and user \"%s\" is not one"
                        .formatted(
                                commandName,
                                requiredRole == Role.ADMINISTRATOR ? "an administrator" : "a read-write user",
                                activity.getUserName()));
    }

    private static SqlException createReadOnlyRefusal(String commandName) {
        return new SqlException(
                SqlState.READ_ONLY_SQL_TRANSACTION, "cannot execute " + commandName + " in a read-only transaction");
    }

    static boolean isWrite(CompiledStatement statement) {
        return getRequiredRole(statement) != Role.READ_ONLY;
    }

    private static Role getRequiredRole(CompiledStatement statement) {
        return switch (statement.getKind()) {
            case QUERY -> SessionFunctionCalls.changesCatalog(statement) ? Role.READ_WRITE : Role.READ_ONLY;
            case SUBSCRIBE, SESSION -> Role.READ_ONLY;
            case BLIND_WRITE, READ_DEPENDENT_WRITE ->
                statement.parsed().node() instanceof DataStatement.SetConstraints ? Role.READ_ONLY : Role.READ_WRITE;
            case DDL ->
                statement.getAction() instanceof Action.Ddl ddl && ddl.plan().administrative()
                        ? Role.ADMINISTRATOR
                        : Role.READ_WRITE;
        };
    }

    private static String getCommandName(CompiledStatement statement) {
        return statement.parsed().commandTag().replace(" 0", "");
    }
}
