package dev.tidemark.sql.ddl;

import dev.tidemark.core.ClusterVersion;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.sql.catalog.Privileges;
import dev.tidemark.sql.catalog.UserDefinition;
import dev.tidemark.sql.syntax.Definition;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.UnaryOperator;

/** Changes users and the defaults of settings. */
final class UserEditor {
    private final CatalogEditor catalog;
    private final Map<String, UserDefinition> users;

    UserEditor(CatalogEditor catalog) {
        this.catalog = catalog;
        this.users = catalog.getUsers();
    }

    void applyStatement(Definition.Administration statement, UnaryOperator<String> passwordEncoder) {
        boolean hadAdministrator = hasAdministrator();
        switch (statement) {
            case Definition.CreateUser create -> {
                if (users.containsKey(create.name())) {
                    throw new SqlException(SqlState.DUPLICATE_OBJECT, "role \"" + create.name() + "\" already exists");
                }
                if (create.name().equals(Privileges.PUBLIC) || create.name().equals("none")) {
                    throw new SqlException(SqlState.RESERVED_NAME, "role name \"" + create.name() + "\" is reserved");
                }
                applyOptions(
                        new UserDefinition(
                                create.name(),
                                hasVersion6() ? UserDefinition.Role.RESTRICTED : UserDefinition.Role.READ_ONLY,
                                null,
                                Map.of(),
                                ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE),
                                true,
                                false),
                        create.options(),
                        passwordEncoder);
            }
            case Definition.AlterUser alter -> applyOptions(getUser(alter.name()), alter.options(), passwordEncoder);
            case Definition.DropUser drop -> {
                if (users.remove(drop.name()) != null) {
                    catalog.setPrivileges(catalog.getPrivileges().withoutUser(drop.name()));
                } else {
                    catalog.reportConflict(
                            drop.ifExists(), SqlState.UNDEFINED_OBJECT, describeMissingUser(drop.name()));
                }
            }
            case Definition.SetSettingDefault set -> setDefault(set);
            case Definition.GrantRoles grant ->
                grant.roleNames()
                        .forEach(roleName -> grant.memberNames()
                                .forEach(memberName -> setMembership(memberName, roleName, grant.isGranted())));
        }
        if (hadAdministrator && !hasAdministrator()) {
            throw new SqlException(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "cannot remove the last administrator");
        }
    }

    private void applyOptions(
            UserDefinition user, Definition.UserOptions options, UnaryOperator<String> passwordEncoder) {
        UserDefinition changed = user.withRole(Objects.requireNonNullElse(options.role(), user.role()));
        if (options.replication() != null) {
            changed = changed.withReplication(options.replication());
        }
        if (options.setsPassword()) {
            String password = options.password();
            changed = changed.withPassword(
                    password == null || password.isEmpty() ? null : passwordEncoder.apply(password));
        }
        if (options.mayLogIn() != null) {
            catalog.setPrivileges(catalog.getPrivileges().withLogin(user.name(), options.mayLogIn()));
        }
        if (changed.role() == UserDefinition.Role.ADMINISTRATOR && !mayLogIn(changed) && !hasVersion6()) {
            // A gateway of release 0.5.0 would let the last administrator that can log in be dropped.
            throw SqlException.createUnsupported("an administrator with NOLOGIN before the cluster version is raised");
        }
        users.put(user.name(), changed);
    }

    private void setMembership(String memberName, String roleName, boolean isMember) {
        Privileges privileges = catalog.getPrivileges()
                .withMembership(getUser(memberName).name(), getUser(roleName).name(), isMember);
        if (isMember && catalog.getPrivileges().collectRoleNames(roleName).contains(memberName)) {
            throw new SqlException(
                    SqlState.INVALID_GRANT_OPERATION,
                    "role \"" + roleName + "\" is a member of role \"" + memberName + "\"");
        }
        catalog.setPrivileges(privileges);
    }

    private void setDefault(Definition.SetSettingDefault set) {
        if (set.userName() == null) {
            catalog.getSettings().compute(set.name(), (_, _) -> set.value());
            return;
        }
        if (set.name().equals("max_slot_wal_keep_size")) {
            throw new SqlException(
                    SqlState.CANT_CHANGE_RUNTIME_PARAM,
                    "parameter \"" + set.name() + "\" can be changed only with ALTER SYSTEM");
        }
        UserDefinition user = getUser(set.userName());
        Map<String, String> settings = new TreeMap<>(user.settings());
        settings.compute(set.name(), (_, _) -> set.value());
        users.put(user.name(), user.withSettings(settings));
    }

    private UserDefinition getUser(String name) {
        UserDefinition user = users.get(name);
        if (user == null) {
            throw new SqlException(SqlState.UNDEFINED_OBJECT, describeMissingUser(name));
        }
        return user;
    }

    private boolean hasAdministrator() {
        return users.values().stream()
                .anyMatch(user -> user.role() == UserDefinition.Role.ADMINISTRATOR && mayLogIn(user));
    }

    private boolean mayLogIn(UserDefinition user) {
        return !catalog.getPrivileges().noLoginNames().contains(user.name());
    }

    private boolean hasVersion6() {
        return catalog.buildCatalog().hasReached(ClusterVersion.V0_6);
    }

    static String describeMissingUser(String name) {
        return "role \"" + name + "\" does not exist";
    }
}
