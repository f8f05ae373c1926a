package dev.tidemark.log.raft;

import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Prevents the split vote of two followers whose pre-votes cross. With equal logs each would grant the other's, and both would
 * become candidates. Instead the one with the lower address refuses, but only briefly, so that it blocks no election that it
 * cannot win. Thread-safe.
 */
final class PreVoteTieBreaker {
    static final long REFUSAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private @Nullable RequestVoteRequest firstRequest;
    private long firstRequestNanos;

    /** Notes a pre-vote that this replica sends. */
    synchronized void recordRequest(RequestVoteRequest request, long nowNanos) {
        if (firstRequest == null || !isTie(firstRequest, request)) {
            firstRequest = request;
            firstRequestNanos = nowNanos;
        }
    }

    /** Returns whether to refuse the pre-vote {@code request} of a peer. */
    synchronized boolean refusesRequest(RequestVoteRequest request, long nowNanos) {
        return firstRequest != null
                && nowNanos - firstRequestNanos < REFUSAL_NANOS
                && isTie(firstRequest, request)
                && firstRequest.getServerId().compareTo(request.getServerId()) < 0;
    }

    private static boolean isTie(RequestVoteRequest first, RequestVoteRequest second) {
        return first.getTerm() == second.getTerm()
                && RaftConversions.getLastEntry(first).equals(RaftConversions.getLastEntry(second));
    }
}
