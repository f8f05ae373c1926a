package dev.tidemark.gateway.coordinator;

import dev.tidemark.commit.change.PlanFootprint;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.plan.Plan;
import dev.tidemark.sql.plan.Plans;
import java.util.Set;
import java.util.TreeSet;

/** The tables below the join inputs whose changes one catch-up has multiplied. */
final class JoinFanOut {
    private final Set<Integer> tableIds = new TreeSet<>();
    private final Set<Integer> aggregatedTableIds = new TreeSet<>();
    private long matchCount;

    void addInput(Plan joinInput, long inputMatchCount, Catalog catalog) {
        matchCount += inputMatchCount;
        tableIds.addAll(PlanFootprint.findTableIds(catalog, joinInput));
        Plans.visitNodes(joinInput, node -> {
            if (node instanceof Plan.Aggregate || node instanceof Plan.TopK || node instanceof Plan.ViewScan) {
                aggregatedTableIds.addAll(PlanFootprint.findTableIds(catalog, node));
            }
        });
    }

    Set<Integer> getTableIds() {
        return tableIds;
    }

    /** Returns whether many rows of the table may determine one joined row, so that any one change, even an insertion, costs as much as all. */
    boolean isAggregated(int tableId) {
        return aggregatedTableIds.contains(tableId);
    }

    long getMatchCount() {
        return matchCount;
    }
}
