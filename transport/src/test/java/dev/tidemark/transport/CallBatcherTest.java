package dev.tidemark.transport;

import static dev.tidemark.transport.CallBatcher.MAX_WRITE_INTERVAL_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CallBatcherTest {
    private final EmbeddedChannel channel = new EmbeddedChannel();
    private CallBatcher batcher;
    private int writeCount;

    @BeforeEach
    void createBatcher() {
        channel.freezeTime();
        batcher = new CallBatcher(channel.eventLoop(), () -> writeCount++);
    }

    @Test
    void writesEachCallOfALightlyLoadedConnection() {
        for (int unansweredCount = 0; unansweredCount < 6; unansweredCount++) {
            batcher.requestWrite(1, unansweredCount);
        }
        assertThat(writeCount).isEqualTo(6);
    }

    @Test
    void writesOnceWhenTheBatchIsFull() {
        batcher.requestWrite(32, 100);
        assertThat(writeCount).isZero();
        batcher.requestWrite(33, 100);
        assertThat(writeCount).isOne();
        advanceTime(MAX_WRITE_INTERVAL_NANOS);
        assertThat(writeCount).isOne();
    }

    @Test
    void writesEachPartialBatchOneIntervalAfterThePreviousWrite() {
        for (int batchIndex = 0; batchIndex < 3; batchIndex++) {
            advanceTime(MAX_WRITE_INTERVAL_NANOS / 2);
            batcher.requestWrite(1, 100);
            batcher.requestWrite(2, 100);
            advanceTime(MAX_WRITE_INTERVAL_NANOS / 2 - 1);
            assertThat(writeCount).isEqualTo(batchIndex);
            advanceTime(1);
            assertThat(writeCount).isEqualTo(batchIndex + 1);
        }
    }

    @Test
    void doesNotDeferAnIsolatedCallBehindSlowCalls() {
        advanceTime(MAX_WRITE_INTERVAL_NANOS);
        batcher.requestWrite(1, 1000);
        assertThat(writeCount).isOne();
    }

    @Test
    void defersAWriteByAtMostHalfOfTheShortestResponseTime() {
        batcher.recordResponseTime(200_000);
        batcher.recordResponseTime(TimeUnit.SECONDS.toNanos(5));
        batcher.requestWrite(1, 100);
        advanceTime(99_000);
        assertThat(writeCount).isZero();
        advanceTime(2_000);
        assertThat(writeCount).isOne();
    }

    private void advanceTime(long nanos) {
        channel.advanceTimeBy(nanos, TimeUnit.NANOSECONDS);
        channel.runScheduledPendingTasks();
    }
}
