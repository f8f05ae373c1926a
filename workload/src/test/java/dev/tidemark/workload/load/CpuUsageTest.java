package dev.tidemark.workload.load;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CpuUsageTest {
    @Test
    void stealIsTheEighthCounterInHundredthsOfASecond() {
        var start = new CpuUsage.Sample(0, 0, CpuUsage.parseStealNanos("cpu  1 2 3 4 5 6 7 100 9 10"));
        var end = new CpuUsage.Sample(
                2_000_000_000L, 1_000_000_000L, CpuUsage.parseStealNanos("cpu  11 12 13 14 15 16 17 400 19 20"));

        assertThat(end.computeUsageSince(start)).isEqualTo(new CpuUsage(0.5, 1.5));
    }
}
