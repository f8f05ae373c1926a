package dev.tidemark.gateway.transaction;

import dev.tidemark.commit.change.PlanDigest;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Remembers which plans this gateway has recently sent to the sequencer. It may be wrong in either direction: a plan that is sent
 * again costs bytes, and one that the sequencer lacks costs a mismatch. Any thread may call it.
 */
final class SentPlans {
    private static final int SLOT_COUNT = 1024;

    private final AtomicLongArray digests = new AtomicLongArray(SLOT_COUNT);

    /** Notes that the plan is being sent, and returns false if it has been sent before. */
    boolean add(PlanDigest digest) {
        int slot = (int) digest.low() & (SLOT_COUNT - 1);
        return digests.get(slot) != digest.high() && digests.getAndSet(slot, digest.high()) != digest.high();
    }
}
