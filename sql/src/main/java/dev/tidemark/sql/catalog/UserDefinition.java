package dev.tidemark.sql.catalog;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A user. {@code passwordVerifier} is a SCRAM-SHA-256 verifier, never a password. */
public record UserDefinition(
        String name, Role role, @Nullable String passwordVerifier, Map<String, String> settings) {
    /** What a user may do. */
    public enum Role {
        READ_ONLY,
        READ_WRITE,
        ADMINISTRATOR
    }
}
