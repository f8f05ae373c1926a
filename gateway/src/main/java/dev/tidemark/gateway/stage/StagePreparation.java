package dev.tidemark.gateway.stage;

import dev.tidemark.commit.format.Topology;
import dev.tidemark.commit.protocol.WorkerProtocol;
import dev.tidemark.core.Cancellation;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.gateway.read.WorkerClient;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/** One {@link WorkerProtocol.PrepareStage} request to every worker. */
final class StagePreparation {
    /** A slower worker stalls at the commit instead, and reads go to the other replicas. */
    private static final long TIMEOUT_MILLIS = 1_000;

    private final List<CompletableFuture<?>> calls;

    /** Sends {@code request}. */
    StagePreparation(WorkerClient workers, WorkerProtocol.PrepareStage request) {
        calls = workers.cluster().snapshots().getSnapshot().topology().listNodes(Topology.Role.WORKER).stream()
                .<CompletableFuture<?>>map(worker -> workers.chooser()
                        .skipIfSuspected(
                                worker.id(),
                                workers.transport()
                                        .call(worker.address(), WorkerProtocol.PREPARE_STAGE, request, TIMEOUT_MILLIS)))
                .toList();
    }

    /**
     * Blocks until each worker has answered, failed or timed out, and returns whether all have answered.
     *
     * @throws SqlException XX001 if a replica has derived a chunk with the wrong checksum
     */
    boolean awaitWorkers(Cancellation cancellation) {
        for (CompletableFuture<?> call : calls) {
            cancellation.await(call.handle((_, _) -> true));
            if (call.state() == Future.State.FAILED
                    && call.exceptionNow() instanceof SqlException error
                    && error.getState() == SqlState.DATA_CORRUPTED) {
                throw error;
            }
        }
        return calls.stream().noneMatch(CompletableFuture::isCompletedExceptionally);
    }
}
