package dev.tidemark.gateway.transaction;

import com.google.common.collect.MapMaker;
import dev.tidemark.commit.change.ExecutablePlan;
import java.util.Collections;
import java.util.Set;

/** The writes whose last execution was large, although their text and parameters may be short. Any thread may call any method. */
final class LargePlans {
    private static final int MIN_ROW_COUNT = 2048;

    private final Set<ExecutablePlan> plans =
            Collections.newSetFromMap(new MapMaker().weakKeys().makeMap());

    boolean contains(ExecutablePlan plan) {
        return !plan.isPointAccess() && plans.contains(plan);
    }

    /** {@code isSmall} is whether the sequencer could fold the transaction, and {@code rowCount} that of the statement. */
    void recordRun(ExecutablePlan plan, long rowCount, boolean isSmall) {
        if (rowCount >= MIN_ROW_COUNT || !isSmall) {
            plans.add(plan);
        } else if (contains(plan)) {
            plans.remove(plan);
        }
    }
}
