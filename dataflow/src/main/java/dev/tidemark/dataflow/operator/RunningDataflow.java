package dev.tidemark.dataflow.operator;

import com.google.common.base.Preconditions;
import dev.tidemark.core.Multiset;
import dev.tidemark.core.SqlError;
import dev.tidemark.dataflow.Dataflow;
import dev.tidemark.dataflow.source.Accumulator;
import dev.tidemark.dataflow.source.Cursors;
import dev.tidemark.dataflow.source.UpdateCursor;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.ObjLongConsumer;

/** The root of the operators of one execution. It separates the error rows from the result. */
public final class RunningDataflow implements Dataflow {
    /** Further errors are kept in summary, so that an error in each of millions of rows needs no more memory. */
    private static final int MAX_DETAILED_ERROR_COUNT = 1024;

    private static final long NOT_STARTED = Long.MIN_VALUE;

    private final Execution execution;
    private final Operator root;
    private final int width;
    private final Multiset<SqlError> errors = new Multiset<>();
    private long frontier = NOT_STARTED;

    public RunningDataflow(Node node, int width, Execution execution) {
        this.execution = execution;
        this.root = node.start(execution);
        this.width = width;
    }

    /** Continues from {@code timestamp} without hydration. The errors are then relative to those at that timestamp. */
    public void resume(long timestamp) {
        frontier = timestamp;
        root.resume();
    }

    @Override
    public UpdateCursor hydrate(long timestamp) {
        Preconditions.checkState(frontier == NOT_STARTED, "dataflow is already at timestamp %s", frontier);
        frontier = timestamp;
        return separateErrors(root.loadRows(null, timestamp), this::addError);
    }

    @Override
    public UpdateCursor advance(long timestamp) {
        return timestamp == frontier && execution.isLive() ? Cursors.EMPTY : advance(frontier, timestamp);
    }

    @Override
    public UpdateCursor advance(long afterTimestamp, long timestamp) {
        Preconditions.checkState(execution.isLive() && frontier != NOT_STARTED, "dataflow is not live");
        Preconditions.checkArgument(
                frontier <= afterTimestamp && afterTimestamp <= timestamp,
                "cannot advance from %s to %s at the frontier %s",
                afterTimestamp,
                timestamp,
                frontier);
        frontier = timestamp;
        // Only a net retraction is certain to refer to an error that was added before, in detail or in summary.
        Multiset<SqlError> errorChanges = new Multiset<>();
        // All changes of one error must be counted in the same form, so this set never shrinks.
        Set<SqlError> detailedErrors = new HashSet<>();
        UpdateCursor changes = separateErrors(root.advance(afterTimestamp, timestamp), (error, diff) -> {
            if (detailedErrors.size() < MAX_DETAILED_ERROR_COUNT || errors.getCount(error) != 0) {
                detailedErrors.add(error);
            }
            errorChanges.add(detailedErrors.contains(error) ? error : Accumulator.summarizeError(error), diff);
        });
        return Cursors.concatenate(List.of(changes, Cursors.defer(Cursors.EMPTY, () -> {
            errorChanges.forEach(this::addError);
            return Cursors.EMPTY;
        })));
    }

    private UpdateCursor separateErrors(UpdateCursor updates, ObjLongConsumer<SqlError> errorConsumer) {
        return execution.mapUpdates(updates, (update, output) -> {
            if (ErrorRows.isError(update.row(), width)) {
                errorConsumer.accept(ErrorRows.getError(update.row()), update.diff());
            } else {
                output.add(update);
            }
        });
    }

    private void addError(SqlError error, long diff) {

        long knownCount = errors.getCount(error);
        SqlError summary = Accumulator.summarizeError(error);
        if (diff > 0) {
            errors.add(knownCount != 0 || errors.getDistinctCount() < MAX_DETAILED_ERROR_COUNT ? error : summary, diff);
            return;
        }
        long summarizedCount = Math.clamp(-diff - knownCount, 0, Math.max(0, errors.getCount(summary)));
        errors.add(summary, -summarizedCount);
        errors.add(error, diff + summarizedCount);
    }

    @Override
    public Multiset<SqlError> getErrors() {
        return errors;
    }

    @Override
    public void close() {
        execution.close();
    }
}
