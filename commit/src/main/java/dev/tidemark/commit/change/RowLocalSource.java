package dev.tidemark.commit.change;

import com.google.common.collect.Lists;
import dev.tidemark.commit.format.RowRange;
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
 * A DELETE that turns out to select a large range gets no rows at all, and its dataflow computes only the corrections.
 */
record RowLocalSource(LiveStatement statement, RecordingSource source, ChangeRouter router, TransactionHost host)
        implements DataSource {
    /** Returns whether workers have all that the plan of {@code statement} needs, and it may read many rows. */
    static boolean supportsStatement(LiveStatement statement) {
        ExecutablePlan plan = Objects.requireNonNull(statement.getPlan());
        return plan.getWriteStrategy() instanceof WriteStrategy.RowLocal
                && !plan.callsSleep()
                && !statement.hasUncommittedSchema()
                && !plan.isPointAccess();
    }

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
            private @Nullable RowRange untriedRange = findDeletedRange(spec);

            @Override
            public @Nullable List<Update> next() {
                if (untriedRange instanceof RowRange range) {
                    untriedRange = null;
                    List<Update> rows = new ArrayList<>();
                    boolean isLarge = readUntilLarge(firstRows, rows);
                    if (isLarge && tryStageRange(range, timestamp, rows)) {
                        rows.clear();
                        isLarge = false;
                    }
                    remainingRows = isLarge ? null : UpdateCursor.of(List.of());
                    return rows.isEmpty() ? null : rows;
                }
                if (remainingRows == null && router.mayEvaluateOnWorkers(statement)) {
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

    private @Nullable RowRange findDeletedRange(ReadSpec spec) {
        return Objects.requireNonNull(statement.getPlan()).deletesScannedRows() && router.mayStageRange(statement)
                ? ExactRanges.findRange(spec)
                : null;
    }

    /** Adds the first rows of {@code cursor} to {@code rows}, and returns false if those are all. */
    private boolean readUntilLarge(UpdateCursor cursor, List<Update> rows) {
        SizeBudget budget = host.getLimits().createRangeBudget();
        while (!budget.isExceeded()) {
            List<Update> batch = cursor.next();
            if (batch == null) {
                return false;
            }
            batch.forEach(update -> budget.add(update.row()));
            rows.addAll(batch);
        }
        return true;
    }

    private boolean tryStageRange(RowRange range, long timestamp, List<Update> firstRows) {
        Long rowCount = host.stageRange(
                Objects.requireNonNull(statement.getTargetTable()),
                range,
                timestamp,
                Lists.transform(firstRows, Update::row));
        if (rowCount != null) {
            router.recordStagedRange(statement, rowCount);
        }
        return rowCount != null;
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
