package dev.tidemark.workload.freight;

import java.util.Locale;

/** The consecutive periods of a run. A request belongs to the phase that contains its intended send time. */
enum Phase {
    WARMUP,
    STEADY,
    /** Ingest runs at {@code --burst-rate}. */
    BURST,
    /** Backdated holds are reloaded and the hold writers start. */
    BEFORE_SWEEP,
    /** From sending the DELETE to its acknowledgment. */
    SWEEP,
    /** The hold writers continue while the server merges the sweep. */
    AFTER_SWEEP,
    // The same two for the other kinds of sweep.
    FILTERED_SWEEP,
    AFTER_FILTERED_SWEEP,
    COMPUTED_SWEEP,
    AFTER_COMPUTED_SWEEP,
    LARGE_UPDATE,
    AFTER_LARGE_UPDATE,
    /** No further requests are scheduled. */
    DRAIN;

    String getLabel() {
        return name().toLowerCase(Locale.ROOT);
    }
}
