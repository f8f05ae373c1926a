package dev.tidemark.gateway.stage;

import dev.tidemark.commit.format.Topology;
import dev.tidemark.commit.protocol.WorkerProtocol;
import dev.tidemark.core.Cancellation;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.gateway.cluster.Platform;
import dev.tidemark.gateway.read.WorkerClient;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/** One {@link WorkerProtocol.PrepareStage} request to every worker. */
final class StagePreparation {
    /** A slower worker stalls at the commit instead, and reads go to the other replicas. */
    private static final long TIMEOUT_MILLIS = 1_000;

    private static final long MIN_STRAGGLER_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private final Platform platform;
    private final long startNanos;
    private final List<List<Integer>> replicas;
    private final Map<Integer, CompletableFuture<?>> callsByNodeId;

    /** {@code replicas} has the node ids of each partition. */
    StagePreparation(
            Platform platform, List<List<Integer>> replicas, Map<Integer, CompletableFuture<?>> callsByNodeId) {
        this.platform = platform;
        this.replicas = replicas;
        this.callsByNodeId = callsByNodeId;
        startNanos = platform.getNanos();
    }

    static StagePreparation sendRequest(WorkerClient workers, WorkerProtocol.PrepareStage request) {
        Topology topology = workers.cluster().snapshots().getSnapshot().topology();
        Map<Integer, CompletableFuture<?>> callsByNodeId = new LinkedHashMap<>();
        for (Topology.Node worker : topology.listNodes(Topology.Role.WORKER)) {
            CompletableFuture<?> call =
                    workers.transport().call(worker.address(), WorkerProtocol.PREPARE_STAGE, request, TIMEOUT_MILLIS);
            callsByNodeId.put(worker.id(), workers.chooser().skipIfSuspected(worker.id(), call));
        }
        return new StagePreparation(workers.cluster().platform(), topology.replicas(), callsByNodeId);
    }

    /**
     * Blocks until most replicas of each partition have answered, and for the other workers at most as long again, so that one slow worker
     * does not set the pace of frequent statements. It reports no wrong checksum.
     *
     * @return false if too many calls have failed or timed out
     */
    boolean awaitMajorities(Cancellation cancellation) {
        CompletableFuture<Boolean> majorities = new CompletableFuture<>();
        CompletableFuture<?> allCalls = CompletableFuture.allOf(callsByNodeId.values().stream()
                .map(call -> call.handle((_, _) -> haveMajoritiesAnswered() && majorities.complete(true)))
                .toArray(CompletableFuture<?>[]::new));
        cancellation.await(CompletableFuture.anyOf(majorities, allCalls));
        if (!allCalls.isDone()) {
            long waitNanos = Math.max(MIN_STRAGGLER_WAIT_NANOS, platform.getNanos() - startNanos);
            cancellation.await(allCalls.thenApply(_ -> true).completeOnTimeout(false, waitNanos, TimeUnit.NANOSECONDS));
        }
        return majorities.isDone();
    }

    /**
     * Blocks until each worker has answered, failed or timed out, and returns whether all have answered.
     *
     * @throws SqlException XX001 if a replica has derived a chunk with the wrong checksum
     */
    boolean awaitWorkers(Cancellation cancellation) {
        for (CompletableFuture<?> call : callsByNodeId.values()) {
            cancellation.await(call.handle((_, _) -> true));
            if (call.state() == Future.State.FAILED
                    && call.exceptionNow() instanceof SqlException error
                    && error.getState() == SqlState.DATA_CORRUPTED) {
                throw error;
            }
        }
        return callsByNodeId.values().stream().noneMatch(CompletableFuture::isCompletedExceptionally);
    }

    private boolean haveMajoritiesAnswered() {
        return replicas.stream()
                .allMatch(nodeIds ->
                        2 * nodeIds.stream().filter(this::hasAnswered).count() > nodeIds.size());
    }

    private boolean hasAnswered(int nodeId) {
        return callsByNodeId.get(nodeId) instanceof CompletableFuture<?> call && call.state() == Future.State.SUCCESS;
    }
}
