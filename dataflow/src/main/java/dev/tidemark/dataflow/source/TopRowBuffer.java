package dev.tidemark.dataflow.source;

import dev.tidemark.core.Row;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlType;
import dev.tidemark.sql.expression.Evaluator;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.StatementContext;
import dev.tidemark.sql.function.ExpressionCompiler;
import dev.tidemark.sql.plan.LinearPlan;
import dev.tidemark.sql.plan.SortKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Keeps a superset of the first rows of a {@link ReadSpec.TopRows} read. Not thread-safe. */
public final class TopRowBuffer {
    /** The rows are pruned whenever this many more than twice the limit have been collected. */
    private static final int PRUNE_SLACK_ROWS = 64;

    private final long limit;
    private final boolean isGrouped;
    private final @Nullable Evaluator fallibleFilter;
    private final @Nullable Evaluator projection;
    private final Comparator<Row> order;
    private final List<Candidate> candidates = new ArrayList<>();

    /** The sort key of the last row at the latest pruning. No row after it can be part of the result. */
    private @Nullable Row cutoffKey;

    private long sizeBytes;

    private record Candidate(Row sortKey, Row row) {
        long getByteCount() {
            return row.getEncoded().length + (sortKey == row ? 0 : RowSizeLimit.measureValue(sortKey));
        }
    }

    /** {@code filter} is that of the read, and {@code primaryKey} that of its table. */
    public TopRowBuffer(ReadSpec.TopRows top, @Nullable Expression filter, List<Integer> primaryKey) {
        limit = top.limit();
        isGrouped = !top.groupColumns().isEmpty();
        if (top.projection() == null) {
            fallibleFilter = null;
            projection = null;
            order = new RowOrder(SortKey.appendColumns(top.order(), primaryKey));
        } else {
            fallibleFilter = filter != null && LinearPlan.canFail(filter) ? ExpressionCompiler.compile(filter) : null;
            projection = ExpressionCompiler.compile(new Expression.Tuple(top.projection(), SqlType.RECORD));
            order = new RowOrder(top.order()).thenComparing(Row::getEncoded, Arrays::compareUnsigned);
        }
    }

    /** Considers a selected row. Returns false if evaluating it fails or the read has groups; the caller must then return the row. */
    public boolean tryAdd(Row row) {
        if (isGrouped) {
            return false;
        }
        Row sortKey;
        try {
            if (fallibleFilter != null) {
                fallibleFilter.evaluate(row, StatementContext.EMPTY);
            }
            sortKey = projection == null
                    ? row
                    : (Row) Objects.requireNonNull(projection.evaluate(row, StatementContext.EMPTY));
        } catch (SqlException e) {
            e.throwIfAbort();
            return false;
        }
        if (limit > 0 && (cutoffKey == null || order.compare(sortKey, cutoffKey) < 0)) {
            candidates.add(new Candidate(sortKey, row));
            sizeBytes += candidates.getLast().getByteCount();
            if ((candidates.size() - PRUNE_SLACK_ROWS) / 2 > limit) {
                pruneCandidates();
            }
        }
        return true;
    }

    private void pruneCandidates() {
        candidates.sort(Comparator.comparing(Candidate::sortKey, order));
        List<Candidate> discarded = candidates.subList((int) limit, candidates.size());
        discarded.forEach(candidate -> sizeBytes -= candidate.getByteCount());
        discarded.clear();
        cutoffKey = candidates.getLast().sortKey();
    }

    /** Returns a row such that none after it is part of the result, or null. The read must have no projection. */
    public @Nullable Row findCutoffRow() {
        // Sorting is left until enough rows have arrived to move the cutoff much.
        if (limit > 0 && candidates.size() >= (cutoffKey == null ? limit : limit + 1 + limit / 4)) {
            pruneCandidates();
        }
        return cutoffKey;
    }

    public int getRowCount() {
        return candidates.size();
    }

    /** Returns the size of the rows that are kept and of their sort keys. */
    public long getSizeBytes() {
        return sizeBytes;
    }

    /** Returns the first rows, at most as many as the limit. */
    public List<Row> listRows() {
        if (candidates.size() > limit) {
            pruneCandidates();
        }
        return candidates.stream().map(Candidate::row).toList();
    }
}
