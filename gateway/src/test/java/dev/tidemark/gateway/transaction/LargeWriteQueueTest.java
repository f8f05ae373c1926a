package dev.tidemark.gateway.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.Cancellation;
import dev.tidemark.core.memory.MemoryPool;
import dev.tidemark.gateway.admission.LargeWriteQueue;
import dev.tidemark.gateway.admission.LargeWriteQueue.Key;
import dev.tidemark.gateway.admission.LargeWriteQueue.Kind;
import dev.tidemark.gateway.admission.LargeWriteQueue.Permit;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The rules of the queue, in simulated time. */
class LargeWriteQueueTest {
    private static final int LIMIT = 8;
    private static final Key KEY = new Key(1, Kind.SCAN);

    private final SimulatedPlatform platform = new SimulatedPlatform(1);
    private final LargeWriteQueue queue = new LargeWriteQueue(platform, new MemoryPool(1 << 30), LIMIT);
    private final List<Permit> permits = new ArrayList<>();

    @Test
    void admitsTheOldestWaiterForEachWriteThatEnds() {
        runScript(() -> {
            List<Permit> running = requestPermits(KEY, LIMIT);
            Permit youngest = requestPermit(KEY, 300);
            Permit cancelled = requestPermit(KEY, 100);
            Permit oldest = requestPermit(KEY, 200);
            assertThat(countGrants(permits)).isEqualTo(LIMIT);

            cancelled.close();
            assertThat(countGrants(permits)).isEqualTo(LIMIT);
            running.getLast().close();

            assertThat(List.of(oldest.isGranted(), youngest.isGranted())).containsExactly(true, false);
        });
    }

    @Test
    void fullQueueDelaysNoOtherTableOrKind() {
        runScript(() -> {
            requestPermits(KEY, 1_000);

            assertThat(countGrants(requestPermits(new Key(1, Kind.LARGE_BATCH), 100)))
                    .isEqualTo(LIMIT);
            assertThat(countGrants(requestPermits(new Key(2, Kind.SCAN), 100))).isEqualTo(LIMIT / 2);
            for (int tableId = 3; tableId < 20; tableId++) {
                assertThat(countGrants(requestPermits(new Key(tableId, Kind.SCAN), 100)))
                        .isEqualTo(2);
            }
        });
    }

    /** The running writes may be waiting for a lock, a reservation or memory of a queued one. */
    @Test
    void queueThatStandsStillAdmitsFurtherWritesAtADecreasingRate() {
        runScript(() -> {
            requestPermits(KEY, 1_000);

            sleepMillis(1_500);
            assertThat(countGrants(permits)).isEqualTo(LIMIT + 1);
            sleepMillis(60_000);
            assertThat(countGrants(permits)).isEqualTo(LIMIT + 5);
        });
    }

    @Test
    void shortWritesPassWritesThatDoNotFinishAfterOneTimeout() {
        runScript(() -> {
            requestPermits(KEY, LIMIT);

            for (int index = 0; index < 100; index++) {
                try (Permit permit = queue.requestPermit(KEY, 100 + index)) {
                    permit.awaitGrant(new Cancellation());
                }
            }

            assertThat(platform.getNanos()).isLessThan(TimeUnit.MILLISECONDS.toNanos(1_500));
        });
    }

    @Test
    void slowWritesReturnToTheLimitOnceTheirDurationIsKnown() {
        int[] runningCount = {0};
        for (int index = 0; index < 200; index++) {
            platform.runInBackground(() -> {
                try (Permit permit = queue.requestPermit(KEY, 0)) {
                    permit.awaitGrant(new Cancellation());
                    runningCount[0]++;
                    if (platform.getNanos() > TimeUnit.MINUTES.toNanos(1)) {
                        assertThat(runningCount[0]).isLessThanOrEqualTo(LIMIT);
                    }
                    sleepMillis(10_000);
                    runningCount[0]--;
                }
            });
        }
        platform.runUntilIdle(TimeUnit.MINUTES.toNanos(10));
    }

    private void runScript(Runnable script) {
        platform.runInBackground(() -> {
            script.run();
            permits.forEach(Permit::close);
        });
        platform.runUntilIdle(TimeUnit.MINUTES.toNanos(5));
    }

    private void sleepMillis(long millis) {
        platform.sleep(TimeUnit.MILLISECONDS.toNanos(millis), new Cancellation());
    }

    private List<Permit> requestPermits(Key key, int count) {
        return LongStream.range(0, count)
                .mapToObj(index -> requestPermit(key, index))
                .toList();
    }

    private Permit requestPermit(Key key, long arrivalTimestamp) {
        permits.add(queue.requestPermit(key, arrivalTimestamp));
        return permits.getLast();
    }

    private static long countGrants(List<Permit> permits) {
        return permits.stream().filter(Permit::isGranted).count();
    }
}
