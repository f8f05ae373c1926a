package dev.tidemark.gateway.cluster;

import dev.tidemark.commit.protocol.ReservationId;
import dev.tidemark.commit.protocol.SequencerProtocol;
import dev.tidemark.commit.protocol.SequencerRequest;
import dev.tidemark.commit.protocol.SequencerResponse;
import dev.tidemark.core.Cancellation;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.transport.Endpoint;
import dev.tidemark.transport.Lane;
import dev.tidemark.transport.TransportException;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Sends requests to the sequencer, wherever it runs. Any thread may call any method. */
public final class SequencerClient {
    private static final long CALL_TIMEOUT_MILLIS = 5_000;

    /** How long a cancelled commit still waits for its answer, so that cancelling rarely leaves the outcome unknown. */
    private static final long CANCEL_GRACE_MILLIS = 1_000;

    private static final Endpoint<SequencerRequest, SequencerResponse> SUBMIT_BULK =
            SequencerProtocol.SUBMIT.withLane(Lane.BULK);

    private final LeaderCaller leader;
    private final Platform platform;
    private final Set<Long> stageIds = ConcurrentHashMap.newKeySet();

    SequencerClient(LeaderCaller leader, Platform platform) {
        this.leader = leader;
        this.platform = platform;
    }

    /**
     * Delivers {@code request} at most once. The response is {@link SequencerResponse.Indeterminate} if it may have been
     * delivered without an answer, and an exception means that it was not delivered.
     */
    public SequencerResponse sendOnce(SequencerRequest request, Cancellation cancellation) {
        RetryPolicy retries = new RetryPolicy(platform, cancellation);
        while (true) {
            cancellation.throwIfCancelled();
            try {
                return awaitDespiteCancellation(startCall(request), cancellation);
            } catch (TransportException e) {
                if (e.isPossiblyDelivered()) {
                    return new SequencerResponse.Indeterminate();
                }
                retries.waitBeforeRetry(e);
            }
        }
    }

    /** Waits for about a second at most, and returns whether {@code reservation} is still held. A new leader knows none, so no response counts as no. */
    public boolean awaitReservation(ReservationId reservation, long ownStageId, Cancellation cancellation) {
        try {
            return cancellation.await(startCall(new SequencerRequest.AwaitReservation(reservation, ownStageId)))
                            instanceof SequencerResponse.Done done
                    && done.value() != 0;
        } catch (TransportException _) {
            return false;
        }
    }

    /** Repeats a request whose loss only costs time until it takes effect, but for at most {@code timeoutMillis}. Returns whether it has. */
    public boolean trySend(SequencerRequest request, long timeoutMillis) {
        return tryCall(request, timeoutMillis) != null;
    }

    /** As {@link #trySend}, but returns the response, or null. */
    public SequencerResponse.@Nullable Done tryCall(SequencerRequest request, long timeoutMillis) {
        long deadlineNanos = platform.getNanos() + TimeUnit.MILLISECONDS.toNanos(timeoutMillis);
        RetryPolicy retries = new RetryPolicy(platform, new Cancellation());
        for (long remainingMillis = timeoutMillis;
                remainingMillis > 0;
                remainingMillis = Math.ceilDiv(deadlineNanos - platform.getNanos(), 1_000_000)) {
            if (leader.submitRequest(SequencerProtocol.SUBMIT, request, remainingMillis)
                            .exceptionally(_ -> new SequencerResponse.Indeterminate())
                            .join()
                    instanceof SequencerResponse.Done done) {
                return done;
            }
            retries.waitBeforeRetry("the log leader does not answer");
        }
        return null;
    }

    /** Sends a request that is safe to repeat until it takes effect. */
    public SequencerResponse.Done sendRequest(SequencerRequest request, Cancellation cancellation) {
        return finishCall(startCall(request), request, cancellation);
    }

    /**
     * Opens a stage and returns its id, which {@link #copyStageIds} lists until {@link #releaseStage}. The cluster drops the stage of
     * a request that was cancelled or whose response was lost, because no heartbeat lists it.
     */
    public long openStage(long gatewayInstance, Cancellation cancellation) {
        long stageId = sendRequest(new SequencerRequest.OpenStage(gatewayInstance), cancellation)
                .timestamp();
        stageIds.add(stageId);
        return stageId;
    }

    public void releaseStage(long stageId) {
        stageIds.remove(stageId);
    }

    public Set<Long> copyStageIds() {
        return Set.copyOf(stageIds);
    }

    public CompletableFuture<SequencerResponse> startCall(SequencerRequest request) {
        return leader.submitRequest(
                request instanceof SequencerRequest.AppendChunk ? SUBMIT_BULK : SequencerProtocol.SUBMIT,
                request,
                CALL_TIMEOUT_MILLIS);
    }

    /** Waits for {@code firstCall}, and repeats its {@code request}, which must be safe to repeat, until it takes effect. */
    public SequencerResponse.Done finishCall(
            CompletableFuture<SequencerResponse> firstCall, SequencerRequest request, Cancellation cancellation) {
        RetryPolicy retries = new RetryPolicy(platform, cancellation);
        for (CompletableFuture<SequencerResponse> call = firstCall; ; call = startCall(request)) {
            try {
                switch (cancellation.await(call)) {
                    case SequencerResponse.Done done -> {
                        return done;
                    }
                    case SequencerResponse.Refused(SqlError error) -> throw error.toException();
                    default ->
                        retries.waitBeforeRetry("no log leader has answered the request "
                                + request.getClass().getSimpleName());
                }
            } catch (TransportException e) {
                retries.waitBeforeRetry(e);
            }
        }
    }

    private static SequencerResponse awaitDespiteCancellation(
            CompletableFuture<SequencerResponse> call, Cancellation cancellation) {
        try {
            return cancellation.await(call);
        } catch (SqlException e) {
            SequencerResponse unknown = new SequencerResponse.Indeterminate();
            return new Cancellation()
                    .await(call.copy().completeOnTimeout(unknown, CANCEL_GRACE_MILLIS, TimeUnit.MILLISECONDS));
        }
    }
}
