package dev.tidemark.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.log.OverrideTerms;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LogTimestampsTest {
    /** Log replica 1 survives with the entries up to 100, and the partition has applied the lost ones up to 200. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void withholdsReportsFromAPartitionWithLostEntries(boolean hasRestarted) {
        LogTimestamps timestamps = new LogTimestamps();
        if (!hasRestarted) {
            timestamps.recordReport(1, 100, Map.of(1, 100L, 2, 100L));
            timestamps.recordReport(2, 200, Map.of(1, 0L, 2, 200L));
            assertThat(timestamps.getTimestampsFor(200)).isEqualTo(Map.of(1, 100L, 2, 200L));
        }

        for (long timestamp : new long[] {100, 100, 300, 400}) {
            timestamps.recordReport(OverrideTerms.GAP + 3, timestamp, Map.of(1, timestamp, 2, 0L));
            assertThat(timestamps.getTimestampsFor(200)).isEmpty();
        }

        assertThat(timestamps.getTimestampsFor(300)).isEqualTo(Map.of(1, 400L, 2, 0L));
    }
}
