package dev.tidemark.sql.optimizer;

import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expression.Column;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.logical.ColumnSets;
import dev.tidemark.sql.logical.Predicates;
import dev.tidemark.sql.logical.Relation;
import dev.tidemark.sql.logical.Relations;
import dev.tidemark.sql.plan.AccessPath;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Chooses the primary key or index that reads the fewest rows for the predicates on one table. */
final class AccessPathSelector {
    /** The keys of several columns are all combinations of their values, so further columns are left to the filter past this count. */
    private static final int MAX_KEY_COMBINATIONS = 10_000;

    private static final int MAX_SPLIT_DISJUNCTS = 16;
    private static final int ASSUMED_ARRAY_LENGTH = 10;
    private static final double BOUND_SELECTIVITY = 0.05;

    private final Relation.Scan scan;
    private final List<Restriction> restrictions;

    private AccessPathSelector(Relation.Scan scan, List<Expression> predicates) {
        this.scan = scan;
        this.restrictions = Restriction.deriveAll(predicates);
    }

    /** One read of the table, which finds an estimated {@code rowCount} rows and then applies {@code predicates}. */
    record Read(AccessPath path, List<Expression> predicates, double rowCount) {}

    /** Returns disjoint reads that together find the rows that satisfy {@code predicates}. There are several only for an OR over different indexes. */
    static List<Read> selectReads(Relation.Scan scan, List<Expression> predicates) {
        List<Read> best = List.of(selectRead(scan, predicates));
        if (!(best.getFirst().path() instanceof AccessPath.Equal)) {
            Optional<Expression> disjunction = predicates.stream()
                    .filter(predicate -> canSplit(scan, predicate))
                    .findFirst();
            if (disjunction.isPresent()) {
                List<Read> split = splitDisjunction(scan, predicates, (Expression.Or) disjunction.get());
                return sumRowCounts(split) < sumRowCounts(best) ? split : best;
            }
        }
        return best;
    }

    private static boolean canSplit(Relation.Scan scan, Expression predicate) {
        return predicate instanceof Expression.Or or
                && or.operands().size() <= MAX_SPLIT_DISJUNCTS
                && !ColumnSets.readsNoColumn(or)
                && or.operands().stream()
                        .allMatch(operand -> ColumnSets.readsNoColumn(operand)
                                || !(selectRead(scan, Expressions.splitConjuncts(operand))
                                                .path()
                                        instanceof AccessPath.Full));
    }

    static double sumRowCounts(List<Read> reads) {
        return reads.stream().mapToDouble(Read::rowCount).sum();
    }

    private static List<Read> splitDisjunction(
            Relation.Scan scan, List<Expression> predicates, Expression.Or disjunction) {
        List<Read> reads = new ArrayList<>();
        List<Expression> exclusions = new ArrayList<>();
        int position = predicates.indexOf(disjunction);
        for (Expression disjunct : disjunction.operands()) {
            List<Expression> conjuncts = new ArrayList<>(predicates);
            conjuncts.remove(position);
            conjuncts.addAll(position, Relations.concat(exclusions, Expressions.splitConjuncts(disjunct)));
            Read read = selectRead(scan, conjuncts);
            // In "$1 IS NULL OR id = $1" the first read is skipped, at no cost, whenever the statement is selective.
            reads.add(ColumnSets.readsNoColumn(disjunct) ? new Read(read.path(), conjuncts, 0) : read);
            exclusions.add(Predicates.createIsNotTrue(disjunct));
        }
        return reads;
    }

    private static Read selectRead(Relation.Scan scan, List<Expression> predicates) {
        AccessPathSelector selector = new AccessPathSelector(scan, predicates);
        Read best = new Read(new AccessPath.Full(), predicates, CostModel.TABLE_ROW_COUNT);
        for (List<Integer> key : scan.table().listKeys()) {
            Read candidate = selector.matchKey(key, predicates);
            if (candidate != null && candidate.rowCount() < best.rowCount()) {
                best = candidate;
            }
        }
        return best;
    }

    private @Nullable Read matchKey(List<Integer> key, List<Expression> predicates) {
        List<Restriction> equalities = new ArrayList<>();
        double keyCount = 1;
        for (int position : key) {
            Restriction equality = findEquality(scan.columns().get(position));
            if (equality == null
                    || (keyCount > 1
                            && countValues(equality) > 1
                            && keyCount * countValues(equality) > MAX_KEY_COMBINATIONS)) {
                break;
            }
            equalities.add(equality);
            keyCount *= countValues(equality);
        }
        int prefixLength = equalities.size();
        double rowCount = CostModel.estimateRowsPerKey(scan.table(), key, prefixLength);
        if (prefixLength < key.size() && equalities.stream().allMatch(equality -> countValues(equality) == 1)) {
            AccessPath.Bound lower = findBound(scan.columns().get(key.get(prefixLength)), true);
            AccessPath.Bound upper = findBound(scan.columns().get(key.get(prefixLength)), false);
            if (lower != null || upper != null) {
                List<Expression> prefix = equalities.stream()
                        .map(equality -> ((Restriction.OneOf) equality).values().getFirst())
                        .toList();
                return new Read(
                        new AccessPath.Range(List.copyOf(key.subList(0, prefixLength + 1)), prefix, lower, upper),
                        predicates,
                        Math.max(
                                2,
                                rowCount
                                        * (lower == null ? 1 : BOUND_SELECTIVITY)
                                        * (upper == null ? 1 : BOUND_SELECTIVITY)));
            }
        }
        // A list of keys is preferred to a scan however long it is, because the table may be far larger than assumed.
        return prefixLength == 0
                ? null
                : new Read(
                        new AccessPath.Equal(
                                List.copyOf(key.subList(0, prefixLength)),
                                equalities.stream()
                                        .map(AccessPathSelector::createCandidates)
                                        .toList()),
                        predicates,
                        Math.min(keyCount * rowCount, CostModel.TABLE_ROW_COUNT * BOUND_SELECTIVITY / 2));
    }

    private @Nullable Restriction findEquality(Column column) {
        return restrictions.stream()
                .filter(restriction ->
                        restriction.column().equals(column) && !(restriction instanceof Restriction.Bound))
                .min(Comparator.comparingInt(AccessPathSelector::countValues))
                .orElse(null);
    }

    private AccessPath.@Nullable Bound findBound(Column column, boolean isLower) {
        for (Restriction restriction : restrictions) {
            if (restriction instanceof Restriction.Bound bound
                    && bound.column().equals(column)
                    && bound.isLower() == isLower) {
                return bound.bound();
            }
        }
        return null;
    }

    private static int countValues(Restriction equality) {
        return equality instanceof Restriction.OneOf oneOf ? oneOf.values().size() : ASSUMED_ARRAY_LENGTH;
    }

    private static Expression createCandidates(Restriction equality) {
        return equality instanceof Restriction.InArray inArray
                ? inArray.array()
                : Expressions.foldConstants(new Expression.Tuple(
                        ((Restriction.OneOf) equality).values(),
                        equality.column().type().toArrayType()));
    }
}
