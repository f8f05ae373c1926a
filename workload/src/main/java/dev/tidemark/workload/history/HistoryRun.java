package dev.tidemark.workload.history;

import dev.tidemark.workload.client.Database;
import dev.tidemark.workload.fault.StallMonitor;
import dev.tidemark.workload.load.Violations;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The state that the sessions of one history run share. Thread-safe.
 *
 * @param counts operations by kind and ending, for example {@code sweep.ok} or {@code split_pipeline.40001}
 */
record HistoryRun(
        Database database,
        HistoryRecorder recorder,
        Violations violations,
        StallMonitor stalls,
        Map<String, Long> counts) {
    HistoryRun(Database database) {
        this(database, new HistoryRecorder(), new Violations(), new StallMonitor(), new ConcurrentHashMap<>());
    }

    void countOperation(Enum<?> kind, String ending) {
        counts.merge(kind.name().toLowerCase(Locale.ROOT) + "." + ending, 1L, Long::sum);
    }
}
