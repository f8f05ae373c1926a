package dev.tidemark.dataflow.operator;

import dev.tidemark.core.Row;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.RowOrder;
import dev.tidemark.sql.catalog.TableDefinition;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a selection that sort no later than {@code last}, or all of them if that is null. A live {@code ORDER BY ... LIMIT}
 * asks for the first rows as a hint, and then reads the prefix that they span.
 *
 * @param rows those of the first rows that the prefix contains, in order
 */
public record OrderedPrefix(
        ReadSpec topRowsRead, List<Row> rows, @Nullable Row last) {
    /** Returns the prefix that {@code result} spans, which is the answer to {@code topRowsRead}. */
    public static OrderedPrefix ofResult(ReadSpec topRowsRead, List<Row> result) {
        ReadSpec.TopRows top = getReduction(topRowsRead);
        List<Row> rows = result.stream()
                .sorted(new RowOrder(top.order()))
                .limit(top.limit())
                .toList();
        return new OrderedPrefix(topRowsRead, rows, rows.size() < top.limit() ? null : rows.getLast());
    }

    public static ReadSpec.TopRows getReduction(ReadSpec topRowsRead) {
        if (topRowsRead.reduction() instanceof ReadSpec.TopRows top && top.projection() == null) {
            return top;
        }
        throw new IllegalArgumentException("expected a read of top rows by columns, but got " + topRowsRead);
    }

    /** Returns the ordinary read that selects exactly the rows of this prefix. */
    public ReadSpec createRead(TableDefinition table) {
        ReadSpec selection = new ReadSpec(topRowsRead.tableId(), topRowsRead.condition(), topRowsRead.filter(), null);
        return new OrderInterval(table, getReduction(topRowsRead).order(), null, last).restrictRead(selection);
    }
}
