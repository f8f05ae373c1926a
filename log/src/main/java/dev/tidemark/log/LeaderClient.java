package dev.tidemark.log;

import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.transport.Empty;
import dev.tidemark.transport.Endpoint;
import dev.tidemark.transport.NodeAddress;
import dev.tidemark.transport.Transport;
import dev.tidemark.transport.TransportException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Calls endpoints on the log leader. Any thread may call any method, and none blocks.
 *
 * <p>While no leader is known or a call is slow, the client probes all replicas. A replica that leads a later term
 * replaces the believed leader, and the calls pending on the old one fail at once. Failover therefore does not wait for
 * a call's timeout, even if the old leader is paused. An idle client sends nothing and needs no closing.
 *
 * <p>If the leader answers a probe through a follower but not one that is sent directly at the same time, calls go through that
 * follower, until a direct probe is answered again. A {@link LeaderPathMonitor} can ask for that route too.
 */
public final class LeaderClient implements QuorumReader.LeaderAccess {
    private static final long TICK_MILLIS = 10;
    private static final long SLOW_CALL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final long PROBE_TIMEOUT_MILLIS = 250;

    /** A leader that answers other calls is probed only this often, or the probes would add to the load that slows it. */
    private static final long BUSY_PROBE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
    /** A leader that resumes from a pause just as the direct probe times out must not seem to be cut off. */
    private static final long RELAYED_PROBE_TIMEOUT_MILLIS = PROBE_TIMEOUT_MILLIS / 2;

    private static final int MAX_UNSENT_CALL_COUNT = 100_000;
    private static final Executor TICK_EXECUTOR = CompletableFuture.delayedExecutor(TICK_MILLIS, TimeUnit.MILLISECONDS);

    private final Transport transport;
    private final Supplier<List<NodeAddress>> replicas;
    private final QuorumReader quorumReader;
    private final Object lock = new Object();
    private final Set<Call<?, ?>> unsentCalls = new LinkedHashSet<>();
    private final Set<Call<?, ?>> sentCalls = new LinkedHashSet<>();
    private final Set<NodeAddress> probesInFlight = new HashSet<>();
    private volatile @Nullable NodeAddress leader;
    /** The destination of all {@link #sentCalls}. It outlasts {@link #leader}, which a single failure resets. */
    private @Nullable NodeAddress lastLeader;

    /** The follower through which calls reach {@link #lastLeader}, or null if they go directly. */
    private volatile @Nullable NodeAddress relay;

    /** A leader that answers direct probes, but no large calls. */
    private volatile @Nullable NodeAddress lossyLeader;

    /** The leader that each replica named in its last answer to a probe, unless a probe has failed since. */
    private final Map<NodeAddress, NodeAddress> followedLeaders = new HashMap<>();

    private volatile long lastResponseNanos = System.nanoTime();
    private long lastProbeNanos = System.nanoTime();
    private long leaderTerm;
    private boolean tickScheduled;
    private volatile boolean stopsAtOverride;
    /** The term of the first leader that this client has found, or 0. */
    private volatile long firstTerm;

    private volatile boolean hasStopped;

    /** {@code replicas} returns the addresses at which discovery starts; one reachable replica is enough. */
    public LeaderClient(Transport transport, Supplier<List<NodeAddress>> replicas) {
        this.transport = transport;
        this.replicas = replicas;
        quorumReader = new QuorumReader(transport, this, QuorumReader.Clock.SYSTEM);
    }

    /**
     * Makes one attempt on the believed leader, first waiting for one to be discovered if necessary.
     *
     * <p>The future fails with the handler's {@link SqlException} or with a {@link TransportException}. A handler that
     * is not on the leader must fail with {@link SqlState#CANNOT_CONNECT_NOW}, which is reported as not delivered. The
     * caller may retry at once: after a failure, discovery paces the attempts.
     */
    @Override
    public <Q, R> CompletableFuture<R> call(Endpoint<Q, R> endpoint, Q request, long timeoutMillis) {
        Call<Q, R> call = new Call<>(endpoint, request, timeoutMillis);
        NodeAddress target;
        boolean isFirstUse;
        synchronized (lock) {
            target = leader;
            if (target == null && unsentCalls.size() >= MAX_UNSENT_CALL_COUNT) {
                return CompletableFuture.failedFuture(
                        new TransportException(MAX_UNSENT_CALL_COUNT + " calls are waiting for a log leader", false));
            }
            (target == null ? unsentCalls : sentCalls).add(call);
            isFirstUse = lastLeader == null && !tickScheduled;
            scheduleTick();
        }
        if (target != null) {
            call.send(target);
        } else if (isFirstUse) {
            probeReplicas();
        }
        return call.result;
    }

    /** Like {@link #call}, for a read that includes everything committed before it. */
    public <Q, R> CompletableFuture<R> readState(LeaderRead<Q, R> read, Q request, long timeoutMillis) {
        return quorumReader.readState(read, request, timeoutMillis);
    }

    /** Returns the error with which a handler that is not on the leader refuses a {@link #call}. */
    public static SqlException createNotLeaderError() {
        return new SqlException(SqlState.CANNOT_CONNECT_NOW, "this node is not the log leader");
    }

    /** Makes this client use no leader that follows a later override of the rejoin gate, because its callers cache what the log may have lost. */
    public void stopAtOverride() {
        stopsAtOverride = true;
    }

    /** Records that the believed leader has {@code term}. Discovery does not see a new term of a leader whose calls succeed. */
    public void recordTerm(long term) {
        synchronized (lock) {
            firstTerm = firstTerm == 0 ? term : firstTerm;
            if (stopsAtOverride && OverrideTerms.spansOverride(firstTerm, term)) {
                hasStopped = true;
                leader = null;
            }
        }
    }

    /** Prefers a route through a follower for the calls to {@code lossy}, or for none if that is null. */
    void avoidDirectRoute(@Nullable NodeAddress lossy) {
        lossyLeader = lossy;
    }

    public long getFirstTerm() {
        return firstTerm;
    }

    /** Returns whether {@link #stopAtOverride} has taken effect, so that all further calls fail. */
    public boolean hasStopped() {
        return hasStopped;
    }

    /** Returns the believed leader, or null. */
    @Override
    public @Nullable NodeAddress findLeader() {
        return leader;
    }

    /** Returns false while no leader is known. */
    public boolean isLeaderOnThisHost() {
        return leader instanceof NodeAddress address && address.sharesHost(transport.getLocalAddress());
    }

    private void scheduleTick() {
        if (!tickScheduled) {
            tickScheduled = true;
            TICK_EXECUTOR.execute(this::runTick);
        }
    }

    private void runTick() {
        long nowNanos = System.nanoTime();
        List<Call<?, ?>> expiredCalls;
        boolean needsProbe;
        synchronized (lock) {
            tickScheduled = false;
            expiredCalls = unsentCalls.stream()
                    .filter(call -> call.getRemainingMillis(nowNanos) <= 0)
                    .toList();
            expiredCalls.forEach(unsentCalls::remove);
            boolean hasSlowCall =
                    !sentCalls.isEmpty() && nowNanos - sentCalls.iterator().next().startNanos > SLOW_CALL_NANOS;
            boolean isProbeDue = nowNanos - lastResponseNanos > SLOW_CALL_NANOS
                    || nowNanos - lastProbeNanos > BUSY_PROBE_INTERVAL_NANOS;
            needsProbe = !unsentCalls.isEmpty() || ((relay != null || hasSlowCall) && isProbeDue);
            lastProbeNanos = needsProbe ? nowNanos : lastProbeNanos;
            if (!unsentCalls.isEmpty() || !sentCalls.isEmpty()) {
                scheduleTick();
            }
        }
        expiredCalls.forEach(call -> call.fail("no log leader is reachable", false));
        if (needsProbe) {
            probeReplicas();
        }
    }

    private void probeReplicas() {
        List<NodeAddress> targets = replicas.get();
        targets.forEach(target -> probeReplica(target, targets));
    }

    private void probeReplica(NodeAddress target, List<NodeAddress> knownReplicas) {
        NodeAddress follower;
        synchronized (lock) {
            if (!probesInFlight.add(target)) {
                return;
            }
            follower = relay != null && target.equals(leader) ? null : findFollower(target);
        }
        CompletableFuture<LeaderClaim> relayedClaim = follower == null
                ? new CompletableFuture<>()
                : LeaderRelay.callLeader(
                        transport,
                        follower,
                        target,
                        LeaderClaim.ENDPOINT,
                        Empty.INSTANCE,
                        RELAYED_PROBE_TIMEOUT_MILLIS);
        transport
                .call(target, LeaderClaim.ENDPOINT, Empty.INSTANCE, PROBE_TIMEOUT_MILLIS)
                .whenComplete((claim, failure) -> {
                    synchronized (lock) {
                        probesInFlight.remove(target);
                        followedLeaders.compute(target, (_, _) -> failure == null ? claim.leader() : null);
                    }
                    if (failure != null) {
                        abandonRelayedCalls(target);
                        relayedClaim.thenAccept(relayed -> acceptClaim(target, relayed.leadingTerm(), follower));
                        return;
                    }
                    NodeAddress redirect = claim.leader();
                    if (claim.leadingTerm() > 0 && target.equals(lossyLeader) && follower != null) {
                        relayedClaim.whenComplete((_, relayFailure) ->
                                acceptClaim(target, claim.leadingTerm(), relayFailure == null ? follower : null));
                    } else if (claim.leadingTerm() > 0 && target.equals(lossyLeader) && target.equals(leader)) {
                        acceptClaim(target, claim.leadingTerm(), relay);
                    } else if (claim.leadingTerm() > 0) {
                        acceptClaim(target, claim.leadingTerm(), null);
                    } else if (redirect != null
                            && knownReplicas.contains(target)
                            && !knownReplicas.contains(redirect)) {
                        probeReplica(redirect, knownReplicas);
                    }
                });
    }

    private void abandonRelayedCalls(NodeAddress follower) {
        List<Call<?, ?>> abandonedCalls;
        synchronized (lock) {
            abandonedCalls = sentCalls.stream()
                    .filter(call -> follower.equals(call.usedRelay))
                    .toList();
            abandonedCalls.forEach(sentCalls::remove);
            leader = follower.equals(relay) ? null : leader;
        }
        abandonedCalls.forEach(call -> call.fail("the relay " + follower + " does not answer", true));
    }

    private @Nullable NodeAddress findFollower(NodeAddress target) {
        List<NodeAddress> followers = followedLeaders.keySet().stream()
                .filter(replica -> !replica.equals(transport.getLocalAddress()))
                .filter(replica -> !replica.equals(target) && target.equals(followedLeaders.get(replica)))
                .toList();
        return followers.isEmpty()
                ? null
                : followers.get(ThreadLocalRandom.current().nextInt(followers.size()));
    }

    /** {@code newRelay} is the follower through which the claim arrived, or null if it arrived directly. */
    private void acceptClaim(NodeAddress claimant, long term, @Nullable NodeAddress newRelay) {
        List<Call<?, ?>> abandonedCalls = new ArrayList<>();
        List<Call<?, ?>> releasedCalls;
        synchronized (lock) {
            boolean changesRoute = term == leaderTerm && !Objects.equals(newRelay, relay);
            recordTerm(term);
            if (term == 0 || hasStopped || (leader != null && term <= leaderTerm && !changesRoute)) {
                return;
            }
            if (!claimant.equals(lastLeader) || (newRelay != null && !newRelay.equals(relay))) {
                abandonedCalls.addAll(sentCalls);
                sentCalls.clear();
            }
            relay = newRelay;
            leader = claimant;
            lastLeader = claimant;
            leaderTerm = term;
            releasedCalls = List.copyOf(unsentCalls);
            sentCalls.addAll(releasedCalls);
            unsentCalls.clear();
        }
        releasedCalls.forEach(call -> call.send(claimant));
        abandonedCalls.forEach(call -> call.fail(
                "the log leader is now " + claimant + " in term " + term
                        + (newRelay == null ? "" : ", through " + newRelay),
                true));
    }

    private final class Call<Q, R> {
        private final Endpoint<Q, R> endpoint;
        private final Q request;
        private final long timeoutMillis;
        private final long startNanos = System.nanoTime();
        private final CompletableFuture<R> result = new CompletableFuture<>();
        private volatile @Nullable NodeAddress usedRelay;

        Call(Endpoint<Q, R> endpoint, Q request, long timeoutMillis) {
            this.endpoint = endpoint;
            this.request = request;
            this.timeoutMillis = timeoutMillis;
        }

        long getRemainingMillis(long nowNanos) {
            return timeoutMillis - TimeUnit.NANOSECONDS.toMillis(nowNanos - startNanos);
        }

        void send(NodeAddress target) {
            long remainingMillis = Math.max(1, getRemainingMillis(System.nanoTime()));
            NodeAddress follower = relay;
            usedRelay = follower;
            CompletableFuture<R> attempt = follower != null
                    ? LeaderRelay.callLeader(transport, follower, target, endpoint, request, remainingMillis)
                    : transport.call(target, endpoint, request, remainingMillis);
            attempt.whenComplete((response, failure) -> {
                if (failure == null) {
                    lastResponseNanos = System.nanoTime();
                    unregister(false);
                    result.complete(response);
                } else {
                    handleFailure(target, failure instanceof CompletionException ? failure.getCause() : failure);
                }
            });
        }

        void fail(String reason, boolean possiblyDelivered) {
            result.completeExceptionally(new TransportException(endpoint.name() + ": " + reason, possiblyDelivered));
        }

        private void handleFailure(NodeAddress target, @Nullable Throwable failure) {
            boolean isNotLeader =
                    failure instanceof SqlException refusal && refusal.getState() == SqlState.CANNOT_CONNECT_NOW;
            unregister(isNotLeader || failure instanceof TransportException);
            if (isNotLeader) {
                fail(target + " is not the log leader", false);
            } else {
                result.completeExceptionally(failure);
            }
        }

        private void unregister(boolean resetsLeader) {
            synchronized (lock) {
                if (sentCalls.remove(this) && resetsLeader) {
                    leader = null;
                }
            }
        }
    }
}
