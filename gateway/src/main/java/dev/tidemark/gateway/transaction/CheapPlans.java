package dev.tidemark.gateway.transaction;

import com.google.common.collect.MapMaker;
import dev.tidemark.commit.change.ExecutablePlan;
import java.util.Collections;
import java.util.Set;

/**
 * The queries whose last run in a transaction examined few rows, such as scans of small tables. The planner has no statistics to
 * tell that from. Any thread may call any method.
 */
final class CheapPlans {
    private static final int MAX_SCANNED_ROW_COUNT = 1024;

    private final Set<ExecutablePlan> plans =
            Collections.newSetFromMap(new MapMaker().weakKeys().makeMap());

    boolean contains(ExecutablePlan plan) {
        return plans.contains(plan);
    }

    void recordRun(ExecutablePlan plan, long scannedRowCount) {
        if (scannedRowCount > MAX_SCANNED_ROW_COUNT) {
            plans.remove(plan);
        } else if (!plans.contains(plan)) {
            plans.add(plan);
        }
    }
}
