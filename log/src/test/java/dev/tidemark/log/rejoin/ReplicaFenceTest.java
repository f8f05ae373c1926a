package dev.tidemark.log.rejoin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.log.store.EntryId;
import dev.tidemark.log.store.Membership;
import dev.tidemark.log.store.ReplicaState;
import dev.tidemark.transport.InMemoryNetwork;
import dev.tidemark.transport.NodeAddress;
import dev.tidemark.transport.Transport;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/** The replica is in term 1, and its disk hangs, so its executor runs no task. */
class ReplicaFenceTest implements LocalReplica {
    private static final NodeAddress ADDRESS = new NodeAddress("replica", 1);
    private static final NodeAddress CANDIDATE = new NodeAddress("candidate", 1);

    @Test
    void withholdsThePromisesThatWereBeingStoredWhenItReported() {
        try (InMemoryNetwork network = new InMemoryNetwork()) {
            Transport transport = network.startNode(ADDRESS);
            ReplicaFence fence = new ReplicaFence(transport, this, _ -> {});
            fence.registerEndpoints();
            assertThat(fence.answerCandidate(CANDIDATE, 9, getLastEntry(), () -> true))
                    .isPresent();
            assertThat(fence.permitsAcknowledgment(1)).isTrue();

            assertThat(fence.answerCandidate(
                            CANDIDATE,
                            9,
                            getLastEntry(),
                            () -> transport
                                    .call(ADDRESS, ReplicaFence.MEMORY_ENDPOINT, 2L, 30_000)
                                    .join()))
                    .isEmpty();
            assertThat(fence.permitsAcknowledgment(1)).isFalse();
            assertThat(fence.permitsAcknowledgment(2)).isTrue();
        }
    }

    @Override
    public ReplicaReport createReport() {
        return new ReplicaReport(
                new ReplicaState(ADDRESS, "cluster", 1, null, false),
                getLastEntry(),
                new Membership(List.of(ADDRESS), List.of()),
                getLastEntry(),
                false,
                true,
                true);
    }

    @Override
    public EntryId getLastEntry() {
        return new EntryId(1, 1);
    }

    @Override
    public void updateState(UnaryOperator<ReplicaState> change) {
        throw new AssertionError("the state is written outside the executor");
    }

    @Override
    public void raiseTerm(long term) {
        throw new AssertionError("the term is written outside the executor");
    }

    @Override
    public void deleteQuarantinedFiles() {}
}
