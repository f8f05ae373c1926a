package dev.tidemark.server.backup;

import com.google.common.collect.Comparators;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.tidemark.gateway.GatewayOptions;
import dev.tidemark.gateway.auth.UserDirectory;
import dev.tidemark.server.support.OperatorException;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.Privileges;
import dev.tidemark.sql.catalog.UserDefinition;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;

/** Combines the users and settings of a backup with those of the new cluster. What a statement has defined there takes precedence. */
final class RestoredUsers {
    private static final String INITIAL_USER_NAME = GatewayOptions.DEFAULT_USER.name();

    private RestoredUsers() {}

    /** Fails unless an administrator of the result, other than {@code noLoginNames}, can log in to a cluster with {@code passwordRequired}. */
    static Map<String, UserDefinition> mergeUsers(
            Map<String, UserDefinition> savedUsers,
            Map<String, UserDefinition> currentUsers,
            Set<String> noLoginNames,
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
        if (!directory.canAdministratorLogIn(Maps.filterKeys(merged, name -> !noLoginNames.contains(name)))) {
            throw new OperatorException(
                    "no administrator could log in after the restore; first run CREATE USER ... PASSWORD ... ADMINISTRATOR on the new cluster");
        }
        return merged;
    }

    /** Grants follow names. Whether a user may log in, and whose member it is, comes from the new cluster if a statement has created it there. */
    static Privileges mergePrivileges(Catalog saved, Catalog current) {
        Predicate<String> isOnlySaved =
                name -> !(current.users().get(name) instanceof UserDefinition user) || isInitialUser(user);
        Map<String, Set<String>> parents =
                new TreeMap<>(Maps.filterKeys(saved.getPrivileges().parentsByMember(), isOnlySaved::test));
        current.getPrivileges()
                .parentsByMember()
                .forEach((name, names) ->
                        parents.merge(name, names, (first, second) -> new TreeSet<>(Sets.union(first, second))));
        return new Privileges(
                saved.getPrivileges().grants(),
                parents,
                new TreeSet<>(Sets.union(
                        Sets.filter(saved.getPrivileges().noLoginNames(), isOnlySaved::test),
                        current.getPrivileges().noLoginNames())));
    }

    static Map<String, String> mergeSettings(Map<String, String> saved, Map<String, String> current) {
        Map<String, String> merged = new TreeMap<>(saved);
        merged.putAll(current);
        return merged;
    }

    /** Any statement on users or settings stores that user in the catalog. */
    private static boolean isInitialUser(UserDefinition user) {
        return user.name().equals(INITIAL_USER_NAME) && user.id() == 0;
    }

    /** No statement has created the first administrator, so that user's role and password count only where one has changed them. */
    private static UserDefinition mergeUser(UserDefinition saved, UserDefinition current) {
        UserDefinition merged = current;
        if (isInitialUser(current)) {
            boolean hasOwnPassword = current.passwordAssigned()
                    || (current.passwordVerifier() != null && saved.initialPasswordConfirmed());
            merged = (hasOwnPassword ? current : saved)
                    .withRole(Comparators.min(saved.role(), current.role()))
                    .withReplication(saved.hasReplication() && current.hasReplication());
        }
        return merged.withSettings(mergeSettings(saved.settings(), current.settings()));
    }
}
