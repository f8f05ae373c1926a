package dev.tidemark.server.backup;

import com.google.common.collect.Comparators;
import dev.tidemark.gateway.GatewayOptions;
import dev.tidemark.gateway.auth.UserDirectory;
import dev.tidemark.server.support.OperatorException;
import dev.tidemark.sql.catalog.UserDefinition;
import java.util.Map;
import java.util.TreeMap;

/** Combines the users and settings of a backup with those of the new cluster. What a statement has defined there takes precedence. */
final class RestoredUsers {
    private static final String INITIAL_USER_NAME = GatewayOptions.DEFAULT_USER.name();

    private RestoredUsers() {}

    /** Fails unless an administrator of the result can log in to a cluster with {@code passwordRequired}. */
    static Map<String, UserDefinition> mergeUsers(
            Map<String, UserDefinition> savedUsers,
            Map<String, UserDefinition> currentUsers,
            boolean passwordRequired) {
        UserDirectory directory = new UserDirectory(GatewayOptions.DEFAULT_USER, passwordRequired, () -> "");
        Map<String, UserDefinition> saved = directory.includeInitialUser(savedUsers);
        Map<String, UserDefinition> current = directory.includeInitialUser(currentUsers);
        Map<String, UserDefinition> merged = new TreeMap<>(saved);
        current.forEach((name, user) -> merged.merge(name, user, RestoredUsers::mergeUser));
        if (!saved.containsKey(INITIAL_USER_NAME) || !current.containsKey(INITIAL_USER_NAME)) {
            // DROP USER has ended the initial password.
            merged.computeIfPresent(INITIAL_USER_NAME, (_, user) -> user.passwordAssigned() ? user : null);
        }
        if (!directory.canAdministratorLogIn(merged)) {
            throw new OperatorException(
                    "no administrator could log in after the restore; first run CREATE USER ... PASSWORD ... ADMINISTRATOR on the new cluster");
        }
        return merged;
    }

    static Map<String, String> mergeSettings(Map<String, String> saved, Map<String, String> current) {
        Map<String, String> merged = new TreeMap<>(saved);
        merged.putAll(current);
        return merged;
    }

    /** No statement has created the first administrator, so that user's role and password count only where one has changed them. */
    private static UserDefinition mergeUser(UserDefinition saved, UserDefinition current) {
        UserDefinition merged = current;
        if (current.name().equals(INITIAL_USER_NAME) && current.id() == 0) {
            boolean hasOwnPassword = current.passwordAssigned()
                    || (current.passwordVerifier() != null && saved.initialPasswordConfirmed());
            merged = (hasOwnPassword ? current : saved)
                    .withRole(Comparators.min(saved.role(), current.role()))
                    .withReplication(saved.hasReplication() && current.hasReplication());
        }
        return merged.withSettings(mergeSettings(saved.settings(), current.settings()));
    }
}
