package dev.tidemark.dataflow.operator;

import dev.tidemark.core.Update;
import dev.tidemark.dataflow.source.Cursors;
import dev.tidemark.dataflow.source.DataSource;
import dev.tidemark.dataflow.source.ForwardingSource;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.UpdateCursor;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Lets an attempt to load a join give up once its driving scan, which is its first read, proves large. Not thread-safe. */
final class TruncatingSource extends ForwardingSource {
    private final DataSource source;
    private long remainingRowCount;
    private boolean limitsNextRead;

    TruncatingSource(DataSource source) {
        super(source);
        this.source = source;
    }

    /** Makes the next read end early if it has more than {@code maxRowCount} rows. */
    void limitNextRead(long maxRowCount) {
        remainingRowCount = maxRowCount;
        limitsNextRead = true;
    }

    /** Ends the attempt, and returns whether that read has ended early, so that whatever was computed from it is incomplete. */
    boolean finishAttempt() {
        limitsNextRead = false;
        return remainingRowCount < 0;
    }

    @Override
    public UpdateCursor read(ReadSpec spec, long timestamp) {
        UpdateCursor rows = super.read(spec, timestamp);
        if (!limitsNextRead) {
            return rows;
        }
        limitsNextRead = false;
        return Cursors.create(
                () -> {
                    List<Update> batch = remainingRowCount < 0 ? null : rows.next();
                    remainingRowCount -= batch == null ? 0 : batch.size();
                    return batch;
                },
                rows::close);
    }

    @Override
    public @Nullable DataSource openViewSource(long timestamp) {
        return source.openViewSource(timestamp);
    }
}
