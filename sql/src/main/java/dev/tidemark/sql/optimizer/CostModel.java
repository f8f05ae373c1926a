package dev.tidemark.sql.optimizer;

import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expression.Column;
import dev.tidemark.sql.expression.Expression.Constant;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.logical.ColumnSets;
import dev.tidemark.sql.logical.EquiCondition;
import dev.tidemark.sql.logical.Relation;
import dev.tidemark.sql.logical.Relations;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/** Estimates row counts and costs from keys and indexes. The figures only rank plans: a key beats an index, an index a range, and a range a scan. */
final class CostModel {
    static final double TABLE_ROW_COUNT = 1e7;

    private static final double ROWS_PER_INDEX_KEY = 20;
    private static final double ROWS_PER_KEY_PREFIX = 200;
    private static final double UNKNOWN_ROW_COUNT = 100;
    private static final double EQUALITY_SELECTIVITY = 0.01;
    static final double FILTER_SELECTIVITY = 0.25;
    private static final double LOOKUP_COST = 2;
    private static final double MAX_ROW_COUNT = 1e100;

    private CostModel() {}

    /** The rows that a relation outputs, and the rows that are read or passed between operators to compute them. */
    record Estimate(double rowCount, double cost) {
        double getTotal() {
            return rowCount + cost;
        }
    }

    static Estimate estimate(Relation relation) {
        return switch (relation) {
            case Relation.Values values -> new Estimate(values.rows().size(), 0);
            case Relation.Input _, Relation.SystemScan _ -> new Estimate(UNKNOWN_ROW_COUNT, 0);
            case Relation.Scan _ -> new Estimate(TABLE_ROW_COUNT, TABLE_ROW_COUNT);
            case Relation.Filter filter -> estimateFilter(filter);
            case Relation.Extend extend -> estimate(extend.input());
            case Relation.Ordinal ordinal -> estimate(ordinal.input());
            case Relation.Sort sort -> estimate(sort.input());
            case Relation.FlatMap flatMap -> scaleRows(estimate(flatMap.input()), UNKNOWN_ROW_COUNT);
            case Relation.Join join ->
                estimateJoin(join, Relations.getOutputIds(join.right()), estimate(join.left()), estimate(join.right()));
            case Relation.Aggregate aggregate -> {
                Estimate input = estimate(aggregate.input());
                yield aggregate.keys().isEmpty() ? new Estimate(1, input.cost()) : scaleRows(input, FILTER_SELECTIVITY);
            }
            case Relation.TopK topK -> {
                Estimate input = estimate(topK.input());
                double limit = topK.limit() instanceof Constant constant && constant.value() instanceof Long count
                        ? Math.max(count, 1)
                        : UNKNOWN_ROW_COUNT;
                yield topK.groupColumns().isEmpty() && topK.limit() != null
                        ? new Estimate(Math.min(limit, input.rowCount()), input.cost())
                        : input;
            }
            case Relation.Union union ->
                union.inputs().stream()
                        .map(CostModel::estimate)
                        .reduce(
                                new Estimate(0, 0),
                                (left, right) ->
                                        new Estimate(left.rowCount() + right.rowCount(), left.cost() + right.cost()));
        };
    }

    private static Estimate estimateFilter(Relation.Filter filter) {
        if (filter.input() instanceof Relation.Scan scan) {
            double rowCount =
                    AccessPathSelector.sumRowCounts(new AccessPathSelector(scan).selectReads(filter.predicates()));
            if (rowCount < TABLE_ROW_COUNT) {
                return new Estimate(rowCount, rowCount);
            }
        }
        boolean hasEquality =
                Restriction.deriveAll(filter.predicates()).stream().anyMatch(AccessPathSelector::isEquality);
        return scaleRows(estimate(filter.input()), hasEquality ? EQUALITY_SELECTIVITY : FILTER_SELECTIVITY);
    }

    /** The right input is looked up by the keys of the left one if that is cheaper than computing all of it. */
    static Estimate estimateJoin(Relation.Join join, BitSet rightIds, Estimate left, Estimate right) {
        BitSet keyIds = new BitSet();
        boolean hasKeys = false;
        for (Expression condition : join.conditions()) {
            if (EquiCondition.match(condition, rightIds) instanceof EquiCondition key) {
                hasKeys = true;
                if (key.inner() instanceof Column column) {
                    keyIds.set(column.index());
                }
            }
        }
        double rowsPerLookup = estimateRowsPerLookup(join.right(), keyIds);
        if (!hasKeys
                && JoinRanges.find(Expressions.combineConjuncts(join.conditions()), rightIds)
                        instanceof JoinRanges ranges
                && ranges.isBounded()) {
            hasKeys = true;
            rowsPerLookup = ranges.ranges().stream()
                    .mapToDouble(range -> Math.max(
                            ROWS_PER_INDEX_KEY,
                            estimateRowsPerLookup(join.right(), ColumnSets.collectIds(List.of(range.column())))))
                    .sum();
        }
        double matchCount =
                hasKeys ? Math.min(right.rowCount(), Math.min(rowsPerLookup, ROWS_PER_KEY_PREFIX)) : right.rowCount();
        double rowCount = left.rowCount()
                * switch (join.kind()) {
                    case INNER -> matchCount;
                    case LEFT, FULL -> Math.max(matchCount, 1);
                    case SEMI, ANTI -> 0.5;
                };
        double rightCost = Math.min(right.getTotal(), Math.max(left.rowCount(), 1) * rowsPerLookup * LOOKUP_COST);
        return new Estimate(Math.min(rowCount, MAX_ROW_COUNT), left.getTotal() + rightCost);
    }

    /** Returns the rows that are read to find those with given values in the columns {@code keyIds}; it is infinite if no index helps. */
    private static double estimateRowsPerLookup(Relation relation, BitSet keyIds) {
        return switch (relation) {
            case Relation.Scan scan ->
                scan.table().listKeys().stream()
                        .mapToDouble(key -> {
                            int prefixLength = (int) scan.getColumns(key).stream()
                                    .takeWhile(column -> keyIds.get(column.index()))
                                    .count();
                            return prefixLength == 0
                                    ? Double.POSITIVE_INFINITY
                                    : estimateRowsPerKey(scan.table(), key, prefixLength);
                        })
                        .min()
                        .orElseThrow();
            case Relation.TopK topK -> {
                BitSet groupKeyIds = ColumnSets.collectIds(topK.groupColumns());
                groupKeyIds.and(keyIds);
                yield estimateRowsPerLookup(topK.input(), groupKeyIds);
            }
            case Relation.Union union ->
                IntStream.range(0, union.inputs().size())
                        .mapToDouble(index -> {
                            BitSet sourceIds = new BitSet();
                            IntStream.range(0, union.columns().size())
                                    .filter(position -> keyIds.get(
                                            union.columns().get(position).index()))
                                    .forEach(position -> sourceIds.set(union.inputColumns()
                                            .get(index)
                                            .get(position)
                                            .index()));
                            return estimateRowsPerLookup(union.inputs().get(index), sourceIds);
                        })
                        .sum();
            case Relation.Values _, Relation.Input _, Relation.SystemScan _, Relation.Ordinal _ ->
                Double.POSITIVE_INFINITY;
            case Relation.Filter _,
                    Relation.Extend _,
                    Relation.FlatMap _,
                    Relation.Aggregate _,
                    Relation.Join _,
                    Relation.Sort _ ->
                estimateRowsPerLookup(Relations.getInputs(relation).getFirst(), keyIds);
        };
    }

    /** Returns the rows that share the first {@code prefixLength} columns of {@code key}. */
    static double estimateRowsPerKey(TableDefinition table, List<Integer> key, int prefixLength) {
        if (prefixLength == 0) {
            return TABLE_ROW_COUNT;
        }
        List<Integer> prefix = key.subList(0, prefixLength);
        if (prefix.equals(table.primaryKey())) {
            return 1;
        }
        // An index is read on every partition, so even a unique one costs more than the primary key.
        if (table.uniqueConstraints().stream().anyMatch(constraint -> prefix.containsAll(constraint.columns()))) {
            return 1.5;
        }
        return (prefixLength == key.size() ? ROWS_PER_INDEX_KEY : ROWS_PER_KEY_PREFIX) / prefixLength + 2;
    }

    private static Estimate scaleRows(Estimate input, double factor) {
        return new Estimate(Math.clamp(input.rowCount() * factor, 1, MAX_ROW_COUNT), input.cost());
    }
}
