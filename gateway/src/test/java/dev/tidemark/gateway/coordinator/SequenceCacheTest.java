package dev.tidemark.gateway.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.commit.protocol.SequencerRequest;
import dev.tidemark.commit.protocol.SequencerResponse;
import dev.tidemark.core.Cancellation;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.transport.Endpoint;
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
    private static final SqlError ERROR = SqlError.of(SqlState.QUERY_CANCELED, "cancelled");

    @Test
    void concurrentCallersGetEachValueOnceAndInOrder() {
        AtomicLong nextValue = new AtomicLong(1);
        SequenceCache cache = createCache(count ->
                CompletableFuture.supplyAsync(() -> new SequencerResponse.Done(0, nextValue.getAndAdd(count))));

        List<List<Long>> values = Stream.generate(() -> CompletableFuture.supplyAsync(
                        () -> LongStream.range(0, 500)
                                .mapToObj(_ -> cache.allocateValue(1, new Cancellation()))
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
        BlockingQueue<CompletableFuture<SequencerResponse>> calls = new LinkedBlockingQueue<>();
        SequenceCache cache = createCache(_ -> {
            CompletableFuture<SequencerResponse> call = new CompletableFuture<>();
            calls.add(call);
            return call;
        });
        CompletableFuture<Long> requester = startAllocation(cache);
        CompletableFuture<SequencerResponse> firstCall = calls.take();
        CompletableFuture<Long> waiter = startAllocation(cache);
        Cancellation cancellation = new Cancellation();
        cancellation.cancel(ERROR);

        assertThatThrownBy(() -> cache.allocateValue(1, cancellation)).isInstanceOf(SqlException.class);
        firstCall.complete(new SequencerResponse.Refused(ERROR));
        calls.take().complete(new SequencerResponse.Done(0, 100));

        assertThatThrownBy(requester::join).hasCauseInstanceOf(SqlException.class);
        assertThat(waiter.join()).isEqualTo(100);
    }

    private static CompletableFuture<Long> startAllocation(SequenceCache cache) {
        return CompletableFuture.supplyAsync(
                () -> cache.allocateValue(1, new Cancellation()), Thread::startVirtualThread);
    }

    /** {@code leader} answers the request for a number of values. */
    private static SequenceCache createCache(IntFunction<CompletableFuture<SequencerResponse>> leader) {
        LeaderCaller caller = new LeaderCaller() {
            @Override
            @SuppressWarnings("unchecked")
            public <Q, R> CompletableFuture<R> call(Endpoint<Q, R> endpoint, Q request, long timeoutMillis) {
                return (CompletableFuture<R>) leader.apply(((SequencerRequest.AllocateSequence) request).count());
            }
        };
        return new SequenceCache(new SequencerClient(caller, Platform.SYSTEM), Platform.SYSTEM);
    }
}
