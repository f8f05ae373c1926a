package dev.tidemark.server.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import dev.tidemark.commit.control.ClockSample;
import dev.tidemark.core.Bytes;
import dev.tidemark.log.LogEntry;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Times are true milliseconds since the start. The leader's clock and the timestamps deviate from them. */
class ClockSamplesTest {
    private static final String LOG_ID = "log";
    private static final long START_MICROS = 1_800_000_000_000_000L;
    private static final long STEP_MILLIS = 50;

    private final MemoryStore store = new MemoryStore();
    private final ClockSamples samples = new ClockSamples(store, LOG_ID);
    private final PendingClockSamples pending = new PendingClockSamples();
    private final TreeMap<Long, Long> timestampsByMillis = new TreeMap<>(Map.of(0L, START_MICROS));
    private final List<String> warnings = new ArrayList<>();

    @Test
    void storesNothingAndKeepsTheTimeWhileTheClockIsRight() throws IOException {
        runClock(0, 20_000);

        assertThat(convertTime(7_001)).isEqualTo(START_MICROS + 7_001_000);
        assertThat(warnings).isEmpty();
        assertThat(store.listNames(LOG_ID + "/clock/", "")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(longs = {60_000, -60_000, 30L * 86_400_000})
    void findsTheCommitsOfEachTimeAfterAJumpThatWasCorrected(long offsetMillis) throws IOException {
        runClock(0, 10_000);
        runClock(offsetMillis, 1_000);
        runClock(0, 180_000);

        for (long millis = 12_000; millis < 190_000; millis += 3_000) {
            assertThat(convertTime(millis))
                    .as("the timestamp at %d ms", millis)
                    .isCloseTo(timestampsByMillis.get(millis), within(2 * STEP_MILLIS * 1_000));
        }
        assertThat(store.listNames(LOG_ID + "/clock/", "")).hasSizeBetween(1, 2);
    }

    @Test
    void refusesATimeThatTheClockPassedTwiceAndWarnsBeforeIt() throws IOException {
        runClock(0, 30_000);
        runClock(-20_000, 60_000);

        assertThatThrownBy(() -> convertTime(20_000)).hasMessageContaining("more than once");
        assertThat(convertTime(5_000)).isEqualTo(timestampsByMillis.get(5_000L));
        assertThat(warnings).singleElement().asString().contains("set back later");
    }

    @Test
    void doesNotMistakeTheJumpForATimeThatIsNotArchivedYet() throws IOException {
        runClock(0, 10_000);
        runClock(60_000, 1_000);
        runClock(0, 5_000);

        assertThat(convertTime(30_000))
                .isGreaterThan(timestampsByMillis.lastEntry().getValue());
    }

    /** Archives {@code durationMillis} in which the leader's clock is {@code offsetMillis} ahead. */
    private void runClock(long offsetMillis, long durationMillis) throws IOException {
        List<LogEntry> entries = new ArrayList<>();
        for (long step = 0; step < durationMillis / STEP_MILLIS; step++) {
            long millis = timestampsByMillis.lastKey() + STEP_MILLIS;
            long wallMicros = START_MICROS + (millis + offsetMillis) * 1_000;
            long previous = timestampsByMillis.lastEntry().getValue();
            long timestamp = Math.max(wallMicros, previous + STEP_MILLIS * 1_000 / 2);
            timestampsByMillis.put(millis, timestamp);
            entries.add(new LogEntry(previous, timestamp, Bytes.EMPTY, List.of()));
            pending.recordSample(new ClockSample(timestamp, wallMicros));
        }
        pending.writeSamples(samples);
        new LogSegments(store, LOG_ID).writeSegment(entries);
    }

    private long convertTime(long millis) throws IOException {
        return samples.convertTime(
                START_MICROS + millis * 1_000, ArchiveListing.readListing(store, LOG_ID), warnings::add);
    }
}
