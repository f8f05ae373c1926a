package dev.tidemark.commit.sequencer;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.TimeUnit;

/** The time, as the sequencer sees it. No result depends on it, only timestamps and how long commits are deferred. */
public interface SequencerClock {
    SequencerClock SYSTEM = new SequencerClock() {
        @Override
        public long getWallMicros() {
            return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
        }

        @Override
        public long getMonotonicMicros() {
            return TimeUnit.NANOSECONDS.toMicros(System.nanoTime());
        }
    };

    long getWallMicros();

    long getMonotonicMicros();
}
