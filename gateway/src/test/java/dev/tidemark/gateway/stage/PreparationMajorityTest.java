package dev.tidemark.gateway.stage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.Cancellation;
import dev.tidemark.gateway.cluster.Platform;
import dev.tidemark.transport.TransportException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class PreparationMajorityTest {
    private static final List<List<Integer>> REPLICAS = List.of(List.of(1, 2, 3), List.of(2, 3, 4));

    private final CompletableFuture<?> answered = CompletableFuture.completedFuture(true);
    private final CompletableFuture<?> pending = new CompletableFuture<>();
    private final CompletableFuture<?> failed =
            CompletableFuture.failedFuture(new TransportException("timed out", true));

    @Test
    void oneSlowReplicaOfEachPartitionIsNotAwaited() {
        assertThat(awaitMajorities(Map.of(1, pending, 2, answered, 3, answered, 4, failed)))
                .isTrue();
    }

    @Test
    void majorityOfTheWorkersDoesNotSuffice() {
        assertThat(awaitMajorities(Map.of(1, answered, 2, answered, 3, failed, 4, failed, 5, answered)))
                .isFalse();
    }

    private static boolean awaitMajorities(Map<Integer, CompletableFuture<?>> callsByNodeId) {
        return new StagePreparation(Platform.SYSTEM, REPLICAS, callsByNodeId).awaitMajorities(new Cancellation());
    }
}
