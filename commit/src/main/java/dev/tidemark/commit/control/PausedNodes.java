package dev.tidemark.commit.control;

import dev.tidemark.commit.format.Topology.Node;
import dev.tidemark.transport.NodeAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Tells a paused or unreachable process from one that has ended, whose host refuses connections to its port. Not thread-safe. */
final class PausedNodes {
    /** Each probe stays in the accept queue of a paused process. */
    static final long PROBE_INTERVAL_MILLIS = 10_000;

    private final Function<NodeAddress, CompletableFuture<Boolean>> prober;
    private final Map<Integer, Probe> probesByNodeId = new HashMap<>();

    private record Probe(CompletableFuture<Boolean> accepted, long startMillis) {}

    PausedNodes(Function<NodeAddress, CompletableFuture<Boolean>> prober) {
        this.prober = prober;
    }

    /** Returns true until a probe of the silent {@code node} has been refused. */
    boolean mayBePaused(Node node, long nowMillis) {
        Probe probe = probesByNodeId.get(node.id());
        if (probe == null
                || (probe.accepted().getNow(false) && nowMillis - probe.startMillis() >= PROBE_INTERVAL_MILLIS)) {
            probe = new Probe(prober.apply(node.address()), nowMillis);
            probesByNodeId.put(node.id(), probe);
        }
        return probe.accepted().getNow(true);
    }

    void clearProbes() {
        probesByNodeId.clear();
    }

    void recordHeartbeat(int nodeId) {
        probesByNodeId.remove(nodeId);
    }
}
