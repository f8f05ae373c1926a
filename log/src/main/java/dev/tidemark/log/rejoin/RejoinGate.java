package dev.tidemark.log.rejoin;

import com.google.common.collect.Comparators;
import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import dev.tidemark.log.rejoin.RejoinRule.Evidence;
import dev.tidemark.log.store.EntryId;
import dev.tidemark.log.store.ReplicaState;
import dev.tidemark.transport.Empty;
import dev.tidemark.transport.Endpoint;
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

    /** Fences the target at the given term, and returns its report. */
    private static final Endpoint<Long, ReplicaReport> FENCE =
            Endpoint.of("log.fenceReplica", ReplicaReport.ENDPOINT.lane(), Long.class, ReplicaReport.class);

    private static final Logger LOGGER = LoggerFactory.getLogger(RejoinGate.class);
    private static final long REPORT_TIMEOUT_MILLIS = 500;
    /** For the calls that wait for a disk. */
    private static final long WRITE_TIMEOUT_MILLIS = 2000;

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
    /** Guards {@link #fence}, and is held during a vote, so that a report after a fence includes every earlier vote. */
    private final Object voteLock = new Object();

    private CandidacyFence fence = new CandidacyFence(0, this::requestTerm);
    private volatile @Nullable EntryId floorEntry;
    private volatile List<NodeAddress> reportedMembers = List.of();
    private volatile RejoinDecision.@Nullable Wait waitDecision =
            new RejoinDecision.Wait(List.of(), "contacting the other replicas");
    private volatile boolean hasCaughtUp;
    private int unchangedRoundCount;
    private long waitStartNanos;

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
    }

    public void registerEndpoints() {
        transport.register(ReplicaReport.ENDPOINT, _ -> CompletableFuture.completedFuture(replica.createReport()));
        transport.register(FENCE, term -> CompletableFuture.supplyAsync(() -> fenceReplica(term), executor));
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
        synchronized (voteLock) {
            return permitsVoteFor(lastEntry) && fence.permitsCandidacy(candidate, term, lastEntry)
                    ? Optional.of(voter.get())
                    : Optional.empty();
        }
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

    /** Accepts the loss of whatever only the absent or lost disks hold. It has no effect on a replica that has caught up. */
    public void overrideGate() {
        if (!hasCaughtUp) {
            LOGGER.warn("an operator overrides the rejoin gate of {}", transport.getLocalAddress());
            hasNewOverride.set(true);
        }
    }

    /** Polls the peers once. Completes on the executor with whether another round must follow. */
    public CompletableFuture<Boolean> runRound() {
        if (hasNewOverride.getAndSet(false)) {
            overrideScope.recordOverride();
        }
        ReplicaReport local = replica.createReport();
        knownNodes.addAll(local.membership().listMembers());
        return collectReports(ReplicaReport.ENDPOINT, Empty.INSTANCE, REPORT_TIMEOUT_MILLIS)
                .thenComposeAsync(reports -> evaluateReports(local, reports), executor)
                .thenApplyAsync(_ -> !finishIfCaughtUp() && !admission.isCompletedExceptionally(), executor);
    }

    private CompletableFuture<Void> evaluateReports(ReplicaReport local, List<ReplicaReport> reports) {
        reports.forEach(report -> knownNodes.addAll(report.membership().listMembers()));
        overrideScope.recordReports(reports, nanoClock.getAsLong());
        boolean isOverridden = overrideScope.coversAbsentPeers(local, reports, nanoClock.getAsLong());
        RejoinRule rule = new RejoinRule(local, reports, seeds);
        NodeAddress leader = rule.findLeader();
        if (leader != null && admission.isDone()) {
            waitDecision = null;
            return CompletableFuture.completedFuture(null);
        }
        CompletableFuture<Optional<VoteRestriction>> barrier = leader == null
                ? CompletableFuture.completedFuture(Optional.empty())
                : callPeer(leader, VoteRestriction.COMMIT_BARRIER, Empty.INSTANCE, WRITE_TIMEOUT_MILLIS);
        return barrier.thenComposeAsync(
                        restriction -> restriction.isPresent()
                                ? CompletableFuture.completedFuture(new RejoinDecision.Admit(restriction.get()))
                                : decideWithoutLeader(rule, isOverridden),
                        executor)
                .thenAcceptAsync(
                        decision -> {
                            applyDecision(decision);
                            if (isOverridden
                                    && admission.isDone()
                                    && rule.findReinstatement() instanceof Reinstatement request) {
                                request.getNextMembership()
                                        .replicas()
                                        .forEach(member -> callPeer(
                                                member, Reinstatement.ENDPOINT, request, WRITE_TIMEOUT_MILLIS));
                            }
                        },
                        executor);
    }

    private CompletableFuture<RejoinDecision> decideWithoutLeader(RejoinRule rule, boolean isOverridden) {
        RejoinDecision decision = rule.evaluateReports(isOverridden ? Evidence.OVERRIDE : Evidence.ALL_MEMBERS);
        // A fence ends the current term, so an admitted replica uses one only to lower a floor that no report reaches.
        if (!isOverridden
                && evaluateAsFenced(rule) instanceof RejoinDecision.Admit(var first)
                && !permitsVoteFor(first.entry())) {
            return decision instanceof RejoinDecision.Admit && rule.hasCommittedMembership()
                    ? decideAfterSecondReports(first)
                    : decideAfterFence(first.term() + 1);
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
        return collectReports(ReplicaReport.ENDPOINT, Empty.INSTANCE, REPORT_TIMEOUT_MILLIS)
                .thenApply(reports -> new RejoinRule(local, reports, seeds).evaluateReports(Evidence.ALL_MEMBERS))
                .thenApply(decision -> decision instanceof RejoinDecision.Admit(var second)
                        ? new RejoinDecision.Admit(second.combineWith(first))
                        : decision);
    }

    private CompletableFuture<RejoinDecision> decideAfterFence(long fenceTerm) {
        LOGGER.warn("{} fences the log replicas at term {}", transport.getLocalAddress(), fenceTerm);
        ReplicaReport local = fenceReplica(fenceTerm);
        return collectReports(FENCE, fenceTerm, WRITE_TIMEOUT_MILLIS)
                .thenApplyAsync(reports -> evaluateAsFenced(new RejoinRule(local, reports, seeds)), executor);
    }

    /** Afterwards this replica helps no leader or candidacy that existed at the caller's restart, except as its report shows. */
    private ReplicaReport fenceReplica(long fenceTerm) {
        synchronized (voteLock) {
            fence = new CandidacyFence(Math.max(fenceTerm, fence.getFenceTerm()), this::requestTerm);
        }
        replica.raiseTerm(fenceTerm);
        return replica.createReport();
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
        if (permitsVoteFor(replica.getLastEntry())) {
            if (replica.createReport().state().hasLostData() && !overrideScope.hasOverride()) {
                replica.deleteQuarantinedFiles();
            }
            replica.updateState(state -> state.withLostData(false));
            waitDecision = null;
            hasCaughtUp = true;
        }
        return hasCaughtUp;
    }

    private <Q> CompletableFuture<List<ReplicaReport>> collectReports(
            Endpoint<Q, ReplicaReport> endpoint, Q request, long timeoutMillis) {
        List<CompletableFuture<Optional<ReplicaReport>>> calls = knownNodes.stream()
                .filter(node -> !node.equals(transport.getLocalAddress()))
                .map(node -> callPeer(node, endpoint, request, timeoutMillis))
                .toList();
        return CompletableFuture.allOf(calls.toArray(CompletableFuture[]::new))
                .thenApply(_ ->
                        calls.stream().flatMap(call -> call.join().stream()).toList());
    }

    private CompletableFuture<Long> requestTerm(NodeAddress candidate) {
        return transport
                .call(candidate, ReplicaReport.ENDPOINT, Empty.INSTANCE, REPORT_TIMEOUT_MILLIS)
                .thenApply(report -> report.state().term());
    }

    private <Q, R> CompletableFuture<Optional<R>> callPeer(
            NodeAddress node, Endpoint<Q, R> endpoint, Q request, long timeoutMillis) {
        return transport
                .call(node, endpoint, request, timeoutMillis)
                .thenApply(Optional::of)
                .exceptionally(failure -> Optional.empty());
    }
}
