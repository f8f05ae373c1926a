package dev.tidemark.workload.freight;

import dev.tidemark.workload.load.Violations;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.IntPredicate;

/**
 * The bounds on each shipment's {@code version} that follow from what was sent and acknowledged. Every write to a
 * shipment increments its version, so the version counts the applied writes. Thread-safe; 12 bytes per shipment.
 */
final class VersionTracker {
    private static final int RECENT_VERSIONS_BITS = 20;

    private final AtomicIntegerArray sent;
    private final AtomicIntegerArray acknowledged;
    private final AtomicIntegerArray observed;
    private final Violations violations;

    /**
     * A direct-mapped cache of RETURNING values. It only has to detect a repeat between concurrent updates, because
     * the lower bound detects every other.
     */
    private final AtomicLongArray recentVersions = new AtomicLongArray(1 << RECENT_VERSIONS_BITS);

    VersionTracker(int shipmentCount, Violations violations) {
        this.sent = new AtomicIntegerArray(shipmentCount + 1);
        this.acknowledged = new AtomicIntegerArray(shipmentCount + 1);
        this.observed = new AtomicIntegerArray(shipmentCount + 1);
        this.violations = violations;
    }

    void setInitialVersion(int id, int version) {
        sent.set(id, version);
        acknowledged.set(id, version);
    }

    /** Call before sending a write that can increment the versions of {@code ids}. */
    void beginWrite(int... ids) {
        for (int id : ids) {
            sent.incrementAndGet(id);
        }
    }

    /** Call once the outcome of a write announced with {@link #beginWrite} is known. */
    void endWrite(boolean applied, int... ids) {
        for (int id : ids) {
            if (applied) {
                acknowledged.incrementAndGet(id);
            } else {
                sent.decrementAndGet(id);
            }
        }
    }

    /** Returns the lowest version that a statement sent from now on may see. */
    int getLowerBound(int id) {
        return Math.max(acknowledged.get(id), observed.get(id));
    }

    /** Checks a version that a statement saw, given the lower bound from before the statement was sent. */
    void checkObservedVersion(int id, int lowerBound, long version) {
        int upperBound = sent.get(id);
        if (version < lowerBound) {
            violations.report(
                    "stale_version", "shipment %d: version %d, expected at least %d", id, version, lowerBound);
        } else if (version > upperBound) {
            violations.report(
                    "excess_version", "shipment %d: version %d after only %d writes", id, version, upperBound);
        } else {
            observed.accumulateAndGet(id, (int) version, Math::max);
        }
    }

    /** Checks the version that an increment returned: above the lower bound, and returned to no other increment. */
    void checkReturnedVersion(int id, int lowerBound, long version) {
        checkObservedVersion(id, lowerBound + 1, version);
        long entry = (long) id << 32 | version;
        int index = (int) (entry * 0x9E3779B97F4A7C15L >>> (Long.SIZE - RECENT_VERSIONS_BITS));
        if (recentVersions.getAndSet(index, entry) == entry) {
            violations.report("repeated_version", "shipment %d: two updates returned version %d", id, version);
        }
    }

    /** Compares each shipment that {@code isOwned} selects with its stored version, after all writes have ended. */
    void checkFinalVersions(int[] storedVersions, IntPredicate isOwned) {
        for (int id = 1; id < acknowledged.length(); id++) {
            if (storedVersions[id] != acknowledged.get(id) && isOwned.test(id)) {
                violations.report(
                        "final_version",
                        "shipment %d: stored version %d, acknowledged writes %d",
                        id,
                        storedVersions[id],
                        acknowledged.get(id));
            }
        }
    }
}
