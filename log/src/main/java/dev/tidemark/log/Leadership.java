package dev.tidemark.log;

import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.transport.NodeAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * A term in which {@code leader} has started leading.
 *
 * @param replicas the membership of the last applied membership entry. Every later leader needs a majority of it.
 */
public record Leadership(String groupId, long term, NodeAddress leader, List<NodeAddress> replicas) {
    public List<NodeAddress> listFollowers() {
        return replicas.stream().filter(replica -> !replica.equals(leader)).toList();
    }

    /** Returns how many followers form a majority with the leader, which is no member while it removes itself. */
    public int getFollowerQuorum() {
        return replicas.size() / 2 + (replicas.contains(leader) ? 0 : 1);
    }

    /**
     * Completes with whether enough followers confirm that no later leader exists. A read that began before all of {@code
     * reports} were requested can then miss no commit of another term.
     *
     * @param reports by the replica that was asked. Those of the leader and of replicas that are no members are ignored.
     */
    public CompletableFuture<Boolean> awaitConfirmation(Map<NodeAddress, CompletableFuture<TermReport>> reports) {
        List<CompletableFuture<TermReport>> followerReports = new ArrayList<>(reports.size());
        for (NodeAddress replica : replicas) {
            if (!replica.equals(leader) && reports.get(replica) instanceof CompletableFuture<TermReport> report) {
                followerReports.add(report);
            }
        }
        int quorum = getFollowerQuorum();
        if (quorum == 0 || followerReports.size() < quorum) {
            return CompletableFuture.completedFuture(quorum == 0);
        }
        CompletableFuture<Boolean> outcome = new CompletableFuture<>();
        AtomicInteger confirmationCount = new AtomicInteger();
        AtomicInteger refusalCount = new AtomicInteger();
        followerReports.forEach(future -> future.whenComplete((report, failure) -> {
            if (failure == null && isConfirmedBy(report)) {
                if (confirmationCount.incrementAndGet() == quorum) {
                    outcome.complete(true);
                }
            } else if (refusalCount.incrementAndGet() > followerReports.size() - quorum) {
                outcome.complete(false);
            }
        }));
        return outcome;
    }

    public boolean isConfirmedBy(TermReport report) {
        return report.groupId().equals(groupId) && report.term() <= term;
    }

    public static SqlException createNotLeaderError(NodeAddress replica) {
        return new SqlException(SqlState.CANNOT_CONNECT_NOW, "log replica " + replica + " is not the leader");
    }
}
