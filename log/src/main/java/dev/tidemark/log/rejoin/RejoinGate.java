package dev.tidemark.log.rejoin;

import com.google.common.collect.Comparators;
import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.tidemark.core.FailStop;
import dev.tidemark.log.store.EntryId;
import dev.tidemark.log.store.ReplicaState;
import dev.tidemark.log.store.ReplicaStore;
import dev.tidemark.transport.Empty;
import dev.tidemark.transport.Endpoint;
import dev.tidemark.transport.NodeAddress;
import dev.tidemark.transport.Transport;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Obtains a {@link VoteRestriction} for a restarted replica, from the leader if there is one and otherwise by the {@link
 * RejoinRule}, and watches the replica until its log reaches the restriction. It polls the peers on its own thread, which ends
 * then. Any thread may call any method.
 */
public final class RejoinGate implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(RejoinGate.class);
    private static final long REPORT_TIMEOUT_MILLIS = 500;
    private static final long BARRIER_TIMEOUT_MILLIS = 2000;
    private static final Duration ROUND_INTERVAL = Duration.ofMillis(50);
    private static final int ROUNDS_BEFORE_WARNING = 20;

    private final Transport transport;
    private final ReplicaStore store;
    private final Supplier<ReplicaReport> localReport;
    private final LongConsumer termRaiser;
    private final List<NodeAddress> seeds;
    private final Set<NodeAddress> knownNodes;
    private final CompletableFuture<VoteRestriction> admission = new CompletableFuture<>();
    private final CountDownLatch closeSignal = new CountDownLatch(1);
    private final Thread thread =
            Thread.ofPlatform().name("log-rejoin").daemon().unstarted(this::runRounds);
    private volatile @Nullable EntryId floorEntry;
    private volatile RejoinDecision.@Nullable Wait waitDecision =
            new RejoinDecision.Wait(List.of(), "contacting the other replicas");
    private final AtomicBoolean hasNewOverride = new AtomicBoolean();
    private final OverrideScope overrideScope = new OverrideScope();
    private volatile boolean hasCaughtUp;
    private int unchangedRoundCount;

    /** {@code termRaiser} durably raises the term of the replica after its admission. */
    public RejoinGate(
            Transport transport,
            ReplicaStore store,
            List<NodeAddress> initialReplicas,
            List<NodeAddress> seeds,
            Supplier<ReplicaReport> localReport,
            LongConsumer termRaiser) {
        this.termRaiser = termRaiser;
        this.transport = transport;
        this.store = store;
        this.localReport = localReport;
        this.seeds = seeds;
        knownNodes = Sets.newLinkedHashSet(Iterables.concat(initialReplicas, seeds));
    }

    public void start() {
        thread.start();
    }

    /** Completes on the gate's thread once the restriction's term is durable, or fails if the replica is refused. */
    public CompletableFuture<VoteRestriction> getAdmission() {
        return admission;
    }

    /** Returns whether this replica may vote for a candidate, itself included, whose log ends at {@code lastEntry}. */
    public boolean permitsVoteFor(EntryId lastEntry) {
        EntryId restriction = floorEntry;
        return restriction != null && lastEntry.isAtLeast(restriction);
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

    @Override
    public void close() {
        closeSignal.countDown();
        Uninterruptibles.joinUninterruptibly(thread);
    }

    private void runRounds() {
        try {
            do {
                runRound();
                if (permitsVoteFor(store.getLastEntry())) {
                    finishRejoin();
                    return;
                }
            } while (!admission.isCompletedExceptionally()
                    && !Uninterruptibles.awaitUninterruptibly(closeSignal, ROUND_INTERVAL));
        } catch (RuntimeException failure) {
            FailStop.halt("the rejoin gate failed", failure);
        }
    }

    private void runRound() {
        if (hasNewOverride.getAndSet(false)) {
            overrideScope.recordOverride();
        }
        ReplicaReport local = localReport.get();
        List<ReplicaReport> reports = collectReports(local);
        overrideScope.recordReports(reports, System.nanoTime());
        boolean isOverridden = overrideScope.coversAbsentPeers(local, reports, System.nanoTime());
        RejoinRule rule = new RejoinRule(local, reports, seeds);
        NodeAddress leader = rule.findLeader();
        if (leader != null && admission.isDone()) {
            waitDecision = null;
            return;
        }
        RejoinDecision decision = Optional.ofNullable(leader)
                .flatMap(node -> callPeer(node, VoteRestriction.COMMIT_BARRIER, BARRIER_TIMEOUT_MILLIS)
                        .join())
                .<RejoinDecision>map(RejoinDecision.Admit::new)
                .orElseGet(() -> rule.decideDecision(isOverridden));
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
            termRaiser.accept(restriction.term());
        }
        floorEntry = previous == null ? restriction.entry() : Comparators.min(previous, restriction.entry());
        waitDecision = null;
        if (previous == null) {
            LOGGER.info("{} rejoins under {}", transport.getLocalAddress(), restriction);
            store.getStateFile()
                    .updateState(state -> new ReplicaState(
                            state.address(),
                            restriction.clusterId(),
                            Math.max(state.term(), restriction.term()),
                            state.address(),
                            state.hasLostData()
                                    || (state.clusterId() == null
                                            && restriction.entry().index() > 0)));
            admission.complete(restriction);
        }
    }

    private void recordWait(RejoinDecision.Wait wait) {
        unchangedRoundCount = wait.equals(waitDecision) ? unchangedRoundCount + 1 : 0;
        waitDecision = wait;
        if (unchangedRoundCount == ROUNDS_BEFORE_WARNING) {
            LOGGER.warn("log replica {} is waiting: {}", transport.getLocalAddress(), wait.reason());
        }
    }

    private void finishRejoin() {
        if (store.getStateFile().getState().hasLostData() && !overrideScope.hasOverride()) {
            store.deleteQuarantinedFiles();
        }
        store.getStateFile().updateState(state -> state.withLostData(false));
        waitDecision = null;
        hasCaughtUp = true;
    }

    /** Also learns of the members that the reports name, for the next round. */
    private List<ReplicaReport> collectReports(ReplicaReport local) {
        knownNodes.addAll(local.membership().listMembers());
        List<CompletableFuture<Optional<ReplicaReport>>> calls = knownNodes.stream()
                .filter(node -> !node.equals(local.getAddress()))
                .map(node -> callPeer(node, ReplicaReport.ENDPOINT, REPORT_TIMEOUT_MILLIS))
                .toList();
        List<ReplicaReport> reports =
                calls.stream().flatMap(call -> call.join().stream()).toList();
        reports.forEach(report -> knownNodes.addAll(report.membership().listMembers()));
        return reports;
    }

    private <R> CompletableFuture<Optional<R>> callPeer(
            NodeAddress node, Endpoint<Empty, R> endpoint, long timeoutMillis) {
        return transport
                .call(node, endpoint, Empty.INSTANCE, timeoutMillis)
                .thenApply(Optional::of)
                .exceptionally(failure -> Optional.empty());
    }
}
