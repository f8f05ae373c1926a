package dev.tidemark.log.raft;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Status;
import dev.tidemark.log.AppendResult;
import java.util.concurrent.CompletableFuture;

/**
 * The outcome of one proposed entry. JRaft runs it as a closure only if it gives up on the entry. That is reported as
 * indeterminate even if JRaft refused the entry before appending it.
 */
final class Proposal implements Closure {
    private final CompletableFuture<AppendResult> result = new CompletableFuture<>();
    private volatile long index;

    CompletableFuture<AppendResult> getResult() {
        return result;
    }

    /** Returns the entry's index, once it is committed. */
    long getIndex() {
        return index;
    }

    void completeCommit(long committedIndex, boolean isAccepted) {
        index = committedIndex;
        result.complete(isAccepted ? new AppendResult.Committed() : new AppendResult.Mismatch());
    }

    @Override
    public void run(Status status) {
        result.complete(new AppendResult.Indeterminate());
    }
}
