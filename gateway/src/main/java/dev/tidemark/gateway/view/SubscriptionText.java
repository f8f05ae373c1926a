package dev.tidemark.gateway.view;

import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.catalog.ViewDefinition;
import dev.tidemark.sql.ddl.PlanTerms;
import dev.tidemark.sql.plan.Plan;
import dev.tidemark.sql.statement.Action;
import dev.tidemark.sql.statement.PlannedStatement;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Ends a subscription whose text has got another meaning. A resumption plans that text again, and would apply the changes of the
 * new meaning to the rows of the old one. One thread uses it.
 */
final class SubscriptionText {
    private final Function<Catalog, PlannedStatement> planner;

    /** The latest plan that means what the running one does. */
    private Plan plan;

    private Catalog catalog;
    private Map<Integer, Set<Integer>> namedColumns;
    private long checkedVersion;

    SubscriptionText(Subscription.Request request) {
        planner = request.planner();
        plan = request.plan();
        catalog = request.catalog();
        namedColumns = request.namedColumns();
        checkedVersion = catalog.version();
    }

    void checkMeaning(Catalog current) {
        if (current.version() == checkedVersion) {
            return;
        }
        checkedVersion = current.version();
        PlannedStatement planned;
        try {
            planned = planner.apply(current);
        } catch (SqlException e) {
            if (e.getState().isRetryable() || e.getState() == SqlState.QUERY_CANCELED) {
                throw e;
            }
            // A resumption gets this error too.
            return;
        }
        Action.Subscribe action = (Action.Subscribe) planned.action();
        if (!planned.namedColumns().keySet().equals(namedColumns.keySet())
                || (hasOtherNames(current, action.dependsOnColumnLists())
                        && !PlanTerms.haveSameTerms(plan, action.plan()))) {
            throw new SqlException(
                    SqlState.SERIALIZATION_FAILURE, "DDL has changed what the text of the subscription's query means");
        }
        plan = action.plan();
        namedColumns = planned.namedColumns();
        catalog = current;
    }

    /** Without a change of names, the plans differ only in their use of indexes and in the columns of a {@code *} in the result. */
    private boolean hasOtherNames(Catalog current, boolean includesAllColumns) {
        return namedColumns.keySet().stream()
                .anyMatch(id ->
                        !listNames(catalog, id, includesAllColumns).equals(listNames(current, id, includesAllColumns)));
    }

    private List<Object> listNames(Catalog version, int relationId, boolean includesAllColumns) {
        if (version.views().get(relationId) instanceof ViewDefinition view) {
            return List.of(view.name(), view.columnNames());
        }
        TableDefinition table = version.getTable(relationId);
        Set<Integer> positions = namedColumns.getOrDefault(relationId, Set.of());
        return List.of(
                table.name(),
                IntStream.range(0, table.columns().size())
                        .filter(position -> includesAllColumns || positions.contains(position))
                        .mapToObj(position -> table.columns().get(position).name())
                        .toList());
    }
}
