package dev.tidemark.log.raft;

import com.alipay.sofa.jraft.ReplicatorGroup;
import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.entity.PeerId;
import dev.tidemark.log.store.Membership;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Adds the operations that need JRaft's lock, which only a subclass can take. */
final class RaftNode extends NodeImpl {
    /** The replicas that have a replicator, and are no members. Only the thread of {@link #replicateToLearners} uses this. */
    private final Set<PeerId> startedLearners = new HashSet<>();

    RaftNode(String groupId, PeerId peer) {
        super(groupId, peer);
    }

    /**
     * Makes a leader replicate to exactly {@code learners} besides the members. JRaft's own learners are part of the stored membership,
     * and its own copy to a new member blocks every other change and each transfer of the leadership. One thread calls this
     * periodically. It skips its turn while the lock is taken, because the holder may be waiting for the disk.
     */
    void replicateToLearners(ReplicatorGroup replicators, List<PeerId> learners) {
        if ((learners.isEmpty() && startedLearners.isEmpty()) || !isLeader(false) || !writeLock.tryLock()) {
            return;
        }
        try {
            if (!isLeader()) {
                return;
            }
            Configuration members = getCurrentConf();
            for (PeerId peer : List.copyOf(startedLearners)) {
                if (members.contains(peer)) {
                    startedLearners.remove(peer);
                } else if (!learners.contains(peer)) {
                    startedLearners.remove(peer);
                    replicators.stopReplicator(peer);
                }
            }
            for (PeerId peer : learners) {
                if (!peer.equals(getServerId()) && replicators.addReplicator(peer) && !members.contains(peer)) {
                    startedLearners.add(peer);
                }
            }
        } finally {
            writeLock.unlock();
        }
    }

    /** Replaces {@code current} with {@code next} in memory, unless the replica knows a leader or has other members. */
    boolean resetMembership(Membership current, List<PeerId> next) {
        writeLock.lock();
        try {
            if (getLeaderId() != null
                    || !new Configuration(RaftConversions.toPeers(current.replicas())).equals(getCurrentConf())) {
                return false;
            }
            // JRaft ignores a reset to the new group of a joint membership.
            if (!current.oldReplicas().isEmpty()) {
                resetPeers(new Configuration(RaftConversions.toPeers(current.oldReplicas())));
            }
            return resetPeers(new Configuration(next)).isOk();
        } finally {
            writeLock.unlock();
        }
    }
}
