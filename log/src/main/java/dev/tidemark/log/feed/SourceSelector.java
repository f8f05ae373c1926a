package dev.tidemark.log.feed;

import dev.tidemark.transport.NodeAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the replica that one cursor polls. The leader's network limits a cluster, so a leader on another host is the
 * last choice, and followers are preferred on the same host and then in the same zone. A replica that failed is avoided until it has answered a probe in time.
 *
 * <p>A follower can also deliver steadily but late, and no commit waits for it. So a cursor whose source is on another host regularly
 * polls a second follower, and prefers the one that has not lagged. See journal/where-the-time-goes.md. Not thread-safe.
 */
final class SourceSelector {
    static final long PROBE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(3);
    static final long MAX_LATENESS_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    static final long COMPARISON_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** A response lags if it ends this long before one that has arrived earlier. */
    static final long MAX_LAG_MICROS = TimeUnit.MILLISECONDS.toMicros(10);

    private final NodeAddress localAddress;
    private final int followerRotation;
    private final Predicate<NodeAddress> sharesZone;
    private final Map<NodeAddress, Long> avoidanceStartNanos = new HashMap<>();

    /** The time of each replica's last lagging response, for {@link #PROBE_INTERVAL_NANOS}. */
    private final Map<NodeAddress, Long> lagNanos = new HashMap<>();

    private long newestTimestamp;
    private @Nullable Long lastComparisonNanos;
    private List<NodeAddress> rankedFollowers = List.of();

    /** Consecutive values of {@code followerRotation} prefer different followers. */
    SourceSelector(NodeAddress localAddress, int followerRotation, Predicate<NodeAddress> sharesZone) {
        this.sharesZone = sharesZone;
        this.localAddress = localAddress;
        this.followerRotation = followerRotation;
    }

    /** Returns the best of {@code replicas} that is not avoided, or else {@code responder}. */
    NodeAddress selectSource(List<NodeAddress> replicas, @Nullable NodeAddress leader, NodeAddress responder) {
        rankedFollowers = List.of();
        if (leader == null) {
            return responder;
        }
        if (leader.sharesHost(localAddress) && !avoidanceStartNanos.containsKey(leader) && replicas.contains(leader)) {
            return leader;
        }
        List<NodeAddress> candidates = new ArrayList<>(replicas);
        boolean isLeaderListed = candidates.remove(leader);
        Collections.rotate(candidates, followerRotation);
        candidates.sort(Comparator.<NodeAddress, @Nullable Long>comparing(
                        lagNanos::get, Comparator.nullsFirst(Comparator.naturalOrder()))
                .thenComparing(follower -> !follower.sharesHost(localAddress))
                .thenComparing(follower -> !sharesZone.test(follower)));
        candidates.removeIf(avoidanceStartNanos::containsKey);
        rankedFollowers = candidates;
        if (!candidates.isEmpty()) {
            return candidates.getFirst();
        }
        return isLeaderListed && !avoidanceStartNanos.containsKey(leader) ? leader : responder;
    }

    /** Returns the follower to poll once beside the source, or null if no comparison is due. */
    @Nullable
    NodeAddress claimComparison(long nowNanos) {
        if (rankedFollowers.size() < 2
                || rankedFollowers.getFirst().sharesHost(localAddress)
                || (lastComparisonNanos != null && nowNanos - lastComparisonNanos < COMPARISON_INTERVAL_NANOS)) {
            return null;
        }
        lastComparisonNanos = nowNanos;
        return rankedFollowers.get(1);
    }

    /** Notes a response of {@code replica} whose entries end at {@code lastTimestamp}. */
    void recordDelivery(NodeAddress replica, long lastTimestamp, long nowNanos) {
        lagNanos.values().removeIf(nanos -> nowNanos - nanos > PROBE_INTERVAL_NANOS);
        if (lastTimestamp < newestTimestamp - MAX_LAG_MICROS) {
            lagNanos.put(replica, nowNanos);
        }
        newestTimestamp = Math.max(newestTimestamp, lastTimestamp);
    }

    void avoidReplica(NodeAddress replica, long nowNanos) {
        avoidanceStartNanos.put(replica, nowNanos);
    }

    /** Returns whether a poll of {@code replica} that starts at {@code startNanos} decides if it stays avoided. */
    boolean isProbeDue(NodeAddress replica, long startNanos) {
        Long avoidedNanos = avoidanceStartNanos.get(replica);
        return avoidedNanos != null && startNanos - avoidedNanos > PROBE_INTERVAL_NANOS;
    }

    /** Notes that {@code replica} has delivered after another one. If it was only just avoided for that, it is restored. */
    void recordLateDelivery(NodeAddress replica, long nowNanos) {
        Long avoidedNanos = avoidanceStartNanos.get(replica);
        if (avoidedNanos != null && nowNanos - avoidedNanos < MAX_LATENESS_NANOS) {
            restoreReplica(replica);
        }
    }

    void restoreReplica(NodeAddress replica) {
        avoidanceStartNanos.remove(replica);
    }
}
