package dev.tidemark.commit.sequencer;

import static dev.tidemark.commit.sequencer.AppendWindow.MAX_ENTRY_COUNT;
import static dev.tidemark.commit.sequencer.AppendWindow.MIN_INTERVAL_NANOS;
import static dev.tidemark.commit.sequencer.AppendWindow.MIN_WINDOW_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class AppendWindowTest {
    private static final long SECOND_NANOS = 1_000_000_000;

    private final AppendWindow window = new AppendWindow();
    private long nowNanos;

    @Test
    void allowsTwoEntriesOnOneHostWhileCommitsAreSlow() {
        runEntries(100, 2 * AppendWindow.MAX_LOCAL_LATENCY_NANOS);
        assertThat(fillWindow(100)).isEqualTo(2);
        window.recordCompletion(100, 0);
        assertThat(fillWindow(100)).isOne();
    }

    @Test
    void allowsMoreEntriesOnOneHostWhileCommitsAreFast() {
        runEntries(100, AppendWindow.MAX_LOCAL_LATENCY_NANOS / 2);
        assertThat(fillWindow(100)).isEqualTo(AppendWindow.MAX_LOCAL_ENTRY_COUNT);
    }

    @Test
    void growsWithTheRateUnlessTheLatencyGrowsToo() {
        window.setSpansHosts(true);
        long entryBytes = MIN_WINDOW_BYTES / 2;
        int inFlightCount = fillWindow(entryBytes);
        for (int index = 0; index < 200; index++) {
            window.recordCompletion(entryBytes, 10_000_000);
            inFlightCount += fillWindow(entryBytes) - 1;
        }
        assertThat(inFlightCount).isEqualTo(MAX_ENTRY_COUNT);
        for (int index = 0; index < 100; index++) {
            window.recordCompletion(entryBytes, 20_000_000L * inFlightCount);
            inFlightCount += fillWindow(entryBytes) - 1;
        }
        assertThat(inFlightCount).isEqualTo(2);
    }

    @Test
    void boundsSmallEntriesBetweenHostsByCount() {
        window.setSpansHosts(true);
        assertThat(fillWindow(100)).isEqualTo(MAX_ENTRY_COUNT);
    }

    @Test
    void boundsLargeEntriesBetweenHostsByBytes() {
        window.setSpansHosts(true);
        assertThat(fillWindow(MIN_WINDOW_BYTES / 4)).isEqualTo(4);
    }

    @Test
    void pacesFurtherEntriesByTheCommitLatency() {
        window.setSpansHosts(true);
        window.recordAppend(100, 0);
        window.recordAppend(100, 0);
        assertThat(window.getDelayNanos(0)).isEqualTo(MIN_INTERVAL_NANOS);
        runEntries(100, 10_000_000);
        assertThat(window.getDelayNanos(0)).isBetween(1_990_000L, 2_000_000L);
        assertThat(window.getDelayNanos(2_000_000)).isZero();
    }

    @Test
    void spacesOpenEntriesOnlyWithManyWorkersAndRequestsAndAnEntryInFlight() {
        window.setUnansweredCount(AppendWindow.MIN_MANY_REQUEST_COUNT);
        window.recordAppend(100, 0);
        window.setWorkerCount(AppendWindow.MIN_MANY_WORKER_COUNT - 1);
        assertThat(window.getOpenEntryDelayNanos(100)).isZero();

        window.setWorkerCount(AppendWindow.MIN_MANY_WORKER_COUNT);
        assertThat(window.getOpenEntryDelayNanos(100)).isEqualTo(AppendWindow.MANY_WORKERS_INTERVAL_NANOS - 100);
        assertThat(window.getOpenEntryDelayNanos(SECOND_NANOS)).isZero();
        assertThat(window.getDelayNanos(100)).isZero();

        window.setUnansweredCount(AppendWindow.MIN_MANY_REQUEST_COUNT - 1);
        assertThat(window.getOpenEntryDelayNanos(100)).isZero();

        window.setUnansweredCount(AppendWindow.MIN_MANY_REQUEST_COUNT);
        window.recordCompletion(100, 100);
        assertThat(window.getOpenEntryDelayNanos(100)).isZero();
    }

    private void runEntries(long entryBytes, long latencyNanos) {
        for (int index = 0; index < 200; index++) {
            window.recordAppend(entryBytes, 0);
            window.recordCompletion(entryBytes, latencyNanos);
        }
    }

    private int fillWindow(long entryBytes) {
        int count = 0;
        nowNanos += 100 * SECOND_NANOS;
        while (window.getDelayNanos(nowNanos) == 0) {
            window.recordAppend(entryBytes, nowNanos);
            nowNanos += SECOND_NANOS;
            count++;
        }
        return count;
    }
}
