package dev.tidemark.workload.freight;

import dev.tidemark.workload.load.Violations;
import java.util.BitSet;
import java.util.stream.IntStream;

/**
 * Checks one sweep against the concurrent hold updates. An update that renews {@code created_at} of a backdated hold
 * either precedes the sweep, and the hold survives, or follows it, and changes no row. A sweep that commits a stale
 * change set deletes a renewed hold. Thread-safe.
 */
final class SweepTracker {
    private final int backdatedCount;
    private final Violations violations;
    private final BitSet renewed = new BitSet();
    private final BitSet updated = new BitSet();
    private final BitSet foundAfterSweep = new BitSet();
    private final BitSet foundMissing = new BitSet();
    private volatile State state = State.NOT_SENT;

    /** The progress of the DELETE as the client sees it. */
    enum State {
        NOT_SENT,
        SENT,
        ACKNOWLEDGED
    }

    SweepTracker(int backdatedCount, Violations violations) {
        this.backdatedCount = backdatedCount;
        this.violations = violations;
    }

    State getState() {
        return state;
    }

    void setState(State state) {
        this.state = state;
    }

    /** Records an acknowledged hold update; {@code stateAtSend} is {@link #getState} from before it was sent. */
    synchronized void recordUpdate(int holdId, boolean renews, State stateAtSend, long rowCount) {
        if (holdId > backdatedCount || state == State.NOT_SENT || rowCount > 1) {
            violations.checkEquals("hold_update", "row count for hold " + holdId, 1, rowCount);
        }
        if (holdId > backdatedCount) {
            return;
        }
        updated.set(holdId);
        if (rowCount == 0) {
            foundMissing.set(holdId);
        } else if (stateAtSend == State.ACKNOWLEDGED) {
            foundAfterSweep.set(holdId);
        } else if (renews) {
            renewed.set(holdId);
        }
    }

    /** Checks the sweep's row count and the backdated holds that remain, after all hold updates have ended. */
    synchronized void checkSweep(long deletedCount, BitSet survivors) {
        violations.checkEquals("sweep_count", "rows deleted", backdatedCount - renewed.cardinality(), deletedCount);
        renewed.stream()
                .filter(id -> !survivors.get(id) || foundMissing.get(id))
                .forEach(id -> violations.report("sweep_deleted_renewed", "hold %d was renewed and then deleted", id));
        IntStream.concat(survivors.stream(), foundAfterSweep.stream())
                .filter(id -> !renewed.get(id))
                .forEach(id ->
                        violations.report("sweep_skipped", "hold %d was not renewed but exists after the sweep", id));
    }

    synchronized int getRenewedCount() {
        return renewed.cardinality();
    }

    /**
     * Checks an UPDATE in place of the DELETE, after all hold updates have ended. It cannot tell which of two updates of a hold came first.
     *
     * @param earlierRenewalCount {@link #getRenewedCount} from before it was sent
     * @param unchanged the backdated holds that lack its value
     */
    synchronized void checkLargeUpdate(long rowCount, long earlierRenewalCount, BitSet unchanged) {
        long nearestCount =
                Math.clamp(rowCount, backdatedCount - renewed.cardinality(), backdatedCount - earlierRenewalCount);
        violations.checkEquals("sweep_count", "rows updated", nearestCount, rowCount);
        unchanged.stream()
                .filter(id -> !updated.get(id))
                .forEach(id -> violations.report("sweep_skipped", "hold %d was not updated", id));
    }
}
