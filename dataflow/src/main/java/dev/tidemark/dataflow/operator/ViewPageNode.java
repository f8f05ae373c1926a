package dev.tidemark.dataflow.operator;

import dev.tidemark.core.Bytes;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlType;
import dev.tidemark.core.Update;
import dev.tidemark.dataflow.source.Cursors;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.RowOrder;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.ViewFragment;
import dev.tidemark.sql.expression.ComparisonOperator;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.logical.Relations;
import dev.tidemark.sql.optimizer.Optimizer;
import dev.tidemark.sql.physical.PhysicalPlan;
import dev.tidemark.sql.plan.LinearPlan;
import dev.tidemark.sql.plan.Plan;
import dev.tidemark.sql.plan.Plans;
import dev.tidemark.sql.plan.SortKey;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Runs a {@link PhysicalPlan.ViewPage} for a query. The stored rows at one end of the copy suggest a last key, and the view is
 * read as usual up to that key, so the result is exact whatever they are. If too few rows come out, it tries a later key.
 *
 * @param compiler compiles the input of the top-k over a narrower scan
 */
record ViewPageNode(
        PhysicalPlan.ViewPage page, RowWindow window, Node allRows, Catalog catalog, Function<Plan, Node> compiler)
        implements Node {
    private static final int MAX_HINT_ROW_COUNT = 8192;
    private static final int HINT_SLACK_ROW_COUNT = 4;
    private static final int HINT_GROWTH_FACTOR = 8;

    /** A range with more rows than this, which share few values of the first key column, is not held in memory. */
    private static final int MAX_RANGE_ROW_COUNT = 1 << 16;

    @Override
    public Operator start(Execution execution) {
        return execution.readsCommittedSnapshot() ? new PageOperator(execution) : allRows.start(execution);
    }

    private final class PageOperator implements Operator {
        private final Execution execution;
        private final ViewFragment fragment = catalog.getFragment(page.scan().fragmentId());

        PageOperator(Execution execution) {
            this.execution = execution;
        }

        @Override
        public UpdateCursor loadRows(@Nullable List<Row> keys, long timestamp) {
            return Cursors.defer(Cursors.EMPTY, () -> loadFirstRows(timestamp));
        }

        @Override
        public UpdateCursor advance(long afterTimestamp, long timestamp) {
            throw new IllegalStateException("a page of a view is read only by a query");
        }

        private UpdateCursor loadFirstRows(long timestamp) {
            long limit = window.evaluateBounds(execution.getContext()).end();
            int width = page.topK().types().size();
            for (long hintCount = Math.min(limit, MAX_HINT_ROW_COUNT) + HINT_SLACK_ROW_COUNT;
                    hintCount <= MAX_HINT_ROW_COUNT;
                    hintCount *= HINT_GROWTH_FACTOR) {
                Object lastKey = findLastKey((int) hintCount, timestamp);
                List<Update> rows = lastKey == null
                        ? null
                        : execution.tryCollect(openRange(lastKey, timestamp), MAX_RANGE_ROW_COUNT);
                if (rows == null) {
                    break;
                }
                if (rows.stream()
                                .filter(update -> !ErrorRows.isError(update.row(), width))
                                .mapToLong(Update::diff)
                                .sum()
                        >= limit) {
                    return UpdateCursor.of(rows);
                }
            }
            return allRows.start(execution).loadRows(null, timestamp);
        }

        /** Returns the first column of about the stored row number {@code rowCount}, or null if the copy has fewer rows. */
        private @Nullable Object findLastKey(int rowCount, long timestamp) {
            int tableId = fragment.local()
                    ? ((Plan.Scan) LinearPlan.collapse(fragment.rows()).source()).tableId()
                    : page.copy().id();
            ReadSpec hint = new ReadSpec(
                    tableId,
                    KeyCondition.ALL,
                    null,
                    new ReadSpec.CopyEnd(page.copy().id(), page.key().descending(), rowCount));
            List<Update> rows = execution.tryCollect(execution.getSource().read(hint, timestamp), MAX_RANGE_ROW_COUNT);
            if (rows == null) {
                return null;
            }
            // Several partitions can have a part of one group.
            Set<Bytes> groups = new HashSet<>();
            List<Integer> groupColumns =
                    IntStream.range(0, page.scan().groupWidth()).boxed().toList();
            List<Row> firstRows = rows.stream()
                    .map(Update::row)
                    .filter(row -> row.getWidth() == fragment.getAdditiveWidth()
                            && row.get(0) != null
                            && !(row.get(0) instanceof Row)
                            && groups.add(KeyCodec.encodeColumns(row, groupColumns)))
                    .sorted(new RowOrder(List.of(new SortKey(0, page.key().descending(), false))))
                    .limit(rowCount)
                    .toList();
            return rows.size() < rowCount || firstRows.isEmpty()
                    ? null
                    : firstRows.getLast().get(0);
        }

        private UpdateCursor openRange(Object lastKey, long timestamp) {
            SortKey key = page.key();
            SqlType type = page.scan().types().get(key.column());
            Expression column = new Expression.Column(key.column(), type);
            List<Expression> ranges = new ArrayList<>(List.of(new Expression.Comparison(
                    key.descending() ? ComparisonOperator.GREATER_OR_EQUAL : ComparisonOperator.LESS_OR_EQUAL,
                    column,
                    new Expression.Constant(lastKey, type))));
            if (key.nullsFirst()) {
                ranges.add(new Expression.IsNull(column));
            }
            return Cursors.openAll(
                    ranges,
                    range -> execution.evaluateOnce(
                            compiler.apply(narrowDriver(page.topK().input(), range)), null, timestamp));
        }

        private Plan narrowDriver(Plan plan, Expression range) {
            return switch (plan) {
                case Plan.ViewScan scan ->
                    Optimizer.createViewScan(
                            fragment,
                            Expressions.combineConjuncts(
                                    Relations.concat(List.of(range), Expressions.splitConjuncts(scan.filter()))),
                            catalog);
                case Plan.Join join ->
                    new Plan.Join(
                            join.kind(), narrowDriver(join.left(), range), join.right(), join.keys(), join.residual());
                default -> Plans.mapInputs(plan, input -> narrowDriver(input, range));
            };
        }
    }
}
