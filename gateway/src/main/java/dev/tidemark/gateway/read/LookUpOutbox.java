package dev.tidemark.gateway.read;

import dev.tidemark.commit.protocol.LookUpProtocol;
import dev.tidemark.commit.protocol.LookUpProtocol.LookUp;
import dev.tidemark.transport.loop.CarrierLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/**
 * Collects look-ups until the current turn of an event loop has ended and the send interval has passed, and sends one call to each
 * worker. Those that may have to wait for their worker get a separate call, so that they delay no others. Any thread may use it.
 */
final class LookUpOutbox {
    private final LookUpClient client;
    private final LongSupplier sendIntervalNanos;
    private final Runnable sendTask = this::sendBatches;
    private List<Batch> batches = new ArrayList<>();
    private long nextSendNanos;

    /** Changes with each send. Until then the look-ups that may use any replica choose the same. */
    private volatile int rotation;

    private record Batch(LookUpClient.Destination worker, boolean mayWait, List<LookUpCall.Attempt> attempts) {}

    LookUpOutbox(LookUpClient client, LongSupplier sendIntervalNanos) {
        this.client = client;
        this.sendIntervalNanos = sendIntervalNanos;
        nextSendNanos = client.getPlatform().getNanos();
    }

    int getRotation() {
        return rotation;
    }

    /** The calling thread must belong to an event loop. */
    void addAttempt(LookUpCall.Attempt attempt) {
        long delayNanos;
        synchronized (this) {
            boolean isSendScheduled = !batches.isEmpty();
            selectBatch(attempt).attempts().add(attempt);
            if (isSendScheduled) {
                return;
            }
            delayNanos = nextSendNanos - attempt.startNanos;
        }
        if (delayNanos <= 0) {
            Objects.requireNonNull(CarrierLoop.findCurrent()).runAfterTurn(sendTask);
        } else {
            CompletableFuture<Runnable> timer = new CompletableFuture<>();
            timer.thenAccept(Runnable::run);
            CarrierLoop.completeOnTimeout(timer, sendTask, delayNanos);
        }
    }

    /** Sends {@code attempts}, which are all for one worker, in one call. */
    static void sendCall(LookUpClient client, List<LookUpCall.Attempt> attempts) {
        LookUpClient.Destination worker = attempts.getFirst().worker;
        List<LookUp> lookUps = new ArrayList<>(attempts.size());
        for (LookUpCall.Attempt attempt : attempts) {
            lookUps.add(attempt.getLookUp());
        }
        client.callWorker(worker, lookUps, (response, endNanos) -> {
            for (int index = 0; index < attempts.size(); index++) {
                attempts.get(index)
                        .finish(response == null ? null : response.results().get(index), endNanos);
            }
        });
    }

    @SuppressWarnings("ReferenceEquality") // A topology has one destination for each worker.
    private Batch selectBatch(LookUpCall.Attempt attempt) {
        boolean mayWait = attempt.getLookUp().getMinTimestamp() > attempt.worker.frontier;
        for (int index = batches.size() - 1; index >= 0; index--) {
            Batch batch = batches.get(index);
            if (batch.worker() == attempt.worker
                    && batch.mayWait() == mayWait
                    && batch.attempts().size() < LookUpProtocol.MAX_LOOK_UPS_PER_CALL) {
                return batch;
            }
        }
        batches.add(new Batch(attempt.worker, mayWait, new ArrayList<>()));
        return batches.getLast();
    }

    private void sendBatches() {
        long intervalNanos = sendIntervalNanos.getAsLong();
        List<Batch> sent;
        synchronized (this) {
            sent = batches;
            batches = new ArrayList<>();
            if (intervalNanos > 0) {
                nextSendNanos = client.getPlatform().getNanos() + intervalNanos;
            }
        }
        rotation = (int) client.getPlatform().generateRandom();
        for (Batch batch : sent) {
            sendCall(client, batch.attempts());
        }
        if (intervalNanos > 0) {
            client.updateLaggingWorkers();
        }
    }
}
