package dev.tidemark.commit.sequencer;

import dev.tidemark.commit.protocol.CommitRequest;
import dev.tidemark.commit.protocol.SequencerRequest;
import dev.tidemark.commit.protocol.SequencerResponse;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A request that waits to be ordered. The thread that has decoded the request creates this, while the request is in its cache. */
public final class Submission {
    /** About 128 short rows. A pipeline of 50 UPDATEs is smaller. */
    private static final int MIN_BULK_BYTES = 8 << 10;

    private final SequencerRequest request;
    private final CompletableFuture<SequencerResponse> recipient;
    private final @Nullable ShardRoute route;
    private final int changeBytes;
    private final boolean isBulk;

    public Submission(SequencerRequest request, CompletableFuture<SequencerResponse> recipient, int shardCount) {
        this.request = request;
        this.recipient = recipient;
        route = shardCount > 1 && request instanceof CommitRequest commit ? ShardRoute.find(commit, shardCount) : null;
        changeBytes = request instanceof CommitRequest commit ? measureChanges(commit) : 0;
        isBulk = changeBytes >= MIN_BULK_BYTES
                && request instanceof CommitRequest commit
                && commit.reservation() == null
                && commit.locks() == null;
    }

    public SequencerRequest getRequest() {
        return request;
    }

    public CompletableFuture<SequencerResponse> getRecipient() {
        return recipient;
    }

    /** Returns null if only the ordering thread can order the request. */
    @Nullable
    ShardRoute getRoute() {
        return route;
    }

    /** Returns whether it is the first attempt of a large commit, for which no other transaction can be waiting. */
    boolean isBulk() {
        return isBulk;
    }

    /** Returns the size of the changes of a commit, without those of its stage. */
    int getChangeBytes() {
        return changeBytes;
    }

    private static int measureChanges(CommitRequest request) {
        int byteCount = 0;
        for (CommitRequest.StatementRequest statement : request.statements()) {
            byteCount += statement.effect() == null
                    ? 0
                    : statement.effect().changes().getLength();
        }
        return byteCount;
    }
}
