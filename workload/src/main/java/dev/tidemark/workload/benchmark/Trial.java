package dev.tidemark.workload.benchmark;

import dev.tidemark.workload.load.LatencySummary;
import java.time.Duration;

/** The settings of one microbenchmark run on the {@code rowCount} rows of {@code counterTable}. */
record Trial(
        Microbenchmark benchmark,
        ClientKind client,
        int sessionCount,
        String counterTable,
        int rowCount,
        Duration warmup,
        Duration duration,
        long seed) {
    /**
     * What a driver measured.
     *
     * @param totalRequestCount acknowledged requests, warm-up included
     * @param latency the requests after the warm-up
     */
    record Measurement(long totalRequestCount, LatencySummary latency) {}

    /** Returns the number of keys in the range of each statement of a request. */
    int getKeyRangeSize() {
        return rowCount / benchmark.statementCount;
    }
}
