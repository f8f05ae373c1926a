package dev.tidemark.workload.fault;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.tidemark.workload.client.Backoff;
import dev.tidemark.workload.cluster.NodeStatus;
import dev.tidemark.workload.load.Violations;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Injects faults one at a time, in a seeded order that covers every enabled kind before it repeats one. After each
 * repair the cluster must recover, and no node may stop unless a fault explains it. Confined to one thread.
 */
public final class FaultRunner {
    private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(120);
    private static final int MIN_FAULT_MILLIS = 2000;
    private static final int MAX_FAULT_MILLIS = 5000;

    private final FaultyCluster cluster;
    private final RandomGenerator random;
    private final StallMonitor stalls;
    private final Violations violations;

    /** Corruption can stay undetected, so one node gets all of it; otherwise it could reach every replica. */
    private @Nullable String corruptedNodeId;

    /** The latest status of the cluster. */
    private List<NodeStatus> nodes = List.of();

    public FaultRunner(FaultyCluster cluster, long seed, StallMonitor stalls, Violations violations) {
        this.cluster = cluster;
        this.random = new SplittableRandom(~seed);
        this.stalls = stalls;
        this.violations = violations;
    }

    /** Injects faults until {@code running} returns false, which it must do after a violation. */
    public List<FaultResult> injectFaultsWhile(BooleanSupplier running) throws IOException {
        List<FaultResult> results = new ArrayList<>();
        List<FaultKind> remainingKinds = new ArrayList<>();
        awaitRecovery(List.of());
        while (!cluster.getKinds().isEmpty() && running.getAsBoolean()) {
            if (remainingKinds.isEmpty()) {
                remainingKinds.addAll(cluster.getKinds());
                Collections.shuffle(remainingKinds, random);
            }
            results.add(runFault(remainingKinds.removeLast()));
            System.err.println(results.getLast());
        }
        return results;
    }

    private FaultResult runFault(FaultKind kind) throws IOException {
        List<NodeStatus> targets = selectTargets(kind);
        List<String> targetIds = targets.stream().map(NodeStatus::id).toList();
        boolean hitsLeader = kind != FaultKind.KILL_ALL
                && kind != FaultKind.MEMBERSHIP
                && targets.getFirst().logLeader();
        String label = kind.name().toLowerCase(Locale.ROOT) + (hitsLeader ? " (leader)" : "");
        System.err.println(Instant.now() + " injecting " + label + " into nodes " + targetIds);
        stalls.takeWindowStallMillis();
        FaultyCluster.Repair repair = cluster.injectFault(kind, targets, nodes, random);
        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(random.nextInt(MIN_FAULT_MILLIS, MAX_FAULT_MILLIS)));
        long stallMillis = stalls.takeWindowStallMillis();
        Stopwatch recovery = Stopwatch.createStarted();
        repair.repairFault();
        awaitRecovery(FaultKind.STOPPING_KINDS.contains(kind) ? targetIds : List.of());
        return new FaultResult(
                label,
                targetIds,
                stallMillis,
                stalls.takeWindowStallMillis(),
                recovery.elapsed().toMillis());
    }

    /** Half of the faults start with the log leader. */
    private List<NodeStatus> selectTargets(FaultKind kind) {
        List<NodeStatus> candidates = new ArrayList<>(nodes);
        Collections.shuffle(candidates, random);
        if (random.nextBoolean()) {
            candidates.sort(Comparator.comparing(node -> !node.logLeader()));
        }
        return switch (kind) {
            case KILL_ALL -> candidates;
            case PARTIAL_PARTITION -> candidates.subList(0, 2);
            case KILL_MINORITY -> {
                candidates.removeIf(node -> !node.hasRole("log"));
                yield candidates.subList(0, Math.max(1, (candidates.size() - 1) / 2));
            }
            case CORRUPT_DISK -> {
                corruptedNodeId = Objects.requireNonNullElse(
                        corruptedNodeId, candidates.getFirst().id());
                yield candidates.stream()
                        .filter(node -> node.id().equals(corruptedNodeId))
                        .toList();
            }
            default -> candidates.subList(0, 1);
        };
    }

    /** Waits until every node serves and a write has committed. The {@code faultedIds} are restarted once. */
    private void awaitRecovery(List<String> faultedIds) throws IOException {
        Backoff backoff = new Backoff(RECOVERY_TIMEOUT);
        for (List<String> restartableIds = faultedIds; ; restartableIds = List.of()) {
            long commitCount = stalls.getCommitCount();
            nodes = cluster.readNodes();
            if (nodes.stream().allMatch(node -> node.hasState("serving")) && stalls.getCommitCount() > commitCount) {
                return;
            }
            if (!restartNodes(restartableIds)) {
                return;
            }
            if (!backoff.awaitNextAttempt()) {
                violations.report(
                        "no_recovery",
                        "expected every node to serve and writes to commit within %s; the node logs have thread dumps, and these nodes do not serve: %s",
                        RECOVERY_TIMEOUT,
                        nodes.stream().filter(node -> !node.hasState("serving")).toList());
                cluster.dumpThreads(nodes);
                return;
            }
        }
    }

    /** Restarts the stopped nodes. Returns false if no fault explains why one of them stopped. */
    private boolean restartNodes(List<String> faultedIds) throws IOException {
        List<String> stoppedIds = nodes.stream()
                .filter(node -> node.hasState("stopped"))
                .map(NodeStatus::id)
                .toList();
        List<String> crashedIds = new ArrayList<>();
        for (String id : stoppedIds) {
            if (!faultedIds.contains(id) && !(id.equals(corruptedNodeId) && cluster.hasHaltedOnCorruptEntry(id))) {
                crashedIds.add(id);
            }
        }
        if (!crashedIds.isEmpty()) {
            violations.report("node_crash", "nodes %s stopped without a fault; see their logs", crashedIds);
        }
        if (!stoppedIds.isEmpty()) {
            cluster.startStoppedNodes();
        }
        return crashedIds.isEmpty();
    }
}
