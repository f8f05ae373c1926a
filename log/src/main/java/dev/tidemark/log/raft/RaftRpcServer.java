package dev.tidemark.log.raft;

import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.core.State;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.rpc.RpcRequestClosure;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.ErrorResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.google.protobuf.Message;
import dev.tidemark.log.rejoin.RejoinGate;
import dev.tidemark.log.store.EntryId;
import dev.tidemark.transport.NodeAddress;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Passes the requests of peers to the JRaft node. A request that continues the previous one in the same term touches
 * only memory, and is handled on the I/O thread. The others may wait for the disk, and go to one of two threads, so that
 * entries keep their order and do not delay votes and heartbeats.
 */
final class RaftRpcServer implements AutoCloseable {
    private static final int MAX_QUEUED_REQUEST_COUNT = 1024;

    private final NodeImpl node;
    private final RejoinGate gate;
    private final LeaderMonitor leaderMonitor;
    private final PreVoteTieBreaker tieBreaker;
    private final TruncationLimit truncationLimit;
    private final ExecutorService replicationExecutor = createExecutor("log-replication");
    private final ExecutorService controlExecutor = createExecutor("log-control");
    /** The replication requests that are queued or being handled. */
    private final AtomicInteger openRequestCount = new AtomicInteger();

    private volatile EntryId lastReceivedEntry = EntryId.ORIGIN;

    RaftRpcServer(
            NodeImpl node,
            RejoinGate gate,
            LeaderMonitor leaderMonitor,
            PreVoteTieBreaker tieBreaker,
            TruncationLimit truncationLimit) {
        this.node = node;
        this.gate = gate;
        this.leaderMonitor = leaderMonitor;
        this.tieBreaker = tieBreaker;
        this.truncationLimit = truncationLimit;
    }

    CompletableFuture<RaftMessage> handleMessage(RaftMessage message) {
        Message request = message.decodeMessage();
        CompletableFuture<RaftMessage> response = new CompletableFuture<>();
        RpcRequestClosure responder = new RpcRequestClosure(null) {
            @Override
            public void sendResponse(Message result) {
                response.complete(RaftMessage.encodeMessage(applyFence(result)));
            }
        };
        Runnable task = () -> {
            try {
                Message result = dispatchRequest(request, responder);
                if (result != null) {
                    responder.sendResponse(result);
                }
            } catch (RuntimeException failure) {
                response.completeExceptionally(failure);
            }
        };
        try {
            switch (request) {
                case AppendEntriesRequest append
                when !RaftConversions.isHeartbeat(append) -> runInOrder(task, recordTail(append));
                case InstallSnapshotRequest _ -> runInOrder(task, false);
                default -> {
                    // Anything but a heartbeat of the current term may hold the node's lock while it stores a term.
                    if (!(request instanceof AppendEntriesRequest heartbeat
                            && heartbeat.getTerm() == lastReceivedEntry.term())) {
                        lastReceivedEntry = EntryId.ORIGIN;
                    }
                    controlExecutor.execute(task);
                }
            }
        } catch (RejectedExecutionException overload) {
            responder.run(new Status(RaftError.EBUSY, "the log replica is stopped or overloaded"));
        }
        return response;
    }

    /** Handles a request that only advances the commit index, after the entries that arrived before it. */
    void handleCommitNotice(AppendEntriesRequest request) {
        try {
            runInOrder(
                    () -> dispatchRequest(request, new RpcRequestClosure(null)),
                    request.getTerm() == lastReceivedEntry.term());
        } catch (RejectedExecutionException overload) {
            // The next request from the leader carries the commit index too.
        }
    }

    @Override
    public void close() {
        replicationExecutor.close();
        controlExecutor.close();
    }

    /** Returns whether {@code request} continues the previous one. */
    private boolean recordTail(AppendEntriesRequest request) {
        EntryId previous = lastReceivedEntry;
        lastReceivedEntry = new EntryId(request.getTerm(), request.getPrevLogIndex() + request.getEntriesCount());
        return request.getEntriesCount() > 0
                && previous.equals(new EntryId(request.getTerm(), request.getPrevLogIndex()));
    }

    private void runInOrder(Runnable task, boolean isNonBlocking) {
        Runnable countedTask = () -> {
            try {
                task.run();
            } finally {
                openRequestCount.decrementAndGet();
            }
        };
        if (openRequestCount.getAndIncrement() == 0 && isNonBlocking && node.getNodeState() == State.STATE_FOLLOWER) {
            countedTask.run();
            return;
        }
        try {
            replicationExecutor.execute(countedTask);
        } catch (RejectedExecutionException overload) {
            openRequestCount.decrementAndGet();
            throw overload;
        }
    }

    /** Returns the response, or null if {@code responder} will get it later. */
    private @Nullable Message dispatchRequest(Message request, RpcRequestClosure responder) {
        return switch (request) {
            case AppendEntriesRequest append
            when isLocalGroup(append.getGroupId()) -> {
                leaderMonitor.recordContact(append.getServerId(), append.getTerm());
                yield node.handleAppendEntriesRequest(append, responder);
            }
            case RequestVoteRequest vote when isLocalGroup(vote.getGroupId()) -> handleVote(vote);
            case InstallSnapshotRequest install
            when isLocalGroup(install.getGroupId()) -> {
                truncationLimit.cancelSnapshot();
                yield node.handleInstallSnapshot(install, responder);
            }
            case TimeoutNowRequest timeoutNow
            when isLocalGroup(timeoutNow.getGroupId()) -> node.handleTimeoutNowRequest(timeoutNow, responder);
            default -> createError("the log replica belongs to another cluster, " + node.getGroupId());
        };
    }

    private Message handleVote(RequestVoteRequest request) {
        NodeAddress candidate = RaftConversions.toAddress(request.getServerId());
        return gate.answerCandidate(
                        candidate,
                        request.getTerm(),
                        RaftConversions.getLastEntry(request),
                        () -> request.getPreVote() ? handlePreVote(request, candidate) : castVote(request))
                .orElseGet(() -> createError("the candidate may lack entries or hold a vote from before a restart"));
    }

    private Message handlePreVote(RequestVoteRequest request, NodeAddress candidate) {
        if (tieBreaker.refusesRequest(request, System.nanoTime())) {
            return createError("the replica has sent an equal pre-vote, and has the lower address");
        }
        Message result = node.handlePreVoteRequest(request);
        // The candidate's log reaches the restriction, which the local log does not. A higher term still makes it step
        // down.
        return result instanceof RequestVoteResponse response
                        && node.getLeaderId() == null
                        && gate.vouchesForMember(candidate)
                ? response.toBuilder().setGranted(true).build()
                : result;
    }

    private Message castVote(RequestVoteRequest request) {
        leaderMonitor.recordElection();
        return node.handleRequestVoteRequest(request);
    }

    /** JRaft refuses an earlier leader only once it has stored the term of a fence. */
    private Message applyFence(Message response) {
        return response instanceof AppendEntriesResponse append
                        && append.getSuccess()
                        && !gate.permitsAcknowledgment(append.getTerm())
                ? createError("a restarted replica has fenced term " + append.getTerm())
                : response;
    }

    private boolean isLocalGroup(String groupId) {
        return groupId.equals(node.getGroupId());
    }

    private static Message createError(String reason) {
        return ErrorResponse.newBuilder()
                .setErrorCode(RaftError.EPERM.getNumber())
                .setErrorMsg(reason)
                .build();
    }

    private static ExecutorService createExecutor(String name) {
        return new ThreadPoolExecutor(
                1,
                1,
                0,
                TimeUnit.SECONDS,
                new ArrayBlockingQueue<>(MAX_QUEUED_REQUEST_COUNT),
                Thread.ofPlatform().name(name).daemon().factory());
    }
}
