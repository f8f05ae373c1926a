package dev.tidemark.log.raft;

import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.google.common.base.Verify;
import com.google.common.net.HostAndPort;
import dev.tidemark.core.Bytes;
import dev.tidemark.log.store.EntryId;
import dev.tidemark.log.store.LogSnapshot;
import dev.tidemark.log.store.Membership;
import dev.tidemark.transport.NodeAddress;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Converts between JRaft's types and ours. */
final class RaftConversions {
    private RaftConversions() {}

    static PeerId toPeer(NodeAddress address) {
        return Objects.requireNonNull(
                PeerId.parsePeer(
                        HostAndPort.fromParts(address.host(), address.port()).toString()),
                () -> "invalid log replica address " + address);
    }

    static List<PeerId> toPeers(List<NodeAddress> addresses) {
        return addresses.stream().map(RaftConversions::toPeer).toList();
    }

    static NodeAddress toAddress(String peer) {
        HostAndPort parsed = HostAndPort.fromString(peer);
        return new NodeAddress(parsed.getHost(), parsed.getPort());
    }

    /** Converts peers in any of JRaft's representations, all of which print as host and port. */
    static List<NodeAddress> toAddresses(@Nullable Collection<?> peers) {
        return peers == null
                ? List.of()
                : peers.stream().map(peer -> toAddress(peer.toString())).toList();
    }

    /** Returns the bytes of an entry, which always spans its whole array. */
    static byte[] getPayload(@Nullable ByteBuffer data) {
        if (data == null || !data.hasRemaining()) {
            return Bytes.EMPTY.getArray();
        }
        Verify.verify(data.remaining() == data.array().length, "an entry is a slice of its array");
        return data.array();
    }

    static SnapshotMeta toMeta(LogSnapshot snapshot) {
        SnapshotMeta.Builder meta = SnapshotMeta.newBuilder()
                .setLastIncludedTerm(snapshot.lastEntry().term())
                .setLastIncludedIndex(snapshot.lastEntry().index());
        toPeers(snapshot.membership().replicas()).forEach(peer -> meta.addPeers(peer.toString()));
        toPeers(snapshot.membership().oldReplicas()).forEach(peer -> meta.addOldPeers(peer.toString()));
        return meta.build();
    }

    static LogSnapshot toSnapshot(SnapshotMeta meta, long lastTimestamp, Bytes state) {
        return new LogSnapshot(
                new EntryId(meta.getLastIncludedTerm(), meta.getLastIncludedIndex()),
                new Membership(toAddresses(meta.getPeersList()), toAddresses(meta.getOldPeersList())),
                lastTimestamp,
                state);
    }

    /** Tells a heartbeat from a probe, which has empty data and must stay in order with the entries. */
    static boolean isHeartbeat(AppendEntriesRequest request) {
        return !request.hasData() && request.getEntriesCount() == 0;
    }

    static EntryId getLastEntry(RequestVoteRequest request) {
        return new EntryId(request.getLastLogTerm(), request.getLastLogIndex());
    }
}
