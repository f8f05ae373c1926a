package dev.tidemark.gateway.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SharedCallTest {
    private final List<CompletableFuture<Integer>> calls = new ArrayList<>();
    private long nowNanos;
    private final SharedCall<Integer> shared = new SharedCall<>(
            () -> {
                calls.add(new CompletableFuture<>());
                return calls.getLast();
            },
            Runnable::run,
            () -> 2,
            () -> nowNanos);

    @Test
    void spreadsOverlappingCallsOverTheLatency() {
        shared.joinNextCall();
        nowNanos = 100;
        calls.getFirst().complete(0);

        shared.joinNextCall();
        nowNanos = 149;
        CompletableFuture<Integer> early = shared.joinNextCall();
        assertThat(calls).hasSize(2);
        nowNanos = 150;
        assertThat(shared.joinNextCall()).isSameAs(early);
        assertThat(calls).hasSize(3);

        nowNanos = 300;
        CompletableFuture<Integer> overLimit = shared.joinNextCall();
        assertThat(calls).hasSize(3);
        calls.get(2).complete(2);
        calls.get(3).complete(3);
        assertThat(early).isCompletedWithValue(2);
        assertThat(overLimit).isCompletedWithValue(3);
    }
}
