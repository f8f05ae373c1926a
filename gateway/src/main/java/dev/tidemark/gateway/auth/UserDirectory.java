package dev.tidemark.gateway.auth;

import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlState;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.UserDefinition;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Finds users. A new cluster's catalog has none, so the node's configuration names the first administrator, and supplies
 * that user's password until a statement sets or removes it.
 *
 * @param initialUser the only user until an administrative statement stores users in the catalog
 * @param passwordRequired whether a user without a password is refused
 */
public record UserDirectory(UserDefinition initialUser, boolean passwordRequired) {
    public @Nullable UserDefinition findUser(Catalog catalog, String name) {
        UserDefinition user = includeInitialUser(catalog).users().get(name);
        return user == null ? null : resolvePassword(user);
    }

    /** Returns the user of {@code login}, or null if it was dropped, even if another user now has its name. */
    public @Nullable UserDefinition findUser(Catalog catalog, Login login) {
        UserDefinition user = findUser(catalog, login.userName());
        return user != null && user.id() == login.userId() ? user : null;
    }

    /** Returns {@code catalog} with the initial user in it, so that a statement can alter that user or add others. */
    public Catalog includeInitialUser(Catalog catalog) {
        if (!catalog.users().isEmpty()) {
            return catalog;
        }
        // The initial verifier is not stored, so that it ends with the credentials that it belongs to.
        UserDefinition stored = new UserDefinition(initialUser.name(), initialUser.role(), null, Map.of());
        return new Catalog(
                catalog.version(),
                catalog.nextId(),
                catalog.tables(),
                catalog.views(),
                Map.of(stored.name(), stored),
                catalog.settings());
    }

    /** Returns the verifier to present for a name that has none. It is the same on every gateway of the cluster. */
    public ScramVerifier createDecoy(String userName) {
        return ScramVerifier.parse(Objects.requireNonNull(initialUser.passwordVerifier()))
                .createDecoy(userName);
    }

    /** Refuses a catalog that would lock all administrators out. */
    public void checkAdministratorCanLogIn(Catalog catalog) {
        if (passwordRequired
                && catalog.users().values().stream()
                        .map(this::resolvePassword)
                        .noneMatch(user ->
                                user.role() == UserDefinition.Role.ADMINISTRATOR && user.passwordVerifier() != null)) {
            throw SqlError.of(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "no administrator would have a password")
                    .withHint("Give another administrator a password first.")
                    .toException();
        }
    }

    private UserDefinition resolvePassword(UserDefinition user) {
        return user.name().equals(initialUser.name()) && !user.passwordAssigned() && user.passwordVerifier() == null
                ? user.withPassword(initialUser.passwordVerifier())
                : user;
    }
}
