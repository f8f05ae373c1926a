package dev.tidemark.commit.sequencer;

import dev.tidemark.commit.protocol.SequencerResponse;
import java.util.concurrent.CompletableFuture;

/** A request that waits in the {@link LockTable}. */
interface LockWaiter {
    CompletableFuture<SequencerResponse> recipient();

    /** Returns the table of the lock that the request last waited for. */
    int blockedTableId();
}
