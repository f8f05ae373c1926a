package dev.tidemark.log;

import dev.tidemark.core.Bytes;

/** The state that every log replica derives from the entries. The log calls it from one thread at a time. */
public interface LogStateMachine {
    /** Applies the control bytes of the next accepted entry. */
    void apply(long lastTimestamp, Bytes control);

    Bytes saveSnapshot();

    void restoreSnapshot(Bytes snapshot);

    /** Returns the term of the last override that the applied entries have recorded, or 0. */
    default long getOverrideTerm() {
        return 0;
    }

    /** Precedes {@link #startLeading} if the next entry will be the first after an override, which may have lost others after {@code lastTimestamp}. */
    default void recordOverride(long lastTimestamp) {}

    /** Reports that this replica leads {@code term} and has applied all earlier terms, up to {@code lastTimestamp}. After
     * a failed leadership transfer, this is called again for the same term, possibly with entries still in flight.
     */
    void startLeading(long term, long lastTimestamp);

    void stopLeading();
}
