package dev.tidemark.sql.optimizer;

import com.google.common.collect.Iterables;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.catalog.TableKind;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expression.Column;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.logical.ColumnSets;
import dev.tidemark.sql.logical.Predicates;
import dev.tidemark.sql.logical.Relation;
import dev.tidemark.sql.logical.Relations;
import dev.tidemark.sql.plan.AccessPath;
import dev.tidemark.sql.plan.LinearPlan;
import dev.tidemark.sql.plan.Probe;
import dev.tidemark.sql.plan.SortKey;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Chooses the primary key or index that reads the fewest rows for the predicates on one table. */
final class AccessPathSelector {
    private static final int MAX_SPLIT_DISJUNCTS = 16;

    /** Without counts, the share of a table that a partial index or the ranges of a filter are assumed to hold. */
    private static final double SUBSET_SELECTIVITY = 0.2;

    /** A skip scan seeks each value of the first key column in every partition. */
    private static final int MIN_SKIPPED_GROUP_SIZE = 256;

    private static final int MAX_SKIPPED_GROUP_COUNT = 2048;

    private final Relation.Scan scan;
    private final TableDefinition table;
    private final CostModel costs;
    private final Statistics statistics;

    /** The position of the column in whose order the statement needs only the first rows, or -1. */
    private final int orderPosition;

    /** Numbers the expressions that candidates restrict. */
    private final Map<Expression, Integer> computedKeys = new HashMap<>();

    /**
     * The read of one key.
     *
     * @param restrictedColumns the positions of the columns whose predicates narrow it
     */
    private record Candidate(Read read, Set<Integer> restrictedColumns) {
        /** Returns whether it is at least as good as {@code other} for any data. */
        boolean dominates(Candidate other) {
            return restrictedColumns.containsAll(other.restrictedColumns)
                    && (read.isOrdered() || !other.read.isOrdered());
        }

        Candidate withRead(Read newRead) {
            return new Candidate(newRead, restrictedColumns);
        }
    }

    /** Creates a selector whose choices depend on the catalog alone. */
    AccessPathSelector(Relation.Scan scan) {
        this(scan, CostModel.createDisabled());
    }

    AccessPathSelector(Relation.Scan scan, CostModel costs) {
        this.scan = scan;
        this.table = scan.table();
        this.costs = costs;
        this.statistics = table.kind() == TableKind.BASE ? costs.getStatistics() : Statistics.createDisabled();
        this.orderPosition = Iterables.indexOf(scan.columns(), column -> costs.findRowGoal(column) != null);
    }

    /** Returns disjoint reads that together find the rows that satisfy {@code predicates}. There are several only for an OR. */
    List<Read> selectReads(List<Expression> predicates) {
        Read read = selectRead(predicates);
        boolean isEquality = read.path() instanceof AccessPath.Equal;
        if (hasRowBound(read.path()) || isUniqueAccess(read.path()) || (isEquality && !statistics.isEnabled())) {
            return List.of(read);
        }
        Optional<Expression> disjunction = predicates.stream()
                .filter(predicate -> canSplit(predicate) && !(isEquality && narrowsRead(predicate, read)))
                .findFirst();
        if (disjunction.isEmpty() || (read.isOrdered() && narrowsRead(disjunction.get(), read))) {
            return List.of(read);
        }
        boolean isSameRange = isFilterRange(read.path()) && narrowsRead(disjunction.get(), read);
        if (!isSameRange && (read.isOrdered() || !(read.path() instanceof AccessPath.Full))) {
            statistics.noteAlternatives();
        }
        List<Read> split = splitDisjunction(predicates, (Expression.Or) disjunction.get());
        // Each of the split reads has a narrow read set, whereas that of one range spans them all.
        boolean prefersSplit = isSameRange
                || (statistics.hasCounts()
                        ? split.stream().mapToDouble(this::estimateCost).sum() < estimateCost(read)
                        : !isEquality && sumRowCounts(split) < read.rowCount());
        return prefersSplit ? split : List.of(read);
    }

    private static boolean hasRowBound(AccessPath path) {
        return path.getColumns().size() > path.getEqualityColumns().size() + 1;
    }

    private static boolean isFilterRange(AccessPath path) {
        return path instanceof AccessPath.Range range && range.isUnbounded();
    }

    private boolean narrowsRead(Expression disjunction, Read read) {
        return scan.getColumns(read.path().getColumns()).stream()
                .anyMatch(column -> FilterRanges.restrictsColumn(disjunction, column.index()));
    }

    /** Returns whether each key of {@code path} selects at most one row. */
    boolean isUniqueAccess(AccessPath path) {
        return path instanceof AccessPath.Equal equal && table.isUniqueKey(equal.columns());
    }

    private boolean canSplit(Expression predicate) {
        return predicate instanceof Expression.Or or
                && or.operands().size() <= MAX_SPLIT_DISJUNCTS
                && !ColumnSets.readsNoColumn(or)
                && or.operands().stream()
                        .allMatch(operand -> ColumnSets.readsNoColumn(operand)
                                || hasComputedPath(Expressions.splitConjuncts(operand))
                                || !(new AccessPathSelector(scan)
                                                .selectRead(Expressions.splitConjuncts(operand))
                                                .path()
                                        instanceof AccessPath.Full));
    }

    private boolean hasComputedPath(List<Expression> predicates) {
        return !listComputedCandidates(predicates).isEmpty();
    }

    /** A stored plan uses no computed index, and neither does a path that depends on the rows of a join. */
    private List<Candidate> listComputedCandidates(List<Expression> predicates) {
        List<Candidate> candidates = new ArrayList<>();
        for (TableDefinition.Index index :
                statistics.isEnabled() ? table.listComputedIndexes() : List.<TableDefinition.Index>of()) {
            for (Read read : new ComputedIndex(index, scan.columns()).matchReads(predicates)) {
                AccessPath.Computed path = (AccessPath.Computed) read.path();
                Set<Integer> restrictedColumns = new HashSet<>(index.listSatisfiedColumns());
                for (int position : path.keyPath().getColumns()) {
                    Expression key = path.keys().get(position);
                    // A negative number stands for an expression, which no restriction of a column replaces.
                    restrictedColumns.add(
                            key instanceof Column column
                                    ? column.index()
                                    : -1 - computedKeys.computeIfAbsent(key, _ -> computedKeys.size()));
                }
                candidates.add(new Candidate(read, restrictedColumns));
            }
        }
        return candidates;
    }

    private BitSet collectColumnIds(Set<Integer> restrictedColumns) {
        BitSet ids = ColumnSets.collectIds(scan.getColumns(
                restrictedColumns.stream().filter(position -> position >= 0).toList()));
        computedKeys.forEach((key, number) -> {
            if (restrictedColumns.contains(-1 - number)) {
                Expressions.collectColumns(key).stream()
                        .forEach(
                                position -> ids.set(scan.columns().get(position).index()));
            }
        });
        return ids;
    }

    static double sumRowCounts(List<Read> reads) {
        return reads.stream().mapToDouble(Read::rowCount).sum();
    }

    private List<Read> splitDisjunction(List<Expression> predicates, Expression.Or disjunction) {
        List<Read> reads = new ArrayList<>();
        List<Expression> exclusions = new ArrayList<>();
        int position = predicates.indexOf(disjunction);
        for (Expression disjunct : disjunction.operands()) {
            List<Expression> conjuncts = new ArrayList<>(predicates);
            conjuncts.remove(position);
            conjuncts.addAll(position, Relations.concat(exclusions, Expressions.splitConjuncts(disjunct)));
            Read read = selectRead(conjuncts);
            // In "$1 IS NULL OR id = $1" the first read is skipped, at no cost, whenever the statement is selective.
            reads.add(ColumnSets.readsNoColumn(disjunct) ? read.withRowCount(0) : read);
            exclusions.add(Predicates.createIsNotTrue(disjunct));
        }
        return reads;
    }

    /** Returns the best single read. A list of unique keys always is. */
    Read selectRead(List<Expression> predicates) {
        List<Candidate> candidates = listCandidates(predicates);
        Optional<Read> byUniqueKey = candidates.stream()
                .map(Candidate::read)
                .filter(read -> isUniqueAccess(read.path()))
                .min(Comparator.comparingDouble(Read::rowCount));
        if (byUniqueKey.isPresent()) {
            return byUniqueKey.get();
        }
        // The sort is stable, so ties go to the older index.
        candidates.sort(Comparator.comparingDouble(candidate -> candidate.read().rowCount()));
        if (!statistics.isEnabled()) {
            return selectWithoutCounts(candidates);
        }
        List<Candidate> alternatives = new ArrayList<>();
        for (Candidate candidate : candidates) {
            if (alternatives.stream().noneMatch(other -> other.dominates(candidate))) {
                alternatives.removeIf(candidate::dominates);
                alternatives.add(candidate);
            }
        }
        if (alternatives.size() > 1) {
            statistics.noteAlternatives();
        }
        double tableRowCount = costs.estimateTableRows(table);
        List<Candidate> measured = alternatives.stream()
                .map(candidate -> measureCandidate(candidate, tableRowCount))
                .toList();
        if (!statistics.hasCounts()) {
            return selectWithoutCounts(alternatives);
        }
        double matchCount = estimateMatchCount(measured, predicates, tableRowCount);
        List<Read> reads = measured.stream()
                .map(Candidate::read)
                .map(read -> new Read(read.path(), read.predicates(), read.rowCount(), matchCount, read.isOrdered()))
                .sorted(Comparator.comparingDouble(this::estimateCost))
                .toList();
        Read best = reads.getFirst();
        Read smallest = Collections.min(reads, Comparator.comparingDouble(Read::rowCount));
        return best.rowCount() > smallest.rowCount() && !hasEarlyMatch(best) ? smallest : best;
    }

    /** The cost of an ordered read assumes that its matches are spread evenly. Returns false if a sample shows otherwise. */
    private boolean hasEarlyMatch(Read read) {
        if (read.matchCount() / read.rowCount() * Probe.EarlyMatch.ROW_COUNT < 1 || isFilterRange(read.path())) {
            return true;
        }
        boolean descending = costs.isDescending(scan.columns().get(orderPosition));
        Expression filter = createProbeFilter(read, ColumnSets.collectIds(scan.columns()));
        Double result = statistics.findCount(new Probe.EarlyMatch(
                table.id(), read.path(), filter, new SortKey(orderPosition, descending, descending)));
        return result == null || result <= 1;
    }

    /** Returns those predicates of {@code read} on the columns {@code ids} that cannot fail, over the positions of the table. */
    private Expression createProbeFilter(Read read, BitSet ids) {
        Map<Integer, Expression> positions =
                ColumnSets.mapById(scan.columns(), LinearPlan.createColumns(table.getColumnTypes()));
        return Expressions.combineConjuncts(read.predicates().stream()
                .filter(predicate -> ColumnSets.readsAny(predicate, ids)
                        && ColumnSets.readsOnly(predicate, ids)
                        && !LinearPlan.canFail(predicate))
                .map(predicate -> ColumnSets.substituteColumns(predicate, positions))
                .toList());
    }

    /** A test such as {@code deleted_at IS NULL} may hold for most rows, so a read that yields the requested order is safer. */
    private static Read selectWithoutCounts(List<Candidate> candidates) {
        boolean hasOrderedRead =
                candidates.stream().anyMatch(candidate -> candidate.read().isOrdered());
        return candidates.stream()
                .map(Candidate::read)
                .filter(read -> read.isOrdered()
                        || !hasOrderedRead
                        || read.rowCount() < CostModel.TABLE_ROW_COUNT * SUBSET_SELECTIVITY)
                .findFirst()
                .orElseThrow();
    }

    private double estimateCost(Read read) {
        return read.isOrdered() && costs.findRowGoal(scan.columns().get(orderPosition)) instanceof Double goal
                ? read.rowCount() * CostModel.estimateReadShare(goal, read.matchCount())
                : read.rowCount();
    }

    /** Returns at least the full scan. */
    private List<Candidate> listCandidates(List<Expression> predicates) {
        KeyMatcher matcher = new KeyMatcher(scan, predicates);
        List<List<Integer>> keys = table.listKeys();
        List<List<Integer>> keyOrders = table.listKeyOrders();
        List<TableDefinition.Index> indexes = table.listCompleteIndexes();
        List<Candidate> candidates = new ArrayList<>();
        for (int position = 0; position < keys.size(); position++) {
            List<Integer> key = keys.get(position);
            List<Integer> keyOrder = keyOrders.get(position);
            List<Integer> conditionColumns =
                    position == 0 ? List.of() : indexes.get(position - 1).listSatisfiedColumns();
            List<Read> reads = Stream.of(matcher.matchEqualities(key), matcher.matchRange(key, keyOrder))
                    .filter(Objects::nonNull)
                    .toList();
            if (reads.isEmpty()
                    && statistics.isEnabled()
                    && (!conditionColumns.isEmpty() || matcher.restrictsColumn(key.getFirst()))) {
                AccessPath path = new AccessPath.Range(List.of(key.getFirst()), List.of(), null, null);
                reads = List.of(new Read(path, predicates, CostModel.TABLE_ROW_COUNT * SUBSET_SELECTIVITY));
            }
            reads.forEach(read -> candidates.add(createCandidate(read, key, keyOrder, conditionColumns, matcher)));
        }
        candidates.addAll(listComputedCandidates(predicates));
        if (statistics.isEnabled()
                && candidates.stream()
                        .allMatch(candidate ->
                                candidate.read().path().getEqualityColumns().isEmpty())) {
            keys.stream()
                    .filter(key -> key.size() > 1
                            && keys.stream().noneMatch(other -> other.getFirst().equals(key.get(1))))
                    .forEach(key -> addSkipScan(List.copyOf(key.subList(0, 2)), predicates, matcher, candidates));
        }
        boolean isOrdered = keys.stream().anyMatch(key -> !key.isEmpty() && key.getFirst() == orderPosition);
        candidates.add(new Candidate(
                new Read(
                        new AccessPath.Full(),
                        predicates,
                        CostModel.TABLE_ROW_COUNT,
                        CostModel.TABLE_ROW_COUNT,
                        isOrdered),
                Set.of()));
        return candidates;
    }

    /** Adds the read of one range of the second of {@code columns} for each value of the first, if it has few values. */
    private void addSkipScan(
            List<Integer> columns, List<Expression> predicates, KeyMatcher matcher, List<Candidate> candidates) {
        boolean isRestricted = matcher.restrictsColumn(columns.getLast());
        boolean isOrdered = columns.getLast() == orderPosition;
        if (matcher.restrictsColumn(columns.getFirst())
                || !(isRestricted || isOrdered)
                || !table.hasCompleteKey(columns)) {
            return;
        }
        statistics.noteAlternatives();
        double tableRowCount = costs.estimateTableRows(table);
        if (statistics.findCount(new Probe.RowsPerKey(table.id(), columns.subList(0, 1))) instanceof Double groupSize
                && groupSize >= Math.max(MIN_SKIPPED_GROUP_SIZE, tableRowCount / MAX_SKIPPED_GROUP_COUNT)) {
            AccessPath path = new AccessPath.Range(columns, List.of(), null, null);
            double rowCount = CostModel.TABLE_ROW_COUNT * SUBSET_SELECTIVITY;
            candidates.add(new Candidate(
                    new Read(path, predicates, rowCount, rowCount, isOrdered),
                    isRestricted ? Set.of(columns.getLast()) : Set.of()));
        }
    }

    private Candidate createCandidate(
            Read read, List<Integer> key, List<Integer> keyOrder, List<Integer> conditionColumns, KeyMatcher matcher) {
        int fixedCount = read.path().getEqualityColumns().size();
        Set<Integer> restrictedColumns = new HashSet<>(conditionColumns);
        restrictedColumns.addAll(keyOrder.stream().limit(fixedCount).toList());
        key.stream().skip(fixedCount).limit(1).filter(matcher::restrictsColumn).forEach(restrictedColumns::add);
        restrictedColumns.addAll(read.path().getColumns().stream()
                .filter(matcher::restrictsColumn)
                .toList());
        boolean isOrdered = keyOrder.stream().limit(fixedCount + 1).anyMatch(column -> column == orderPosition);
        return new Candidate(
                new Read(read.path(), read.predicates(), read.rowCount(), read.rowCount(), isOrdered),
                restrictedColumns);
    }

    /** A path that was not measured counts as the whole table, so an index that is created during a transaction changes no plan. */
    private Candidate measureCandidate(Candidate candidate, double tableRowCount) {
        Read read = candidate.read();
        if (candidate.restrictedColumns().isEmpty()) {
            return candidate.withRead(read.withRowCount(tableRowCount));
        }
        BitSet restrictedIds = collectColumnIds(candidate.restrictedColumns());
        Double rowCount = statistics.findCount(
                new Probe.RowCount(table.id(), read.path(), createProbeFilter(read, restrictedIds)));
        return candidate.withRead(
                read.withRowCount(Math.min(tableRowCount, Objects.requireNonNullElse(rowCount, tableRowCount))));
    }

    /** Assumes that the predicates on different columns are independent. */
    private double estimateMatchCount(List<Candidate> measured, List<Expression> predicates, double tableRowCount) {
        Set<Integer> countedColumns = new HashSet<>();
        double matchCount = tableRowCount;
        for (Candidate candidate : measured.stream()
                .sorted(Comparator.comparingDouble(other -> other.read().rowCount()))
                .toList()) {
            if (Collections.disjoint(countedColumns, candidate.restrictedColumns())) {
                matchCount *= candidate.read().rowCount() / tableRowCount;
                countedColumns.addAll(candidate.restrictedColumns());
            }
        }
        BitSet countedIds = collectColumnIds(countedColumns);
        boolean hasOtherPredicates =
                predicates.stream().anyMatch(predicate -> !ColumnSets.readsOnly(predicate, countedIds));
        return Math.max(1, hasOtherPredicates ? matchCount * CostModel.FILTER_SELECTIVITY : matchCount);
    }
}
