package dev.tidemark.log.raft;

import com.alipay.sofa.jraft.Node;
import dev.tidemark.log.Leadership;
import dev.tidemark.log.store.Membership;
import dev.tidemark.log.store.ReplicaStore;
import dev.tidemark.transport.NodeAddress;
import dev.tidemark.transport.Transport;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Probes the other members, and transfers the leadership when {@link SlowLeaderDetector} says so. One thread ticks it. */
final class LeadershipBalancer {
    private static final Logger LOGGER = LoggerFactory.getLogger(LeadershipBalancer.class);
    private static final long PROBE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final long WINDOW_NANOS = TimeUnit.SECONDS.toNanos(1);
    /** How long a successor that is slow from the start keeps the leadership. */
    private static final long COOL_DOWN_NANOS = TimeUnit.MINUTES.toNanos(10);

    private final Node node;
    private final ReplicaStore store;
    private final LatencyProber prober;
    private final Counter transferCounter;
    private final SlowLeaderDetector detector = new SlowLeaderDetector();
    private List<NodeAddress> members = List.of();
    private long probeNanos = System.nanoTime();
    private long windowStartNanos = System.nanoTime() - WINDOW_NANOS;
    private volatile long transferNanos;
    private volatile long transferredTerm;

    LeadershipBalancer(Node node, Transport transport, ReplicaStore store, MeterRegistry meters) {
        this.node = node;
        this.store = store;
        prober = new LatencyProber(transport);
        transferCounter = Counter.builder("tidemark.log.slow.leader.transfers")
                .description("Leadership transfers that this replica began because it was slow")
                .register(meters);
    }

    /** Any thread may call this. */
    LatencyReport createReport() {
        return new LatencyReport(
                prober.getRoundTrips(),
                store.getLastEntry().index(),
                System.nanoTime() - transferNanos < COOL_DOWN_NANOS ? transferredTerm : 0);
    }

    /** Returns the last entry that {@code member} has reported as synced, or 0. Any thread may call this. */
    long getDurableIndex(NodeAddress member) {
        return prober.getLastIndex(member);
    }

    /** Describes the faults of the links to {@code peers} as further clauses of a sentence. Any thread may call this. */
    String describeLinks(Collection<NodeAddress> peers) {
        List<NodeAddress> silent = peers.stream().filter(prober::isSilent).toList();
        List<NodeAddress> lossy =
                peers.stream().filter(prober::losesLargePackets).toList();
        return (silent.isEmpty() ? "" : ", and its members " + silent + " do not answer")
                + (lossy.isEmpty() ? "" : ", and large packets between this node and " + lossy + " are lost");
    }

    /** Returns whether this replica has begun to give up {@code term} for being slow. */
    boolean hasTransferred(long term) {
        return transferredTerm == term;
    }

    /** {@code supportsLargeProbes} is whether the cluster has the version that introduced them. */
    void runTick(@Nullable Leadership leadership, boolean supportsLargeProbes) {
        long nowNanos = System.nanoTime();
        if (nowNanos - windowStartNanos >= WINDOW_NANOS) {
            windowStartNanos = nowNanos;
            members = Optional.ofNullable(store.findMembership())
                    .map(Membership::replicas)
                    .orElse(List.of());
            Map<NodeAddress, LatencyReport> reports = prober.finishWindow();
            prober.sendLargeProbes(supportsLargeProbes && leadership == null ? members : List.of());
            if (leadership != null) {
                reports.put(leadership.leader(), createReport());
                detector.evaluateWindow(leadership, reports)
                        .ifPresent(transfer -> transferLeadership(leadership.term(), transfer));
            }
        }
        if (nowNanos - probeNanos >= PROBE_INTERVAL_NANOS) {
            probeNanos = nowNanos;
            prober.sendProbes(members);
        }
    }

    /** JRaft refuses during a membership change, and the next window then retries. */
    private void transferLeadership(long term, SlowLeaderDetector.Transfer transfer) {
        if (node.transferLeadershipTo(RaftConversions.toPeer(transfer.successor()))
                .isOk()) {
            LOGGER.warn(
                    "transferring the log's leadership to {}, which reaches a majority in {} us instead of {} us",
                    transfer.successor(),
                    transfer.successorMicros(),
                    transfer.leaderMicros());
            transferNanos = System.nanoTime();
            transferredTerm = term;
            transferCounter.increment();
        }
    }
}
