package dev.tidemark.sql.plan;

import java.util.ArrayList;
import java.util.List;

/** One column of an ordering. */
public record SortKey(int column, boolean descending, boolean nullsFirst) {

    /** Returns {@code order} followed by those of {@code tieBreakColumns} that it lacks, ascending. */
    public static List<SortKey> appendColumns(List<SortKey> order, List<Integer> tieBreakColumns) {
        return appendColumns(order, tieBreakColumns, false);
    }

    /** As {@link #appendColumns(List, List)}, or in the reverse order of those columns if {@code descending}. */
    public static List<SortKey> appendColumns(List<SortKey> order, List<Integer> tieBreakColumns, boolean descending) {
        List<SortKey> result = new ArrayList<>(order);
        for (int column : tieBreakColumns) {
            if (order.stream().noneMatch(key -> key.column() == column)) {
                result.add(new SortKey(column, descending, descending));
            }
        }
        return result;
    }

    /** Returns the SQL text that follows a sort key with these options. */
    public static String formatDirection(boolean descending, boolean nullsFirst) {
        return (descending ? " DESC" : "")
                + (nullsFirst == descending ? "" : nullsFirst ? " NULLS FIRST" : " NULLS LAST");
    }
}
