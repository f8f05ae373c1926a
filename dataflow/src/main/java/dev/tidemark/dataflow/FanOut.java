package dev.tidemark.dataflow;

import dev.tidemark.core.Row;
import dev.tidemark.sql.plan.Plan;
import java.util.Map;
import java.util.function.Predicate;

/**
 * The work of one catch-up for those join keys at which a few retracted rows of {@code joinInput} had many matches.
 *
 * @param matchCount the matches, which were all joined again, or 0 if the keys are those for which thresholds made the join skip matches
 * @param newKeyMatchCount those of them whose join key had no fan-out in an earlier catch-up
 * @param selectorsByTableId for each table below the input, selects at least the rows that affect a join key with a fan-out so far
 */
public record FanOut(
        Plan joinInput, long matchCount, long newKeyMatchCount, Map<Integer, Predicate<Row>> selectorsByTableId) {}
