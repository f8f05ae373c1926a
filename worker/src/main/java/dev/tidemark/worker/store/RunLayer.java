package dev.tidemark.worker.store;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A layer whose versions are the entries of one run. */
public record RunLayer(Run run, long minTimestamp, long maxTimestamp) implements Layer {
    @Override
    public long getMinTimestamp() {
        return minTimestamp;
    }

    @Override
    public long getMaxTimestamp() {
        return maxTimestamp;
    }

    @Override
    public long getByteCount() {
        return run.getByteCount();
    }

    @Override
    public long getEntryCount() {
        return run.getSummary().entryCount();
    }

    @Override
    public List<Run> getRuns() {
        return List.of(run);
    }

    @Override
    public Cursor openCursor() {
        return new RunCursor(run);
    }

    @Override
    public @Nullable Cursor openCursorForKey(byte[] key, long keyHash, @Nullable Cursor previousCursor) {
        if (!run.mightContain(key, keyHash)) {
            return null;
        }
        return previousCursor != null ? previousCursor : openCursor();
    }
}
