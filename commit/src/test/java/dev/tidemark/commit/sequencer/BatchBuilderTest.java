package dev.tidemark.commit.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BatchBuilderTest {
    private static final long SECOND_MICROS = 1_000_000;

    private final FakeClock clock = new FakeClock();

    @Test
    void timestampsKeepAdvancingAfterTheWallClockJumpsBackAndThenRejoinIt() {
        BatchBuilder builder = new BatchBuilder(clock, 0, 0);
        long startTimestamp = takeTimestampAfter(builder, 1000);
        assertThat(startTimestamp).isEqualTo(clock.getWallMicros());

        clock.wallOffsetMicros -= 60 * SECOND_MICROS;

        assertThat(takeTimestampAfter(builder, 2)).isEqualTo(startTimestamp + SECOND_MICROS);
        assertThat(takeTimestampAfter(builder, 2)).isEqualTo(startTimestamp + 2 * SECOND_MICROS);
        assertThat(takeTimestampAfter(builder, 116)).isEqualTo(clock.getWallMicros());
        assertThat(takeTimestampAfter(builder, 1)).isEqualTo(clock.getWallMicros());
    }

    @Test
    void timestampsKeepAdvancingUnderALeaderWhoseClockIsBehind() {
        long lastTimestamp = 600 * SECOND_MICROS;
        BatchBuilder builder = new BatchBuilder(clock, lastTimestamp, 0);

        assertThat(takeTimestampAfter(builder, 2)).isEqualTo(lastTimestamp + SECOND_MICROS);
    }

    private long takeTimestampAfter(BatchBuilder builder, int seconds) {
        clock.monotonicMicros += seconds * SECOND_MICROS;
        return builder.build().assembleEntry().lastTimestamp();
    }

    private static final class FakeClock implements SequencerClock {
        private long monotonicMicros;
        private long wallOffsetMicros;

        @Override
        public long getWallMicros() {
            return monotonicMicros + wallOffsetMicros;
        }

        @Override
        public long getMonotonicMicros() {
            return monotonicMicros;
        }
    }
}
