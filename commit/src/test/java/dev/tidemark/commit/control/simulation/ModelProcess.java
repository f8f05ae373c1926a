package dev.tidemark.commit.control.simulation;

import dev.tidemark.commit.control.simulation.SimulatedNetwork.Kind;
import dev.tidemark.commit.control.simulation.SimulatedNetwork.Message;
import dev.tidemark.log.rejoin.LocalReplica;
import dev.tidemark.log.rejoin.RejoinGate;
import dev.tidemark.log.rejoin.ReplicaReport;
import dev.tidemark.log.rejoin.VoteRestriction;
import dev.tidemark.log.store.EntryId;
import dev.tidemark.log.store.ReplicaState;
import dev.tidemark.transport.Endpoint;
import dev.tidemark.transport.NodeAddress;
import dev.tidemark.transport.Transport;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** One run of a replica, from its start to its crash: the real rejoin gate, and a {@link ModelRaft} once it is admitted. */
final class ModelProcess implements Transport, LocalReplica {
    private static final long ROUND_INTERVAL_MILLIS = 200;
    private static final RuntimeException CALL_FAILURE = new IllegalStateException("the call has failed");

    final SimulatedLog cluster;
    final ModelDisk disk;
    final RejoinGate gate;

    @Nullable
    ModelRaft raft;

    boolean isRunning = true;

    private final Map<String, Function<?, ?>> handlersByName = new HashMap<>();

    ModelProcess(SimulatedLog cluster, ModelDisk disk) {
        this.cluster = cluster;
        this.disk = disk;
        gate = new RejoinGate(
                this,
                this,
                cluster.founders,
                cluster.listSeeds(),
                task -> scheduleAction(cluster.network.random.nextInt(3), task),
                () -> TimeUnit.MILLISECONDS.toNanos(cluster.network.getMillis()));
        gate.registerEndpoints();
        register(
                VoteRestriction.COMMIT_BARRIER,
                _ -> raft == null ? CompletableFuture.failedFuture(CALL_FAILURE) : raft.commitBarrier());
        EntryId committedBeforeStart = cluster.getLastCommittedId();
        long leaderTermBeforeStart = cluster.getLastLeaderTerm();
        gate.getAdmission().thenAccept(restriction -> {
            raft = new ModelRaft(this, restriction);
            scheduleAction(0, () -> cluster.checkRestriction(this, committedBeforeStart, leaderTermBeforeStart));
        });
        scheduleAction(0, this::runRound);
    }

    void scheduleAction(long delayMillis, Runnable action) {
        cluster.network.scheduleAction(delayMillis, () -> {
            if (isRunning) {
                action.run();
            }
        });
    }

    /** The request reaches whichever process runs at {@code target} when it arrives. */
    void sendRequest(NodeAddress target, Kind kind, Consumer<ModelProcess> handler) {
        cluster.network.sendMessage(new Message(
                getLocalAddress(),
                target,
                kind,
                () -> cluster.findProcess(target).ifPresent(handler)));
    }

    /** The response reaches only the process that sent the request. */
    void sendResponse(ModelProcess caller, Kind kind, Runnable handler) {
        cluster.network.sendMessage(new Message(
                getLocalAddress(), caller.getLocalAddress(), kind, () -> caller.scheduleAction(0, handler)));
    }

    @Override
    public NodeAddress getLocalAddress() {
        return disk.state.address();
    }

    @Override
    @SuppressWarnings("unchecked")
    public <Q, R> CompletableFuture<R> call(
            NodeAddress target, Endpoint<Q, R> endpoint, Q request, long timeoutMillis) {
        CompletableFuture<R> result = new CompletableFuture<>();
        scheduleAction(timeoutMillis, () -> result.completeExceptionally(CALL_FAILURE));
        sendRequest(
                target,
                Kind.GATE,
                peer -> ((Function<Q, CompletableFuture<R>>) peer.handlersByName.get(endpoint.name()))
                        .apply(request)
                        .whenComplete((response, failure) -> peer.sendResponse(this, Kind.GATE, () -> {
                            if (failure == null) {
                                result.complete(response);
                            } else {
                                result.completeExceptionally(failure);
                            }
                        })));
        return result;
    }

    @Override
    public <Q, R> void register(Endpoint<Q, R> endpoint, Function<Q, CompletableFuture<R>> handler) {
        handlersByName.put(endpoint.name(), handler);
    }

    @Override
    public ReplicaReport createReport() {
        return new ReplicaReport(
                disk.state,
                raft != null && raft.leader != null ? disk.getLastId() : getLastEntry(),
                disk.getMembership(disk.syncedCount, cluster.founders),
                disk.getMembershipEntry(),
                isLeading(),
                gate.hasCaughtUp());
    }

    boolean isLeading() {
        return raft != null && raft.leader != null && raft.leader.hasCommitted();
    }

    @Override
    public EntryId getLastEntry() {
        return disk.getId(disk.syncedCount);
    }

    @Override
    public void updateState(UnaryOperator<ReplicaState> change) {
        disk.state = change.apply(disk.state);
    }

    @Override
    public void raiseTerm(long term) {
        cluster.recordEvent("fence");
        if (raft != null) {
            raft.observeTerm(term);
            disk.syncEntries();
        } else if (disk.state.term() < term) {
            disk.state = disk.state.withVote(term, null);
        }
    }

    @Override
    public void deleteQuarantinedFiles() {}

    private void runRound() {
        gate.runRound().whenComplete((needsRound, failure) -> {
            if (failure != null) {
                scheduleAction(0, () -> {
                    throw new AssertionError("the gate has failed", failure);
                });
            } else if (needsRound) {
                scheduleAction(ROUND_INTERVAL_MILLIS, this::runRound);
            }
        });
    }
}
