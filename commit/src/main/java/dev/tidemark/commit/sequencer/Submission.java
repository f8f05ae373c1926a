package dev.tidemark.commit.sequencer;

import dev.tidemark.commit.outcome.TransactionId;
import dev.tidemark.commit.protocol.ChangeCursor;
import dev.tidemark.commit.protocol.CommitRequest;
import dev.tidemark.commit.protocol.EncodedEffect;
import dev.tidemark.commit.protocol.SequencerRequest;
import dev.tidemark.commit.protocol.SequencerResponse;
import java.util.List;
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

    /** Those of the first transaction and the first change of a commit, and otherwise 0. */
    private int idHash;

    private int tableId;
    private int keyHash;

    public Submission(SequencerRequest request, CompletableFuture<SequencerResponse> recipient, int shardCount) {
        this.request = request;
        this.recipient = recipient;
        route = shardCount > 1 && request instanceof CommitRequest commit ? ShardRoute.find(commit, shardCount) : null;
        changeBytes = request instanceof CommitRequest commit ? measureChanges(commit) : 0;
        isBulk = changeBytes >= MIN_BULK_BYTES
                && request instanceof CommitRequest commit
                && commit.reservation() == null
                && commit.locks() == null;
        if (request instanceof CommitRequest commit && !commit.transactions().isEmpty()) {
            idHash = commit.transactions().getFirst().idHash();
            if (findFirstEffect(commit) instanceof EncodedEffect effect) {
                ChangeCursor changes = new ChangeCursor(effect.changes());
                if (changes.advance()) {
                    tableId = changes.getTableId();
                    keyHash = changes.getKeyHash();
                }
            }
        }
    }

    /**
     * Loads what ordering {@code submissions} reads first, of the requests and of {@code tail}, and returns a meaningless sum of it. The
     * cache misses of these short loops overlap, whereas those of ordering one request after another do not. See journal/sharded-tail.md.
     */
    static int prefetchRequests(List<Submission> submissions, Tail tail) {
        int sum = 0;
        for (Submission submission : submissions) {
            if (submission.request instanceof CommitRequest commit) {
                sum += commit.reads().carried().summary().getLength()
                        + commit.transactions().size()
                        + commit.statements().size();
            }
        }
        for (Submission submission : submissions) {
            if (submission.request instanceof CommitRequest commit
                    && !commit.transactions().isEmpty()) {
                sum += commit.transactions().getFirst().firstId() instanceof TransactionId.Request ? 1 : 0;
            }
        }
        for (Submission submission : submissions) {
            if (submission.request instanceof CommitRequest commit
                    && findFirstEffect(commit) instanceof EncodedEffect effect) {
                sum += effect.changes().getLength() + effect.output().getLength();
            }
        }
        for (Submission submission : submissions) {
            sum += tail.prefetchBuckets(submission.idHash, submission.tableId, submission.keyHash);
        }
        return sum;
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

    private static @Nullable EncodedEffect findFirstEffect(CommitRequest request) {
        return request.statements().isEmpty()
                ? null
                : request.statements().getFirst().effect();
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
