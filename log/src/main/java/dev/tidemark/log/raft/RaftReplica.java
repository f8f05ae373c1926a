package dev.tidemark.log.raft;

import com.alipay.sofa.jraft.NodeManager;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.core.State;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.entity.Task;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.google.common.base.Verify;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.tidemark.core.Bytes;
import dev.tidemark.log.AppendResult;
import dev.tidemark.log.Leadership;
import dev.tidemark.log.LogEntry;
import dev.tidemark.log.TermReport;
import dev.tidemark.log.feed.EntryFormat;
import dev.tidemark.log.rejoin.VoteRestriction;
import dev.tidemark.log.store.EntryId;
import dev.tidemark.log.store.Membership;
import dev.tidemark.log.store.ReplicaStore;
import dev.tidemark.transport.Empty;
import dev.tidemark.transport.NodeAddress;
import dev.tidemark.transport.Transport;
import io.micrometer.core.instrument.Timer;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The JRaft node of a replica that the rejoin gate has admitted. Any thread may call any method. */
final class RaftReplica implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(RaftReplica.class);
    /**
     * Below the capacity of JRaft's queues. JRaft still refuses entries while the unwritten ones exceed their limit in bytes; the
     * timestamp chain then rejects the entries that follow.
     */
    private static final int MAX_IN_FLIGHT_COUNT = 8192;

    private static final int EVICTIONS_PER_MEMORY_LIMIT = 4;

    static final Duration TRANSFER_TIMEOUT = Duration.ofSeconds(1);

    private static final Duration TRANSFER_CHECK_INTERVAL = Duration.ofMillis(5);

    private final RaftLog.Parts parts;
    private final VoteRestriction restriction;
    private final NodeAddress address;
    private final RaftNode node;
    private final RaftStateMachine stateMachine;
    private final RaftRpcClient rpcClient;
    private final RaftRpcServer rpcServer;
    private final LeadershipConfirmer confirmer;
    private final ApplyWaiters applyWaiters = new ApplyWaiters();
    private final DiskLagDetector diskLagDetector = new DiskLagDetector();
    private final PauseDetector pauseDetector = new PauseDetector();
    private final LeadershipBalancer balancer;
    private final MembershipChanger membershipChanger;
    private final CommitStallDetector stallDetector = new CommitStallDetector();
    private final Timer commitTimer;
    private volatile long resignationEndNanos = System.nanoTime();

    RaftReplica(RaftLog.Parts parts, VoteRestriction restriction) {
        this.parts = parts;
        this.restriction = restriction;
        Transport transport = parts.transport();
        address = transport.getLocalAddress();
        node = new RaftNode("tidemark-" + restriction.clusterId(), RaftConversions.toPeer(address));
        stateMachine = new RaftStateMachine(
                node,
                parts.stateMachine(),
                parts.feed(),
                parts.truncationLimit(),
                new CommitNotifier(transport),
                parts.leaderMonitor());
        PreVoteTieBreaker tieBreaker = new PreVoteTieBreaker();
        rpcClient = new RaftRpcClient(transport, parts.gate(), parts.leaderMonitor(), tieBreaker);
        rpcServer = new RaftRpcServer(node, parts.gate(), parts.leaderMonitor(), tieBreaker, parts.truncationLimit());
        confirmer = new LeadershipConfirmer(transport, stateMachine::findLeadership, this::reportTerm);
        balancer = new LeadershipBalancer(node, transport, parts.store(), parts.meters());
        membershipChanger = new MembershipChanger(node, address, rpcClient, parts.store(), this::commitBarrier);
        commitTimer = createTimer("tidemark.log.commit", "Time from a proposal to its application on the leader");
    }

    /** Restores the snapshot and starts the election timer. */
    void start() {
        ReplicaStore store = parts.store();
        long maxMemoryBytes = parts.options().maxUnwrittenBytes();
        RaftNodeOptions options = new RaftNodeOptions(
                new RaftNodeOptions.Storage(
                        new RaftLogStorage(
                                store.getLog(),
                                new EntryEvictor(node, maxMemoryBytes / EVICTIONS_PER_MEMORY_LIMIT),
                                createTimer("tidemark.log.sync", "Time to write and sync one batch")),
                        new RaftSnapshotStorage(store.getSnapshotFile()),
                        new RaftVoteStorage(store, parts.gate())),
                rpcClient,
                parts.leaderMonitor(),
                pauseDetector);
        options.getRaftOptions().setMaxLogsInMemoryBytes(maxMemoryBytes);
        options.setFsm(stateMachine);
        options.setSnapshotIntervalSecs(parts.options().snapshotIntervalSeconds());
        options.setInitialConf(new Configuration(
                RaftConversions.toPeers(restriction.membership().replicas())));
        RaftTaskPool.registerGroup(node.getGroupId());
        NodeManager.getInstance().addAddress(node.getServerId().getEndpoint());
        Verify.verify(node.init(options), "JRaft cannot start on %s; its log messages give the cause", address);
        // A replica whose old log names no other member passes every pre-vote, and its rising term aborts the others'
        // elections.
        // A known leader must still time out, or this replica would refuse their pre-votes.
        options.suspendElectionsWhile(() ->
                (!parts.gate().permitsVoteFor(store.getLastEntry()) || System.nanoTime() - resignationEndNanos < 0)
                        && node.getLeaderId() == null);
    }

    RaftStateMachine getStateMachine() {
        return stateMachine;
    }

    LeadershipBalancer getBalancer() {
        return balancer;
    }

    MembershipChanger getMembershipChanger() {
        return membershipChanger;
    }

    RaftRpcServer getRpcServer() {
        return rpcServer;
    }

    /** Returns the last entry that this replica may still commit with acknowledgments that it has already received. */
    EntryId getLastPendingEntry() {
        State state = node.getNodeState();
        return state == State.STATE_LEADER || state == State.STATE_TRANSFERRING
                ? rpcClient.getLastSentEntry()
                : EntryId.ORIGIN;
    }

    CompletableFuture<AppendResult> compareAndAppend(long term, LogEntry entry) {
        Leadership leadership = stateMachine.findLeadership();
        if (leadership == null || leadership.term() != term || !acceptsProposals(leadership)) {
            return CompletableFuture.completedFuture(new AppendResult.Mismatch());
        }
        return proposeEntry(term, EntryFormat.encodeEntry(entry)).getResult();
    }

    CompletableFuture<VoteRestriction> commitBarrier() {
        Leadership leadership = stateMachine.findLeadership();
        if (leadership == null || !acceptsProposals(leadership)) {
            return CompletableFuture.failedFuture(Leadership.createNotLeaderError(address));
        }
        Proposal barrier = proposeEntry(leadership.term(), Bytes.EMPTY.getArray());
        return barrier.getResult().thenApply(result -> {
            requireLeader(result instanceof AppendResult.Committed);
            return new VoteRestriction(
                    restriction.clusterId(),
                    leadership.term(),
                    new EntryId(leadership.term(), barrier.getIndex()),
                    new Membership(leadership.replicas(), List.of()));
        });
    }

    CompletableFuture<Long> readLastTimestamp() {
        CompletableFuture<Boolean> isApplied = applyWaiters.awaitIndex(rpcClient.getAnnouncedCommitIndex());
        return confirmer.confirmLeadership().thenCombine(isApplied, (isConfirmed, hasApplied) -> {
            requireLeader(isConfirmed && hasApplied);
            return stateMachine.getLastTimestamp();
        });
    }

    CompletableFuture<Leadership> awaitAppliedCommits() {
        Leadership leadership = confirmer.findLocallyConfirmedLeadership();
        if (leadership == null) {
            return CompletableFuture.failedFuture(Leadership.createNotLeaderError(address));
        }
        return applyWaiters.awaitIndex(rpcClient.getAnnouncedCommitIndex()).thenApply(hasApplied -> {
            requireLeader(hasApplied && leadership.equals(confirmer.findLocallyConfirmedLeadership()));
            return leadership;
        });
    }

    /** JRaft has no method for this, but stores the term of a vote request that it refuses because of the candidate's log. */
    void raiseTerm(long term) {
        String peer = node.getServerId().toString();
        node.handleRequestVoteRequest(RequestVoteRequest.newBuilder()
                .setGroupId(node.getGroupId())
                .setServerId(peer)
                .setPeerId(peer)
                .setTerm(term)
                .setLastLogTerm(-1)
                .setLastLogIndex(-1)
                .setPreVote(false)
                .build());
        Verify.verify(reportTerm().term() >= term, "JRaft has not stored term %s", term);
    }

    TermReport reportTerm() {
        return new TermReport(
                node.getGroupId(), parts.store().getStateFile().getState().term());
    }

    /** {@code executor} is the thread of {@link #runTick}. */
    CompletableFuture<Empty> changeReplicas(List<NodeAddress> replicas, Executor executor) {
        Leadership leadership = stateMachine.findLeadership();
        return membershipChanger
                .confirmRemovals(leadership == null ? List.of() : leadership.listFollowers(), replicas)
                .thenComposeAsync(
                        _ -> {
                            requireLeader(stateMachine.findLeadership() != null);
                            return membershipChanger.changeReplicas(replicas);
                        },
                        executor);
    }

    boolean isReplicating(NodeAddress member) {
        return rpcClient.getProgress().isResponding(member, System.nanoTime());
    }

    boolean isStoringEntries(NodeAddress member) {
        return rpcClient
                .getProgress()
                .isStoringEntries(member, rpcClient.getLastSentEntry().index(), System.nanoTime());
    }

    boolean hasCopiedLog(NodeAddress learner) {
        return rpcClient.getProgress().hasCopiedLog(learner, System.nanoTime());
    }

    /** Returns why this replica leads without committing its proposals, or null. */
    @Nullable
    String findStallReason() {
        Leadership leadership = stateMachine.findLeadership();
        if (leadership == null || !stallDetector.isStalled()) {
            return null;
        }
        long commitIndex = Math.max(applyWaiters.getAppliedIndex(), rpcClient.getAnnouncedCommitIndex());
        List<NodeAddress> stalled = leadership.replicas().stream()
                .filter(member -> member.equals(address)
                        ? parts.store().getLastEntry().index() <= commitIndex
                        : !isStoringEntries(member))
                .toList();
        if (!stalled.isEmpty() && stalled.stream().allMatch(rpcClient.getProgress()::lacksEntries)) {
            return "the log commits nothing, because the entries of its leader " + address + " do not reach " + stalled
                    + "; check the network";
        }
        return "the log commits nothing"
                + (stalled.isEmpty()
                        ? ", because its leader " + address + " is overloaded"
                        : ", because its members " + stalled + " store no entries; check their disks and network");
    }

    /** One thread calls this periodically after {@link #start}. A leader that is slow, or whose disk or links fail, hands over. */
    void runTick(boolean hasReachedV06) {
        pauseDetector.recordTick(System.nanoTime());
        balancer.runTick(stateMachine.findLeadership(), hasReachedV06);
        long durableIndex = parts.store().getLastEntry().index();
        if (diskLagDetector.detectLag(System.nanoTime(), applyWaiters.getAppliedIndex(), durableIndex)
                && stateMachine.findLeadership() != null) {
            LOGGER.warn("{} transfers the log's leadership, because its disk lags at index {}", address, durableIndex);
            node.transferLeadershipTo(PeerId.ANY_PEER);
        }
        stallDetector.recordSample(
                System.nanoTime(), applyWaiters.getAppliedIndex(), applyWaiters.getInFlightCount() > 0);
        membershipChanger.runTick();
        resignIfReplicationFails(durableIndex);
    }

    /**
     * Also covers a leader that cannot commit its first entry, and so has no {@link Leadership}. JRaft resumes the term if the successor
     * of a slow leader does not get all entries within the election timeout, which a backlog on the slow link prevents.
     */
    private void resignIfReplicationFails(long durableIndex) {
        long term = reportTerm().term();
        if (!node.isLeader(false)
                || term == rpcClient.getResignedTerm()
                || !(parts.store().findMembership() instanceof Membership membership)) {
            return;
        }
        FollowerProgress progress = rpcClient.getProgress();
        long nowNanos = System.nanoTime();
        if (progress.detectReplicationFailure(address, membership, durableIndex, balancer::getDurableIndex, nowNanos)
                || (balancer.hasTransferred(term) && progress.canElectSuccessor(membership, nowNanos))) {
            LOGGER.warn(
                    "{} resigns the log's leadership, because its entries do not reach a majority in time", address);
            resignationEndNanos = nowNanos + FollowerProgress.RESIGNATION_PERIOD.toNanos();
            rpcClient.resignTerm(term);
        }
    }

    /**
     * Hands leadership to the most up-to-date follower, so that a planned stop costs no election timeout. Waits for the successor's
     * first entry, without which the restart may need a fence, and so every member's disk.
     */
    void transferLeadership() {
        stateMachine.disableLeadership();
        long term = reportTerm().term();
        if (node.isLeader() && node.transferLeadershipTo(PeerId.ANY_PEER).isOk()) {
            long deadlineNanos = System.nanoTime() + TRANSFER_TIMEOUT.toNanos();
            while (node.getNodeState() != State.STATE_LEADER
                    && parts.store().getLastEntry().term() <= term
                    && System.nanoTime() - deadlineNanos < 0) {
                Uninterruptibles.sleepUninterruptibly(TRANSFER_CHECK_INTERVAL);
            }
        }
    }

    @Override
    public void close() {
        rpcServer.close();
        parts.truncationLimit().close();
        CompletableFuture<Status> shutdown = new CompletableFuture<>();
        node.shutdown(shutdown::complete);
        shutdown.join();
    }

    /**
     * A rejoin gate asks only the members, so a leader that is none could commit with an acknowledgment that a restarted replica
     * has forgotten. Such a leader was elected during its own removal, and steps down once that is committed.
     */
    private boolean acceptsProposals(Leadership leadership) {
        return leadership.replicas().contains(address) && applyWaiters.getInFlightCount() < MAX_IN_FLIGHT_COUNT;
    }

    private Proposal proposeEntry(long term, byte[] payload) {
        Proposal proposal = new Proposal();
        long startNanos = System.nanoTime();
        applyWaiters.recordProposal();
        proposal.getResult().thenRun(() -> {
            applyWaiters.recordOutcome(proposal.getIndex());
            commitTimer.record(System.nanoTime() - startNanos, TimeUnit.NANOSECONDS);
        });
        try {
            node.apply(new Task(ByteBuffer.wrap(payload), proposal, term));
        } catch (IllegalStateException shuttingDown) {
            proposal.run(new Status(RaftError.ENODESHUTDOWN, "the log replica is stopping"));
        }
        return proposal;
    }

    private void requireLeader(boolean isLeader) {
        if (!isLeader) {
            throw Leadership.createNotLeaderError(address);
        }
    }

    private Timer createTimer(String name, String description) {
        return Timer.builder(name)
                .description(description)
                .publishPercentiles(0.5, 0.99)
                .register(parts.meters());
    }
}
