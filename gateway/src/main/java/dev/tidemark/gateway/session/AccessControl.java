package dev.tidemark.gateway.session;

import dev.tidemark.core.Row;
import dev.tidemark.core.SqlError;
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
import dev.tidemark.gateway.statement.SystemRelationReader;
import dev.tidemark.gateway.wire.ConnectionClosedException;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.Privilege;
import dev.tidemark.sql.catalog.Privileges;
import dev.tidemark.sql.catalog.UserDefinition;
import dev.tidemark.sql.catalog.UserDefinition.Role;
import dev.tidemark.sql.function.ObjectIds;
import dev.tidemark.sql.statement.Action;
import dev.tidemark.sql.syntax.DataStatement;
import dev.tidemark.sql.syntax.Definition;
import dev.tidemark.sql.syntax.StatementKind;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Checks statements against the privileges of the session's current user: when they start, and again with each catalog that they run with.
 * A write commits only under the catalog that it was last planned with, so none commits after its user has lost a privilege.
 * A read is checked under a leased catalog, and a revocation is acknowledged only after the leases from before it have ended.
 * The transaction's own DDL counts from its next statement on.
 * For the session's thread only.
 */
final class AccessControl {
    private final GatewayServices services;
    private final SessionActivity activity;
    private final SessionSettings settings;
    private final SessionCatalog sessionCatalog;

    /** Whether the open transaction or pipeline has a statement that may take privileges away. */
    private boolean hasRevocation;

    /** These are from the latest catalog that the session has seen. */
    private long catalogVersion;

    private @Nullable UserDefinition user;
    private Map<String, UserDefinition> users = Map.of();
    private Privileges privileges = Privileges.NONE;
    private @Nullable Identity identity;

    /** The last catalog under which {@link #mayUseRequestIds} has held. */
    private long writerCatalogVersion = Long.MIN_VALUE;

    /** The user {@code name} with all that it inherits. */
    private record Identity(String name, Role role, Set<String> roleNames) {
        boolean hasRole(Role required) {
            return role.compareTo(required) >= 0;
        }

        /** UPDATE of a sequence includes its USAGE. */
        boolean hasPrivilege(Catalog catalog, int relationId, Privilege privilege) {
            return hasRole(privilege.getImplyingRole())
                    || catalog.getPrivileges().isGranted(roleNames, relationId, privilege)
                    || (privilege == Privilege.USAGE && hasPrivilege(catalog, relationId, Privilege.UPDATE));
        }
    }

    AccessControl(
            GatewayServices services,
            SessionActivity activity,
            SessionSettings settings,
            SessionCatalog sessionCatalog) {
        this.sessionCatalog = sessionCatalog;
        this.services = services;
        this.activity = activity;
        this.settings = settings;
        this.catalogVersion = activity.getLogin().catalogVersion() - 1;
        checkUserExists();
    }

    /** Ends the session if its user was dropped. */
    void checkUserExists() {
        observeCatalog(services.coordinator().getCatalog());
    }

    private void observeCatalog(Catalog catalog) {
        if (catalog.version() > catalogVersion) {
            Login login = activity.getLogin();
            UserDefinition current = services.users().findUser(catalog, login);
            if (current == null) {
                throw new ConnectionClosedException(login.createDroppedError());
            }
            user = current;
            users = catalog.users();
            privileges = catalog.getPrivileges();
            identity = null;
            catalogVersion = catalog.version();
        }
    }

    private Catalog refreshCatalog() {
        return services.coordinator().refreshCatalog(activity.getCancellation());
    }

    /** Returns the user that has logged in. */
    UserDefinition getUser() {
        checkUserExists();
        return Objects.requireNonNull(user);
    }

    UserDefinition refreshUser() {
        observeCatalog(refreshCatalog());
        return getUser();
    }

    String getCurrentUserName() {
        return settings.getValues().currentUserName();
    }

    /**
     * Returns {@code name} as of {@code catalog} or, if that is shared, of a later one that the session has seen. It has nothing if the
     * session may no longer assume it.
     */
    private Identity resolveIdentity(String name, Catalog catalog) {
        if (catalog.isPrivate()) {
            return createIdentity(name, catalog.users(), catalog.getPrivileges());
        }
        observeCatalog(catalog);
        if (identity == null || !identity.name().equals(name)) {
            identity = createIdentity(name, users, privileges);
        }
        return identity;
    }

    private Identity createIdentity(String name, Map<String, UserDefinition> knownUsers, Privileges granted) {
        return findAssumableUser(name, knownUsers, granted) instanceof UserDefinition assumed
                ? new Identity(name, granted.resolveRole(assumed, knownUsers), granted.collectRoleNames(name))
                : new Identity(name, Role.RESTRICTED, Set.of());
    }

    /** A transaction that has dropped the session's own user goes on as that user. */
    private @Nullable UserDefinition findAssumableUser(
            String name, Map<String, UserDefinition> knownUsers, Privileges granted) {
        UserDefinition own = knownUsers.getOrDefault(activity.getLogin().userName(), Objects.requireNonNull(user));
        if (name.equals(own.name())) {
            return own;
        }
        return own.role() == Role.ADMINISTRATOR
                        || granted.collectRoleNames(own.name()).contains(name)
                ? knownUsers.get(name)
                : null;
    }

    /** Returns the catalog whose privileges hold for a statement under {@code shared}, after the DDL that {@code edits} applies. */
    private Catalog applyEdits(UnaryOperator<Catalog> edits, Catalog shared) {
        observeCatalog(shared);
        return edits.apply(shared);
    }

    /** SET ROLE. */
    void checkMayAssumeRole(String name) {
        Catalog catalog = applyEdits(sessionCatalog.getEditResolver(), refreshCatalog());
        if (findAssumableUser(name, catalog.users(), catalog.getPrivileges()) == null) {
            throw catalog.users().containsKey(name)
                    ? new SqlException(
                            SqlState.INSUFFICIENT_PRIVILEGE, "permission denied to set role \"" + name + "\"")
                    : new SqlException(SqlState.INVALID_PARAMETER_VALUE, "role \"" + name + "\" does not exist");
        }
    }

    /** {@code planner} returns the statement as planned with a shared catalog. */
    void checkStatement(
            CompiledStatement statement, Function<Catalog, CompiledStatement> planner, boolean readOnlyTransaction) {
        String name = getCurrentUserName();
        UnaryOperator<Catalog> edits = getEdits(statement);
        Catalog shared = readsRelation(statement)
                ? services.coordinator().getLeasedCatalog(activity.getCancellation())
                : services.coordinator().getCatalog();
        if (findDenial(name, statement, applyEdits(edits, shared)) != null) {
            // The privilege may just have been granted through another gateway, or the plan may name a relation that
            // has been replaced.
            Catalog latest = refreshCatalog();
            createCheck(statement).accept(planner.apply(latest), latest);
        }
        hasRevocation |= mayRevoke(statement);
        if (readOnlyTransaction && isWrite(statement)) {
            throw createReadOnlyRefusal(getCommandName(statement));
        }
        if (readOnlyTransaction
                && !statement.executables().isEmpty()
                && !statement.planned().locks().isEmpty()) {
            throw createReadOnlyRefusal("SELECT FOR UPDATE");
        }
    }

    /**
     * Returns what throws unless the current user may run a plan of {@code statement} at this point of its transaction. It takes that plan,
     * and the shared catalog with which it was planned.
     */
    BiConsumer<CompiledStatement, Catalog> createCheck(CompiledStatement statement) {
        String name = getCurrentUserName();
        UnaryOperator<Catalog> edits = getEdits(statement);
        return (planned, shared) -> {
            if (findDenial(name, planned, applyEdits(edits, shared)) instanceof SqlException denial) {
                throw denial;
            }
        };
    }

    /** ROLLBACK must not fail by a conflict, and a subscription or a read of the past is planned without its transaction's DDL. */
    private UnaryOperator<Catalog> getEdits(CompiledStatement statement) {
        return statement.getKind() == StatementKind.SESSION
                        || statement.getKind() == StatementKind.SUBSCRIBE
                        || StatementPreparer.readsPast(statement.parsed())
                ? UnaryOperator.identity()
                : sessionCatalog.getEditResolver();
    }

    /** Precedes a Flush, which may deliver the acknowledgment of a revocation that has committed. */
    void prepareFlush(boolean hasCommitted) {
        if (hasRevocation && hasCommitted) {
            services.coordinator().awaitCatalogLeases();
        }
    }

    /** Precedes ReadyForQuery, so that a revocation which has committed then holds on every gateway. */
    void endPipeline(boolean isInBlock, boolean hasCommitted) {
        prepareFlush(hasCommitted || !isInBlock);
        hasRevocation &= isInBlock;
    }

    /** Returns whether the client may learn something about stored rows before a commit has checked its privileges. */
    private static boolean readsRelation(CompiledStatement statement) {
        return statement.getKind() != StatementKind.BLIND_WRITE
                && !statement.planned().privileges().isEmpty();
    }

    private static boolean mayRevoke(CompiledStatement statement) {
        return statement.getKind() == StatementKind.DDL
                && switch (statement.parsed().node()) {
                    case Definition.GrantPrivileges grant -> !grant.isGranted();
                    case Definition.GrantRoles grant -> !grant.isGranted();
                    case Definition.AlterUser alter ->
                        alter.options().role() != null && alter.options().role() != Role.ADMINISTRATOR;
                    case Definition.DropUser _ -> true;
                    default -> false;
                };
    }

    /** Returns {@code error} without the values that the user {@code name} may not read under {@code catalog}. */
    SqlError hideUnreadableKey(SqlError error, String name, Catalog catalog) {
        return ViolatedKeys.hideUnreadableKey(
                error,
                catalog,
                tableId -> resolveIdentity(name, catalog).hasPrivilege(catalog, tableId, Privilege.SELECT));
    }

    private @Nullable SqlException findDenial(String name, CompiledStatement statement, Catalog catalog) {
        Identity current = resolveIdentity(name, catalog);
        Role requiredRole = getRequiredRole(statement);
        if (!current.hasRole(requiredRole)) {
            return new SqlException(
                    SqlState.INSUFFICIENT_PRIVILEGE,
                    "permission denied: %s needs %s, and user \"%s\" is not one"
                            .formatted(
                                    getCommandName(statement),
                                    requiredRole == Role.ADMINISTRATOR ? "an administrator" : "a read-write user",
                                    name));
        }
        if (current.hasRole(Role.READ_WRITE)) {
            return null;
        }
        for (Map.Entry<Integer, Set<Privilege>> required :
                statement.planned().privileges().entrySet()) {
            for (Privilege privilege : required.getValue()) {
                if (!current.hasPrivilege(catalog, required.getKey(), privilege)) {
                    return createDenial(name, privilege, required.getKey(), catalog);
                }
            }
        }
        return null;
    }

    private Catalog getEditedCatalog() {
        return applyEdits(
                sessionCatalog.getEditResolver(), services.coordinator().getLeasedCatalog(activity.getCancellation()));
    }

    /** {@code currval} and {@code lastval}. */
    boolean mayReadSequence(int sequenceId) {
        Catalog catalog = getEditedCatalog();
        Identity current = resolveIdentity(getCurrentUserName(), catalog);
        return current.hasPrivilege(catalog, sequenceId, Privilege.USAGE)
                || current.hasPrivilege(catalog, sequenceId, Privilege.SELECT);
    }

    /** {@code nextval} in a query. */
    void checkSequenceUsage(int sequenceId) {
        Catalog catalog = getEditedCatalog();
        if (!resolveIdentity(getCurrentUserName(), catalog).hasPrivilege(catalog, sequenceId, Privilege.USAGE)) {
            throw createDenial(getCurrentUserName(), Privilege.USAGE, sequenceId, catalog);
        }
        if (settings.getValues().readOnly()) {
            throw createReadOnlyRefusal("nextval()");
        }
    }

    /**
     * Returns {@code subscription}, the rows of {@code statement}, without those that were written after DROP USER or REVOKE. The gateway's
     * catalog is at least as recent as each batch.
     */
    UpdateCursor guardSubscription(UpdateCursor subscription, CompiledStatement statement, boolean usesSlot) {
        BiConsumer<CompiledStatement, Catalog> check = createCheck(statement);
        return Cursors.create(
                () -> {
                    List<Update> batch = subscription.next();
                    check.accept(statement, services.coordinator().getCatalog());
                    if (usesSlot) {
                        SlotClient.checkPrivilege(getUser());
                    }
                    return batch;
                },
                subscription::close);
    }

    /** Returns a reader that ends the session instead of returning rows from a catalog without its user. */
    SystemRelationReader createRelationReader() {
        return new SystemRelationReader() {
            @Override
            public List<Row> apply(String name, Row arguments) {
                return readSystemRelation(name, arguments);
            }

            @Override
            public @Nullable Function<Catalog, List<Row>> findCatalogTable(String name) {
                return services.systemRelations().findCatalogTable(name) instanceof Function<Catalog, List<Row>> reader
                        ? catalog -> {
                            checkUserExists();
                            return reader.apply(catalog);
                        }
                        : null;
            }

            @Override
            public UnaryOperator<Catalog> getEditResolver() {
                return sessionCatalog.getEditResolver();
            }
        };
    }

    /** A reader may refresh the gateway's catalog. */
    private List<Row> readSystemRelation(String name, Row arguments) {
        List<Row> rows = services.systemRelations()
                .readRelation(
                        name,
                        new SystemRelations.Request(
                                arguments,
                                activity,
                                this::refreshRole,
                                this::mayReadAllTables,
                                settings,
                                sessionCatalog::resolveCatalog));
        checkUserExists();
        return rows;
    }

    boolean isAdministrator() {
        return refreshRole() == Role.ADMINISTRATOR;
    }

    private boolean mayReadAllTables() {
        return resolveIdentity(getCurrentUserName(), refreshCatalog()).hasRole(Role.READ_ONLY);
    }

    /** Returns the role after all acknowledged DDL, for an action that no commit validates. Whoever may write anything may look up outcomes. */
    private Role refreshRole() {
        Catalog catalog = refreshCatalog();
        Identity current = resolveIdentity(getCurrentUserName(), catalog);
        return !current.hasRole(Role.READ_WRITE) && mayWriteAnyTable(current, catalog)
                ? Role.READ_WRITE
                : current.role();
    }

    /** Returns whether the session may commit under a request id, or learn its outcome. Either can keep another client's request from running. */
    boolean mayUseRequestIds() {
        return mayUseRequestIds(services.coordinator().getCatalog()) || mayUseRequestIds(refreshCatalog());
    }

    /** The login counts too, because a transaction may write and then assume a role that cannot. */
    private boolean mayUseRequestIds(Catalog catalog) {
        if (writerCatalogVersion != catalog.version()
                && (mayWriteAnyTable(resolveIdentity(getCurrentUserName(), catalog), catalog)
                        || mayWriteAnyTable(resolveIdentity(activity.getUserName(), catalog), catalog))) {
            writerCatalogVersion = catalog.version();
        }
        return writerCatalogVersion == catalog.version();
    }

    private static boolean mayWriteAnyTable(Identity identity, Catalog catalog) {
        return identity.hasRole(Role.READ_WRITE)
                || catalog.getPrivileges()
                        .grantsAnyWrite(identity.roleNames(), catalog.tables().keySet());
    }

    private static SqlException createDenial(String userName, Privilege privilege, int relationId, Catalog catalog) {
        return new SqlException(
                SqlState.INSUFFICIENT_PRIVILEGE,
                "permission denied for relation %s: user \"%s\" lacks the privilege %s"
                        .formatted(
                                ObjectIds.listRelationNames(catalog)
                                        .getOrDefault((long) relationId, String.valueOf(relationId)),
                                userName,
                                privilege));
    }

    private static SqlException createReadOnlyRefusal(String commandName) {
        return new SqlException(
                SqlState.READ_ONLY_SQL_TRANSACTION, "cannot execute " + commandName + " in a read-only transaction");
    }

    static boolean isWrite(CompiledStatement statement) {
        return switch (statement.getKind()) {
            case QUERY -> SessionFunctionCalls.changesCatalog(statement);
            case SUBSCRIBE, SESSION -> false;
            case BLIND_WRITE, READ_DEPENDENT_WRITE ->
                !(statement.parsed().node() instanceof DataStatement.SetConstraints);
            case DDL -> true;
        };
    }

    /** Only a change of the catalog needs a role. */
    private static Role getRequiredRole(CompiledStatement statement) {
        if (statement.getAction() instanceof Action.Ddl ddl) {
            return ddl.plan().administrative() ? Role.ADMINISTRATOR : Role.READ_WRITE;
        }
        return SessionFunctionCalls.changesCatalog(statement) ? Role.READ_WRITE : Role.RESTRICTED;
    }

    private static String getCommandName(CompiledStatement statement) {
        return statement.parsed().commandTag().replace(" 0", "");
    }
}
