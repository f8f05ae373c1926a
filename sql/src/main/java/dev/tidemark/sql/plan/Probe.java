package dev.tidemark.sql.plan;

import dev.tidemark.sql.expression.Expression;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A number that the planner needs to choose a plan, and that only an execution can supply. Its expressions may read parameters. */
public sealed interface Probe {
    /** The result of a probe that could not be evaluated. */
    long UNKNOWN = -1;

    /** The result of a {@link Value} that is NULL. */
    long NULL = -2;

    /** The index entries that a read of the table by {@code path} examines. {@code filter} may narrow the path. */
    record RowCount(int tableId, AccessPath path, @Nullable Expression filter) implements Probe {}

    /** The rows that share a typical value of {@code columns}, which are the leading ones of a key or index. */
    record RowsPerKey(int tableId, List<Integer> columns) implements Probe {}

    /**
     * Whether {@code filter} selects any of the first few hundred rows of {@code path} in {@code order}, in one partition. The
     * result is 1 if it does, and larger if it does not, as when only the newest rows have a status, and the oldest come first.
     */
    record EarlyMatch(int tableId, AccessPath path, Expression filter, SortKey order) implements Probe {
        public static final int ROW_COUNT = 512;
    }

    /** The value of a condition, as 1 or 0, or of a LIMIT. It reads no column. */
    record Value(Expression expression) implements Probe {}

    /** Rounds {@code count} to a power of 4, so that executions with similar counts share a plan. */
    static long roundCount(long count) {
        int bitCount = Long.SIZE - Long.numberOfLeadingZeros(Math.clamp(count, 1, 1L << 48));
        return 1L << (bitCount & ~1);
    }
}
