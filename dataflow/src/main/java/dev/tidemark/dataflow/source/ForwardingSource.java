package dev.tidemark.dataflow.source;

import dev.tidemark.core.Update;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Passes every read on to another source. It is its own view source if that serves committed history. */
public abstract class ForwardingSource implements DataSource {
    private final DataSource source;

    protected ForwardingSource(DataSource source) {
        this.source = source;
    }

    @Override
    public UpdateCursor read(ReadSpec spec, long timestamp) {
        return source.read(spec, timestamp);
    }

    @Override
    public UpdateCursor read(ReadSpec spec, long timestamp, ReadShortcut shortcut) {
        return source.read(spec, timestamp, shortcut);
    }

    @Override
    public List<Update> readPacked(ReadSpec spec, ReadSpec.Columns columns, long timestamp) {
        return source.readPacked(spec, columns, timestamp);
    }

    @Override
    public UpdateCursor readChanges(ReadSpec spec, long afterTimestamp, long timestamp) {
        return source.readChanges(spec, afterTimestamp, timestamp);
    }

    @Override
    public @Nullable CorrectedCopy findSharedCopy(int copyId, long timestamp, CorrectedCopy.Corrector corrector) {
        return source.findSharedCopy(copyId, timestamp, corrector);
    }

    @Override
    public boolean servesCommittedHistory() {
        return source.servesCommittedHistory();
    }

    @Override
    public boolean isThreadSafe() {
        return source.isThreadSafe();
    }
}
