package dev.tidemark.gateway.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Simulates sessions that write batches back to back, and point statements, on gateways in front of one FIFO server. */
class BulkRateLimitTest {
    private static final long MILLISECOND_NANOS = 1_000_000;
    private static final long STEP_NANOS = 100_000;
    private static final int BATCH_BYTES = 16_000;
    private static final int SESSION_COUNT = 400;

    /** The server takes 1 ms for a batch. */
    private static final double CAPACITY_BYTES_PER_SECOND = 1_000.0 * BATCH_BYTES;

    private final BulkRateLimit limit = createLimit(8, 0);
    private List<Gateway> gateways = List.of(new Gateway(limit, SESSION_COUNT));
    private final Queue<Response> responses = new PriorityQueue<>(Comparator.comparingLong(Response::endNanos));
    private SplittableRandom random = new SplittableRandom(1);
    private long nowNanos;
    private long serverEndNanos;
    private long networkNanos = MILLISECOND_NANOS;
    private int pointStatementsPerSecond = 1_000;

    /** What point statements wait for reasons other than the batches. */
    private long extraPointNanos;

    private static final class Gateway {
        private final BulkRateLimit limit;
        private int idleSessionCount;

        Gateway(BulkRateLimit limit, int sessionCount) {
            this.limit = limit;
            idleSessionCount = sessionCount;
        }
    }

    private record Response(Gateway gateway, long startNanos, long endNanos, boolean isBulk) {}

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
        simulateSeconds(2);
        assertThat(simulateSeconds(3).bulkBytesPerSecond() / (8 * BulkRateLimit.MIN_BYTES_PER_SECOND_PER_PROCESSOR))
                .isBetween(0.95, 1.05);

        extraPointNanos = 0;
        simulateSeconds(3);
        assertThat(simulateSeconds(3).bulkBytesPerSecond()).isGreaterThan(0.8 * CAPACITY_BYTES_PER_SECOND);
    }

    /** The limit probes above the minimum after 5 s, and in each later cycle. */
    @Test
    void bulkWritesGetAtLeastTheirMinimumRateInEverySecond() {
        extraPointNanos = 100 * MILLISECOND_NANOS;
        limit.recordCommit(networkNanos);
        for (int second = 0; second < 30; second++) {
            assertThat(simulateSeconds(1).bulkBytesPerSecond())
                    .as("bytes in second %d", second)
                    .isGreaterThan(0.95 * 8 * BulkRateLimit.MIN_BYTES_PER_SECOND_PER_PROCESSOR);
        }
    }

    /** Each gateway alone could saturate the server, and their clocks differ by up to 50 ms. */
    @ParameterizedTest
    @CsvSource({"1, 1", "2, 1", "3, 2", "4, 2", "5, 4", "6, 8"})
    void bulkWritesGetMostOfTheCapacityIfPointStatementsAreSlowWithoutThem(int seed, int gatewayCount) {
        random = new SplittableRandom(seed);
        extraPointNanos = random.nextLong(30, 100) * MILLISECOND_NANOS;
        gateways = Stream.generate(() -> new Gateway(createLimit(8 / gatewayCount, random.nextInt(50)), SESSION_COUNT))
                .limit(gatewayCount)
                .toList();
        gateways.forEach(gateway -> gateway.limit.recordCommit(networkNanos));
        simulateSeconds(40);

        Result result = simulateSeconds(20);

        assertThat(result.bulkBytesPerSecond()).isGreaterThan(0.8 * CAPACITY_BYTES_PER_SECOND);
        assertThat(result.pointP99Nanos()).isLessThan(3 * extraPointNanos);
    }

    @Test
    void baselineOfAStallIsNotTolerated() {
        extraPointNanos = 300 * MILLISECOND_NANOS;
        limit.recordCommit(networkNanos);
        simulateSeconds(6);
        extraPointNanos = 0;
        simulateSeconds(1);

        assertThat(simulateSeconds(3).pointP99Nanos()).isLessThan(50 * MILLISECOND_NANOS);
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
        gateways = List.of(new Gateway(limit, 30));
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

    private BulkRateLimit createLimit(int processorCount, long clockOffsetMillis) {
        return new BulkRateLimit(processorCount, 0, () -> nowNanos / MILLISECOND_NANOS + clockOffsetMillis);
    }

    private void sendRequests(Gateway gateway) {
        while (gateway.idleSessionCount > 0 && gateway.limit.tryAdmit(BATCH_BYTES, nowNanos) == 0) {
            gateway.idleSessionCount--;
            serverEndNanos = Math.max(serverEndNanos, nowNanos) + random.nextLong(2 * MILLISECOND_NANOS);
            responses.add(new Response(gateway, nowNanos, serverEndNanos + networkNanos, true));
        }
        if (random.nextLong(1_000 * MILLISECOND_NANOS / STEP_NANOS) < pointStatementsPerSecond) {
            long endNanos = Math.max(serverEndNanos, nowNanos) + networkNanos + extraPointNanos;
            responses.add(new Response(gateway, nowNanos, endNanos, false));
        }
    }

    private Result simulateSeconds(int seconds) {
        LongStream.Builder latencies = LongStream.builder();
        long batchCount = 0;
        for (long endNanos = nowNanos + seconds * 1_000 * MILLISECOND_NANOS;
                nowNanos < endNanos;
                nowNanos += STEP_NANOS) {
            while (!responses.isEmpty() && responses.peek().endNanos() <= nowNanos) {
                Response response = responses.remove();
                response.gateway().limit.recordCommit(nowNanos - response.startNanos());
                if (response.isBulk()) {
                    response.gateway().idleSessionCount++;
                    batchCount++;
                } else {
                    response.gateway().limit.recordPointStatement(response.startNanos(), nowNanos);
                    latencies.add(nowNanos - response.startNanos());
                }
            }
            gateways.forEach(this::sendRequests);
        }
        long[] sorted = latencies.build().toArray();
        Arrays.sort(sorted);
        return new Result(
                (double) batchCount * BATCH_BYTES / seconds, sorted.length == 0 ? 0 : sorted[sorted.length * 99 / 100]);
    }
}
