package dev.tidemark.sql.binder;

import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.Privilege;
import dev.tidemark.sql.catalog.Privileges;
import dev.tidemark.sql.catalog.ViewDefinition;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.logical.Barriers;
import dev.tidemark.sql.logical.PlanningContext;
import dev.tidemark.sql.logical.Relation;
import dev.tidemark.sql.logical.Relations;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The views of one statement that some role may read although it may not read their inputs. An error of a reader's condition would reveal
 * a row that such a view excludes, so a statement with a condition that can fail is bound again with {@link Barriers} above them.
 * The catalog alone decides that, because all users share a plan.
 */
public final class ProtectedViews {
    /** The conditions in the definitions of these views. */
    private final Set<Expression> ownConditions = new HashSet<>();

    private boolean hasProtectedView;
    private boolean addsBarriers;
    private boolean lacksBarriers;

    public void enableBarriers() {
        addsBarriers = true;
    }

    /** Returns whether a relation that {@link #checkStatement} has seen must be bound again after {@link #enableBarriers}. */
    public boolean lacksBarriers() {
        return lacksBarriers;
    }

    /** Returns what the statement reads for {@code view}, whose definition is {@code rows}. */
    Relation protectView(Catalog catalog, ViewDefinition view, PlanningContext planning, Relation rows) {
        if (!isProtected(catalog, view) || !Relations.containsNode(rows, ProtectedViews::mayExcludeRows)) {
            return rows;
        }
        hasProtectedView = true;
        Relations.visitNodes(rows, node -> ownConditions.addAll(listConditions(node)));
        return addsBarriers ? Barriers.createBarrier(planning, rows) : rows;
    }

    /** Examines the conditions of {@code statement}, which is about to be optimized. */
    public void checkStatement(Relation statement) {
        if (hasProtectedView && !addsBarriers) {
            Predicate<Expression> canFail = Barriers.createFailureTest(statement);
            lacksBarriers |= Relations.containsNode(
                    statement,
                    node -> listConditions(node).stream()
                            .anyMatch(condition -> !ownConditions.contains(condition) && canFail.test(condition)));
        }
    }

    private static boolean isProtected(Catalog catalog, ViewDefinition view) {
        Privileges privileges = catalog.getPrivileges();
        return privileges.grants().getOrDefault(view.id(), Map.of()).entrySet().stream()
                .filter(grant -> grant.getValue().contains(Privilege.SELECT))
                .anyMatch(grant ->
                        !mayReadInputs(catalog, privileges.collectRoleNames(grant.getKey()), view, new HashSet<>()));
    }

    /** The plan of a view includes those of the views that it reads, so only the privileges on tables count. */
    private static boolean mayReadInputs(
            Catalog catalog, Set<String> roleNames, ViewDefinition view, Set<Integer> visitedIds) {
        return view.dependencyIds().stream()
                .filter(visitedIds::add)
                .allMatch(id -> catalog.views().get(id) instanceof ViewDefinition input
                        ? mayReadInputs(catalog, roleNames, input, visitedIds)
                        : catalog.getPrivileges().isGranted(roleNames, id, Privilege.SELECT));
    }

    private static boolean mayExcludeRows(Relation node) {
        return switch (node) {
            case Relation.Filter _, Relation.Join _, Relation.FlatMap _, Relation.TopK _ -> true;
            default -> false;
        };
    }

    private static List<Expression> listConditions(Relation node) {
        return switch (node) {
            case Relation.Filter filter -> filter.predicates();
            case Relation.Join join -> join.conditions();
            default -> List.of();
        };
    }
}
