package dev.tidemark.commit.control.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.commit.control.simulation.SimulatedNetwork.Kind;
import dev.tidemark.commit.control.simulation.SimulatedNetwork.Message;
import dev.tidemark.log.LeaderClaim;
import dev.tidemark.log.LeaderRelay;
import dev.tidemark.log.rejoin.LocalReplica;
import dev.tidemark.log.rejoin.RejoinGate;
import dev.tidemark.log.rejoin.ReplicaReport;
import dev.tidemark.log.rejoin.VoteRestriction;
import dev.tidemark.log.store.EntryId;
import dev.tidemark.log.store.ReplicaState;
import dev.tidemark.transport.Endpoint;
import dev.tidemark.transport.NodeAddress;
import dev.tidemark.transport.Transport;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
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

    /** Whether it leads by the rules of release 0.5.0. */
    final boolean isPreviousRelease;

    private final Map<String, Handler<?, ?>> handlersByName = new HashMap<>();
    /** What waits for a disk that hangs: Raft's requests, and the tasks of the gate's thread. */
    private final List<Runnable> blockedRequests = new ArrayList<>();

    private final List<Runnable> blockedTasks = new ArrayList<>();
    private boolean isBlockingRequests;
    private boolean isBlockingTasks;

    /** A relay calls with other codecs than the handler's, so all messages are encoded. */
    private record Handler<Q, R>(Endpoint<Q, R> endpoint, Function<Q, CompletableFuture<R>> function) {
        CompletableFuture<byte[]> handleRequest(byte[] request) {
            return function.apply(endpoint.requestCodec().decode(request)).thenApply(endpoint.responseCodec()::encode);
        }
    }

    ModelProcess(SimulatedLog cluster, ModelDisk disk) {
        this.cluster = cluster;
        this.disk = disk;
        isPreviousRelease = !cluster.hasReachedV06 && cluster.network.random.nextBoolean();
        gate = new RejoinGate(
                this,
                this,
                cluster.founders,
                cluster.listSeeds(),
                task -> scheduleAction(cluster.network.random.nextInt(3), () -> runTask(task)),
                () -> TimeUnit.MILLISECONDS.toNanos(cluster.network.getMillis()));
        gate.registerEndpoints();
        register(
                VoteRestriction.COMMIT_BARRIER,
                _ -> raft == null ? CompletableFuture.failedFuture(CALL_FAILURE) : raft.commitBarrier());
        register(LeaderClaim.ENDPOINT, _ -> CompletableFuture.completedFuture(new LeaderClaim(0, findLeader())));
        LeaderRelay.register(this, this::findLeader);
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

    /** Blocks the disk of a replica that does not lead. Calls that need no disk are still answered. */
    void hangDisk() {
        cluster.recordEvent("hung disk");
        isBlockingRequests = true;
        isBlockingTasks = true;
    }

    /** Raft's requests run before the gate's tasks, so a fence is stored as late as possible. */
    void resumeDisk() {
        isBlockingRequests = false;
        blockedRequests.forEach(request -> scheduleAction(0, request));
        blockedRequests.clear();
        scheduleAction(100, () -> {
            isBlockingTasks = isBlockingRequests;
            List<Runnable> tasks = List.copyOf(blockedTasks);
            blockedTasks.clear();
            tasks.forEach(this::runTask);
        });
    }

    boolean isDiskHanging() {
        return isBlockingRequests;
    }

    /** Runs an action of Raft, all of which may need the disk. */
    void runRaftAction(Runnable action) {
        if (isBlockingRequests) {
            blockedRequests.add(action);
        } else {
            action.run();
        }
    }

    void sendRequest(NodeAddress target, Kind kind, Consumer<ModelProcess> handler) {
        sendRequest(target, kind, false, handler);
    }

    /** The request reaches whichever process runs at {@code target} when it arrives. */
    void sendRequest(NodeAddress target, Kind kind, boolean hasEntries, Consumer<ModelProcess> handler) {
        cluster.network.sendMessage(new Message(
                getLocalAddress(),
                target,
                kind,
                hasEntries,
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
    public <Q, R> CompletableFuture<R> call(
            NodeAddress target, Endpoint<Q, R> endpoint, Q request, long timeoutMillis) {
        CompletableFuture<R> result = new CompletableFuture<>();
        scheduleAction(timeoutMillis, () -> result.completeExceptionally(CALL_FAILURE));
        if (endpoint.name().endsWith("InMemory")) {
            cluster.recordEvent("fence in memory");
            scheduleAction(
                    0,
                    () -> assertThat(cluster.hasReachedV06)
                            .as("the version of %s", endpoint.name())
                            .isTrue());
        }
        byte[] message = endpoint.requestCodec().encode(request);
        sendRequest(
                target,
                Kind.GATE,
                peer -> peer.handlersByName
                        .get(endpoint.name())
                        .handleRequest(message)
                        .whenComplete((response, failure) -> peer.sendResponse(this, Kind.GATE, () -> {
                            if (failure == null) {
                                result.complete(endpoint.responseCodec().decode(response));
                            } else {
                                result.completeExceptionally(failure);
                            }
                        })));
        return result;
    }

    @Override
    public <Q, R> void register(Endpoint<Q, R> endpoint, Function<Q, CompletableFuture<R>> handler) {
        handlersByName.put(endpoint.name(), new Handler<>(endpoint, handler));
    }

    @Override
    public ReplicaReport createReport() {
        return new ReplicaReport(
                disk.state,
                raft != null && raft.leader != null ? disk.getLastId() : getLastEntry(),
                disk.getMembership(disk.syncedCount, cluster.founders),
                disk.getMembershipEntry(),
                isLeading(),
                gate.hasCaughtUp(),
                cluster.hasReachedV06);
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

    private @Nullable NodeAddress findLeader() {
        return raft == null ? null : raft.findFollowedLeader();
    }

    private void runTask(Runnable task) {
        if (isBlockingTasks) {
            blockedTasks.add(task);
        } else {
            task.run();
        }
    }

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
