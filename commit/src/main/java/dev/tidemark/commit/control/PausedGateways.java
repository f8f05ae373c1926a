package dev.tidemark.commit.control;

import dev.tidemark.commit.format.Topology.Node;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Tells a paused or unreachable gateway process from one that has ended, whose host refuses connections to its port. Not thread-safe. */
final class PausedGateways {
    /** Each probe stays in the accept queue of a paused process. */
    static final long PROBE_INTERVAL_MILLIS = 10_000;

    private final ControlledLog log;
    private final Map<Integer, Probe> probesByNodeId = new HashMap<>();

    private record Probe(CompletableFuture<Boolean> accepted, long startMillis) {}

    PausedGateways(ControlledLog log) {
        this.log = log;
    }

    /** Returns true until a probe of the silent {@code node} has been refused. */
    boolean mayBePaused(Node node, long nowMillis) {
        Probe probe = probesByNodeId.get(node.id());
        if (probe == null
                || (probe.accepted().getNow(false) && nowMillis - probe.startMillis() >= PROBE_INTERVAL_MILLIS)) {
            probe = new Probe(log.probePort(node.address()), nowMillis);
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
