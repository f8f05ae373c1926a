package dev.tidemark.commit.sequencer;

import dev.tidemark.commit.cluster.ClusterState;
import dev.tidemark.commit.protocol.ChangeCursor;
import dev.tidemark.commit.protocol.CommitRequest;
import dev.tidemark.commit.protocol.EncodedEffect;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Checks, folds and appends one shard's keys of each request of a run, in order, on the assumption that all will commit. It
 * <em>declines</em> a request for which that is not enough. Any thread may run it, and only the first has an effect.
 */
final class ShardTask implements Runnable {
    /** The progress of a task that has ended. */
    static final int FINISHED = Integer.MAX_VALUE;

    private final Shard shard;
    private final Run run;
    private final @Nullable PartialFold[] folds;
    private final AtomicBoolean started = new AtomicBoolean();
    private final AtomicInteger progress = new AtomicInteger();

    /** What the tasks of one shard share. {@code tail} is its view, which {@code evaluator} uses. */
    record Shard(int index, Tail tail, FoldEvaluator evaluator, PlanRegistry plans, long maxRunSteps) {}

    /**
     * Consecutive requests, which all have a route.
     *
     * @param firstTimestamp that of the first transaction. Those of the others follow without a gap.
     * @param endIndex the first request that is known not to commit in this run. It only decreases.
     */
    record Run(List<Submission> submissions, ClusterState state, long firstTimestamp, AtomicInteger endIndex) {
        void endAt(int index) {
            endIndex.accumulateAndGet(index, Math::min);
        }
    }

    ShardTask(Shard shard, Run run) {
        this.shard = shard;
        this.run = run;
        folds = new PartialFold[run.submissions().size()];
    }

    @Override
    public void run() {
        if (started.get() || !started.compareAndSet(false, true)) {
            return;
        }
        long endSteps = shard.evaluator().getStepCount() + shard.maxRunSteps();
        long timestamp = run.firstTimestamp();
        for (int index = 0; index < run.endIndex().get(); index++) {
            Submission submission = run.submissions().get(index);
            ShardRoute route = Objects.requireNonNull(submission.getRoute());
            if (route.includesShard(shard.index())) {
                CommitRequest request = (CommitRequest) submission.getRequest();
                PartialFold fold = shard.evaluator().getStepCount() > endSteps ? null : foldRequest(request, timestamp);
                if (fold == null) {
                    run.endAt(index);
                    break;
                }
                appendChanges(request, fold, timestamp);
                folds[index] = fold;
                progress.setRelease(index + 1);
            }
            timestamp += route.transactionCount();
        }
        progress.set(FINISHED);
    }

    /** Returns the number of requests for which {@link #findFold} is final. */
    int getProgress() {
        return progress.getAcquire();
    }

    /** Returns null if the task has not folded the request at {@code index}. */
    @Nullable
    PartialFold findFold(int index) {
        return folds[index];
    }

    /** Returns null to decline {@code request}. */
    private @Nullable PartialFold foldRequest(CommitRequest request, long timestamp) {
        if (request.catalogVersion() != run.state().catalog().version()) {
            return null;
        }
        shard.plans().registerAll(request.plans());
        if (shard.evaluator().isValidByHashes(request)) {
            return PartialFold.UNCHANGED;
        }
        if (request.reads().folding() == CommitRequest.Folding.BY_ROW) {
            return shard.evaluator().foldRows(request, run.state().catalog());
        }
        // The other shards append the changes that the request carries, so neither those nor the folded ones may be
        // theirs.
        return ownsAllChanges(FoldEvaluator.Result.ofUnchanged(request))
                        && shard.evaluator().foldRequest(request, run.state(), timestamp)
                                instanceof FoldEvaluator.Result result
                        && result.error() == null
                        && ownsAllChanges(result)
                ? new PartialFold.Whole(result)
                : null;
    }

    private boolean ownsAllChanges(FoldEvaluator.Result result) {
        Tail tail = shard.tail();
        for (EncodedEffect effect : result.effects()) {
            for (ChangeCursor changes = new ChangeCursor(effect.changes()); changes.advance(); ) {
                if (!tail.ownsKey(changes.getTableId(), changes.getKeyHash())
                        && !tail.isUnsharded(changes.getTableId())) {
                    return false;
                }
            }
        }
        return true;
    }

    private void appendChanges(CommitRequest request, PartialFold fold, long firstTimestamp) {
        long timestamp = firstTimestamp;
        int index = 0;
        for (CommitRequest.TransactionEnd transaction : request.transactions()) {
            for (; index < transaction.endIndex(); index++) {
                if (!request.statements().get(index).isDiscarded()) {
                    shard.tail().appendChanges(timestamp, fold.getEffect(request, index));
                }
            }
            timestamp++;
        }
    }
}
