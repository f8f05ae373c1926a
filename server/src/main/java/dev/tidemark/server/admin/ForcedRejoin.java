package dev.tidemark.server.admin;

import dev.tidemark.log.LogStatus;
import dev.tidemark.log.raft.RaftLog;
import dev.tidemark.log.rejoin.VoteRestriction;
import dev.tidemark.server.config.NodeConfig;
import dev.tidemark.server.node.NodeStatus;
import dev.tidemark.server.support.OperatorException;
import dev.tidemark.server.support.Polling;
import dev.tidemark.transport.Empty;
import dev.tidemark.transport.NodeAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** {@code cluster force-rejoin}: overrides the rejoin gates of one log, and waits until that log commits. */
final class ForcedRejoin {
    /** Covers the silence that an override awaits and an election. It starts again while replicas copy entries. */
    private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(30);

    private final AdminClient client;
    private final NodeAddress target;
    private final Set<NodeAddress> addresses = new LinkedHashSet<>();
    private List<LogStatus> statuses = List.of();
    private @Nullable String clusterId;

    ForcedRejoin(AdminClient client, NodeConfig config) {
        this.client = client;
        target = config.address();
        addresses.add(target);
        addresses.addAll(config.listKnownLogReplicas());
    }

    /** Returns false if the log commits without an override, and fails if it commits nothing with one. */
    boolean resumeLog() {
        LogStatus targetStatus = client.callNode(target, LogStatus.ENDPOINT, Empty.INSTANCE);
        clusterId = targetStatus.clusterId();
        addresses.addAll(targetStatus.replicas());
        // The first answers may name further replicas.
        refreshStatuses();
        if (commitBarrier()) {
            return false;
        }
        // One overridden replica is no majority, and a removed one does not show that it waits.
        List<NodeAddress> peers = statuses.stream()
                .map(LogStatus::address)
                .filter(address -> !address.equals(target))
                .toList();
        client.callNode(target, RaftLog.OVERRIDE_REJOIN_GATE, Empty.INSTANCE);
        client.queryNodes(peers, RaftLog.OVERRIDE_REJOIN_GATE, Empty.INSTANCE);
        while (true) {
            long copiedCount = countCopiedEntries();
            if (Polling.waitUntil(PROGRESS_TIMEOUT, this::commitBarrier)) {
                return true;
            }
            if (countCopiedEntries() <= copiedCount) {
                throw new OperatorException("%s", describeFailure());
            }
        }
    }

    private boolean commitBarrier() {
        refreshStatuses();
        List<NodeAddress> leaders = statuses.stream()
                .filter(status -> status.role() == LogStatus.Role.LEADER)
                .map(LogStatus::address)
                .toList();
        return !client.queryNodes(leaders, VoteRestriction.COMMIT_BARRIER, Empty.INSTANCE)
                .isEmpty();
    }

    private void refreshStatuses() {
        statuses = client.queryNodes(List.copyOf(addresses), LogStatus.ENDPOINT, Empty.INSTANCE).values().stream()
                .filter(status ->
                        clusterId == null || status.clusterId() == null || clusterId.equals(status.clusterId()))
                .toList();
        for (LogStatus status : statuses) {
            addresses.addAll(status.replicas());
        }
    }

    private long countCopiedEntries() {
        return statuses.stream()
                .filter(status -> status.role() != LogStatus.Role.LEADER)
                .mapToLong(LogStatus::lastIndex)
                .sum();
    }

    private String describeFailure() {
        Map<NodeAddress, NodeStatus> nodes =
                client.queryNodes(List.copyOf(addresses), NodeStatus.ENDPOINT, Empty.INSTANCE);
        List<NodeAddress> silent = new ArrayList<>(addresses);
        silent.removeAll(nodes.keySet());
        return "the log still commits nothing, although the override is in effect"
                + nodes.entrySet().stream()
                        .map(node -> "\n%s: %s"
                                .formatted(node.getKey(), node.getValue().detail()))
                        .sorted()
                        .collect(Collectors.joining())
                + (silent.isEmpty()
                        ? "\nstop each log replica whose disk or network fails, and run this command again"
                        : "\n%s do not answer. An override does not lower the quorum, so start them, with empty disks if theirs are lost, and run this command again"
                                .formatted(silent));
    }
}
