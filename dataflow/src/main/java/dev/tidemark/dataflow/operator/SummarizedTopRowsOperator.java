package dev.tidemark.dataflow.operator;

import dev.tidemark.core.Row;
import dev.tidemark.core.Update;
import dev.tidemark.dataflow.source.TopValues;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Computes a {@link TopKNode} from additive rows whose last key summarizes whole rows. See {@link SummarizedScans}. */
final class SummarizedTopRowsOperator extends GroupingOperator<SummarizedTopRowsOperator.Group> {
    private final int groupWidth;
    private final Comparator<Object> order;
    private final RowWindow.Bounds bounds;
    private final int capacity;

    static final class Group {
        private final TopValues rows;
        private long rowCount;

        Group(TopValues rows) {
            this.rows = rows;
        }
    }

    SummarizedTopRowsOperator(
            Execution execution, Node summaries, TopKNode topK, RowWindow.Bounds bounds, int capacity) {
        super(
                execution,
                summaries,
                IntStream.range(0, topK.groupColumns().size()).boxed().toList());
        groupWidth = topK.groupColumns().size();
        order = TopValues.createRowOrder(topK.order());
        this.bounds = bounds;
        this.capacity = capacity;
    }

    /** Whether an error counts depends on the rank of its row, which a summary lacks. */
    @Override
    @Nullable
    Row findUngroupedError(Row row) {
        if (!(row.get(groupWidth + 1) instanceof Long)) {
            throw new FallbackNode.FallbackException("the filter fails for a row");
        }
        return null;
    }

    @Override
    Group createGroup(Row firstRow) {
        return new Group(new TopValues(order));
    }

    @Override
    void addRow(Group group, Row row, long diff, Execution memory) {
        // So many groups have few rows in each page, and the last operator spills them faster.
        if (memory.shouldSpill()) {
            throw new FallbackNode.FallbackException("the groups exceed their memory");
        }
        group.rowCount += diff * row.getLong(groupWidth + 1);
        if (row.get(groupWidth) instanceof Row summary) {
            SummarizedScans.addSummary(group.rows, summary, diff * row.getLong(groupWidth + 2), capacity, memory);
        }
    }

    @Override
    boolean isEmpty(Group group) {
        return group.rowCount == 0;
    }

    /** Each row has a primary key, and so the count 1. */
    @Override
    List<Update> computeOutput(Group group) {
        long endIndex = Math.min(bounds.end(), group.rowCount);
        if (group.rows.getSize() < endIndex) {
            throw new FallbackNode.FallbackException("too many known rows of a group were retracted");
        }
        List<Update> output = new ArrayList<>();
        for (long index = bounds.start(); index < endIndex; index++) {
            output.add(new Update((Row) group.rows.getValue((int) index), 1));
        }
        return output;
    }
}
