package dev.tidemark.gateway.auth;

import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlState;

/** The user that a session has authenticated as, and the version of the catalog that it was found in. */
public record Login(String userName, long userId, long catalogVersion) {
    /** Returns the error that ends the session after DROP USER. */
    public SqlError createDroppedError() {
        return SqlError.of(SqlState.INVALID_AUTHORIZATION_SPECIFICATION, "user \"" + userName + "\" was dropped");
    }
}
