package dev.tidemark.commit.change;

import dev.tidemark.core.Multiset;
import dev.tidemark.core.Row;
import dev.tidemark.core.Update;
import dev.tidemark.dataflow.source.RowOrder;
import dev.tidemark.sql.plan.StatementPlan;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Maintains the {@link ResultDigest} of a statement's rows under updates. Not thread-safe.
 *
 * <p>The rows also hold the sort keys that it does not select. The client learns only their order, so in a small
 * result each row is hashed with its rank instead. In a larger one, a change to such a key counts as a change of the result.
 */
final class ResultHasher {
    private static final int MAX_RANKED_BYTES = 64 << 10;
    private static final int ROW_OVERHEAD_BYTES = 32;

    private final StatementPlan plan;
    private ResultDigest digest = ResultDigest.EMPTY;
    private @Nullable Multiset<Row> rankedRows;
    private long rankedBytes;

    ResultHasher(StatementPlan plan) {
        this.plan = plan;
        rankedRows = hasHiddenSortKeys(plan) ? new Multiset<>() : null;
    }

    static boolean hasHiddenSortKeys(StatementPlan plan) {
        return plan.order().stream().anyMatch(key -> key.column() >= plan.outputWidth());
    }

    void addRow(Row row, long diff) {
        digest = digest.addRow(row, diff);
        if (rankedRows != null) {
            int previousCount = rankedRows.getDistinctCount();
            rankedRows.add(row, diff);
            rankedBytes += (long) (rankedRows.getDistinctCount() - previousCount)
                    * (ROW_OVERHEAD_BYTES + row.getEncoded().length);
            rankedRows = rankedBytes > MAX_RANKED_BYTES ? null : rankedRows;
        }
    }

    ResultDigest computeDigest(long rowCount) {
        if (rankedRows == null) {
            return digest.withRowCount(rowCount);
        }
        Comparator<Update> order = Comparator.comparing(Update::row, new RowOrder(plan.order()));
        List<Update> rows = new ArrayList<>();
        rankedRows.forEach((row, diff) -> rows.add(new Update(row, diff)));
        rows.sort(order);
        ResultDigest ranked = ResultDigest.EMPTY.withRowCount(rowCount);
        long rank = 0;
        for (int index = 0; index < rows.size(); index++) {
            Update update = rows.get(index);
            rank += index > 0 && order.compare(rows.get(index - 1), update) != 0 ? 1 : 0;
            ranked = ranked.addRow(update.row().slice(0, plan.outputWidth()).concat(Row.of(rank)), update.diff());
        }
        return ranked;
    }
}
