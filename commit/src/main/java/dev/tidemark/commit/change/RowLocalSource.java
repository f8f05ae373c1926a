package dev.tidemark.commit.change;

import dev.tidemark.core.Update;
import dev.tidemark.dataflow.source.DataSource;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.UpdateCursor;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Serves the first evaluation of a row-local write that sees only committed rows. Its dataflow gets rows while the statement keeps its
 * updates in memory. The workers evaluate the rest, except the rows that fail, whose errors a later change may have to retract.
 */
record RowLocalSource(LiveStatement statement, RecordingSource source, TransactionHost host) implements DataSource {
    @Override
    public UpdateCursor read(ReadSpec spec, long timestamp) {
        List<StageableScan> scans = new ArrayList<>(1);
        UpdateCursor firstRows = source.recordRead(spec, timestamp, missing -> {
            scans.add(host.openScan(missing, timestamp));
            return scans.getFirst().rows();
        });
        if (scans.isEmpty()) {
            return firstRows;
        }
        return new UpdateCursor() {
            private @Nullable UpdateCursor remainingRows;

            @Override
            public @Nullable List<Update> next() {
                if (remainingRows == null && statement.isOnlyStaged()) {
                    remainingRows =
                            scans.getFirst().remainder().stageChanges(bindWrite(), statement::addEncodedChanges);
                }
                return (remainingRows == null ? firstRows : remainingRows).next();
            }

            @Override
            public void close() {
                firstRows.close();
                if (remainingRows != null) {
                    remainingRows.close();
                }
            }
        };
    }

    private RowLocalWrite bindWrite() {
        return RowLocalWrite.bindContext(
                Objects.requireNonNull(statement.getPlan()), statement.getContext(), host.getLimits());
    }

    @Override
    public UpdateCursor readChanges(ReadSpec spec, long afterTimestamp, long timestamp) {
        return source.readChanges(spec, afterTimestamp, timestamp);
    }
}
