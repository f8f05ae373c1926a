package dev.tidemark.dataflow.source;

import dev.tidemark.core.Update;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Passes every read on to another source, and shows it to {@link #observeRead}. */
public abstract class ObservedSource extends ForwardingSource {
    /** Readers at any timestamps share a copy as of the last multiple of this. */
    private static final long SHARED_COPY_INTERVAL_MICROS = 4096;

    protected ObservedSource(DataSource source) {
        super(source);
    }

    /** Returns {@code updates}, which are the rows or the changes of {@code spec}, or a cursor that wraps them. */
    protected abstract UpdateCursor observeRead(ReadSpec spec, UpdateCursor updates);

    @Override
    public final UpdateCursor read(ReadSpec spec, long timestamp) {
        return observeRead(spec, super.read(spec, timestamp));
    }

    @Override
    public final UpdateCursor read(ReadSpec spec, long timestamp, ReadShortcut shortcut) {
        return observeRead(spec, super.read(spec, timestamp, shortcut));
    }

    @Override
    public final List<Update> readPacked(ReadSpec spec, ReadSpec.Columns columns, long timestamp) {
        List<Update> packed = new ArrayList<>(1);
        observeRead(spec, UpdateCursor.of(super.readPacked(spec, columns, timestamp)))
                .drain(packed::add);
        return packed;
    }

    @Override
    public final UpdateCursor readChanges(ReadSpec spec, long afterTimestamp, long timestamp) {
        return observeRead(spec, super.readChanges(spec, afterTimestamp, timestamp));
    }

    @Override
    public final @Nullable CorrectedCopy findSharedCopy(int copyId, long timestamp, CorrectedCopy.Corrector corrector) {
        return super.findSharedCopy(
                copyId, timestamp - 1 - Math.floorMod(timestamp - 1, SHARED_COPY_INTERVAL_MICROS), corrector);
    }
}
