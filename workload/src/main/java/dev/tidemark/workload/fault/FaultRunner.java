package dev.tidemark.workload.fault;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.tidemark.workload.client.Backoff;
import dev.tidemark.workload.cluster.ReportedNode;
import dev.tidemark.workload.load.Violations;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Injects faults in a seeded order that covers every enabled kind before it repeats one. After each
 * repair the cluster must recover, and no node may stop unless a fault explains it. Confined to one thread.
 */
public final class FaultRunner {
    private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(120);
    private static final int MIN_FAULT_MILLIS = 2000;
    private static final int MAX_FAULT_MILLIS = 5000;
    private static final int MAX_OVERLAP_COUNT = 3;

    /** Outlasts the transfer of a slow leader's leadership. */
    private static final Duration SLOW_NODE_DURATION = Duration.ofSeconds(10);
    /** Outlasts the start of the other nodes, and their wait for the absent replica. */
    private static final Duration ABSENT_REPLICA_DURATION = Duration.ofSeconds(35);

    private final FaultyCluster cluster;
    private final RandomGenerator random;
    private final StallMonitor stalls;
    private final FullDiskPeriod fullDisks;
    private final Violations violations;
    private final Duration longFaultDuration;

    /** Corruption can stay undetected, so one node gets all of it; otherwise it could reach every replica. */
    private @Nullable String corruptedNodeId;

    /** The node whose system calls the current fault makes fail. */
    private @Nullable String ioErrorNodeId;
    /** The latest status of the cluster. */
    private List<ReportedNode> nodes = List.of();

    /** Each of the {@link FaultKind#LONG_KINDS} lasts for {@code longFaultDuration}. */
    public FaultRunner(
            FaultyCluster cluster,
            long seed,
            Duration longFaultDuration,
            StallMonitor stalls,
            FullDiskPeriod fullDisks,
            Violations violations) {
        this.longFaultDuration = longFaultDuration;
        this.cluster = cluster;
        this.random = new SplittableRandom(~seed);
        this.stalls = stalls;
        this.fullDisks = fullDisks;
        this.violations = violations;
    }

    /** Injects faults until {@code running} returns false, which it must do after a violation. */
    public List<FaultResult> injectFaultsWhile(BooleanSupplier running) throws IOException {
        List<FaultResult> results = new ArrayList<>();
        List<FaultKind> remainingKinds = new ArrayList<>();
        awaitRecovery(List.of());
        while (!cluster.getKinds().isEmpty() && (running.getAsBoolean() || isUpgradePending())) {
            if (remainingKinds.isEmpty()) {
                remainingKinds.addAll(cluster.getKinds());
                Collections.shuffle(remainingKinds, random);
            }
            FaultKind kind = remainingKinds.removeLast();
            fullDisks.recordInjection(kind);
            switch (kind) {
                case OVERLAP -> results.add(runOverlap(kind, () -> {}));
                case PLACEMENT_OVERLAP -> results.addAll(runPlacementOverlap());
                default -> results.add(runFault(kind));
            }
            fullDisks.recordRecovery(kind, System.nanoTime());
            ioErrorNodeId = null;
            System.err.println(results.getLast());
        }
        return results;
    }

    private boolean isUpgradePending() {
        return cluster.getKinds().contains(FaultKind.ROLLING_UPGRADE)
                && !cluster.getUpgrade().isComplete()
                && violations.getTotalCount() == 0;
    }

    private FaultResult runFault(FaultKind kind) throws IOException {
        List<ReportedNode> targets = selectTargets(kind);
        List<String> targetIds = getIds(targets);
        boolean hitsLeader = kind != FaultKind.KILL_ALL
                && kind != FaultKind.FULL_CLUSTER
                && kind != FaultKind.MEMBERSHIP
                && targets.getFirst().logLeader();
        stalls.takeWindowStallMillis();
        FaultyCluster.Repair repair = injectFault(kind, targets);
        Uninterruptibles.sleepUninterruptibly(
                switch (kind) {
                    case SLOW_NODE -> SLOW_NODE_DURATION;
                    case ABSENT_REPLICA -> ABSENT_REPLICA_DURATION;
                    default -> FaultKind.LONG_KINDS.contains(kind) ? longFaultDuration : drawFaultDuration();
                });
        return finishFault(
                kind.getLabel() + (hitsLeader ? " (leader)" : ""),
                targetIds,
                repair,
                FaultKind.STOPPING_KINDS.contains(kind) ? targetIds : List.of());
    }

    private List<FaultResult> runPlacementOverlap() throws IOException {
        PlacementChange change = cluster.createPlacementChange(RECOVERY_TIMEOUT);
        boolean killsAfterAdding = random.nextBoolean();
        change.startAdding();
        nodes = cluster.readNodes();
        FaultResult addition = interruptChange(change, killsAfterAdding, change::awaitCommands);
        if (violations.getTotalCount() > 0) {
            return List.of(addition);
        }
        change.startDraining();
        return List.of(addition, interruptChange(change, !killsAfterAdding, change::removeWorkers));
    }

    /** All nodes are killed when the old replicas have just been deleted. {@code completion} runs once all nodes have restarted. */
    private FaultResult interruptChange(PlacementChange change, boolean killsAll, FaultyCluster.Repair completion)
            throws IOException {
        if (!killsAll) {
            return runOverlap(FaultKind.PLACEMENT_OVERLAP, completion);
        }
        change.awaitCommands();
        stalls.takeWindowStallMillis();
        injectFault(FaultKind.KILL_ALL, nodes).repairFault();
        cluster.startStoppedNodes();
        return finishFault(FaultKind.PLACEMENT_OVERLAP.getLabel(), getIds(nodes), completion, List.of());
    }

    /** Two faults are active at a time, and the third hits while the target of the first is still recovering. */
    private FaultResult runOverlap(FaultKind overlapKind, FaultyCluster.Repair completion) throws IOException {
        List<List<FaultKind>> groups = new ArrayList<>(FaultyCluster.getOverlapGroups(cluster.getKinds()));
        Collections.shuffle(groups, random);
        List<ReportedNode> targets = shuffleNodes().subList(0, Math.min(groups.size(), MAX_OVERLAP_COUNT));
        List<String> stoppedIds = new ArrayList<>();
        FaultyCluster.Repair previousRepair = () -> {};
        stalls.takeWindowStallMillis();
        for (int index = 0; index < targets.size(); index++) {
            FaultKind kind =
                    groups.get(index).get(random.nextInt(groups.get(index).size()));
            ReportedNode target = targets.get(index);
            FaultyCluster.Repair repair = injectFault(
                    kind,
                    kind == FaultKind.PARTIAL_PARTITION
                            ? List.of(target, targets.get((index + 1) % targets.size()))
                            : List.of(target));
            Uninterruptibles.sleepUninterruptibly(drawFaultDuration().dividedBy(2));
            previousRepair.repairFault();
            Uninterruptibles.sleepUninterruptibly(drawFaultDuration().dividedBy(2));
            if (kind == FaultKind.KILL || kind == FaultKind.EMPTY_DISK) {
                previousRepair = () -> {
                    repair.repairFault();
                    cluster.startNode(target.id());
                };
            } else {
                previousRepair = repair;
                stoppedIds.addAll(kind == FaultKind.FAILED_DISK ? List.of(target.id()) : List.of());
            }
        }
        FaultyCluster.Repair lastRepair = previousRepair;
        return finishFault(
                overlapKind.getLabel(),
                getIds(targets),
                () -> {
                    lastRepair.repairFault();
                    for (String id : stoppedIds) {
                        cluster.startNode(id);
                    }
                    completion.repairFault();
                },
                stoppedIds);
    }

    private FaultyCluster.Repair injectFault(FaultKind kind, List<ReportedNode> targets) throws IOException {
        System.err.println(Instant.now() + " injecting " + kind.getLabel() + " into nodes " + getIds(targets));
        if (FaultKind.IO_ERROR_KINDS.contains(kind)) {
            ioErrorNodeId = targets.getFirst().id();
        }
        return cluster.injectFault(kind, targets, nodes, random);
    }

    /** Repairs a fault and waits for the recovery. The nodes {@code stoppedIds} may be down. */
    private FaultResult finishFault(
            String label, List<String> targetIds, FaultyCluster.Repair repair, List<String> stoppedIds)
            throws IOException {
        long stallMillis = stalls.takeWindowStallMillis();
        Stopwatch recovery = Stopwatch.createStarted();
        repair.repairFault();
        awaitRecovery(stoppedIds);
        return new FaultResult(
                label,
                targetIds,
                stallMillis,
                stalls.takeWindowStallMillis(),
                recovery.elapsed().toMillis());
    }

    private Duration drawFaultDuration() {
        return Duration.ofMillis(random.nextInt(MIN_FAULT_MILLIS, MAX_FAULT_MILLIS));
    }

    private static List<String> getIds(List<ReportedNode> nodes) {
        return nodes.stream().map(ReportedNode::id).toList();
    }

    /** Half of the orders start with the log leader. */
    private List<ReportedNode> shuffleNodes() {
        List<ReportedNode> candidates = new ArrayList<>(nodes);
        Collections.shuffle(candidates, random);
        if (random.nextBoolean()) {
            candidates.sort(Comparator.comparing(node -> !node.logLeader()));
        }
        return candidates;
    }

    private List<ReportedNode> selectTargets(FaultKind kind) {
        List<ReportedNode> candidates = shuffleNodes();
        return switch (kind) {
            case KILL_ALL, FULL_CLUSTER -> candidates;
            case ROLLING_UPGRADE -> List.of(cluster.getUpgrade().selectNode(candidates));
            case PARTIAL_PARTITION -> candidates.subList(0, 2);
            case KILL_MINORITY -> {
                candidates.removeIf(node -> !node.hasRole("log"));
                yield candidates.subList(0, Math.max(1, (candidates.size() - 1) / 2));
            }
            case ABSENT_REPLICA ->
                candidates.stream().filter(node -> node.hasRole("log")).limit(1).toList();
            case LONG_LOG_OUTAGE -> {
                candidates.removeIf(node -> !node.hasRole("log"));
                yield candidates.subList(0, candidates.size() / 2 + 1);
            }
            case LONG_WORKER_OUTAGE ->
                candidates.stream().filter(node -> node.hasRole("worker")).toList();
            case KILL_ZONE, LONG_ZONE_OUTAGE -> candidates.getFirst().listZoneMembers(nodes);
            case LONG_PAUSE, LONG_PARTITION ->
                candidates.stream()
                        .filter(node -> node.hasRole("gateway"))
                        .limit(1)
                        .toList();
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
            if (nodes.stream().allMatch(ReportedNode::isHealthy) && stalls.getCommitCount() > commitCount) {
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
                        nodes.stream().filter(node -> !node.isHealthy()).toList());
                cluster.dumpThreads(nodes);
                return;
            }
        }
    }

    /** Restarts the stopped nodes. Returns false if no fault explains why one of them stopped. */
    private boolean restartNodes(List<String> faultedIds) throws IOException {
        List<String> stoppedIds = nodes.stream()
                .filter(node -> node.hasState("stopped"))
                .map(ReportedNode::id)
                .toList();
        List<String> crashedIds = new ArrayList<>();
        for (String id : stoppedIds) {
            if (!faultedIds.contains(id)
                    && !(id.equals(ioErrorNodeId) && cluster.hasHaltedOnIoError(id))
                    && !(id.equals(corruptedNodeId) && cluster.hasHaltedOnCorruptEntry(id))) {
                crashedIds.add(id);
            }
        }
        if (!crashedIds.isEmpty()) {
            violations.report("node_crash", "nodes %s stopped without a fault; see their logs", crashedIds);
        }
        if (stoppedIds.contains(ioErrorNodeId)) {
            ioErrorNodeId = null;
        }
        if (!stoppedIds.isEmpty()) {
            cluster.startStoppedNodes();
        }
        return crashedIds.isEmpty();
    }
}
