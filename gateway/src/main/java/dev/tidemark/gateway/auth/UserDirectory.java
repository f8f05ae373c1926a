package dev.tidemark.gateway.auth;

import com.google.common.collect.Maps;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlState;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.UserDefinition;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds users. A new cluster's catalog has none, so the node's configuration names the first administrator, and supplies
 * that user's password until a statement sets or removes it.
 *
 * @param initialUser the only user until an administrative statement stores users in the catalog
 * @param passwordRequired whether a user without a password is refused
 * @param clusterSecret keeps those who know the initial password from computing decoys
 */
public record UserDirectory(UserDefinition initialUser, boolean passwordRequired, Supplier<String> clusterSecret) {
    public @Nullable UserDefinition findUser(Catalog catalog, String name) {
        UserDefinition user = includeInitialUser(catalog.users()).get(name);
        return user == null ? null : resolvePassword(user);
    }

    /** Returns the user of {@code login}, or null if it was dropped, even if another user now has its name. */
    public @Nullable UserDefinition findUser(Catalog catalog, Login login) {
        UserDefinition user = findUser(catalog, login.userName());
        return user != null && user.id() == login.userId() ? user : null;
    }

    /** Returns {@code catalog} with the initial user in it, so that a statement can alter that user or add others. */
    public Catalog includeInitialUser(Catalog catalog) {
        return catalog.withUsersAndSettings(includeInitialUser(catalog.users()), catalog.settings());
    }

    /** Returns the users that the {@code stored} users of a catalog stand for, with no doubt about the initial password. */
    public Map<String, UserDefinition> includeInitialUser(Map<String, UserDefinition> stored) {
        if (stored.isEmpty()) {
            // The initial verifier is not stored, so that it ends with the credentials that it belongs to.
            return Map.of(initialUser.name(), initialUser.withInitialPassword());
        }
        UserDefinition user = stored.get(initialUser.name());
        if (user == null || user.initialPasswordConfirmed() || !hasInitialPassword(user)) {
            return stored;
        }
        Map<String, UserDefinition> users = new TreeMap<>(stored);
        users.remove(user.name());
        // Only a release up to 0.2.0 created other users with the id 0. A removal counts unless it locks all
        // administrators out.
        boolean isRemoved = users.values().stream().anyMatch(other -> other.id() == 0)
                && users.values().stream()
                        .anyMatch(other -> isAdministrator(other) && other.passwordVerifier() != null);
        users.put(user.name(), isRemoved ? user.withPassword(null) : user.withInitialPassword());
        return users;
    }

    /** Returns the verifier to present for a name that has none. It is the same on every gateway of the cluster. */
    public ScramVerifier createDecoy(String userName) {
        return ScramVerifier.parse(Objects.requireNonNull(initialUser.passwordVerifier()))
                .createDecoy(clusterSecret.get() + userName);
    }

    /** Refuses a catalog that would lock all administrators out. */
    public void checkAdministratorCanLogIn(Catalog catalog) {
        Set<String> noLoginNames = catalog.getPrivileges().noLoginNames();
        if (!canAdministratorLogIn(Maps.filterKeys(catalog.users(), name -> !noLoginNames.contains(name)))) {
            throw SqlError.of(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "no administrator would have a password")
                    .withHint("Give another administrator a password first.")
                    .toException();
        }
    }

    public boolean canAdministratorLogIn(Map<String, UserDefinition> users) {
        return users.values().stream()
                .anyMatch(user -> isAdministrator(user)
                        && (!passwordRequired || user.passwordVerifier() != null || hasInitialPassword(user)));
    }

    private UserDefinition resolvePassword(UserDefinition user) {
        return hasInitialPassword(user) ? user.withPassword(initialUser.passwordVerifier()) : user;
    }

    private boolean hasInitialPassword(UserDefinition user) {
        return user.name().equals(initialUser.name()) && !user.passwordAssigned() && user.passwordVerifier() == null;
    }

    private static boolean isAdministrator(UserDefinition user) {
        return user.role() == UserDefinition.Role.ADMINISTRATOR;
    }
}
