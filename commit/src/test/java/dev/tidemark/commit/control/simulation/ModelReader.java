package dev.tidemark.commit.control.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.log.LeaderRead;
import dev.tidemark.log.Leadership;
import dev.tidemark.log.QuorumReader;
import dev.tidemark.log.TermReport;
import dev.tidemark.transport.Empty;
import dev.tidemark.transport.Endpoint;
import dev.tidemark.transport.Lane;
import dev.tidemark.transport.NodeAddress;
import dev.tidemark.transport.Transport;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A client that reads the number of committed entries through the real {@link QuorumReader}, and checks that no result is stale.
 * It has its own random numbers and network, so it does not change the run that it observes.
 *
 * <p>It keeps calling deposed leaders, each of which answers until it stores a later term, as if it had been paused.
 */
final class ModelReader implements Transport, QuorumReader.LeaderAccess, QuorumReader.Clock {
    private static final LeaderRead<Empty, Integer> READ =
            LeaderRead.of(Endpoint.of("read", Lane.INTERACTIVE, Empty.class, Integer.class));
    private static final String GROUP_ID = "log";
    private static final int MAX_READ_INTERVAL_MILLIS = 400;
    private static final long TIMEOUT_MILLIS = 2000;
    private static final RuntimeException CALL_FAILURE = new IllegalStateException("the call has failed");

    private final SimulatedLog cluster;
    private final SplittableRandom random;
    private QuorumReader reader;

    ModelReader(SimulatedLog cluster, long seed) {
        this.cluster = cluster;
        random = new SplittableRandom(~seed);
        reader = new QuorumReader(this, this, this);
    }

    /** Starts a read now, and others at random intervals. */
    void startReads() {
        long expectedCount = cluster.getLastCommittedId().index();
        reader.readState(READ, Empty.INSTANCE, TIMEOUT_MILLIS)
                .thenAccept(count -> cluster.network.scheduleAction(0, () -> {
                    cluster.recordEvent("confirmed read");
                    assertThat((long) count).as("the entries that a read sees").isGreaterThanOrEqualTo(expectedCount);
                }));
        cluster.network.scheduleAction(1 + random.nextInt(MAX_READ_INTERVAL_MILLIS), this::startReads);
    }

    @Override
    public @Nullable NodeAddress findLeader() {
        List<ModelProcess> leaders = cluster.processes.values().stream()
                .filter(ModelReader::answersAsLeader)
                .toList();
        return leaders.isEmpty()
                ? null
                : leaders.get(random.nextInt(leaders.size())).getLocalAddress();
    }

    @Override
    public <Q, R> CompletableFuture<R> call(Endpoint<Q, R> endpoint, Q request, long timeoutMillis) {
        NodeAddress leader = findLeader();
        if (leader != null && endpoint.equals(READ.unconfirmed())) {
            return call(leader, endpoint, request, timeoutMillis);
        }
        // The model's leaders do not confirm their own terms, and the reader would keep asking them to.
        reader = new QuorumReader(this, this, this);
        return CompletableFuture.failedFuture(CALL_FAILURE);
    }

    @Override
    @SuppressWarnings("unchecked")
    public <Q, R> CompletableFuture<R> call(
            NodeAddress target, Endpoint<Q, R> endpoint, Q request, long timeoutMillis) {
        CompletableFuture<R> result = new CompletableFuture<>();
        cluster.network.scheduleAction(timeoutMillis, () -> result.completeExceptionally(CALL_FAILURE));
        cluster.network.scheduleAction(
                drawDelayMillis(),
                () -> cluster.findProcess(target)
                        .map(process ->
                                endpoint.equals(TermReport.ENDPOINT) ? reportTerm(process) : readUnconfirmed(process))
                        .ifPresent(response -> cluster.network.scheduleAction(
                                drawDelayMillis(), () -> result.complete((R) response))));
        return result;
    }

    @Override
    public NodeAddress getLocalAddress() {
        return new NodeAddress("reader", 1);
    }

    @Override
    public <Q, R> void register(Endpoint<Q, R> endpoint, Function<Q, CompletableFuture<R>> handler) {
        throw new AssertionError("a reader serves no calls");
    }

    @Override
    public long getNanos() {
        return TimeUnit.MILLISECONDS.toNanos(cluster.network.getMillis());
    }

    @Override
    public <T> void completeOnTimeout(CompletableFuture<T> future, T value, long timeoutNanos) {
        cluster.network.scheduleAction(TimeUnit.NANOSECONDS.toMillis(timeoutNanos), () -> future.complete(value));
    }

    private static boolean answersAsLeader(ModelProcess process) {
        return process.isRunning
                && process.raft != null
                && process.raft.lastLeader instanceof ModelLeader leader
                && leader.hasCommitted()
                && leader.term == process.disk.state.term();
    }

    /** A replica that has not passed its gate does not answer. */
    private static @Nullable Object reportTerm(ModelProcess process) {
        return process.raft == null ? null : new TermReport(GROUP_ID, process.disk.state.term());
    }

    private @Nullable Object readUnconfirmed(ModelProcess process) {
        if (!answersAsLeader(process)) {
            return null;
        }
        ModelLeader leader = process.raft.lastLeader;
        if (leader.commitIndex < cluster.getLastCommittedId().index()) {
            cluster.recordEvent("read of a deposed leader");
        }
        List<NodeAddress> members =
                process.disk.entries.get(leader.commitIndex - 1).membership().replicas();
        return new LeaderRead.Unconfirmed<>(
                leader.commitIndex, new Leadership(GROUP_ID, leader.term, process.getLocalAddress(), members));
    }

    private long drawDelayMillis() {
        return random.nextInt(random.nextInt(10) == 0 ? 300 : 5);
    }
}
