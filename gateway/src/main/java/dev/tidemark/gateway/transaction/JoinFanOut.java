package dev.tidemark.gateway.transaction;

import dev.tidemark.commit.change.PlanFootprint;
import dev.tidemark.core.Row;
import dev.tidemark.dataflow.FanOut;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.plan.Plan;
import dev.tidemark.sql.plan.Plans;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;

/** The tables below the join inputs whose changes one catch-up has multiplied. */
final class JoinFanOut {
    private final Map<Integer, Predicate<Row>> selectorsByTableId = new TreeMap<>();
    private final Set<Integer> aggregatedTableIds = new TreeSet<>();
    private long matchCount;
    private long newKeyMatchCount;

    void addInput(FanOut input, Catalog catalog) {
        // No lease can protect the RETURNING rows of a write in WITH.
        if (Plans.containsNode(input.joinInput(), node -> node instanceof Plan.Scan scan && scan.tableId() < 0)) {
            return;
        }
        matchCount += input.matchCount();
        newKeyMatchCount += input.newKeyMatchCount();
        input.selectorsByTableId()
                .forEach((tableId, selector) -> selectorsByTableId.merge(tableId, selector, Predicate::or));
        Plans.visitNodes(input.joinInput(), node -> {
            if (node instanceof Plan.Aggregate || node instanceof Plan.TopK || node instanceof Plan.ViewScan) {
                aggregatedTableIds.addAll(PlanFootprint.findTableIds(catalog, node));
            }
        });
    }

    Set<Integer> getTableIds() {
        return selectorsByTableId.keySet();
    }

    /** Returns whether a change of {@code row} may cause a fan-out. The statement may read other rows of its table for another input. */
    boolean selectsRow(int tableId, Row row) {
        return Objects.requireNonNull(selectorsByTableId.get(tableId)).test(row);
    }

    /** See {@link FanOut#newKeyMatchCount}. */
    long getNewKeyMatchCount() {
        return newKeyMatchCount;
    }

    /** Returns whether many rows of the table may determine one joined row, so that any one change, even an insertion, costs as much as all. */
    boolean isAggregated(int tableId) {
        return aggregatedTableIds.contains(tableId);
    }

    long getMatchCount() {
        return matchCount;
    }
}
