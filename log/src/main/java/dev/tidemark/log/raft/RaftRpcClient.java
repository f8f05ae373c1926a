package dev.tidemark.log.raft;

import com.alipay.sofa.jraft.ReplicatorGroup;
import com.alipay.sofa.jraft.error.RemotingException;
import com.alipay.sofa.jraft.option.RpcOptions;
import com.alipay.sofa.jraft.rpc.InvokeCallback;
import com.alipay.sofa.jraft.rpc.InvokeContext;
import com.alipay.sofa.jraft.rpc.RpcClient;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.util.Endpoint;
import com.google.common.collect.Comparators;
import com.google.protobuf.Message;
import dev.tidemark.log.TermReport;
import dev.tidemark.log.rejoin.RejoinGate;
import dev.tidemark.log.store.EntryId;
import dev.tidemark.transport.Empty;
import dev.tidemark.transport.NodeAddress;
import dev.tidemark.transport.Transport;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends JRaft's requests over the {@link Transport}, which connects on demand. Entries travel on the replication lane,
 * and heartbeats and votes on the control lane, so that a backlog of entries does not cause an election.
 */
final class RaftRpcClient implements RpcClient {
    /** Extends the timeout of a request by the time that the queued bytes take at 5 MB/s. */
    private static final int MIN_BYTES_PER_MILLISECOND = 5000;
    /** Outlasts the longest candidacy, which {@link RaftTimers} ends. */
    private static final long VOTE_TIMEOUT_MILLIS = 5000;

    private final Transport transport;
    private final RejoinGate gate;
    private final LeaderMonitor leaderMonitor;
    private final PreVoteTieBreaker tieBreaker;
    private final Map<Endpoint, Peer> peers = new ConcurrentHashMap<>();
    private final AtomicReference<EntryId> lastSentEntry = new AtomicReference<>(EntryId.ORIGIN);
    private final AtomicLong announcedCommitIndex = new AtomicLong();

    private final FollowerProgress progress = new FollowerProgress();
    private volatile @Nullable ReplicatorGroup replicators;
    private volatile long resignedTerm;

    private record Peer(NodeAddress address, AtomicLong inFlightBytes) {}

    RaftRpcClient(Transport transport, RejoinGate gate, LeaderMonitor leaderMonitor, PreVoteTieBreaker tieBreaker) {
        this.transport = transport;
        this.gate = gate;
        this.leaderMonitor = leaderMonitor;
        this.tieBreaker = tieBreaker;
    }

    /** Returns the last entry that a follower may have acknowledged. The leader's own disk may not have it yet. */
    EntryId getLastSentEntry() {
        return Objects.requireNonNull(lastSentEntry.get());
    }

    /** Returns the highest index that a follower may know to be committed. The leader may not have applied it yet. */
    long getAnnouncedCommitIndex() {
        return announcedCommitIndex.get();
    }

    FollowerProgress getProgress() {
        return progress;
    }

    /** Call this after JRaft has started. */
    ReplicatorGroup getReplicators() {
        return Objects.requireNonNull(replicators);
    }

    /**
     * Stops the heartbeats and entries of {@code term}, so that its leader steps down and the followers elect another. Unlike JRaft's
     * ways to end a term, this needs neither a follower that has all entries nor the disk, and works during a change of members.
     */
    void resignTerm(long term) {
        resignedTerm = term;
    }

    long getResignedTerm() {
        return resignedTerm;
    }

    @Override
    public void invokeAsync(
            Endpoint endpoint, Object request, InvokeContext context, InvokeCallback callback, long timeoutMillis)
            throws RemotingException {
        switch (request) {
            case AppendEntriesRequest append
            when RaftLogStorage.containsPlaceholder(append) ->
                throw new RemotingException("the entries after index " + append.getPrevLogIndex() + " were truncated");
            case AppendEntriesRequest append
            when append.getTerm() == resignedTerm -> throw new RemotingException("this leader has resigned");
            case AppendEntriesRequest append -> recordAppend(append);
            case RequestVoteRequest vote
            when !gate.permitsVoteFor(RaftConversions.getLastEntry(vote)) ->
                throw new RemotingException("this replica has not caught up since its restart");
            case RequestVoteRequest vote when !vote.getPreVote() -> leaderMonitor.recordElection();
            case RequestVoteRequest preVote -> tieBreaker.recordRequest(preVote, System.nanoTime());
            default -> {}
        }
        // The acknowledgment of a follower that does not lag causes no disk access, so the I/O thread may handle it.
        // A new leader's commit index is far behind until a follower has reached the leader's own term.
        boolean isAtTail = request instanceof AppendEntriesRequest append
                && append.getPrevLogTerm() == append.getTerm()
                && append.getPrevLogIndex() + append.getEntriesCount() > append.getCommittedIndex();
        boolean isReplication = request instanceof InstallSnapshotRequest
                || (request instanceof AppendEntriesRequest append && !RaftConversions.isHeartbeat(append));
        Peer peer = peers.computeIfAbsent(
                endpoint, key -> new Peer(RaftConversions.toAddress(key.toString()), new AtomicLong()));
        RaftMessage message = RaftMessage.encodeMessage((Message) request);
        int sizeBytes = message.body().getLength();
        long transferMillis = peer.inFlightBytes().addAndGet(sizeBytes) / MIN_BYTES_PER_MILLISECOND;
        long effectiveTimeoutMillis = isReplication
                ? timeoutMillis + transferMillis
                : request instanceof RequestVoteRequest ? VOTE_TIMEOUT_MILLIS : RaftNodeOptions.ELECTION_TIMEOUT_MILLIS;
        long sendNanos = System.nanoTime();
        AtomicBoolean isRegistered = new AtomicBoolean();
        Supplier<CompletableFuture<RaftMessage>> sender = () -> transport.call(
                peer.address(),
                isReplication ? RaftMessage.REPLICATION_ENDPOINT : RaftMessage.ENDPOINT,
                message,
                effectiveTimeoutMillis);
        // A paused follower would install a snapshot from its socket buffer at any later time, and lose the log for
        // which workers retain a checkpoint.
        CompletableFuture<RaftMessage> call = request instanceof InstallSnapshotRequest
                ? transport
                        .call(peer.address(), TermReport.ENDPOINT, Empty.INSTANCE, timeoutMillis)
                        .thenCompose(_ -> sender.get())
                : sender.get();
        call.whenComplete((response, failure) -> {
            peer.inFlightBytes().addAndGet(-sizeBytes);
            Message result = failure == null ? response.decodeMessage() : null;
            if (request instanceof AppendEntriesRequest append) {
                recordOutcome(peer.address(), append, sendNanos, result);
            }
            // JRaft's callback is not reentrant, so it must not run within this method.
            if (isAtTail
                    && isRegistered.get()
                    && result instanceof AppendEntriesResponse append
                    && append.getSuccess()) {
                callback.complete(result, null);
            } else {
                callback.executor().execute(() -> callback.complete(result, failure));
            }
        });
        isRegistered.set(true);
    }

    @Override
    public Object invokeSync(Endpoint endpoint, Object request, InvokeContext context, long timeoutMillis) {
        throw new UnsupportedOperationException("JRaft calls synchronously only if checkConnection returns false");
    }

    @Override
    public boolean checkConnection(Endpoint endpoint) {
        return true;
    }

    @Override
    public boolean checkConnection(Endpoint endpoint, boolean createIfAbsent) {
        return true;
    }

    @Override
    public void closeConnection(Endpoint endpoint) {}

    @Override
    public void registerConnectEventListener(ReplicatorGroup replicatorGroup) {
        replicators = replicatorGroup;
    }

    @Override
    public boolean init(RpcOptions options) {
        return true;
    }

    @Override
    public void shutdown() {}

    private void recordOutcome(
            NodeAddress peer, AppendEntriesRequest request, long sendNanos, @Nullable Message response) {
        if (response instanceof AppendEntriesResponse acknowledgment && acknowledgment.getSuccess()) {
            progress.recordAcknowledgment(
                    peer,
                    new FollowerProgress.Request(
                            request.getTerm(),
                            request.getPrevLogIndex() + request.getEntriesCount(),
                            request.getEntriesCount() > 0,
                            request.getCommittedIndex(),
                            sendNanos),
                    acknowledgment.getLastLogIndex(),
                    System.nanoTime());
        } else if (response == null && !RaftConversions.isHeartbeat(request)) {
            progress.recordFailure(peer);
        }
    }

    private void recordAppend(AppendEntriesRequest request) {
        announcedCommitIndex.accumulateAndGet(request.getCommittedIndex(), Math::max);
        int count = request.getEntriesCount();
        if (count > 0) {
            lastSentEntry.accumulateAndGet(
                    new EntryId(request.getEntries(count - 1).getTerm(), request.getPrevLogIndex() + count),
                    Comparators::max);
        }
    }
}
