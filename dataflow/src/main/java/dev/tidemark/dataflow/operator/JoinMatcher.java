package dev.tidemark.dataflow.operator;

import com.google.common.collect.AbstractIterator;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.Update;
import dev.tidemark.core.Values;
import dev.tidemark.sql.expression.Evaluator;
import dev.tidemark.sql.expression.StatementContext;
import dev.tidemark.sql.function.ExpressionCompiler;
import dev.tidemark.sql.plan.Plan;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The row-level rules of one join. Any thread may use it.
 *
 * <p>A left error row is output once and matches nothing. A right error row, or a failing residual, yields an error row
 * for each left row that it may have matched, and does not count as a match.
 */
final class JoinMatcher {
    private final Plan.JoinKind kind;
    private final JoinKeys leftKeys;
    private final JoinKeys rightKeys;
    private final @Nullable Evaluator residual;
    private final @Nullable RangeMatcher ranges;
    private final boolean outputsPairs;
    private final boolean countsOnly;
    private final Row nullPadding;

    JoinMatcher(Plan.Join join) {
        kind = join.kind();
        List<Boolean> nullsMatch =
                join.keys().stream().map(Plan.JoinKey::nullsMatch).toList();
        leftKeys = new JoinKeys(
                join.keys().stream().map(Plan.JoinKey::leftColumn).toList(),
                nullsMatch,
                join.left().types().size());
        rightKeys = new JoinKeys(
                join.keys().stream().map(Plan.JoinKey::rightColumn).toList(),
                nullsMatch,
                join.right().types().size());
        residual = join.residual() == null ? null : ExpressionCompiler.compile(join.residual());
        ranges = RangeMatcher.create(join);
        outputsPairs = kind == Plan.JoinKind.INNER || kind == Plan.JoinKind.LEFT;
        countsOnly = !outputsPairs && residual == null;
        nullPadding = Row.of(new Object[rightKeys.rowWidth()]);
    }

    JoinKeys getLeftKeys() {
        return leftKeys;
    }

    JoinKeys getRightKeys() {
        return rightKeys;
    }

    /** Returns whether the output depends on the presence of matches, and so is not linear in the right input. */
    boolean testsExistence() {
        return kind != Plan.JoinKind.INNER;
    }

    RowIndex createRightIndex(Execution execution) {
        return new RowIndex(
                rightKeys,
                countsOnly
                        ? RowIndex.Storage.COUNTED
                        : ranges == null ? RowIndex.Storage.DECODED : RowIndex.Storage.SORTED,
                execution);
    }

    /** Returns the approximate heap size of {@code row} in a bucket of {@link #selectCandidates}. */
    long estimateRightRowBytes(Row row) {
        return Execution.estimateBytes(row) + (ranges == null ? 0 : SortedRows.ENTRY_BYTES);
    }

    /** Returns whether the rows of one key of {@code right} may exceed the memory, so that {@link SpilledMatches} must read them. */
    boolean needsStreaming(RowIndex right) {
        return right.isSpilled() && !countsOnly;
    }

    /** Returns the key of a left row, or null if it can match nothing. */
    @Nullable
    Bytes encodeLeftKey(Row row) {
        return leftKeys.isError(row) ? null : leftKeys.encodeKey(row);
    }

    /** Adds the output for the update {@code left}, whose key is {@code key}. */
    void joinRow(Update left, @Nullable Bytes key, RowIndex right, Execution execution, List<Update> output) {
        if (leftKeys.isError(left.row())) {
            output.add(new Update(widenLeftError(left.row()), left.diff()));
            return;
        }
        finishRow(left, key != null && joinPairs(left, key, right, execution, output) > 0, output);
    }

    /** Returns the output of {@link #joinRow} on demand, for a {@code right} that {@link #needsStreaming}, from its {@code candidates} for {@code left}. */
    Iterator<Update> iterateOutput(
            Update left, @Nullable Bytes key, RowIndex right, Iterator<Update> candidates, Execution execution) {
        if (key == null) {
            List<Update> output = new ArrayList<>(1);
            joinRow(left, null, right, execution, output);
            return output.iterator();
        }
        return iteratePairs(
                left, right, candidates, execution, (output, matchCount) -> finishRow(left, matchCount > 0, output));
    }

    /** Returns the output of {@link #joinPairs} on demand, followed by what {@code finisher} adds for the signed number of matches. */
    Iterator<Update> iteratePairs(
            Update left,
            RowIndex right,
            Iterator<Update> candidates,
            Execution execution,
            ObjLongConsumer<List<Update>> finisher) {
        List<Update> output = new ArrayList<>(1);
        return new AbstractIterator<>() {
            private long matchCount;
            private boolean finished;

            @Override
            protected @Nullable Update computeNext() {
                while (output.isEmpty() && candidates.hasNext()) {
                    Update candidate = candidates.next();
                    matchCount += joinPair(left, candidate, execution, output) ? candidate.diff() : 0;
                }
                if (output.isEmpty() && !finished) {
                    finished = true;
                    addUnknownKeyErrors(left, right, output);
                    finisher.accept(output, matchCount);
                }
                return output.isEmpty() ? endOfData() : output.removeLast();
            }
        };
    }

    private void finishRow(Update left, boolean matched, List<Update> output) {
        if (testsExistence() && matched == (kind == Plan.JoinKind.SEMI)) {
            addExistenceRow(left.row(), left.diff(), output);
        }
    }

    /**
     * Adds the change of the output for the unchanged row {@code left} if it has gained its first match or lost its last.
     *
     * @param matchChange the change in its number of matches, by all changes of its {@code key}
     * @param current the right rows after the changes; unused by an inner join
     */
    void addExistenceChange(
            Update left,
            Bytes key,
            long matchChange,
            RowIndex current,
            SpilledMatches matches,
            Execution execution,
            List<Update> output) {
        if (matchChange == 0 || !testsExistence()) {
            return;
        }
        long matchCount = countMatches(left.row(), key, current, matches, Math.max(matchChange, 0) + 1, execution);
        if (matchCount == 0 || matchCount == matchChange) {
            boolean appears = (matchCount > 0) == (kind == Plan.JoinKind.SEMI);
            addExistenceRow(left.row(), appears ? left.diff() : -left.diff(), output);
        }
    }

    /** Returns false if the changes of one key certainly leave the output as it is, so that no left row is needed. */
    boolean mayAffectOutput(Bytes key, RowBucket changes, RowIndex current) {
        long countChange = changes.getUnlistedCount();
        if (countChange == 0) {
            return !changes.getEntries().isEmpty();
        }
        long currentCount = current.getBucket(key).getUnlistedCount();
        return !changes.getEntries().isEmpty() || currentCount == 0 || currentCount == countChange;
    }

    /** In a left join, the right column of a NULL key is NULL whether or not the row has a match. */
    private Row widenLeftError(Row errorRow) {
        @Nullable
        Object[] values = ErrorRows.widen(errorRow, leftKeys.rowWidth() + (outputsPairs ? rightKeys.rowWidth() : 0))
                .getValues()
                .clone();
        for (int index = 0; index < leftKeys.columns().size(); index++) {
            if (kind == Plan.JoinKind.LEFT && values[leftKeys.columns().get(index)] == null) {
                values[leftKeys.rowWidth() + rightKeys.columns().get(index)] = null;
            }
        }
        return Row.of(values);
    }

    private void addExistenceRow(Row left, long diff, List<Update> output) {
        output.add(new Update(outputsPairs ? left.concat(nullPadding) : left, diff));
    }

    /** Adds the joined rows and the errors of all pairs, and returns the signed number of matches. */
    long joinPairs(Update left, Bytes key, RowIndex index, Execution execution, List<Update> output) {
        RowBucket bucket = index.getBucket(key);
        long matchCount = bucket.getUnlistedCount();
        for (Update right : selectCandidates(left.row(), bucket, execution.getContext())) {
            matchCount += joinPair(left, right, execution, output) ? right.diff() : 0;
        }
        addUnknownKeyErrors(left, index, output);
        return matchCount;
    }

    private void addUnknownKeyErrors(Update left, RowIndex index, List<Update> output) {
        for (Update right : index.getUnknownKeyRows().getEntries()) {
            if (haveEqualKnownKeys(left.row(), right.row())) {
                addError(left, right, ErrorRows.getError(right.row()), output);
            }
        }
    }

    /** Adds the joined row or the error of two rows with equal keys, and returns whether they match. */
    boolean joinPair(Update left, Update right, Execution execution, List<Update> output) {
        if (rightKeys.isError(right.row())) {
            addError(left, right, ErrorRows.getError(right.row()), output);
            return false;
        }
        Row pair = left.row().concat(right.row());
        try {
            boolean isMatch = residual == null || evaluateResidual(residual, pair, execution);
            if (isMatch && outputsPairs) {
                output.add(new Update(pair, Math.multiplyExact(left.diff(), right.diff())));
            }
            return isMatch;
        } catch (SqlException e) {
            e.throwIfAbort();
            addError(left, right, e.getError(), output);
            return false;
        }
    }

    /** One left row may have any number of pairs, so the checks between batches do not bound the time. */
    private static boolean evaluateResidual(Evaluator residual, Row pair, Execution execution) {
        execution.getEnvironment().getCancellation().throwIfCancelled();
        return residual.isTrue(pair, execution.getContext());
    }

    Iterable<Update> selectCandidates(Row left, RowBucket bucket, StatementContext context) {
        return ranges == null ? bucket.getEntries() : ranges.selectCandidates(left, bucket, context);
    }

    private void addError(Update left, Update right, SqlError error, List<Update> output) {
        Row columns = outputsPairs ? left.row().concat(right.row().slice(0, rightKeys.rowWidth())) : left.row();
        output.add(new Update(ErrorRows.create(columns, error), Math.multiplyExact(left.diff(), right.diff())));
    }

    private boolean haveEqualKnownKeys(Row left, Row right) {
        for (int index = 0; index < leftKeys.columns().size(); index++) {
            Object value = right.get(rightKeys.columns().get(index));
            if (!ErrorRows.UNKNOWN.equals(value)
                    && Values.compare(left.get(leftKeys.columns().get(index)), value) != 0) {
                return false;
            }
        }
        return true;
    }

    /** Counts the matches of {@code left}, and may stop once it has found {@code sufficientCount}. */
    private long countMatches(
            Row left, Bytes key, RowIndex index, SpilledMatches matches, long sufficientCount, Execution execution) {
        long matchCount = countsOnly ? index.getBucket(key).getUnlistedCount() : 0;
        Iterator<Update> candidates = needsStreaming(index)
                ? matches.iterateCandidates(left, key, index)
                : selectCandidates(left, index.getBucket(key), execution.getContext())
                        .iterator();
        while (matchCount < sufficientCount && candidates.hasNext()) {
            Update right = candidates.next();
            matchCount += isMatch(left, right.row(), execution) ? right.diff() : 0;
        }
        return matchCount;
    }

    private boolean isMatch(Row left, Row right, Execution execution) {
        try {
            return !rightKeys.isError(right)
                    && (residual == null || evaluateResidual(residual, left.concat(right), execution));
        } catch (SqlException e) {
            e.throwIfAbort();
            return false;
        }
    }
}
