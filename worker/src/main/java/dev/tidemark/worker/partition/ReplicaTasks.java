package dev.tidemark.worker.partition;

import dev.tidemark.core.FailStop;
import dev.tidemark.core.memory.MemoryContext;
import dev.tidemark.worker.store.BackgroundThrottle;
import dev.tidemark.worker.store.CorruptDataException;
import dev.tidemark.worker.store.DiskFullException;
import dev.tidemark.worker.store.DiskSpace;
import dev.tidemark.worker.store.Keyspace;
import dev.tidemark.worker.store.RunDirectory;
import dev.tidemark.worker.store.Throttle;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs the background tasks of one replica, each under a pin of its directory. Corrupt data or a full disk fails the
 * replica; any other failure stops the node.
 *
 * @param isOutOfSpace set before {@code failure} completes for a full disk
 */
record ReplicaTasks(
        RunDirectory directory, BackgroundPools pools, CompletableFuture<String> failure, AtomicBoolean isOutOfSpace) {

    /** Runs {@code task} on {@code pool}. The result fails if the replica is closed or has failed. */
    <T> CompletableFuture<T> submitTask(Executor pool, Callable<T> task) {
        return submitTask(pool, directory.tryPin(), task);
    }

    void executeTask(Executor pool, Runnable task) {
        submitTask(pool, Executors.callable(task));
    }

    /** Runs {@code task}, which owns every run that it reads, without delaying the deletion of other runs. */
    void executeWithOwnedRuns(Executor pool, Runnable task) {
        submitTask(pool, directory.tryPinOwnedRuns(), Executors.callable(task));
    }

    /** Like {@link #executeWithOwnedRuns}, for a {@code task} that no statement waits for. */
    void executeThrottled(Executor pool, Runnable task) {
        executeThrottled(pools.throttle, pool, task);
    }

    /** Like {@link #executeWithOwnedRuns}, for the {@code build} of an index or aggregate, which has a limit of its own. */
    void executeBuild(Runnable build) {
        executeThrottled(pools.buildThrottle, pools.getBuildPool(), build);
    }

    /** Calls {@code action} within the limit of the {@link BackgroundThrottle}, except while {@code isUrgent} or while disk space is low. */
    <T, X extends Throwable> T callThrottled(BooleanSupplier isUrgent, ScopedValue.CallableOp<T, X> action) throws X {
        return pools.throttle.callThrottled(() -> isUrgent.getAsBoolean() || areAllTasksUrgent(), action);
    }

    void executeMerge(Keyspace.Compaction merge) {
        executeThrottled(pools.getMergePool(merge.inputBytes()), merge::run);
    }

    private void executeThrottled(Throttle throttle, Executor pool, Runnable task) {
        executeWithOwnedRuns(
                pool,
                () -> throttle.callThrottled(this::areAllTasksUrgent, () -> {
                    task.run();
                    return true;
                }));
    }

    private boolean areAllTasksUrgent() {
        return directory.isClosed() || directory.getSpace().getPressure() != DiskSpace.Pressure.NONE;
    }

    private <T> CompletableFuture<T> submitTask(Executor pool, RunDirectory.@Nullable Pin pin, Callable<T> task) {
        CompletableFuture<T> result = new CompletableFuture<>();
        if (pin == null) {
            result.cancel(false);
            return result;
        }
        pool.execute(() -> {
            try {
                result.complete(callPinned(pin, task));
            } catch (CancellationException _) {
                result.cancel(false);
            } catch (CorruptDataException | DiskFullException e) {
                isOutOfSpace.compareAndSet(false, e instanceof DiskFullException);
                failure.complete(e.getMessage());
                result.cancel(false);
            } catch (Throwable e) {
                FailStop.halt("a storage task failed in " + directory.getPath(), e);
            }
        });
        return result;
    }

    /** Closes {@code pin} before the result is known, so that a thread that awaits a checkpoint can delete its garbage. */
    private <T> T callPinned(RunDirectory.Pin pin, Callable<T> task) throws Exception {
        try (pin;
                MemoryContext values = pools.statementMemory.openNonBlockingContext()) {
            directory.checkOpen();
            return values.call(task::call);
        }
    }
}
