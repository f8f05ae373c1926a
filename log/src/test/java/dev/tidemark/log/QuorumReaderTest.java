package dev.tidemark.log;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.transport.Empty;
import dev.tidemark.transport.Endpoint;
import dev.tidemark.transport.InMemoryNetwork;
import dev.tidemark.transport.Lane;
import dev.tidemark.transport.NodeAddress;
import dev.tidemark.transport.Transport;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Scripted replicas, of which the first leads. The value of a read names the endpoint that supplied it. */
class QuorumReaderTest {
    private static final LeaderRead<Empty, String> READ =
            LeaderRead.of(Endpoint.of("read", Lane.INTERACTIVE, Empty.class, String.class));
    private static final List<NodeAddress> REPLICAS = IntStream.range(0, 5)
            .mapToObj(index -> new NodeAddress("replica" + index, 1))
            .toList();
    private static final TermReport CURRENT = new TermReport("group", 7);
    private static final TermReport LATER = new TermReport("group", 8);

    private final InMemoryNetwork network = new InMemoryNetwork();
    private final Map<NodeAddress, TermReport> reports = new ConcurrentHashMap<>();
    private volatile List<NodeAddress> members = REPLICAS.subList(0, 3);
    private LeaderClient client;

    @BeforeEach
    void startReplicas() {
        for (NodeAddress address : REPLICAS) {
            Transport transport = network.startNode(address);
            long leadingTerm = address.equals(REPLICAS.getFirst()) ? CURRENT.term() : 0;
            transport.register(LeaderClaim.ENDPOINT, _ -> completedFuture(new LeaderClaim(leadingTerm, null)));
            transport.register(
                    TermReport.ENDPOINT,
                    _ -> reports.get(address) instanceof TermReport report
                            ? completedFuture(report)
                            : new CompletableFuture<>());
            transport.register(READ.confirmed(), _ -> completedFuture("confirmed by the leader"));
            transport.register(
                    READ.unconfirmed(),
                    _ -> completedFuture(new LeaderRead.Unconfirmed<>(
                            "confirmed by the client", new Leadership("group", CURRENT.term(), address, members))));
        }
        client = new LeaderClient(network.startNode(new NodeAddress("client", 1)), () -> REPLICAS);
        assertConfirmedBy("leader");
    }

    @AfterEach
    void closeNetwork() {
        network.close();
    }

    @Test
    void acceptsAMajorityWithoutALaterTerm() {
        setReport(1, LATER);
        setReport(2, new TermReport("group", 6));
        assertConfirmedBy("client");
    }

    @Test
    void requestsNewReportsForEachReadAndRejectsALaterTerm() {
        setReport(1, CURRENT);
        assertConfirmedBy("client");
        setReport(1, LATER);
        assertConfirmedBy("leader");
    }

    @Test
    void ignoresTheLeaderAndReplicasThatAreNoMembers() {
        List.of(0, 3, 4).forEach(index -> setReport(index, CURRENT));
        assertConfirmedBy("leader");
    }

    @Test
    void ignoresAnotherCluster() {
        setReport(1, new TermReport("other", 1));
        assertConfirmedBy("leader");
    }

    @Test
    void needsAMajorityOfTheMembersThatTheLeaderReports() {
        setReport(1, CURRENT);
        members = REPLICAS;
        assertConfirmedBy("leader");
    }

    @Test
    void doesNotCountALeaderThatRemovesItself() {
        setReport(1, CURRENT);
        members = REPLICAS.subList(1, 4);
        assertConfirmedBy("leader");
    }

    @Test
    void asksOneFollowerUntilItIsLateAndThenPrefersTheOther() {
        List<NodeAddress> asked = new ArrayList<>();
        Queue<Runnable> timeouts = new ArrayDeque<>();
        long[] nowNanos = {0};
        QuorumReader reader = new QuorumReader(
                new ImmediateReports(asked),
                new QuorumReader.LeaderAccess() {
                    @Override
                    public NodeAddress findLeader() {
                        return REPLICAS.getFirst();
                    }

                    @Override
                    public <Q, R> CompletableFuture<R> call(Endpoint<Q, R> endpoint, Q request, long timeoutMillis) {
                        return completedFuture(
                                client.call(endpoint, request, timeoutMillis).join());
                    }
                },
                new QuorumReader.Clock() {
                    @Override
                    public long getNanos() {
                        return nowNanos[0];
                    }

                    @Override
                    public <T> void completeOnTimeout(CompletableFuture<T> future, T value, long timeoutNanos) {
                        timeouts.add(() -> future.complete(value));
                    }
                });
        Supplier<CompletableFuture<String>> read = () -> {
            asked.clear();
            return reader.readState(READ, Empty.INSTANCE, 30_000);
        };
        List.of(1, 2).forEach(index -> setReport(index, CURRENT));
        assertThat(read.get()).isCompletedWithValue("confirmed by the client");
        assertThat(read.get()).isCompletedWithValue("confirmed by the client");
        assertThat(asked).containsExactly(REPLICAS.get(1));

        reports.remove(REPLICAS.get(1));
        CompletableFuture<String> hedged = read.get();
        assertThat(hedged).isNotDone();
        timeouts.remove().run();
        assertThat(hedged).isCompletedWithValue("confirmed by the client");
        assertThat(read.get()).isCompletedWithValue("confirmed by the client");
        assertThat(asked).containsExactly(REPLICAS.get(2));

        setReport(1, CURRENT);
        nowNanos[0] += TimeUnit.SECONDS.toNanos(1);
        assertThat(read.get()).isDone();
        assertThat(read.get()).isDone();
        assertThat(asked).containsExactly(REPLICAS.get(1));
    }

    /** Answers with {@link #reports} on the calling thread, and records who was asked. */
    private final class ImmediateReports implements Transport {
        private final List<NodeAddress> asked;

        ImmediateReports(List<NodeAddress> asked) {
            this.asked = asked;
        }

        @Override
        public NodeAddress getLocalAddress() {
            return new NodeAddress("client", 2);
        }

        @Override
        @SuppressWarnings("unchecked")
        public <Q, R> CompletableFuture<R> call(
                NodeAddress target, Endpoint<Q, R> endpoint, Q request, long timeoutMillis) {
            asked.add(target);
            return reports.containsKey(target) ? completedFuture((R) reports.get(target)) : new CompletableFuture<>();
        }

        @Override
        public <Q, R> void register(Endpoint<Q, R> endpoint, Function<Q, CompletableFuture<R>> handler) {
            throw new AssertionError("a reader serves no calls");
        }
    }

    private void setReport(int replicaIndex, TermReport report) {
        reports.put(REPLICAS.get(replicaIndex), report);
    }

    private void assertConfirmedBy(String expected) {
        assertThat(client.readState(READ, Empty.INSTANCE, 30_000).join()).isEqualTo("confirmed by the " + expected);
    }
}
