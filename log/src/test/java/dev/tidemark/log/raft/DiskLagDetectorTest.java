package dev.tidemark.log.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class DiskLagDetectorTest {
    private static final long TICK_NANOS = DiskLagDetector.MAX_LAG_NANOS / 10;

    @Test
    void toleratesAConstantLagBelowTheLimit() {
        assertThat(listDetections(tick -> tick - 9)).isEmpty();
    }

    @Test
    void reportsAStalledDiskOncePerLimit() {
        assertThat(listDetections(tick -> Math.min(tick, 20))).containsExactly(32L, 43L);
    }

    @Test
    void reportsADiskThatFallsBehind() {
        assertThat(listDetections(tick -> tick / 2)).isNotEmpty();
    }

    /** One entry is applied per tick. */
    private static List<Long> listDetections(LongUnaryOperator durableIndex) {
        DiskLagDetector detector = new DiskLagDetector();
        return LongStream.range(10, 50)
                .filter(tick -> detector.detectLag(tick * TICK_NANOS, tick, durableIndex.applyAsLong(tick)))
                .boxed()
                .toList();
    }
}
