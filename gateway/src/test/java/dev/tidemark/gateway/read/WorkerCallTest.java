package dev.tidemark.gateway.read;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.commit.format.Topology;
import dev.tidemark.commit.protocol.WorkerProtocol;
import dev.tidemark.core.Cancellation;
import dev.tidemark.core.memory.MemoryContext;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class WorkerCallTest {
    private static final long STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final ManualClock clock = new ManualClock();
    private final List<Long> sendSteps = new ArrayList<>();

    @Test
    void hedgeDelayOfAScanFollowsTheLatencyOfItsPages() {
        Topology topology = LookUpClientTest.createTopology(1);
        // A call checks its cancellation before each wait, which thus takes one step.
        var context = new WorkerCall.Context(
                clock,
                () -> topology,
                new ReplicaChooser(0, clock),
                () -> {
                    clock.nowNanos += STEP_NANOS;
                    return new Cancellation();
                },
                null,
                MemoryContext.UNTRACKED);

        try (WorkerCall call = new WorkerCall(context, List.of(0), true, (_, cursors, _) -> sendRequest(cursors))) {
            assertThat(call.next().unfinished()).hasSize(1);
            assertThat(call.next().unfinished()).isEmpty();
        }

        assertThat(sendSteps).containsExactly(0L, 4L, 13L);
    }

    /** The first page takes three steps. Only the hedge of the second gets a response. */
    private CompletableFuture<WorkerProtocol.ReadResponse> sendRequest(List<WorkerProtocol.PartitionCursor> cursors) {
        sendSteps.add(clock.nowNanos / STEP_NANOS);
        if (sendSteps.size() == 2) {
            return new CompletableFuture<>();
        }
        clock.nowNanos += 3 * STEP_NANOS;
        return CompletableFuture.completedFuture(
                new WorkerProtocol.Rows(List.of(), List.of(), sendSteps.size() == 1 ? cursors : List.of(), 0));
    }
}
