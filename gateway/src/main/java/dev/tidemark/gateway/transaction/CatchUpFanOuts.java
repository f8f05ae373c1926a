package dev.tidemark.gateway.transaction;

import dev.tidemark.dataflow.FanOut;
import dev.tidemark.sql.catalog.Catalog;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What the joins of a transaction have reported in its last catch-up. */
final class CatchUpFanOuts {
    /** Absent unless a join has joined unchanged rows again. */
    private @Nullable JoinFanOut joined;

    /** Absent unless thresholds have made a join skip matches. */
    private @Nullable JoinFanOut skipped;

    /** The number of updates that the transaction had read before the catch-up. */
    private long earlierChangeCount;

    void startCatchUp(long changeCount) {
        joined = null;
        skipped = null;
        earlierChangeCount = changeCount;
    }

    void addInput(FanOut input, Catalog catalog) {
        if (input.matchCount() == 0) {
            skipped = Objects.requireNonNullElseGet(skipped, JoinFanOut::new);
            skipped.addInput(input, catalog);
        } else {
            joined = Objects.requireNonNullElseGet(joined, JoinFanOut::new);
            joined.addInput(input, catalog);
        }
    }

    /**
     * Returns the fan-out if the catch-up has joined more unchanged rows again than it has read updates. Otherwise it returns that of the
     * skipped matches if {@code includesSkippedMatches}, or null.
     *
     * @param changeCount the number of updates that the transaction has read so far
     */
    @Nullable
    JoinFanOut findFanOut(long changeCount, boolean includesSkippedMatches) {
        if (joined != null && joined.getMatchCount() > changeCount - earlierChangeCount) {
            return joined;
        }
        return includesSkippedMatches ? skipped : null;
    }
}
