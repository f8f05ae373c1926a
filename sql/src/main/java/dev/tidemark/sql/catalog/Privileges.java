package dev.tidemark.sql.catalog;

import com.google.common.collect.Comparators;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import com.google.common.graph.Traverser;
import java.util.Collection;
import java.util.EnumSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What GRANT has given, beyond the {@link UserDefinition.Role} of each user.
 *
 * @param grants by the id of a relation and the name of a user, or {@link #PUBLIC}. No set or inner map is empty.
 * @param parentsByMember the users whose privileges each member inherits directly
 * @param noLoginNames the users that only stand for a set of privileges
 */
public record Privileges(
        Map<Integer, Map<String, Set<Privilege>>> grants,
        Map<String, Set<String>> parentsByMember,
        Set<String> noLoginNames) {
    public static final String PUBLIC = "public";
    public static final Privileges NONE = new Privileges(Map.of(), Map.of(), Set.of());

    /** Returns {@code name} and the users that it is a member of, directly or through others. */
    public Set<String> collectRoleNames(String name) {
        return ImmutableSet.copyOf(Traverser.<String>forGraph(member -> parentsByMember.getOrDefault(member, Set.of()))
                .breadthFirst(name));
    }

    /** Returns the role with which {@code user}, one of {@code users}, acts. As in PostgreSQL, no member inherits the powers of an administrator. */
    public UserDefinition.Role resolveRole(UserDefinition user, Map<String, UserDefinition> users) {
        UserDefinition.Role role = user.role();
        for (String name : collectRoleNames(user.name())) {
            if (users.get(name) instanceof UserDefinition parent) {
                role = Comparators.max(role, Comparators.min(parent.role(), UserDefinition.Role.READ_WRITE));
            }
        }
        return role;
    }

    /** Returns whether the public or one of {@code roleNames} has been granted {@code privilege}. */
    public boolean isGranted(Set<String> roleNames, int relationId, Privilege privilege) {
        Map<String, Set<Privilege>> byName = grants.getOrDefault(relationId, Map.of());
        for (String name : roleNames) {
            if (byName.getOrDefault(name, Set.of()).contains(privilege)) {
                return true;
            }
        }
        return byName.getOrDefault(PUBLIC, Set.of()).contains(privilege);
    }

    /** Returns whether {@code roleNames} have any privilege other than SELECT on one of {@code tableIds}. */
    public boolean grantsAnyWrite(Set<String> roleNames, Set<Integer> tableIds) {
        return grants.keySet().stream()
                .filter(tableIds::contains)
                .anyMatch(id -> Stream.of(Privilege.values())
                        .anyMatch(privilege -> privilege != Privilege.SELECT && isGranted(roleNames, id, privilege)));
    }

    /** Returns these with {@code privileges} on each of {@code relationIds} given to {@code name}, or taken from it. */
    public Privileges withGrants(
            Collection<Integer> relationIds, String name, Set<Privilege> privileges, boolean isGranted) {
        Map<Integer, Map<String, Set<Privilege>>> changed = new TreeMap<>(grants);
        for (int id : relationIds) {
            Map<String, Set<Privilege>> byName =
                    changeSet(grants.getOrDefault(id, Map.of()), name, privileges, isGranted);
            changed.compute(id, (_, _) -> byName.isEmpty() ? null : byName);
        }
        return new Privileges(changed, parentsByMember, noLoginNames);
    }

    public Privileges withMembership(String memberName, String parentName, boolean isMember) {
        return new Privileges(
                grants, changeSet(parentsByMember, memberName, Set.of(parentName), isMember), noLoginNames);
    }

    public Privileges withLogin(String name, boolean mayLogIn) {
        return new Privileges(
                grants,
                parentsByMember,
                new TreeSet<>(
                        mayLogIn
                                ? Sets.difference(noLoginNames, Set.of(name))
                                : Sets.union(noLoginNames, Set.of(name))));
    }

    /** Returns these without any trace of the user {@code name}, so that a later user of that name starts with nothing. */
    public Privileges withoutUser(String name) {
        Map<String, Set<String>> parents = new TreeMap<>(parentsByMember);
        parents.remove(name);
        parents.replaceAll((_, names) -> new TreeSet<>(Sets.difference(names, Set.of(name))));
        parents.values().removeIf(Set::isEmpty);
        return new Privileges(grants, parents, noLoginNames)
                .withLogin(name, true)
                .withGrants(grants.keySet(), name, EnumSet.allOf(Privilege.class), false);
    }

    /** Returns these with the grants of each relation under the id that {@code newIds} returns for it, and without them if that is null. */
    public Privileges mapRelations(Function<Integer, @Nullable Integer> newIds) {
        Map<Integer, Map<String, Set<Privilege>>> changed = new TreeMap<>();
        grants.forEach((id, byName) -> {
            if (newIds.apply(id) instanceof Integer newId) {
                changed.put(newId, byName);
            }
        });
        return new Privileges(changed, parentsByMember, noLoginNames);
    }

    private static <T> Map<String, Set<T>> changeSet(
            Map<String, Set<T>> sets, String name, Set<T> elements, boolean isAdded) {
        Set<T> old = sets.getOrDefault(name, Set.of());
        Set<T> set = new TreeSet<>(isAdded ? Sets.union(old, elements) : Sets.difference(old, elements));
        Map<String, Set<T>> changed = new TreeMap<>(sets);
        changed.compute(name, (_, _) -> set.isEmpty() ? null : set);
        return changed;
    }
}
