package dev.tidemark.gateway.transaction;

import dev.tidemark.commit.protocol.SequenceProtocol;
import dev.tidemark.commit.protocol.SequencerRequest;
import dev.tidemark.commit.protocol.SequencerResponse;
import dev.tidemark.commit.sequencer.SequenceAllocator;
import dev.tidemark.commit.sequencer.SequencerClock;
import dev.tidemark.log.LeaderRead;
import dev.tidemark.log.Leadership;
import dev.tidemark.transport.Endpoint;
import dev.tidemark.transport.NodeAddress;
import dev.tidemark.transport.TransportException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The real allocators of the current leader and of its predecessor, which does not know that it is deposed and still gets some calls. */
final class SimulatedSequences {
    private static final Leadership LEADERSHIP = new Leadership("log", 1, new NodeAddress("log", 1), List.of());

    private final SimulatedPlatform platform;
    private final Function<SequencerRequest, CompletableFuture<SequencerResponse>> sequencer;
    private final SequencerClock clock;
    private SequenceAllocator current;
    private SequenceAllocator deposed;
    private int term;
    private int callCount;
    private int deposedCallCount;
    private int reservationCount;

    SimulatedSequences(
            SimulatedPlatform platform,
            Function<SequencerRequest, CompletableFuture<SequencerResponse>> sequencer,
            SequencerClock clock) {
        this.platform = platform;
        this.sequencer = sequencer;
        this.clock = clock;
        changeLeader();
    }

    void changeLeader() {
        int ownTerm = ++term;
        deposed = current;
        current = new SequenceAllocator(
                request -> {
                    reservationCount++;
                    return term == ownTerm
                            ? sequencer.apply(request)
                            : CompletableFuture.completedFuture(new SequencerResponse.Indeterminate());
                },
                clock);
    }

    int getCallCount() {
        return callCount;
    }

    int getDeposedCallCount() {
        return deposedCallCount;
    }

    int getReservationCount() {
        return reservationCount;
    }

    /** A deposed leader cannot confirm its term, but answers a call that does not ask for that. */
    CompletableFuture<?> serveCall(Endpoint<?, ?> endpoint, SequenceProtocol.Request request) {
        boolean isDeposed = deposed != null && platform.drawChance(0.2);
        boolean confirmsTerm = endpoint.equals(SequenceProtocol.ALLOCATE_VALUES.confirmed());
        callCount++;
        deposedCallCount += isDeposed ? 1 : 0;
        CompletableFuture<Object> result = new CompletableFuture<>();
        TransportException refusal = new TransportException("not the leader", false);
        if (isDeposed && confirmsTerm) {
            result.completeExceptionally(refusal);
        } else {
            (isDeposed ? deposed : current).allocateValues(request).whenComplete((response, failure) -> {
                if (failure != null) {
                    result.completeExceptionally(refusal);
                } else {
                    result.complete(confirmsTerm ? response : new LeaderRead.Unconfirmed<>(response, LEADERSHIP));
                }
            });
        }
        return result;
    }
}
