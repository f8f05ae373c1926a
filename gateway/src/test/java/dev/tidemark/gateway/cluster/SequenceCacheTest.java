package dev.tidemark.gateway.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.Cancellation;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SequenceCacheTest {
    private static final int BLOCK_SIZE = 32;
    private static final SqlError ERROR = SqlError.of(SqlState.QUERY_CANCELED, "cancelled");

    @Test
    void concurrentCallersGetEachValueOnceAndInOrder() {
        AtomicLong nextValue = new AtomicLong(1);
        SequenceCache cache = createCache(count -> CompletableFuture.supplyAsync(() -> nextValue.getAndAdd(count)));

        List<List<Long>> values = Stream.generate(() -> CompletableFuture.supplyAsync(
                        () -> LongStream.range(0, 500)
                                .mapToObj(_ -> cache.allocateValue(1, BLOCK_SIZE, new Cancellation()))
                                .toList(),
                        Thread::startVirtualThread))
                .limit(40)
                .toList()
                .stream()
                .map(CompletableFuture::join)
                .toList();

        values.forEach(callerValues -> assertThat(callerValues).isSorted());
        assertThat(values.stream()
                        .flatMapToLong(list -> list.stream().mapToLong(Long::longValue))
                        .sorted()
                        .toArray())
                .isEqualTo(LongStream.rangeClosed(1, 40 * 500).toArray());
    }

    @Test
    void waiterCanBeCancelledAndAnotherTakesOverAFailedRequest() throws InterruptedException {
        BlockingQueue<CompletableFuture<Long>> calls = new LinkedBlockingQueue<>();
        SequenceCache cache = createCache(_ -> {
            CompletableFuture<Long> call = new CompletableFuture<>();
            calls.add(call);
            return call;
        });
        CompletableFuture<Long> requester = startAllocation(cache);
        CompletableFuture<Long> firstCall = calls.take();
        CompletableFuture<Long> waiter = startAllocation(cache);
        Cancellation cancellation = new Cancellation();
        cancellation.cancel(ERROR);

        assertThatThrownBy(() -> cache.allocateValue(1, BLOCK_SIZE, cancellation))
                .isInstanceOf(SqlException.class);
        firstCall.completeExceptionally(ERROR.toException());
        calls.take().complete(100L);

        assertThatThrownBy(requester::join).hasCauseInstanceOf(SqlException.class);
        assertThat(waiter.join()).isEqualTo(100);
    }

    private static CompletableFuture<Long> startAllocation(SequenceCache cache) {
        return CompletableFuture.supplyAsync(
                () -> cache.allocateValue(1, BLOCK_SIZE, new Cancellation()), Thread::startVirtualThread);
    }

    /** {@code leader} answers the request for a number of values. */
    private static SequenceCache createCache(IntFunction<CompletableFuture<Long>> leader) {
        return new SequenceCache((_, count, cancellation) -> cancellation.await(leader.apply(count)), Platform.SYSTEM);
    }
}
