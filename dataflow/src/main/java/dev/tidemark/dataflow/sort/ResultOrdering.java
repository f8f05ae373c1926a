package dev.tidemark.dataflow.sort;

import dev.tidemark.core.Update;
import dev.tidemark.dataflow.DataflowLimits;
import dev.tidemark.dataflow.source.Cursors;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.sql.plan.StatementPlan;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Turns the rows of a statement's source into its result. */
public final class ResultOrdering {
    private ResultOrdering() {}

    /** Sorts {@code rows} when the first batch is requested, spilling if they are many, and cuts them to the output width. */
    public static UpdateCursor sortAndProject(UpdateCursor rows, StatementPlan plan, DataflowLimits limits) {
        UpdateCursor sorted = plan.order().isEmpty() ? rows : new ExternalSort(plan.order(), limits).sort(rows);
        int width = plan.outputWidth();
        return Cursors.create(() -> cutRows(sorted.next(), width), sorted::close);
    }

    private static @Nullable List<Update> cutRows(@Nullable List<Update> batch, int width) {
        if (batch == null || batch.isEmpty() || batch.getFirst().row().getWidth() == width) {
            return batch;
        }
        return batch.stream()
                .map(update -> new Update(update.row().slice(0, width), update.diff()))
                .toList();
    }
}
