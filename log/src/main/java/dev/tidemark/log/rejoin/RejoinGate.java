package dev.tidemark.log.rejoin;

import com.google.common.collect.Comparators;
import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import dev.tidemark.log.OverrideTerms;
import dev.tidemark.log.rejoin.PeerCalls.LeaderRoute;
import dev.tidemark.log.rejoin.RejoinRule.Evidence;
import dev.tidemark.log.store.EntryId;
import dev.tidemark.log.store.ReplicaState;
import dev.tidemark.transport.Empty;
import dev.tidemark.transport.NodeAddress;
import dev.tidemark.transport.Transport;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Obtains a {@link VoteRestriction} for a restarted replica, from the leader if there is one and otherwise by the {@link
 * RejoinRule}, and answers the gates of its peers. It has no thread or clock of its own, so that a simulation can drive it.
 * Only the executor calls {@link #runRound}, and any thread may call the other methods.
 */
public final class RejoinGate {
    /** The pause between two rounds. */
    public static final Duration ROUND_INTERVAL = Duration.ofMillis(50);

    /** How long the gate waits for all members before it fences the absent ones, which ends the term. Safety does not depend on it. */
    public static final Duration FENCE_DELAY = Duration.ofSeconds(10);

    private static final Logger LOGGER = LoggerFactory.getLogger(RejoinGate.class);
    private static final int ROUNDS_BEFORE_WARNING = 20;

    private final Transport transport;
    private final LocalReplica replica;
    private final Executor executor;
    private final LongSupplier nanoClock;
    private final List<NodeAddress> seeds;
    private final Set<NodeAddress> knownNodes;
    private final CompletableFuture<VoteRestriction> admission = new CompletableFuture<>();
    private final AtomicBoolean hasNewOverride = new AtomicBoolean();
    private final OverrideScope overrideScope = new OverrideScope();
    private final PeerCalls peers;
    private final ReplicaFence fence;

    private volatile @Nullable EntryId floorEntry;
    private volatile List<NodeAddress> reportedMembers = List.of();
    private volatile RejoinDecision.@Nullable Wait waitDecision =
            new RejoinDecision.Wait(List.of(), "contacting the other replicas");
    private volatile boolean hasCaughtUp;
    private int unchangedRoundCount;
    private long waitStartNanos;
    /** Whether no leader has answered since the last override. The rounds then continue although the replica has caught up. */
    private boolean isOverridePending;

    private long termBeforeOverride;

    /** {@code executor} has one thread, which may block on the disk. */
    public RejoinGate(
            Transport transport,
            LocalReplica replica,
            List<NodeAddress> initialReplicas,
            List<NodeAddress> seeds,
            Executor executor,
            LongSupplier nanoClock) {
        this.transport = transport;
        this.replica = replica;
        this.seeds = seeds;
        this.executor = executor;
        this.nanoClock = nanoClock;
        knownNodes = Sets.newLinkedHashSet(Iterables.concat(initialReplicas, seeds));
        peers = new PeerCalls(transport);
        fence = new ReplicaFence(transport, replica, executor);
        overrideScope.startObservation(nanoClock.getAsLong());
    }

    public void registerEndpoints() {
        transport.register(ReplicaReport.ENDPOINT, _ -> CompletableFuture.completedFuture(replica.createReport()));
        fence.registerEndpoints();
    }

    /** Completes on the executor once the restriction's term is durable, or fails if the replica is refused. */
    public CompletableFuture<VoteRestriction> getAdmission() {
        return admission;
    }

    /** Returns whether this replica may vote for a candidate, itself included, whose log ends at {@code lastEntry}. */
    public boolean permitsVoteFor(EntryId lastEntry) {
        EntryId restriction = floorEntry;
        return restriction != null && lastEntry.isAtLeast(restriction);
    }

    /** Answers a peer's request for a vote or pre-vote in {@code term} with {@code voter}, unless the gate forbids it. */
    public <R> Optional<R> answerCandidate(NodeAddress candidate, long term, EntryId lastEntry, Supplier<R> voter) {
        return permitsVoteFor(lastEntry) ? fence.answerCandidate(candidate, term, lastEntry, voter) : Optional.empty();
    }

    /** Returns whether this replica may acknowledge what it has stored for the leader of {@code leaderTerm}. Ask after storing it. */
    public boolean permitsAcknowledgment(long leaderTerm) {
        return fence.permitsAcknowledgment(leaderTerm);
    }

    /**
     * Returns whether the peers have reported {@code candidate} as a member, and the local log may be too old to name it. Raft would
     * then refuse its pre-vote, and a membership that needs this replica's vote would never elect a leader.
     */
    public boolean vouchesForMember(NodeAddress candidate) {
        return reportedMembers.contains(candidate) && !permitsVoteFor(replica.getLastEntry());
    }

    public boolean hasCaughtUp() {
        return hasCaughtUp;
    }

    /** Returns why the replica cannot make progress, or null. */
    public RejoinDecision.@Nullable Wait findWaitDecision() {
        return waitDecision;
    }

    /**
     * Accepts the loss of whatever only the absent or lost disks hold. A replica that has caught up keeps its restriction, but may have
     * to change its members, so the caller must resume the rounds if they have ended.
     */
    public void overrideGate() {
        LOGGER.warn("an operator overrides the rejoin gate of {}", transport.getLocalAddress());
        hasNewOverride.set(true);
    }

    /** Polls the peers once. Completes on the executor with whether another round must follow. */
    public CompletableFuture<Boolean> runRound() {
        ReplicaReport local = replica.createReport();
        if (hasNewOverride.getAndSet(false)) {
            if (hasCaughtUp && !isOverridePending) {
                overrideScope.startObservation(nanoClock.getAsLong());
            }
            overrideScope.recordOverride();
            termBeforeOverride =
                    isOverridePending ? termBeforeOverride : local.state().term();
            isOverridePending = true;
        }
        knownNodes.addAll(local.membership().listMembers());
        return collectReports()
                .thenComposeAsync(reports -> evaluateReports(local, reports), executor)
                .thenApplyAsync(
                        _ -> (!finishIfCaughtUp() || isOverridePending || hasNewOverride.get())
                                && !admission.isCompletedExceptionally(),
                        executor);
    }

    private CompletableFuture<Void> evaluateReports(ReplicaReport local, List<ReplicaReport> reports) {
        reports.forEach(report -> knownNodes.addAll(report.membership().listMembers()));
        overrideScope.recordReports(reports, nanoClock.getAsLong());
        boolean isOverridden = overrideScope.coversAbsentPeers(local, reports, nanoClock.getAsLong());
        RejoinRule rule = new RejoinRule(local, reports, seeds);
        return findLeader(rule)
                .thenComposeAsync(
                        route -> {
                            if (route.isPresent() && admission.isDone()) {
                                waitDecision = null;
                                isOverridePending = false;
                                return CompletableFuture.completedFuture(null);
                            }
                            return advanceAdmission(route, rule, isOverridden);
                        },
                        executor);
    }

    /** A leader that only the other members reach is not absent, and a fence would depose it. */
    private CompletableFuture<Optional<LeaderRoute>> findLeader(RejoinRule rule) {
        NodeAddress leader = rule.findLeader();
        return leader == null && rule.mayHaveAbsentLeader()
                ? peers.findRelayedLeader(rule.listReporters())
                : CompletableFuture.completedFuture(
                        Optional.ofNullable(leader).map(address -> new LeaderRoute(address, null)));
    }

    private CompletableFuture<Void> advanceAdmission(
            Optional<LeaderRoute> route, RejoinRule rule, boolean isOverridden) {
        if (hasCaughtUp) {
            reinstateReplica(rule, isOverridden);
            return CompletableFuture.completedFuture(null);
        }
        return route.map(peers::commitBarrier)
                .orElseGet(() -> CompletableFuture.completedFuture(Optional.empty()))
                .thenComposeAsync(
                        restriction -> restriction.isPresent()
                                ? CompletableFuture.completedFuture(new RejoinDecision.Admit(restriction.get()))
                                : decideWithoutLeader(rule, isOverridden),
                        executor)
                .thenAcceptAsync(
                        decision -> {
                            applyDecision(decision);
                            reinstateReplica(rule, isOverridden && route.isEmpty());
                        },
                        executor);
    }

    private void reinstateReplica(RejoinRule rule, boolean isOverridden) {
        if (!isOverridden || floorEntry == null || !(rule.findReinstatement() instanceof Reinstatement request)) {
            return;
        }
        // The absent members may have used the next terms under the membership that ends here.
        if (!OverrideTerms.spansOverride(
                termBeforeOverride, replica.createReport().state().term())) {
            replica.raiseTerm(rule.getHighestTerm() + OverrideTerms.GAP);
        }
        request.listRecipients()
                .forEach(member ->
                        peers.callPeer(member, Reinstatement.ENDPOINT, request, PeerCalls.WRITE_TIMEOUT_MILLIS));
    }

    private CompletableFuture<RejoinDecision> decideWithoutLeader(RejoinRule rule, boolean isOverridden) {
        RejoinDecision decision = rule.evaluateReports(isOverridden ? Evidence.OVERRIDE : Evidence.ALL_MEMBERS);
        // A fence ends the current term, so an admitted replica uses one only to lower a floor that no report reaches.
        if (!isOverridden
                && evaluateAsFenced(rule) instanceof RejoinDecision.Admit(var first)
                && !permitsVoteFor(first.entry())) {
            return decision instanceof RejoinDecision.Admit && rule.hasCommittedMembership()
                    ? decideAfterSecondReports(first)
                    : decideAfterFence(first.term() + 1, rule);
        }
        return CompletableFuture.completedFuture(decision);
    }

    /** Tolerates absent members only after the gate has waited for them for {@link #FENCE_DELAY}. */
    private RejoinDecision evaluateAsFenced(RejoinRule rule) {
        RejoinDecision decision = rule.evaluateReports(Evidence.ALL_MEMBERS);
        return decision.equals(waitDecision) && nanoClock.getAsLong() - waitStartNanos >= FENCE_DELAY.toNanos()
                ? rule.evaluateReports(Evidence.FENCED_MEMBERS)
                : decision;
    }

    /** A leader may have committed after a follower's first report, and have stopped leading before its own. */
    private CompletableFuture<RejoinDecision> decideAfterSecondReports(VoteRestriction first) {
        ReplicaReport local = replica.createReport();
        return collectReports()
                .thenApply(reports -> new RejoinRule(local, reports, seeds).evaluateReports(Evidence.ALL_MEMBERS))
                .thenApply(decision -> decision instanceof RejoinDecision.Admit(var second)
                        ? new RejoinDecision.Admit(second.combineWith(first))
                        : decision);
    }

    private CompletableFuture<RejoinDecision> decideAfterFence(long fenceTerm, RejoinRule firstRule) {
        LOGGER.warn("{} fences the log replicas at term {}", transport.getLocalAddress(), fenceTerm);
        ReplicaReport local = fence.fenceDurably(fenceTerm);
        return peers.collectReports(
                        knownNodes, ReplicaFence.DURABLE_ENDPOINT, fenceTerm, PeerCalls.WRITE_TIMEOUT_MILLIS)
                .thenCompose(durable -> peers.collectReports(
                                firstRule.listMemoryFenceTargets(new RejoinRule(local, durable, seeds)),
                                ReplicaFence.MEMORY_ENDPOINT,
                                fenceTerm,
                                PeerCalls.REPORT_TIMEOUT_MILLIS)
                        .thenApply(others -> new RejoinRule(local, durable, seeds).addMemoryFencedReports(others)))
                .thenApplyAsync(this::evaluateAsFenced, executor);
    }

    private void applyDecision(RejoinDecision decision) {
        switch (decision) {
            case RejoinDecision.Admit(VoteRestriction restriction) -> applyRestriction(restriction);
            case RejoinDecision.Wait wait -> recordWait(wait);
            case RejoinDecision.Refuse(String reason) -> {
                LOGGER.error("refusing to start: {}", reason);
                waitDecision = new RejoinDecision.Wait(List.of(), reason);
                admission.completeExceptionally(new IllegalStateException(reason));
            }
        }
    }

    /**
     * Each restriction is sufficient by itself, so a later one may lower the entry. That matters if the first restriction was an
     * uncommitted entry that a crash has since removed from every log.
     */
    private void applyRestriction(VoteRestriction restriction) {
        EntryId previous = floorEntry;
        if (overrideScope.hasOverride()
                && previous != null
                && !restriction.entry().isAtLeast(previous)) {
            // Other nodes recognize the loss only by the term, so it must rise before an election is possible.
            replica.raiseTerm(restriction.term());
        }
        floorEntry = previous == null ? restriction.entry() : Comparators.min(previous, restriction.entry());
        reportedMembers = List.copyOf(restriction.membership().listMembers());
        waitDecision = null;
        if (previous == null) {
            LOGGER.info("{} rejoins under {}", transport.getLocalAddress(), restriction);
            replica.updateState(state -> new ReplicaState(
                    state.address(),
                    restriction.clusterId(),
                    Math.max(state.term(), restriction.term()),
                    state.address(),
                    state.hasLostData()
                            || (state.clusterId() == null && restriction.entry().index() > 0)));
            admission.complete(restriction);
        }
    }

    private void recordWait(RejoinDecision.Wait wait) {
        if (!wait.equals(waitDecision)) {
            unchangedRoundCount = 0;
            waitStartNanos = nanoClock.getAsLong();
        } else if (++unchangedRoundCount == ROUNDS_BEFORE_WARNING) {
            LOGGER.warn("log replica {} is waiting: {}", transport.getLocalAddress(), wait.reason());
        }
        waitDecision = wait;
    }

    private boolean finishIfCaughtUp() {
        if (!hasCaughtUp && permitsVoteFor(replica.getLastEntry())) {
            if (replica.createReport().state().hasLostData() && !overrideScope.hasOverride()) {
                replica.deleteQuarantinedFiles();
            }
            replica.updateState(state -> state.withLostData(false));
            waitDecision = null;
            hasCaughtUp = true;
        }
        return hasCaughtUp;
    }

    private CompletableFuture<List<ReplicaReport>> collectReports() {
        return peers.collectReports(
                knownNodes, ReplicaReport.ENDPOINT, Empty.INSTANCE, PeerCalls.REPORT_TIMEOUT_MILLIS);
    }
}
