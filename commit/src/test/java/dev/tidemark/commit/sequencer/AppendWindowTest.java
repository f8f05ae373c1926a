package dev.tidemark.commit.sequencer;

import static dev.tidemark.commit.sequencer.AppendWindow.MAX_BYTES;
import static dev.tidemark.commit.sequencer.AppendWindow.MAX_ENTRY_COUNT;
import static dev.tidemark.commit.sequencer.AppendWindow.MIN_INTERVAL_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class AppendWindowTest {
    private static final long SECOND_NANOS = 1_000_000_000;

    private final AppendWindow window = new AppendWindow();

    @Test
    void allowsTwoEntriesOnOneHost() {
        assertThat(fillWindow(100)).isEqualTo(2);
        window.recordCompletion(100, 0);
        assertThat(fillWindow(100)).isOne();
    }

    @Test
    void boundsSmallEntriesBetweenHostsByCount() {
        window.setSpansHosts(true);
        assertThat(fillWindow(100)).isEqualTo(MAX_ENTRY_COUNT);
    }

    @Test
    void boundsLargeEntriesBetweenHostsByBytes() {
        window.setSpansHosts(true);
        assertThat(fillWindow(MAX_BYTES / 4)).isEqualTo(4);
    }

    @Test
    void pacesFurtherEntriesByTheCommitLatency() {
        window.setSpansHosts(true);
        window.recordAppend(100, 0);
        window.recordAppend(100, 0);
        assertThat(window.getDelayNanos(0)).isEqualTo(MIN_INTERVAL_NANOS);
        for (int index = 0; index < 200; index++) {
            window.recordAppend(100, 0);
            window.recordCompletion(100, 10_000_000);
        }
        assertThat(window.getDelayNanos(0)).isBetween(1_990_000L, 2_000_000L);
        assertThat(window.getDelayNanos(2_000_000)).isZero();
    }

    private int fillWindow(long entryBytes) {
        int count = 0;
        while (window.getDelayNanos(count * SECOND_NANOS) == 0) {
            window.recordAppend(entryBytes, count++ * SECOND_NANOS);
        }
        return count;
    }
}
