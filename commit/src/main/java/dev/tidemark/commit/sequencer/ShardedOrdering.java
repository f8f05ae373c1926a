package dev.tidemark.commit.sequencer;

import com.google.common.base.Verify;
import dev.tidemark.commit.protocol.CommitRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Orders a <em>run</em> of commit requests with a {@link ShardTask} for each shard of the tail. The tasks do not communicate. The ordering thread follows
 * them: it adds up their folds of each request, and commits the sum under the rules of any other request.
 *
 * <p>The run ends at the first request that does not commit so, and every shard then removes its changes from there on. The log and the tail are thus those
 * that ordering the requests one by one would give. Only the ordering thread may call it.
 */
final class ShardedOrdering {
    /** The ordering thread runs a task itself that no other thread has started after this time. No result depends on who runs it. */
    private static final long MAX_START_DELAY_NANOS = TimeUnit.MICROSECONDS.toNanos(200);

    /** A plan that was declined is ordered serially for this long, because each declined request ends a run. */
    private static final long SERIAL_PERIOD_MICROS = 4_000;

    private static final int PLAN_SLOT_COUNT = 256;

    private final Tail tail;
    private final Tail unshardedTables;
    private final EntryWriter entryWriter;
    private final ShardRunner runner;
    private final Committer committer;
    private final SequencerMetrics metrics;
    private final List<ShardTask.Shard> shards = new ArrayList<>();

    /** By {@link ShardRoute#planHash}, the timestamp before which requests are ordered serially. */
    private final long[] serialEndTimestamps = new long[PLAN_SLOT_COUNT];

    /** The rest of the commit path. */
    interface Committer {
        /**
         * Commits {@code submission} with {@code result} and returns true, or else answers or defers it. It must not read a sharded table from the tail.
         *
         * @param target the part of the tail that lacks the changes, if any
         */
        boolean commitFolded(Submission submission, FoldEvaluator.Result result, @Nullable Tail target);
    }

    /** The components of a {@link Sequencer} that the shards share with it. */
    record Components(
            Tail tail,
            EntryWriter entryWriter,
            PlanRegistry plans,
            ContentionTracker contention,
            SequencerMetrics metrics) {}

    ShardedOrdering(Components components, long maxRunSteps, ShardRunner runner, Committer committer) {
        tail = components.tail();
        unshardedTables = tail.createView(tail.getShardCount());
        entryWriter = components.entryWriter();
        metrics = components.metrics();
        this.runner = runner;
        this.committer = committer;
        for (int index = 0; index < tail.getShardCount(); index++) {
            Tail view = tail.createView(index);
            FoldEvaluator evaluator = new FoldEvaluator(view, components.plans(), components.contention());
            shards.add(new ShardTask.Shard(index, view, evaluator, components.plans(), maxRunSteps));
        }
    }

    /** Returns whether {@code submission} may be part of a run. */
    boolean isShardable(Submission submission) {
        return submission.getRoute() instanceof ShardRoute route
                && serialEndTimestamps[route.planHash() & (PLAN_SLOT_COUNT - 1)] <= entryWriter.getLastTimestamp();
    }

    /** Orders a prefix of {@code submissions}, which are all shardable, and returns its length. The request after it was declined. */
    int orderRun(List<Submission> submissions) {
        ShardTask.Run run = new ShardTask.Run(
                submissions,
                entryWriter.getState(),
                entryWriter.startConsecutiveTimestamps(),
                new AtomicInteger(submissions.size()));
        List<ShardTask> tasks = new ArrayList<>(shards.size());
        shards.forEach(shard -> tasks.add(new ShardTask(shard, run)));
        tail.startSpeculation();
        runner.offerTasks(tasks);
        Follower follower = new Follower(tasks);
        long lastTimestamp = run.firstTimestamp() - 1;
        int committedCount = 0;
        boolean isAnswered = false;
        for (Submission submission : submissions) {
            ShardRoute route = Objects.requireNonNull(submission.getRoute());
            FoldEvaluator.Result result = follower.awaitResult(committedCount, submission, route);
            if (result == null) {
                recordDecline(route);
                break;
            }
            isAnswered = !committer.commitFolded(submission, result, findTarget(route, result));
            if (isAnswered) {
                break;
            }
            committedCount++;
            lastTimestamp += route.transactionCount();
            Verify.verify(
                    entryWriter.getLastTimestamp() == lastTimestamp,
                    "the shards have appended a request up to timestamp %s, but the log up to %s",
                    lastTimestamp,
                    entryWriter.getLastTimestamp());
        }
        run.endAt(committedCount);
        follower.awaitEnd();
        tail.endSpeculation(lastTimestamp);
        entryWriter.endConsecutiveTimestamps();
        metrics.shardedCommits().increment(committedCount);
        metrics.shardRollbacks().increment(committedCount < submissions.size() ? 1 : 0);
        return committedCount + (isAnswered ? 1 : 0);
    }

    private void recordDecline(ShardRoute route) {
        int slot = route.planHash() & (PLAN_SLOT_COUNT - 1);
        // The first slot is that of all requests that fold by row.
        serialEndTimestamps[slot] = slot == 0 ? 0 : entryWriter.getLastTimestamp() + SERIAL_PERIOD_MICROS;
    }

    private @Nullable Tail findTarget(ShardRoute route, FoldEvaluator.Result result) {
        boolean mayChangeUnshardedTable = result.foldedUpdateCount() > 0;
        for (int tableId : route.changedTableIds()) {
            mayChangeUnshardedTable |= tail.isUnsharded(tableId);
        }
        return mayChangeUnshardedTable ? unshardedTables : null;
    }

    /** Waits for the tasks of one run. */
    private static final class Follower {
        private final List<ShardTask> tasks;
        private final long startNanos = System.nanoTime();

        /** Earlier results of {@link ShardTask#getProgress}, each read of which takes a cache line from another core. */
        private final int[] knownProgress;

        Follower(List<ShardTask> tasks) {
            this.tasks = tasks;
            knownProgress = new int[tasks.size()];
        }

        /** Returns the sum of the folds of the request at {@code index}, or null if it is declined. */
        FoldEvaluator.@Nullable Result awaitResult(int index, Submission submission, ShardRoute route) {
            PartialFold sum = PartialFold.UNCHANGED;
            for (int shardIndex = 0; shardIndex < tasks.size() && sum != null; shardIndex++) {
                if (route.includesShard(shardIndex)) {
                    awaitProgress(shardIndex, index + 1);
                    PartialFold fold = tasks.get(shardIndex).findFold(index);
                    sum = fold == null ? null : PartialFold.combine(sum, fold);
                }
            }
            return sum == null ? null : sum.createResult((CommitRequest) submission.getRequest());
        }

        /** A task that has not started has nothing left to do. */
        void awaitEnd() {
            tasks.forEach(ShardTask::run);
            for (int shardIndex = 0; shardIndex < tasks.size(); shardIndex++) {
                awaitProgress(shardIndex, ShardTask.FINISHED);
            }
        }

        private void awaitProgress(int shardIndex, int minProgress) {
            ShardTask task = tasks.get(shardIndex);
            while (knownProgress[shardIndex] < minProgress) {
                knownProgress[shardIndex] = task.getProgress();
                if (knownProgress[shardIndex] >= minProgress) {
                    return;
                }
                if (System.nanoTime() - startNanos < MAX_START_DELAY_NANOS) {
                    Thread.onSpinWait();
                } else {
                    task.run();
                    // The thread of the task may be waiting for this core.
                    Thread.yield();
                }
            }
        }
    }
}
