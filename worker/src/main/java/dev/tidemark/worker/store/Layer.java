package dev.tidemark.worker.store;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The versions that a keyspace received in one range of time. Any thread may read a layer. */
public sealed interface Layer permits Memtable, RunLayer, DeltaLayer {
    /** Returns a lower bound of the timestamps at which the layer's versions were written. */
    long getMinTimestamp();

    long getMaxTimestamp();

    /** Returns the timestamp of the newest {@link RangeDeletion} that a merge has applied to the layer, or 0. */
    default long getPurgeTimestamp() {
        return 0;
    }

    long getByteCount();

    /** Returns about how much the next checkpoint will write for this layer. */
    default long getUnwrittenBytes() {
        return 0;
    }

    /** Returns at least the number of keys, and 0 only if there are none. */
    long getEntryCount();

    /** Returns the files that hold the layer. */
    List<Run> getRuns();

    /** Returns a cursor over at least the versions that a read at or after {@code oldestTimestamp} can see. */
    Cursor openCursor(long oldestTimestamp);

    /** Returns false only if no key of the layer has {@code prefix}. */
    default boolean mightContainPrefix(ScanPrefix prefix) {
        for (Run run : getRuns()) {
            if (run.mightContainPrefix(prefix)) {
                return true;
            }
        }
        return false;
    }

    /**
     * Returns a cursor at the version of {@code key} that is visible at {@code timestamp}, or null if the layer has none.
     *
     * @param previousCursor an earlier result, whose buffers and position may be reused
     */
    @Nullable
    Cursor findVersion(byte[] key, long keyHash, long timestamp, @Nullable Cursor previousCursor);
}
