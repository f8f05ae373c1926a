package dev.tidemark.log.raft;

import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.error.RaftError;
import com.google.common.base.Preconditions;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.log.Leadership;
import dev.tidemark.log.rejoin.Reinstatement;
import dev.tidemark.log.store.EntryId;
import dev.tidemark.log.store.Membership;
import dev.tidemark.log.store.ReplicaStore;
import dev.tidemark.transport.Empty;
import dev.tidemark.transport.NodeAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies the log to learners, and changes the members. One thread calls the methods that do not say otherwise, and they may block. */
final class MembershipChanger {
    private static final Logger LOGGER = LoggerFactory.getLogger(MembershipChanger.class);

    /** JRaft begins an addition at the next acknowledgment of the new member, and would wait for it without a deadline. */
    private static final long ADDITION_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final RaftNode node;
    private final NodeAddress address;
    private final RaftRpcClient rpcClient;
    private final ReplicaStore store;
    private final Supplier<CompletableFuture<?>> barrierCommitter;
    private volatile List<NodeAddress> learners = List.of();
    private @Nullable Change change;
    private @Nullable EntryId resetMembershipEntry;

    private record Change(List<NodeAddress> added, long startNanos, CompletableFuture<Empty> result) {}

    MembershipChanger(
            RaftNode node,
            NodeAddress address,
            RaftRpcClient rpcClient,
            ReplicaStore store,
            Supplier<CompletableFuture<?>> barrierCommitter) {
        this.node = node;
        this.address = address;
        this.rpcClient = rpcClient;
        this.store = store;
        this.barrierCommitter = barrierCommitter;
    }

    /** Any thread may call this. */
    void setLearners(List<NodeAddress> addresses) {
        learners = addresses;
    }

    void runTick() {
        List<NodeAddress> targets = new ArrayList<>(learners);
        if (change instanceof Change current && !current.result().isDone()) {
            targets.addAll(current.added());
            if (System.nanoTime() - current.startNanos() > ADDITION_TIMEOUT_NANOS) {
                // The end of its replicator fails the addition, unless the replica is a member by now.
                Membership stored = store.findMembership();
                targets.removeIf(target -> current.added().contains(target)
                        && (stored == null || !stored.replicas().contains(target)));
            }
        }
        node.replicateToLearners(rpcClient.getReplicators(), RaftConversions.toPeers(targets));
    }

    /**
     * Completes once the log has committed without the silent members that {@code replicas} omits. Otherwise their removal could not
     * commit either, and would keep the log stopped after they return. Any thread may call this.
     */
    CompletableFuture<?> confirmRemovals(List<NodeAddress> followers, List<NodeAddress> replicas) {
        List<NodeAddress> silent = followers.stream()
                .filter(member -> !replicas.contains(member) && !isReplicating(member))
                .toList();
        return silent.isEmpty()
                ? CompletableFuture.completedFuture(null)
                : barrierCommitter.get().thenRun(() -> {
                    if (silent.stream().anyMatch(this::isReplicating)) {
                        throw createRefusal("one of " + silent + " replicates again");
                    }
                });
    }

    /** A leader does not remove itself; see {@code RaftReplica.acceptsProposals}. */
    CompletableFuture<Empty> changeReplicas(List<NodeAddress> replicas) {
        List<NodeAddress> current =
                RaftConversions.toAddresses(node.getCurrentConf().getPeers());
        // The rejoin rule relies on one group of a joint membership containing the other.
        Preconditions.checkArgument(
                replicas.containsAll(current) || current.containsAll(replicas),
                "replicas %s both add to and remove from %s",
                replicas,
                current);
        if (!replicas.contains(address)) {
            Status status = node.transferLeadershipTo(PeerId.ANY_PEER);
            throw new SqlException(
                    SqlState.CANNOT_CONNECT_NOW,
                    "only another leader can remove " + address + "; "
                            + (status.isOk() ? "it transfers the leadership" : status.getErrorMsg()));
        }
        List<NodeAddress> added =
                replicas.stream().filter(replica -> !current.contains(replica)).toList();
        for (NodeAddress learner : added) {
            if (!rpcClient.getProgress().hasCopiedLog(learner, System.nanoTime())) {
                throw createRefusal(learner + " has not copied the log");
            }
        }
        CompletableFuture<Empty> result = new CompletableFuture<>();
        node.changePeers(new Configuration(RaftConversions.toPeers(replicas)), status -> {
            if (status.isOk()) {
                result.complete(Empty.INSTANCE);
            } else if (status.getRaftError() == RaftError.EPERM) {
                result.completeExceptionally(Leadership.createNotLeaderError(address));
            } else {
                result.completeExceptionally(
                        createRefusal("cannot change the log replicas to " + replicas + ": " + status.getErrorMsg()));
            }
        });
        if (!added.isEmpty()) {
            change = new Change(added, System.nanoTime(), result);
            // An idle log has nothing else for the new members to acknowledge.
            CompletableFuture<?> _ = barrierCommitter.get();
        }
        return result;
    }

    /** Bypasses the log, so only an operator's override may cause it. The next leader stores the membership. */
    void reinstateReplica(Reinstatement request) {
        Membership membership = request.membership();
        EntryId membershipEntry = store.getMembershipEntry();
        // JRaft does not show whether its membership is still joint, and each reset aborts an election.
        boolean isJoint = !membership.oldReplicas().isEmpty();
        if (isJoint && (!membership.equals(store.findMembership()) || membershipEntry.equals(resetMembershipEntry))) {
            return;
        }
        List<NodeAddress> next = request.getNextMembership().replicas();
        if (node.resetMembership(membership, RaftConversions.toPeers(next))) {
            LOGGER.warn("an operator's override changes the log replicas from {} to {}", membership, next);
            resetMembershipEntry = membershipEntry;
        }
    }

    private boolean isReplicating(NodeAddress member) {
        return rpcClient.getProgress().isResponding(member, System.nanoTime());
    }

    private static SqlException createRefusal(String message) {
        return new SqlException(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, message);
    }
}
