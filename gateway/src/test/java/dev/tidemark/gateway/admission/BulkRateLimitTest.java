package dev.tidemark.gateway.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Simulates sessions that write batches back to back, and point statements, in front of one FIFO server. */
class BulkRateLimitTest {
    private static final long MILLISECOND_NANOS = 1_000_000;
    private static final long STEP_NANOS = 100_000;
    private static final int BATCH_BYTES = 16_000;
    private static final int SESSION_COUNT = 400;

    /** The server takes 1 ms for a batch. */
    private static final double CAPACITY_BYTES_PER_SECOND = 1_000.0 * BATCH_BYTES;

    private final BulkRateLimit limit = new BulkRateLimit(8, 0);
    private final Queue<Response> responses = new PriorityQueue<>(Comparator.comparingLong(Response::endNanos));
    private SplittableRandom random = new SplittableRandom(1);
    private long nowNanos;
    private long serverEndNanos;
    private int idleSessionCount = SESSION_COUNT;
    private long networkNanos = MILLISECOND_NANOS;
    private int pointStatementsPerSecond = 1_000;

    /** What point statements wait for reasons other than the batches. */
    private long extraPointNanos;

    private record Response(long startNanos, long endNanos, boolean isBulk) {}

    private record Result(double bulkBytesPerSecond, long pointP99Nanos) {}

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5})
    void pointStatementsStayFastAndBulkWritesGetMostOfTheCapacity(int seed) {
        random = new SplittableRandom(seed);
        networkNanos = random.nextLong(1, 15) * MILLISECOND_NANOS;
        pointStatementsPerSecond = random.nextInt(300, 5_000);
        limit.recordCommit(networkNanos);
        simulateSeconds(5);

        Result result = simulateSeconds(15);

        assertThat(result.pointP99Nanos()).isLessThan(3 * networkNanos + 40 * MILLISECOND_NANOS);
        assertThat(result.bulkBytesPerSecond()).isGreaterThan(0.8 * CAPACITY_BYTES_PER_SECOND);
    }

    @Test
    void bulkWritesKeepTheirMinimumRateAndRecover() {
        extraPointNanos = 100 * MILLISECOND_NANOS;
        limit.recordCommit(networkNanos);
        simulateSeconds(3);
        assertThat(simulateSeconds(3).bulkBytesPerSecond() / (8 * BulkRateLimit.MIN_BYTES_PER_SECOND_PER_PROCESSOR))
                .isBetween(0.95, 1.05);

        extraPointNanos = 0;
        simulateSeconds(3);
        assertThat(simulateSeconds(3).bulkBytesPerSecond()).isGreaterThan(0.8 * CAPACITY_BYTES_PER_SECOND);
    }

    @Test
    void limitEndsWithThePointStatements() {
        simulateSeconds(3);
        assertThat(limit.getBytesPerSecond(nowNanos)).isPositive();
        assertThat(limit.getBytesPerSecond(nowNanos + 2_000 * MILLISECOND_NANOS))
                .as("after the last bulk write")
                .isZero();

        pointStatementsPerSecond = 0;
        simulateSeconds(2);

        assertThat(limit.getBytesPerSecond(nowNanos)).isZero();
    }

    @Test
    void slowNetworkIsNoOverload() {
        networkNanos = 60 * MILLISECOND_NANOS;
        idleSessionCount = 30;
        simulateSeconds(10);

        assertThat(limit.getBytesPerSecond(nowNanos)).isZero();
    }

    @Test
    void largeWriteDelaysTheNextForABoundedTime() {
        simulateSeconds(3);
        nowNanos += limit.tryAdmit(0, nowNanos);

        assertThat(limit.tryAdmit(1L << 30, nowNanos)).isZero();
        assertThat(limit.tryAdmit(BATCH_BYTES, nowNanos)).isBetween(1L, BulkRateLimit.MAX_DELAY_NANOS);
    }

    private Result simulateSeconds(int seconds) {
        LongStream.Builder latencies = LongStream.builder();
        long batchCount = 0;
        for (long endNanos = nowNanos + seconds * 1_000 * MILLISECOND_NANOS;
                nowNanos < endNanos;
                nowNanos += STEP_NANOS) {
            while (!responses.isEmpty() && responses.peek().endNanos() <= nowNanos) {
                Response response = responses.remove();
                limit.recordCommit(nowNanos - response.startNanos());
                if (response.isBulk()) {
                    idleSessionCount++;
                    batchCount++;
                } else {
                    limit.recordPointStatement(response.startNanos(), nowNanos);
                    latencies.add(nowNanos - response.startNanos());
                }
            }
            for (; idleSessionCount > 0 && limit.tryAdmit(BATCH_BYTES, nowNanos) == 0; idleSessionCount--) {
                serverEndNanos = Math.max(serverEndNanos, nowNanos) + random.nextLong(2 * MILLISECOND_NANOS);
                responses.add(new Response(nowNanos, serverEndNanos + networkNanos, true));
            }
            if (random.nextLong(1_000 * MILLISECOND_NANOS / STEP_NANOS) < pointStatementsPerSecond) {
                responses.add(new Response(
                        nowNanos, Math.max(serverEndNanos, nowNanos) + networkNanos + extraPointNanos, false));
            }
        }
        long[] sorted = latencies.build().toArray();
        Arrays.sort(sorted);
        return new Result(
                (double) batchCount * BATCH_BYTES / seconds, sorted.length == 0 ? 0 : sorted[sorted.length * 99 / 100]);
    }
}
