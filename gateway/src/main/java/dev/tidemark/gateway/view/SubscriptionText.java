package dev.tidemark.gateway.view;

import com.google.common.collect.Lists;
import com.google.common.collect.MapDifference;
import com.google.common.collect.Maps;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.ColumnDefinition;
import dev.tidemark.sql.catalog.RetiredNames;
import dev.tidemark.sql.catalog.ViewDefinition;
import dev.tidemark.sql.ddl.PlanTerms;
import dev.tidemark.sql.plan.Plan;
import dev.tidemark.sql.plan.Plans;
import dev.tidemark.sql.statement.Action;
import dev.tidemark.sql.statement.PlannedStatement;
import java.util.HashMap;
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
    private final int clusterVersion;

    /** The latest plan that means what the running one does. */
    private Plan plan;

    private Map<RetiredNames.Name, Integer> meanings;
    private Map<Integer, Set<Integer>> namedColumns;
    private long checkedVersion;

    SubscriptionText(Subscription.Request request) {
        planner = request.planner();
        clusterVersion = request.catalog().clusterVersion();
        plan = request.plan();
        meanings = resolveNames(request.catalog(), request.namedColumns());
        namedColumns = request.namedColumns();
        checkedVersion = request.catalog().version();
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
        // A new column that only a * in the result names changes none of the other columns.
        boolean usesOtherColumns =
                action.dependsOnColumnLists() && !planned.namedColumns().equals(namedColumns);
        Map<RetiredNames.Name, Integer> currentMeanings = resolveNames(current, planned.namedColumns());
        MapDifference<RetiredNames.Name, Integer> names = Maps.difference(meanings, currentMeanings);
        boolean isRevised = current.clusterVersion() != clusterVersion
                && action.usedColumns().containsKey(RetiredNames.REVISED_SQL_ID);
        if (isRevised
                || !planned.namedColumns().keySet().equals(namedColumns.keySet())
                || !names.entriesDiffering().isEmpty()
                || ((usesOtherColumns || !names.entriesOnlyOnLeft().isEmpty())
                        && (!PlanTerms.haveSameTerms(plan, action.plan())
                                || countGroupKeys(plan) != countGroupKeys(action.plan())))) {
            throw new SqlException(
                    SqlState.SERIALIZATION_FAILURE, "DDL has changed what the text of the subscription's query means");
        }
        plan = action.plan();
        namedColumns = planned.namedColumns();
        meanings = currentMeanings;
    }

    /** The terms do not show that a new result column also splits the groups of {@code DISTINCT *}. */
    private static int countGroupKeys(Plan node) {
        return (node instanceof Plan.Aggregate aggregate ? aggregate.keys().size() : 0)
                + Plans.getInputs(node).stream()
                        .mapToInt(SubscriptionText::countGroupKeys)
                        .sum();
    }

    /** Returns the id of each named relation, and the position of each named column. */
    private static Map<RetiredNames.Name, Integer> resolveNames(
            Catalog catalog, Map<Integer, Set<Integer>> namedColumns) {
        Map<RetiredNames.Name, Integer> meanings = new HashMap<>();
        namedColumns.forEach((id, positions) -> {
            ViewDefinition view = catalog.views().get(id);
            meanings.put(
                    new RetiredNames.Name(
                            0, view != null ? view.name() : catalog.getTable(id).name()),
                    id);
            List<String> columnNames = view != null
                    ? view.columnNames()
                    : Lists.transform(catalog.getTable(id).columns(), ColumnDefinition::name);
            IntStream.range(0, columnNames.size())
                    .filter(position -> view != null || positions.contains(position))
                    .forEach(position -> meanings.put(new RetiredNames.Name(id, columnNames.get(position)), position));
        });
        return meanings;
    }
}
