package dev.tidemark.log.raft;

import dev.tidemark.log.store.Membership;
import dev.tidemark.transport.NodeAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * What a leader knows about its followers and learners, and the rules that grant or end a role on it. No safety rule depends on
 * them. The caller passes the time, so that a simulation can drive this class. Any thread may call any method.
 */
public final class FollowerProgress {
    /** How long a follower receives no entries before it counts as cut off from them. */
    public static final Duration REPLICATION_TIMEOUT = Duration.ofSeconds(4);

    /** How long a leader that has resigned starts no election. Its log is the longest, so it would win again. */
    public static final Duration RESIGNATION_PERIOD = Duration.ofSeconds(3);

    private static final long RESPONSE_TIMEOUT_NANOS =
            TimeUnit.MILLISECONDS.toNanos(RaftNodeOptions.ELECTION_TIMEOUT_MILLIS);
    /** Outlasts an {@code fsync} on a busy disk. */
    private static final long STORAGE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

    private static final long MAX_LEARNER_LAG_NANOS = TimeUnit.SECONDS.toNanos(1);
    /** A longer gap between two checks is a pause of the leader, which says nothing about its links. */
    private static final long MAX_CHECK_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private final Map<NodeAddress, Follower> followers = new HashMap<>();
    private long term;
    private long checkNanos;

    /**
     * A request to append, which may have no entries.
     *
     * @param lastIndex the last entry that a follower has if it accepts the request
     * @param commitIndex the leader's at {@code sendNanos}
     */
    public record Request(long term, long lastIndex, boolean hasEntries, long commitIndex, long sendNanos) {}

    private static final class Follower {
        long responseNanos;
        long matchedIndex;
        /** Its last entry, which may be only in its memory. */
        long receivedIndex;

        /** The last request with entries that it has acknowledged. It answers the others from memory, also while its disk hangs. */
        @Nullable
        Request storedRequest;

        long storageNanos;

        /** The last accepted request that left it with all committed entries. */
        @Nullable
        Request completingRequest;

        boolean hasFailedRequest;
        long stalledNanos;
    }

    /** {@code receivedIndex} is the last index of the follower's log, which it reports only if {@code request} has no entries. */
    public synchronized void recordAcknowledgment(
            NodeAddress address, Request request, long receivedIndex, long nowNanos) {
        if (request.term() < term) {
            return;
        }
        if (request.term() > term) {
            term = request.term();
            followers.clear();
        }
        Follower follower = followers.computeIfAbsent(address, _ -> new Follower());
        follower.responseNanos = nowNanos;
        follower.matchedIndex = request.lastIndex();
        if (request.lastIndex() >= request.commitIndex()) {
            follower.completingRequest = request;
        }
        if (request.hasEntries()) {
            follower.storedRequest = request;
            follower.storageNanos = nowNanos;
            follower.hasFailedRequest = false;
            follower.stalledNanos = 0;
        } else {
            follower.receivedIndex = receivedIndex;
        }
    }

    /** Records that a request on the replication lane got no response within a timeout that grows with its size. */
    public synchronized void recordFailure(NodeAddress address) {
        if (followers.get(address) instanceof Follower follower) {
            follower.hasFailedRequest = true;
        }
    }

    public synchronized boolean isResponding(NodeAddress address, long nowNanos) {
        return followers.get(address) instanceof Follower follower
                && nowNanos - follower.responseNanos < RESPONSE_TIMEOUT_NANOS;
    }

    /** Returns whether the follower has synced all entries up to {@code lastIndex}, or some within the last seconds. */
    public synchronized boolean isStoringEntries(NodeAddress address, long lastIndex, long nowNanos) {
        return followers.get(address) instanceof Follower follower
                && follower.storedRequest instanceof Request stored
                && (stored.lastIndex() >= lastIndex || nowNanos - follower.storageNanos < STORAGE_TIMEOUT_NANOS);
    }

    /** Returns whether the learner has all entries that were committed a second ago, so that no commit would wait for its copy. */
    public synchronized boolean hasCopiedLog(NodeAddress address, long nowNanos) {
        return followers.get(address) instanceof Follower follower
                && follower.completingRequest instanceof Request request
                && nowNanos - request.sendNanos() < MAX_LEARNER_LAG_NANOS;
    }

    /** Returns whether the follower's requests fail although it answers heartbeats and its disk is not behind. */
    public synchronized boolean lacksEntries(NodeAddress address) {
        return followers.get(address) instanceof Follower follower
                && follower.hasFailedRequest
                && follower.stalledNanos >= REPLICATION_TIMEOUT.toNanos();
    }

    /** Returns whether the followers that answer form a quorum without the leader. */
    public synchronized boolean canElectSuccessor(Membership membership, long nowNanos) {
        return membership.containsQuorum(followers.keySet().stream()
                .filter(address -> isResponding(address, nowNanos))
                .toList());
    }

    /**
     * Returns whether {@code leader} should resign: too many followers answer its heartbeats but get none of its entries, and they
     * can elect another leader. A follower that waits for its own disk does not count, because it would wait under any leader. The
     * leader calls this periodically.
     *
     * @param lastIndex the last entry of the leader
     * @param durableIndexes returns the last entry that a follower has reported as synced
     */
    public synchronized boolean detectReplicationFailure(
            NodeAddress leader,
            Membership membership,
            long lastIndex,
            ToLongFunction<NodeAddress> durableIndexes,
            long nowNanos) {
        long elapsedNanos = Math.clamp(nowNanos - checkNanos, 0, MAX_CHECK_GAP_NANOS);
        checkNanos = nowNanos;
        List<NodeAddress> receivers = new ArrayList<>(List.of(leader));
        followers.forEach((address, follower) -> {
            if (!isResponding(address, nowNanos)) {
                follower.stalledNanos = 0;
                return;
            }
            if (follower.matchedIndex >= lastIndex) {
                follower.hasFailedRequest = false;
                follower.stalledNanos = 0;
            } else if (follower.receivedIndex <= durableIndexes.applyAsLong(address)) {
                follower.stalledNanos += elapsedNanos;
            }
            if (!lacksEntries(address)) {
                receivers.add(address);
            }
        });
        return !membership.containsQuorum(receivers) && canElectSuccessor(membership, nowNanos);
    }
}
