package dev.tidemark.dataflow.operator;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.Update;
import dev.tidemark.sql.expression.Evaluator;
import dev.tidemark.sql.expression.StatementContext;
import dev.tidemark.sql.function.ExpressionCompiler;
import dev.tidemark.sql.optimizer.JoinRanges;
import dev.tidemark.sql.plan.Plan;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Selects from the right rows with one key those that lie in the {@link JoinRanges} of a left row. Any thread may use it. */
final class RangeMatcher {
    /** Testing this many rows costs less than evaluating the ranges. */
    private static final int MAX_UNSORTED_ROW_COUNT = 4;

    private final int rightWidth;
    private final Evaluator[] leftOperands;

    /** The right columns that have ranges. */
    private final List<Integer> columns;

    private final List<CompiledRange> ranges;

    /** {@code position} is an index into {@link #columns}. If {@code isArray}, {@code lower} yields the array. */
    private record CompiledRange(
            int position,
            @Nullable Evaluator lower,
            @Nullable Evaluator upper,
            boolean isArray) {}

    private RangeMatcher(JoinRanges joinRanges, int leftWidth, int rightWidth) {
        this.rightWidth = rightWidth;
        leftOperands = ExpressionCompiler.compileAll(joinRanges.leftOperands());
        columns = joinRanges.ranges().stream()
                .map(range -> range.column().index() - leftWidth)
                .distinct()
                .toList();
        ranges = joinRanges.ranges().stream()
                .map(range -> compileRange(range, columns.indexOf(range.column().index() - leftWidth)))
                .toList();
    }

    /** Returns null if the residual of {@code join} has no ranges. */
    static @Nullable RangeMatcher create(Plan.Join join) {
        int leftWidth = join.left().types().size();
        int rightWidth = join.right().types().size();
        BitSet rightIds = new BitSet();
        rightIds.set(leftWidth, leftWidth + rightWidth);
        return join.residual() != null && JoinRanges.find(join.residual(), rightIds) instanceof JoinRanges found
                ? new RangeMatcher(found, leftWidth, rightWidth)
                : null;
    }

    private static CompiledRange compileRange(JoinRanges.Range range, int position) {
        return switch (range) {
            case JoinRanges.AnyOf anyOf ->
                new CompiledRange(position, ExpressionCompiler.compile(anyOf.array()), null, true);
            case JoinRanges.Between between ->
                new CompiledRange(
                        position,
                        between.lower() == null ? null : ExpressionCompiler.compile(between.lower()),
                        between.upper() == null ? null : ExpressionCompiler.compile(between.upper()),
                        false);
        };
    }

    /** Returns the entries of {@code bucket}, without some that neither match {@code left} nor fail. */
    Iterable<Update> selectCandidates(Row left, RowBucket bucket, StatementContext context) {
        List<RangeSet<Bytes>> keys =
                bucket.getEntries().size() <= MAX_UNSORTED_ROW_COUNT ? null : evaluateRanges(left, context);
        return keys == null
                ? bucket.getEntries()
                : bucket.getSortedRows(() -> new SortedRows(columns, rightWidth))
                        .selectRows(keys);
    }

    /** Returns the keys of the values of each of {@link #columns}, or null if evaluating them fails. */
    private @Nullable List<RangeSet<Bytes>> evaluateRanges(Row left, StatementContext context) {
        List<RangeSet<Bytes>> keys = columns.stream()
                .<RangeSet<Bytes>>map(_ -> TreeRangeSet.create())
                .toList();
        try {
            ExpressionCompiler.evaluateAll(leftOperands, left, context);
            ranges.forEach(range -> addKeys(range, left, context, keys.get(range.position())));
            return keys;
        } catch (SqlException e) {
            e.throwIfAbort();
            // The join reports this error for each pair that reaches it, which may be any.
            return null;
        }
    }

    private static void addKeys(CompiledRange range, Row left, StatementContext context, RangeSet<Bytes> keys) {
        Object lower = range.lower() == null ? null : range.lower().evaluate(left, context);
        Object upper = range.upper() == null ? null : range.upper().evaluate(left, context);
        if ((range.lower() != null && lower == null) || (range.upper() != null && upper == null)) {
            return;
        }
        if (range.isArray() && lower instanceof Row array) {
            Arrays.stream(array.getValues())
                    .filter(Objects::nonNull)
                    .forEach(value -> keys.add(Range.singleton(KeyCodec.encode(value))));
            return;
        }
        Bytes lowerKey = lower == null ? Bytes.EMPTY : KeyCodec.encode(lower);
        // The key of NULL follows those of all values.
        Bytes upperKey = KeyCodec.encode(upper);
        if (lowerKey.compareTo(upperKey) <= 0) {
            keys.add(Range.closed(lowerKey, upperKey));
        }
    }
}
