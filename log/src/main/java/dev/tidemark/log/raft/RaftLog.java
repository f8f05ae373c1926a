package dev.tidemark.log.raft;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.google.common.annotations.VisibleForTesting;
import com.google.common.base.Preconditions;
import com.google.common.collect.Comparators;
import dev.tidemark.core.ClusterVersion;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.log.AppendResult;
import dev.tidemark.log.LargeProbe;
import dev.tidemark.log.LeaderClaim;
import dev.tidemark.log.LeaderRelay;
import dev.tidemark.log.Leadership;
import dev.tidemark.log.LogEntry;
import dev.tidemark.log.LogOptions;
import dev.tidemark.log.LogStateMachine;
import dev.tidemark.log.LogStatus;
import dev.tidemark.log.ReplicatedLog;
import dev.tidemark.log.TermReport;
import dev.tidemark.log.feed.EntryFormat;
import dev.tidemark.log.feed.FeedServer;
import dev.tidemark.log.rejoin.LocalReplica;
import dev.tidemark.log.rejoin.Reinstatement;
import dev.tidemark.log.rejoin.RejoinDecision;
import dev.tidemark.log.rejoin.RejoinDriver;
import dev.tidemark.log.rejoin.RejoinGate;
import dev.tidemark.log.rejoin.ReplicaReport;
import dev.tidemark.log.rejoin.VoteRestriction;
import dev.tidemark.log.store.EntryId;
import dev.tidemark.log.store.Membership;
import dev.tidemark.log.store.ReplicaState;
import dev.tidemark.log.store.ReplicaStore;
import dev.tidemark.transport.Empty;
import dev.tidemark.transport.Endpoint;
import dev.tidemark.transport.Lane;
import dev.tidemark.transport.NodeAddress;
import dev.tidemark.transport.Transport;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * One replica of the log: its store, its rejoin gate, its feed and, once the gate has admitted it, its JRaft node. Until
 * then the replica answers only the questions of other gates and of operators.
 */
public final class RaftLog implements ReplicatedLog, AutoCloseable {
    /** Calls {@link #overrideRejoinGate} on the target. */
    public static final Endpoint<Empty, Empty> OVERRIDE_REJOIN_GATE =
            Endpoint.of("log.overrideRejoinGate", Lane.CONTROL, Empty.class, Empty.class);

    private static final long TICK_MILLIS = 20;

    private final Parts parts;
    private final NodeAddress address;
    private final ScheduledExecutorService scheduler = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("log-tick").daemon().factory());
    private final RejoinDriver rejoinDriver = new RejoinDriver();
    private final CompletableFuture<String> clusterId;
    private final AtomicBoolean isClosed = new AtomicBoolean();
    private volatile @Nullable RaftReplica replica;
    private volatile boolean isServingPeers;
    private volatile boolean hasReachedV06;

    /** What exists before the JRaft node does. */
    record Parts(
            LogOptions options,
            Transport transport,
            LogStateMachine stateMachine,
            MeterRegistry meters,
            ReplicaStore store,
            RejoinGate gate,
            FeedServer feed,
            LeaderMonitor leaderMonitor,
            TruncationLimit truncationLimit) {}

    private RaftLog(
            LogOptions options,
            Transport transport,
            LogStateMachine stateMachine,
            MeterRegistry meters,
            ReplicaStore store) {
        address = transport.getLocalAddress();
        parts = new Parts(
                options,
                transport,
                stateMachine,
                meters,
                store,
                new RejoinGate(
                        transport,
                        new GatedReplica(),
                        options.initialReplicas(),
                        options.seeds(),
                        rejoinDriver.getExecutor(),
                        System::nanoTime),
                new FeedServer(transport, store.getLog(), options.getMaxCacheBytes(), this::findLeader),
                new LeaderMonitor(transport),
                new TruncationLimit());
        clusterId = parts.gate().getAdmission().thenApply(this::startReplica);
    }

    /**
     * Recovers the directory, registers the log's endpoints and returns. The replica joins its peers in the background,
     * so {@code stateMachine} may be called before this method returns.
     *
     * @throws UncheckedIOException if the directory is in use, belongs to another replica or has an unknown format
     */
    public static RaftLog open(
            LogOptions options, Transport transport, LogStateMachine stateMachine, MeterRegistry meters) {
        ReplicaStore store;
        try {
            store = new ReplicaStore(options.directory(), transport.getLocalAddress(), options.segmentBytes());
        } catch (IOException failure) {
            throw new UncheckedIOException("cannot open the log: " + failure.getMessage(), failure);
        }
        // Without the id, an override of all replicas would found a new cluster, whose log the nodes then refuse.
        if (options.knownClusterId() instanceof String clusterId
                && store.getLastEntry().index() > 0) {
            store.getStateFile()
                    .updateState(state -> state.clusterId() == null ? state.withClusterId(clusterId) : state);
        }
        RaftLog log = new RaftLog(options, transport, stateMachine, meters, store);
        log.registerEndpoints();
        log.registerGauges();
        log.scheduler.scheduleWithFixedDelay(log::runTick, TICK_MILLIS, TICK_MILLIS, TimeUnit.MILLISECONDS);
        log.rejoinDriver.startRounds(log.parts.gate());
        return log;
    }

    /**
     * Completes with the cluster's id once the rejoin gate has admitted this replica. It fails if the directory holds
     * another cluster's data, and the node must then stop.
     */
    public CompletableFuture<String> awaitClusterId() {
        return clusterId.copy();
    }

    @Override
    public CompletableFuture<AppendResult> compareAndAppend(long term, LogEntry entry) {
        Preconditions.checkArgument(
                entry.lastTimestamp() > entry.previousTimestamp(),
                "lastTimestamp %s is not above previousTimestamp %s",
                entry.lastTimestamp(),
                entry.previousTimestamp());
        long sizeBytes = EntryFormat.getEncodedBytes(entry);
        Preconditions.checkArgument(
                sizeBytes <= MAX_ENTRY_BYTES, "an entry of %s bytes exceeds %s bytes", sizeBytes, MAX_ENTRY_BYTES);
        RaftReplica current = replica;
        return current == null
                ? CompletableFuture.completedFuture(new AppendResult.Mismatch())
                : current.compareAndAppend(term, entry);
    }

    @Override
    public CompletableFuture<Long> readLastTimestamp() {
        return callReplica(RaftReplica::readLastTimestamp);
    }

    @Override
    public CompletableFuture<Leadership> awaitAppliedCommits() {
        return callReplica(RaftReplica::awaitAppliedCommits);
    }

    @Override
    public @Nullable NodeAddress findLeader() {
        RaftReplica current = replica;
        return current == null ? null : current.getStateMachine().findLeader();
    }

    @Override
    public void allowTruncation(long timestamp) {
        parts.truncationLimit().allowTruncation(timestamp);
    }

    @Override
    public CompletableFuture<Empty> changeReplicas(List<NodeAddress> replicas) {
        return callReplica(current -> current.changeReplicas(replicas, scheduler));
    }

    /** Makes this replica copy the log to exactly {@code learners} besides the members, whenever it leads. */
    public void setLearners(List<NodeAddress> learners) {
        if (replica instanceof RaftReplica current) {
            current.getMembershipChanger().setLearners(learners);
        }
    }

    /** On the leader, returns whether {@link #changeReplicas} can add {@code learner}. */
    public boolean hasCopiedLog(NodeAddress learner) {
        return replica instanceof RaftReplica current && current.hasCopiedLog(learner);
    }

    /** Permits the messages of {@code version}, which the cluster has reached. */
    public void setClusterVersion(int version) {
        hasReachedV06 = version >= ClusterVersion.V0_6.getNumber();
    }

    /** Returns why the log commits nothing, if this replica leads it or knows no leader, and otherwise null. */
    public @Nullable String findStallReason() {
        RaftReplica current = replica;
        if (current == null || findLeader() != null) {
            return current == null ? null : current.findStallReason();
        }
        return "the log has no leader"
                + current.getBalancer().describeLinks(getMembership().listMembers());
    }

    /**
     * Lets a replica without a leader continue with the replicas that it can reach. Entries that only the others hold are lost, even
     * if they were acknowledged.
     */
    public void overrideRejoinGate() {
        parts.gate().overrideGate();
        rejoinDriver.startRounds(parts.gate());
    }

    /** On the leader, returns whether the member at {@code member} has acknowledged a request within the election timeout. */
    public boolean isReplicating(NodeAddress member) {
        RaftReplica current = replica;
        return member.equals(address) || (current != null && current.isReplicating(member));
    }

    /** On the leader, returns whether the member at {@code member} has synced all entries, or some within the last seconds. */
    public boolean isStoringEntries(NodeAddress member) {
        RaftReplica current = replica;
        return member.equals(address) || (current != null && current.isStoringEntries(member));
    }

    @VisibleForTesting
    public boolean isWaitingForSpace() {
        return parts.store().isWaitingForSpace();
    }

    ReplicaStore getStore() {
        return parts.store();
    }

    public LogStatus getStatus() {
        ReplicaStore store = parts.store();
        ReplicaState state = store.getStateFile().getState();
        RaftReplica current = replica;
        RejoinDecision.Wait waitDecision = parts.gate().findWaitDecision();
        Membership membership = getMembership();
        return new LogStatus(
                address,
                state.clusterId(),
                getRole(membership, waitDecision != null),
                state.term(),
                findLeader(),
                membership.replicas(),
                store.getLog().getFirstIndex(),
                store.getLastEntry().index(),
                current == null ? 0 : current.getStateMachine().getLastTimestamp(),
                store.getLog().getSizeBytes(),
                waitDecision == null ? List.of() : waitDecision.nodes(),
                waitDecision == null ? null : waitDecision.reason());
    }

    /** Transfers leadership, if this replica has it, and stops. Blocks, and needs the transport to be still running. */
    @Override
    public void close() {
        if (isClosed.getAndSet(true)) {
            return;
        }
        rejoinDriver.close();
        RaftReplica current = replica;
        if (current != null && isServingPeers) {
            current.transferLeadership();
            isServingPeers = false;
            replica = null;
            current.close();
        }
        scheduler.close();
        parts.feed().close();
        try {
            parts.store().close();
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    /** Publishes the replica before it starts, because a sole replica starts leading within that call. */
    private String startReplica(VoteRestriction restriction) {
        RaftReplica created = new RaftReplica(parts, restriction);
        replica = created;
        created.start();
        isServingPeers = true;
        return restriction.clusterId();
    }

    private void registerEndpoints() {
        Transport transport = parts.transport();
        transport.register(
                RaftMessage.ENDPOINT,
                message -> servePeer(current -> current.getRpcServer().handleMessage(message)));
        transport.register(
                CommitNotifier.ENDPOINT,
                message -> servePeer(current -> {
                    current.getRpcServer().handleCommitNotice((AppendEntriesRequest) message.decodeMessage());
                    return CompletableFuture.completedFuture(parts.feed().hasRecentPolls());
                }));
        transport.register(
                TermReport.ENDPOINT,
                request -> servePeer(current -> CompletableFuture.completedFuture(current.reportTerm())));
        transport.register(
                LatencyReport.ENDPOINT,
                request -> servePeer(current ->
                        CompletableFuture.completedFuture(current.getBalancer().createReport())));
        transport.register(LargeProbe.ENDPOINT, CompletableFuture::completedFuture);
        transport.register(VoteRestriction.COMMIT_BARRIER, request -> callReplica(RaftReplica::commitBarrier));
        parts.gate().registerEndpoints();
        transport.register(
                Reinstatement.ENDPOINT,
                request -> servePeer(current -> CompletableFuture.runAsync(
                                () -> current.getMembershipChanger().reinstateReplica(request), scheduler)
                        .thenApply(_ -> Empty.INSTANCE)));
        transport.register(LogStatus.ENDPOINT, request -> CompletableFuture.completedFuture(getStatus()));
        transport.register(LeaderClaim.ENDPOINT, request -> {
            Leadership leadership = findLeadership();
            return CompletableFuture.completedFuture(
                    new LeaderClaim(leadership == null ? 0 : leadership.term(), findLeader()));
        });
        LeaderRelay.register(transport, this::findLeader);
        transport.register(OVERRIDE_REJOIN_GATE, request -> {
            overrideRejoinGate();
            return CompletableFuture.completedFuture(Empty.INSTANCE);
        });
    }

    private void registerGauges() {
        Gauge.builder("tidemark.log.size", parts.store().getLog()::getSizeBytes)
                .description("Size of the retained entries")
                .baseUnit("bytes")
                .register(parts.meters());
        Gauge.builder(
                        "tidemark.log.term",
                        () -> parts.store().getStateFile().getState().term())
                .description("Current Raft term")
                .register(parts.meters());
        Gauge.builder("tidemark.log.members", () -> getMembership().replicas().size())
                .description("Members of the Raft group, as this replica has stored them")
                .register(parts.meters());
        Gauge.builder("tidemark.log.leader", () -> findLeadership() == null ? 0 : 1)
                .description("1 on the leader, otherwise 0")
                .register(parts.meters());
    }

    private void runTick() {
        parts.feed().expirePolls();
        parts.leaderMonitor().checkLeader();
        RaftReplica current = replica;
        if (current != null && isServingPeers) {
            current.runTick(hasReachedV06);
        }
    }

    private Membership getMembership() {
        return Objects.requireNonNullElse(
                parts.store().findMembership(), new Membership(parts.options().initialReplicas(), List.of()));
    }

    private LogStatus.Role getRole(Membership membership, boolean isWaiting) {
        if (clusterId.isCompletedExceptionally()) {
            return LogStatus.Role.REFUSED;
        }
        if (findLeadership() != null) {
            return LogStatus.Role.LEADER;
        }
        if (isWaiting) {
            return LogStatus.Role.WAITING;
        }
        // An addition is certain only once the entry that follows the joint one is stored.
        if (!membership.listGroups().getLast().contains(address)) {
            return LogStatus.Role.STANDBY;
        }
        return parts.gate().hasCaughtUp() ? LogStatus.Role.FOLLOWER : LogStatus.Role.CATCHING_UP;
    }

    private @Nullable Leadership findLeadership() {
        RaftReplica current = replica;
        return current == null ? null : current.getStateMachine().findLeadership();
    }

    private <R> CompletableFuture<R> callReplica(Function<RaftReplica, CompletableFuture<R>> action) {
        RaftReplica current = replica;
        return current == null
                ? CompletableFuture.failedFuture(Leadership.createNotLeaderError(address))
                : action.apply(current);
    }

    private <R> CompletableFuture<R> servePeer(Function<RaftReplica, CompletableFuture<R>> action) {
        return isServingPeers
                ? callReplica(action)
                : CompletableFuture.failedFuture(new SqlException(
                        SqlState.CANNOT_CONNECT_NOW, "log replica " + address + " has not passed its rejoin gate"));
    }

    /** Raft starts on the gate's thread too, so it cannot start during a change of the state. */
    private final class GatedReplica implements LocalReplica {
        /** Reads the pending entry first: a replica that no longer leads by then commits nothing after this report. */
        @Override
        public ReplicaReport createReport() {
            boolean hasCaughtUp = parts.gate().hasCaughtUp();
            RaftReplica current = replica;
            EntryId pendingEntry = current == null ? EntryId.ORIGIN : current.getLastPendingEntry();
            EntryId lastEntry = Comparators.max(pendingEntry, getLastEntry());
            return new ReplicaReport(
                    parts.store().getStateFile().getState(),
                    lastEntry,
                    getMembership(),
                    parts.store().getMembershipEntry(),
                    findLeadership() != null,
                    hasCaughtUp,
                    hasReachedV06);
        }

        @Override
        public EntryId getLastEntry() {
            return parts.store().getLastEntry();
        }

        @Override
        public void updateState(UnaryOperator<ReplicaState> change) {
            parts.store().getStateFile().updateState(change);
        }

        @Override
        public void raiseTerm(long term) {
            RaftReplica current = replica;
            if (current == null) {
                updateState(state -> state.term() < term ? state.withVote(term, null) : state);
            } else {
                current.raiseTerm(term);
            }
        }

        @Override
        public void deleteQuarantinedFiles() {
            parts.store().deleteQuarantinedFiles();
        }
    }
}
