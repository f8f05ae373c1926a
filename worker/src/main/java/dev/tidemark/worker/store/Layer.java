package dev.tidemark.worker.store;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The versions that a keyspace received in one range of time. Any thread may read a layer. */
public sealed interface Layer permits Memtable, RunLayer, DeltaLayer {
    /** Returns a lower bound of the timestamps at which the layer's versions were written. */
    long getMinTimestamp();

    long getMaxTimestamp();

    long getByteCount();

    long getEntryCount();

    /** Returns the files that hold the layer. */
    List<Run> getRuns();

    /** Returns a cursor over all versions. */
    Cursor openCursor();

    /** Returns a cursor over the versions of {@code key}, and possibly of others, or null if the layer lacks the key. */
    @Nullable
    Cursor openCursorForKey(byte[] key, long keyHash, @Nullable Cursor previousCursor);
}
