package dev.tidemark.log.raft;

import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.option.RaftMetaStorageOptions;
import com.alipay.sofa.jraft.storage.RaftMetaStorage;
import dev.tidemark.log.rejoin.RejoinGate;
import dev.tidemark.log.store.ReplicaStore;
import dev.tidemark.transport.NodeAddress;

/** Presents the durable term and vote to JRaft. */
final class RaftVoteStorage implements RaftMetaStorage {
    private final ReplicaStore store;
    private final RejoinGate gate;

    RaftVoteStorage(ReplicaStore store, RejoinGate gate) {
        this.store = store;
        this.gate = gate;
    }

    @Override
    public boolean init(RaftMetaStorageOptions options) {
        return true;
    }

    /** Does nothing, because {@link RaftLog} owns the store. */
    @Override
    public void shutdown() {}

    @Override
    public long getTerm() {
        return store.getStateFile().getState().term();
    }

    @Override
    public PeerId getVotedFor() {
        NodeAddress vote = store.getStateFile().getState().vote();
        return vote == null ? PeerId.emptyPeer() : RaftConversions.toPeer(vote);
    }

    @Override
    public boolean setTerm(long term) {
        return setTermAndVotedFor(term, PeerId.emptyPeer());
    }

    @Override
    public boolean setVotedFor(PeerId peer) {
        return setTermAndVotedFor(getTerm(), peer);
    }

    /** Refuses the replica's vote for itself while it is behind its restriction, which makes JRaft abandon the candidacy. */
    @Override
    public boolean setTermAndVotedFor(long term, PeerId peer) {
        NodeAddress vote = peer.isEmpty() ? null : RaftConversions.toAddress(peer.toString());
        store.getStateFile().updateState(state -> state.withVote(term, vote));
        return !store.getStateFile().getState().address().equals(vote) || gate.permitsVoteFor(store.getLastEntry());
    }
}
