package dev.tidemark.sql.optimizer;

import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.catalog.TableKind;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expression.Column;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.logical.Barriers;
import dev.tidemark.sql.logical.ColumnSets;
import dev.tidemark.sql.logical.EquiCondition;
import dev.tidemark.sql.logical.Relation;
import dev.tidemark.sql.logical.RelationProperties;
import dev.tidemark.sql.logical.Relations;
import dev.tidemark.sql.plan.AccessPath;
import dev.tidemark.sql.plan.Probe;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Estimates the row counts and costs of the relations of one statement. Until {@link Statistics} has counts, every table is
 * large, a key beats an index, an index a range, and a range a scan.
 */
final class CostModel {
    static final double TABLE_ROW_COUNT = 1e7;
    static final double FILTER_SELECTIVITY = 0.25;
    static final double UNKNOWN_ROW_COUNT = 100;

    private static final double ROWS_PER_INDEX_KEY = 20;
    private static final double ROWS_PER_KEY_PREFIX = 200;
    private static final double EQUALITY_SELECTIVITY = 0.01;
    private static final double NARROWED_LOOKUP_SELECTIVITY = 0.05;
    private static final double LOOKUP_COST = 2;

    /** Unlike a primary key, any other is sought in every partition. */
    private static final double INDEX_SEEK_COST = 4;

    /** Each partition reads past a LIMIT, and the matches of a filter are rarely spread evenly along an order. */
    private static final double ROW_GOAL_FACTOR = 4;

    private static final double ROW_GOAL_SLACK = 16;

    /** Look-ups give a narrower read set, so they are kept unless they read this many times the rows. */
    private static final double OWN_PATH_FACTOR = 4;

    /** The range of each left row is a request of its own, which costs as much as reading this many rows by key. */
    private static final int MIN_RANGED_GROUP_SIZE = 256;

    /** A write catches up on all changes of the rows that a full scan selects. It pays this much for each such row. */
    private static final double CATCH_UP_COST = 1;

    /** The same for its target, which is the table that others are most likely to write too. */
    private static final double TARGET_CATCH_UP_COST = 32;

    private static final double MAX_ROW_COUNT = 1e100;

    private final Statistics statistics;

    /** Null unless the plan is that of a write. */
    private final @Nullable Integer targetTableId;

    /** By column id, the number of first rows in the order of that column that an operator above its scan needs. */
    private final Map<Integer, Double> rowGoals = new HashMap<>();

    private final BitSet descendingIds = new BitSet();

    CostModel(Statistics statistics) {
        this(statistics, null);
    }

    CostModel(Statistics statistics, @Nullable Integer targetTableId) {
        this.statistics = statistics;
        this.targetTableId = targetTableId;
    }

    static CostModel createDisabled() {
        return new CostModel(Statistics.createDisabled());
    }

    /** The rows that a relation outputs, and the rows that are read or passed between operators to compute them. */
    record Estimate(double rowCount, double cost) {
        double getTotal() {
            return rowCount + cost;
        }
    }

    Statistics getStatistics() {
        return statistics;
    }

    @Nullable
    Double findRowGoal(Column column) {
        return rowGoals.get(column.index());
    }

    /** A null {@code rowCount} removes the goal. */
    void setRowGoal(Column column, @Nullable Double rowCount) {
        rowGoals.compute(column.index(), (_, _) -> rowCount);
    }

    boolean isDescending(Column column) {
        return descendingIds.get(column.index());
    }

    /** Records the direction of the goal of {@code column}. */
    void setDescending(Column column, boolean descending) {
        descendingIds.set(column.index(), descending);
    }

    /** Returns the number of rows up to the end of the window of {@code topK}. */
    double estimateLimit(Relation.TopK topK) {
        return Stream.of(topK.limit(), topK.offset())
                .filter(Objects::nonNull)
                .mapToDouble(count -> Objects.requireNonNullElse(statistics.findLimit(count), UNKNOWN_ROW_COUNT))
                .sum();
    }

    /** Returns the share of an ordered input that is read to find the first {@code rowGoal} of {@code rowCount} rows. */
    static double estimateReadShare(double rowGoal, double rowCount) {
        return Math.min(1, (ROW_GOAL_FACTOR * rowGoal + ROW_GOAL_SLACK) / rowCount);
    }

    /** The stored rows of a materialized view are not measured. */
    double estimateTableRows(TableDefinition table) {
        Double rowCount = table.kind() == TableKind.BASE
                ? statistics.findCount(new Probe.RowCount(table.id(), new AccessPath.Full(), null))
                : null;
        return rowCount != null
                ? rowCount
                : statistics.hasCounts() && table.kind() != TableKind.BASE
                        ? statistics.getMaxRowCount()
                        : TABLE_ROW_COUNT;
    }

    Estimate estimate(Relation relation) {
        return switch (relation) {
            case Relation.Values values -> new Estimate(values.rows().size(), 0);
            case Relation.Input _, Relation.SystemScan _ -> new Estimate(UNKNOWN_ROW_COUNT, 0);
            case Relation.Scan scan -> {
                double rowCount = estimateTableRows(scan.table());
                yield new Estimate(rowCount, rowCount + estimateCatchUpCost(scan, rowCount));
            }
            case Relation.Filter filter -> estimateFilter(filter);
            case Relation.Extend extend -> estimate(extend.input());
            case Relation.Ordinal ordinal -> estimate(ordinal.input());
            case Relation.Sort sort -> estimate(sort.input());
            case Relation.FlatMap flatMap ->
                scaleRows(estimate(flatMap.input()), Barriers.isBarrier(flatMap) ? 1 : UNKNOWN_ROW_COUNT);
            case Relation.Join join ->
                estimateJoin(join, Relations.getOutputIds(join.right()), estimate(join.left()), estimate(join.right()));
            case Relation.Aggregate aggregate -> {
                Estimate input = estimate(aggregate.input());
                yield aggregate.keys().isEmpty() ? new Estimate(1, input.cost()) : scaleRows(input, FILTER_SELECTIVITY);
            }
            case Relation.TopK topK -> estimateTopK(topK);
            case Relation.Union union ->
                union.inputs().stream()
                        .map(this::estimate)
                        .reduce(
                                new Estimate(0, 0),
                                (left, right) ->
                                        new Estimate(left.rowCount() + right.rowCount(), left.cost() + right.cost()));
        };
    }

    private Estimate estimateTopK(Relation.TopK topK) {
        Estimate input = estimate(topK.input());
        if (topK.limit() == null) {
            return input;
        }
        double limit = Math.max(1, Objects.requireNonNullElse(statistics.findLimit(topK.limit()), UNKNOWN_ROW_COUNT));
        if (topK.groupColumns().isEmpty()) {
            return new Estimate(Math.min(limit, input.rowCount()), input.cost());
        }
        double groupSize = estimateRowsPerLookup(topK.input(), ColumnSets.collectIds(topK.groupColumns()));
        return statistics.hasCounts() && Double.isFinite(groupSize)
                ? scaleRows(input, Math.min(1, limit / groupSize))
                : input;
    }

    private Estimate estimateFilter(Relation.Filter filter) {
        if (filter.input() instanceof Relation.Scan scan) {
            List<Read> reads = new AccessPathSelector(scan, this).selectReads(filter.predicates());
            double rowCount = AccessPathSelector.sumRowCounts(reads);
            if (statistics.hasCounts() && scan.table().kind() == TableKind.BASE) {
                double matchCount = reads.stream().mapToDouble(Read::matchCount).sum();
                boolean isFullScan = reads.stream().anyMatch(read -> read.path() instanceof AccessPath.Full);
                return new Estimate(matchCount, rowCount + (isFullScan ? estimateCatchUpCost(scan, matchCount) : 0));
            }
            if (rowCount < estimateTableRows(scan.table())) {
                return new Estimate(rowCount, rowCount);
            }
        }
        boolean hasEquality =
                Restriction.deriveAll(filter.predicates()).stream().anyMatch(KeyMatcher::isEquality);
        return scaleRows(estimate(filter.input()), hasEquality ? EQUALITY_SELECTIVITY : FILTER_SELECTIVITY);
    }

    private double estimateCatchUpCost(Relation.Scan scan, double selectedRowCount) {
        return targetTableId == null || !statistics.hasCounts()
                ? 0
                : selectedRowCount * (scan.table().id() == targetTableId ? TARGET_CATCH_UP_COST : CATCH_UP_COST);
    }

    /** The right input is looked up by the keys of the left one if that is cheaper than computing all of it. */
    Estimate estimateJoin(Relation.Join join, BitSet rightIds, Estimate left, Estimate right) {
        boolean hasKeys =
                join.conditions().stream().anyMatch(condition -> EquiCondition.match(condition, rightIds) != null);
        double rowsPerLookup = estimateRowsPerLookup(
                join.right(), RelationProperties.findEquatedColumns(join.right(), join.conditions()));
        if (ScanSelection.match(join.right())
                instanceof ScanSelection(Relation.Scan scan, List<Expression> predicates)) {
            for (TableDefinition.Index index : scan.table().listComputedIndexes()) {
                rowsPerLookup = Math.min(
                        rowsPerLookup,
                        new ComputedIndex(index, scan.columns())
                                .estimateRowsPerLookup(join.conditions(), predicates, rightIds));
            }
        }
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
        double matchCount = hasKeys
                ? Math.min(right.rowCount(), estimateMatchesPerKey(join.right(), rowsPerLookup, left, right))
                : right.rowCount();
        rowsPerLookup *= estimateLookupSelectivity(join);
        double selectivity = statistics.hasCounts() ? Math.min(1, matchCount) : 0.5;
        double rowCount = left.rowCount()
                * switch (join.kind()) {
                    case INNER -> matchCount;
                    case LEFT, FULL -> Math.max(matchCount, 1);
                    case SEMI -> selectivity;
                    case ANTI -> 0.5;
                };
        double rightCost = Math.min(right.getTotal(), estimateLookupCost(left, rowsPerLookup));
        return new Estimate(Math.min(rowCount, MAX_ROW_COUNT), left.getTotal() + rightCost);
    }

    private double estimateMatchesPerKey(Relation relation, double rowsPerLookup, Estimate left, Estimate right) {
        if (!statistics.hasCounts()) {
            return Math.min(rowsPerLookup, ROWS_PER_KEY_PREFIX);
        }
        if (Double.isInfinite(rowsPerLookup)) {
            return Math.max(1, right.rowCount() / Math.max(1, left.rowCount()));
        }
        return relation instanceof Relation.Filter(Relation.Scan scan, List<Expression> _)
                ? rowsPerLookup * Math.min(1, right.rowCount() / estimateTableRows(scan.table()))
                : rowsPerLookup;
    }

    /** Returns the share of a key's rows that a look-up reads, which is small if the filter limits the next column of its index. */
    private double estimateLookupSelectivity(Relation.Join join) {
        if (!statistics.hasCounts() || !(ScanSelection.match(join.right()) instanceof ScanSelection selection)) {
            return 1;
        }
        Relation.Scan scan = selection.scan();
        BitSet keyIds = RelationProperties.findEquatedColumns(scan, join.conditions());
        KeyMatcher matcher = new KeyMatcher(scan, selection.predicates());
        boolean isNarrowed = scan.table().listKeys().stream().anyMatch(key -> {
            int length = (int) scan.getColumns(key).stream()
                    .takeWhile(column -> keyIds.get(column.index()))
                    .count();
            return length > 0 && length < key.size() && matcher.restrictsColumn(key.get(length));
        });
        return isNarrowed || (findRangedKey(join) instanceof Probe groups && isLarge(statistics.findCount(groups)))
                ? NARROWED_LOOKUP_SELECTIVITY
                : 1;
    }

    /** Returns whether the right rows of a key of {@code join} are many, and an index has them by a column that it bounds. */
    boolean hasLargeGroupsWithRanges(Relation.Join join) {
        boolean listsPrimaryKeys = ScanSelection.match(join.left()) instanceof ScanSelection left
                && findRangedKey(join) != null
                && left.selectAssumedPath()
                        .getEqualityColumns()
                        .equals(left.scan().table().primaryKey());
        return statistics.isEnabled()
                && !listsPrimaryKeys
                && findRangedKey(join) instanceof Probe groups
                && isLarge(statistics.requireCount(groups));
    }

    private static boolean isLarge(@Nullable Double groupSize) {
        return groupSize != null && groupSize >= MIN_RANGED_GROUP_SIZE;
    }

    /** Returns the probe of the index prefix that {@code join} equates, if it compares the next column with its left row. */
    private static @Nullable Probe findRangedKey(Relation.Join join) {
        if (join.conditions().size() < 2 || !(ScanSelection.match(join.right()) instanceof ScanSelection selection)) {
            return null;
        }
        Relation.Scan scan = selection.scan();
        BitSet keyIds = RelationProperties.findEquatedColumns(scan, join.conditions());
        BitSet comparedIds = ColumnSets.collectIds(join.conditions());
        for (List<Integer> key : scan.table().listKeys()) {
            List<Integer> prefix = key.stream()
                    .takeWhile(
                            position -> keyIds.get(scan.columns().get(position).index()))
                    .toList();
            if (!prefix.isEmpty()
                    && prefix.size() < key.size()
                    && comparedIds.get(
                            scan.columns().get(key.get(prefix.size())).index())
                    && scan.table().hasCompleteKey(prefix)) {
                return new Probe.RowsPerKey(scan.table().id(), prefix);
            }
        }
        return null;
    }

    private double estimateLookupCost(Estimate left, double rowsPerLookup) {
        double seekCost = statistics.hasCounts() && rowsPerLookup > 1 ? INDEX_SEEK_COST : 0;
        return Math.max(left.rowCount(), 1) * (rowsPerLookup * LOOKUP_COST + seekCost);
    }

    /** Returns whether the right input of {@code join} has an access path of its own that is far cheaper than its look-ups. */
    boolean prefersOwnPath(Relation.Join join) {
        if (!statistics.isEnabled()
                || !(join.right() instanceof Relation.Filter(Relation.Scan scan, List<Expression> predicates))) {
            return false;
        }
        BitSet keyIds = RelationProperties.findEquatedColumns(scan, join.conditions());
        List<Integer> keyColumns = IntStream.range(0, scan.columns().size())
                .filter(position -> keyIds.get(scan.columns().get(position).index()))
                .boxed()
                .toList();
        List<Read> reads = new AccessPathSelector(scan, this).selectReads(predicates);
        boolean stopsEarly = Relations.containsNode(
                join.left(),
                node -> node instanceof Relation.Scan left
                        && left.columns().stream().anyMatch(column -> findRowGoal(column) != null));
        if (stopsEarly || !reads.stream().allMatch(read -> competesWithLookup(scan.table(), read.path(), keyColumns))) {
            return false;
        }
        statistics.noteAlternatives();
        double lookupRowCount = estimate(join.left()).rowCount()
                * estimateRowsPerLookup(scan, keyIds)
                * estimateLookupSelectivity(join);
        return statistics.hasCounts() && OWN_PATH_FACTOR * AccessPathSelector.sumRowCounts(reads) < lookupRowCount;
    }

    /** Returns whether a look-up by {@code keyColumns} may find many rows, and uses another index than {@code path}. */
    private static boolean competesWithLookup(TableDefinition table, AccessPath path, List<Integer> keyColumns) {
        List<Integer> lookupColumns = table.findKeyPrefix(path.getEqualityColumns(), keyColumns);
        return !lookupColumns.isEmpty()
                && !table.isUniqueKey(lookupColumns)
                && !lookupColumns.containsAll(path.getColumns());
    }

    /** Returns the rows that are read to find those with given values in the columns {@code keyIds}; it is infinite if no index helps. */
    private double estimateRowsPerLookup(Relation relation, BitSet keyIds) {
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
                double rowCount = estimateRowsPerLookup(topK.input(), groupKeyIds);
                boolean stopsEarly = statistics.hasCounts()
                        && topK.limit() != null
                        && Double.isFinite(rowCount)
                        && groupKeyIds.cardinality() == topK.groupColumns().size();
                yield stopsEarly ? Math.min(rowCount, estimateLimit(topK) + 1) : rowCount;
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

    private double estimateRowsPerKey(TableDefinition table, List<Integer> key, int prefixLength) {
        List<Integer> prefix = List.copyOf(key.subList(0, prefixLength));
        Double rowCount = table.kind() == TableKind.BASE && !table.isUniqueKey(prefix) && table.hasCompleteKey(prefix)
                ? statistics.findCount(new Probe.RowsPerKey(table.id(), prefix))
                : null;
        return rowCount != null && statistics.hasCounts()
                ? Math.max(2, rowCount)
                : assumeRowsPerKey(table, key, prefixLength);
    }

    /** Returns the rows that are assumed to share the first {@code prefixLength} columns of {@code key}. */
    static double assumeRowsPerKey(TableDefinition table, List<Integer> key, int prefixLength) {
        if (prefixLength == 0) {
            return TABLE_ROW_COUNT;
        }
        List<Integer> prefix = key.subList(0, prefixLength);
        if (prefix.equals(table.primaryKey())) {
            return 1;
        }
        // An index is read on every partition, so even a unique one costs more than the primary key.
        if (table.isUniqueKey(prefix)) {
            return 1.5;
        }
        return (prefixLength == key.size() ? ROWS_PER_INDEX_KEY : ROWS_PER_KEY_PREFIX) / prefixLength + 2;
    }

    private static Estimate scaleRows(Estimate input, double factor) {
        return new Estimate(Math.clamp(input.rowCount() * factor, 1, MAX_ROW_COUNT), input.cost());
    }
}
