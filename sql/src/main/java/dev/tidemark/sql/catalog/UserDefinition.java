package dev.tidemark.sql.catalog;

import dev.tidemark.core.ClusterVersion;
import dev.tidemark.core.codec.Since;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A user.
 *
 * @param passwordVerifier a SCRAM-SHA-256 verifier, never a password
 * @param id distinguishes users that have had the same name. It is random, so that it stays distinct after a restore, and 0
 *     for the first administrator and for users stored by release 0.2.0 or earlier.
 * @param passwordAssigned whether a statement has set or removed the password
 * @param initialPasswordConfirmed whether a first administrator without {@code passwordAssigned} is known to have the initial password.
 *     Releases up to 0.2.0 stored a removed password in the same way.
 * @param hasReplication whether the user has the attribute REPLICATION
 */
public record UserDefinition(
        String name,
        Role role,
        @Nullable String passwordVerifier,
        Map<String, String> settings,
        long id,
        boolean passwordAssigned,
        boolean initialPasswordConfirmed,
        @Since(ClusterVersion.V0_5) boolean hasReplication) {
    /** What a user may do without a grant. Each role includes those before it. */
    public enum Role {
        RESTRICTED,
        READ_ONLY,
        READ_WRITE,
        ADMINISTRATOR
    }

    /** Creates a user without the attribute REPLICATION. */
    public UserDefinition(
            String name,
            Role role,
            @Nullable String passwordVerifier,
            Map<String, String> settings,
            long id,
            boolean passwordAssigned,
            boolean initialPasswordConfirmed) {
        this(name, role, passwordVerifier, settings, id, passwordAssigned, initialPasswordConfirmed, false);
    }

    /** Returns a first administrator, whose password comes from the configuration of the nodes. */
    public UserDefinition(String name, Role role, @Nullable String passwordVerifier, Map<String, String> settings) {
        this(name, role, passwordVerifier, settings, 0, false, true);
    }

    /** Returns this first administrator with a confirmed initial password. */
    public UserDefinition withInitialPassword() {
        return new UserDefinition(name, role, null, settings, id, false, true, hasReplication);
    }

    public UserDefinition withRole(Role newRole) {
        return new UserDefinition(
                name,
                newRole,
                passwordVerifier,
                settings,
                id,
                passwordAssigned,
                initialPasswordConfirmed,
                hasReplication);
    }

    public UserDefinition withPassword(@Nullable String newVerifier) {
        return new UserDefinition(name, role, newVerifier, settings, id, true, false, hasReplication);
    }

    public UserDefinition withSettings(Map<String, String> newSettings) {
        return new UserDefinition(
                name,
                role,
                passwordVerifier,
                newSettings,
                id,
                passwordAssigned,
                initialPasswordConfirmed,
                hasReplication);
    }

    public UserDefinition withReplication(boolean isGranted) {
        return new UserDefinition(
                name, role, passwordVerifier, settings, id, passwordAssigned, initialPasswordConfirmed, isGranted);
    }

    /** Returns whether the user may create, read, advance and drop replication slots. */
    public boolean mayUseSlots() {
        return hasReplication || role == Role.ADMINISTRATOR;
    }
}
