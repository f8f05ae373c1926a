package dev.tidemark.gateway.auth;

import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.UserDefinition;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds users. A new cluster's catalog has none, so the node's configuration names the first administrator.
 *
 * @param initialUser the only user until an administrative statement stores users in the catalog
 */
public record UserDirectory(UserDefinition initialUser) {
    public @Nullable UserDefinition findUser(Catalog catalog, String name) {
        if (!name.equals(initialUser.name())) {
            return catalog.users().get(name);
        }
        UserDefinition user =
                catalog.users().isEmpty() ? initialUser : catalog.users().get(name);
        if (user != null && user.passwordVerifier() == null) {
            // The cluster ran without credentials when the user was stored, and may have been secured since.
            return new UserDefinition(name, user.role(), initialUser.passwordVerifier(), user.settings());
        }
        return user;
    }

    /** Returns {@code catalog} with the initial user in it, so that a statement can alter that user or add others. */
    public Catalog includeInitialUser(Catalog catalog) {
        return catalog.users().isEmpty()
                ? new Catalog(
                        catalog.version(),
                        catalog.nextId(),
                        catalog.tables(),
                        catalog.views(),
                        Map.of(initialUser.name(), initialUser),
                        catalog.settings())
                : catalog;
    }
}
