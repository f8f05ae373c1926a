package dev.tidemark.dataflow.operator;

import dev.tidemark.dataflow.Environment;
import dev.tidemark.sql.plan.Plan;

/** Counts the retractions of one join input in one catch-up, and the rows that they are paired with, for {@link Environment#reportFanOut}. */
final class FanOutMeter {
    private static final int MIN_MATCHES_PER_RETRACTION = 4;

    private long retractionCount;
    private long matchCount;

    void countRetraction() {
        retractionCount++;
    }

    /** A pair that the join's residual rejects counts too, because evaluating it takes time. */
    void countMatches(long count) {
        matchCount += count;
    }

    /** Reports the counts of {@code input} if the join has multiplied its retractions, and resets them. */
    void finishCatchUp(Plan input, Environment environment) {
        if (matchCount > MIN_MATCHES_PER_RETRACTION * retractionCount) {
            environment.reportFanOut(input, matchCount);
        }
        retractionCount = 0;
        matchCount = 0;
    }
}
