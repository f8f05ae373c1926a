package dev.tidemark.server.backup;

import dev.tidemark.sql.catalog.UserDefinition;
import java.util.Map;
import java.util.TreeMap;

/** Combines the users of a backup with those that the new cluster has. */
final class RestoredUsers {
    private RestoredUsers() {}

    /**
     * The new cluster's users take precedence. The exception is its first administrator while that user has the initial password,
     * which must not become valid again if the backup has replaced it or dropped the user.
     */
    static Map<String, UserDefinition> mergeUsers(
            Map<String, UserDefinition> saved, Map<String, UserDefinition> current) {
        Map<String, UserDefinition> merged = new TreeMap<>(saved);
        current.forEach((name, user) -> {
            if (saved.isEmpty()
                    || user.passwordAssigned()
                    || saved.containsKey(name) && hasInitialPassword(saved.get(name))) {
                merged.put(name, user);
            }
        });
        return merged;
    }

    private static boolean hasInitialPassword(UserDefinition user) {
        return !user.passwordAssigned() && user.passwordVerifier() == null;
    }
}
