package dev.tidemark.sql.optimizer;

import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expression.Column;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.function.ConstantFolder;
import dev.tidemark.sql.logical.Relation;
import dev.tidemark.sql.logical.Relations;
import dev.tidemark.sql.plan.AccessPath;
import dev.tidemark.sql.plan.LinearPlan;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Finds the access paths that the predicates on one table give each of its keys, with estimates that need no statistics. */
final class KeyMatcher {
    /** The keys of several columns are all combinations of their values, so further columns are left to the filter past this count. */
    private static final int MAX_KEY_COMBINATIONS = 10_000;

    private static final int ASSUMED_ARRAY_LENGTH = 10;
    private static final double BOUND_SELECTIVITY = 0.05;

    /** A pattern in a parameter may have no prefix, so any bound is preferred to it. */
    private static final double TEXT_PREFIX_SELECTIVITY = 0.06;

    /** Ranks a path above the same one without a further NULL test, or a further column of a row comparison. */
    private static final double REFINEMENT_SELECTIVITY = 0.9;

    private final Relation.Scan scan;
    private final List<Expression> predicates;
    private final List<Restriction> restrictions;

    KeyMatcher(Relation.Scan scan, List<Expression> predicates) {
        this.scan = scan;
        this.predicates = predicates;
        this.restrictions = Restriction.deriveAll(predicates);
    }

    @Nullable
    Read matchEqualities(List<Integer> key) {
        List<Expression> candidates = new ArrayList<>();
        double keyCount = 1;
        for (Column column : scan.getColumns(key)) {
            Restriction equality = findEquality(column);
            if (equality == null
                    || (keyCount > 1
                            && countValues(equality) > 1
                            && keyCount * countValues(equality) > MAX_KEY_COMBINATIONS)) {
                break;
            }
            candidates.add(createCandidates(equality));
            keyCount *= countValues(equality);
        }
        double rowCount = keyCount * CostModel.assumeRowsPerKey(scan.table(), key, candidates.size());
        // A list of keys is preferred to a scan however long it is, because the table may be far larger than assumed.
        return candidates.isEmpty()
                ? null
                : new Read(
                        new AccessPath.Equal(List.copyOf(key.subList(0, candidates.size())), candidates),
                        predicates,
                        Math.min(rowCount, CostModel.TABLE_ROW_COUNT * BOUND_SELECTIVITY / 2));
    }

    /** Fixes as many leading columns of {@code key} as have a single value, and bounds the following ones of {@code keyOrder}. */
    @Nullable
    Read matchRange(List<Integer> key, List<Integer> keyOrder) {
        List<Expression> prefix = new ArrayList<>();
        List<Integer> nullTestedColumns = new ArrayList<>();
        for (int position : key) {
            Column column = scan.columns().get(position);
            if (findEquality(column) instanceof Restriction.OneOf oneOf && countValues(oneOf) == 1) {
                prefix.add(oneOf.values().getFirst());
            } else if (findRestriction(column, Restriction.NotDistinct.class) instanceof Restriction.NotDistinct test) {
                prefix.add(test.value());
                nullTestedColumns.add(position);
            } else {
                break;
            }
        }
        List<Column> following = scan.getColumns(keyOrder.subList(prefix.size(), keyOrder.size()));
        AccessPath.Bound lower = findBound(predicates, following, true);
        AccessPath.Bound upper = findBound(predicates, following, false);
        Restriction.TextPrefix text =
                following.isEmpty() ? null : findRestriction(following.getFirst(), Restriction.TextPrefix.class);
        int boundedCount = Math.max(Math.max(countColumns(lower), countColumns(upper)), text == null ? 0 : 1);
        if (boundedCount == 0 && nullTestedColumns.isEmpty()) {
            return null;
        }
        double rowCount = estimateRowsPerPrefix(key, prefix.size(), nullTestedColumns)
                * estimateSelectivity(lower)
                * estimateSelectivity(upper)
                * (text == null ? 1 : TEXT_PREFIX_SELECTIVITY);
        return new Read(
                new AccessPath.Range(
                        List.copyOf(keyOrder.subList(0, prefix.size() + boundedCount)),
                        prefix,
                        lower,
                        upper,
                        text == null ? null : text.test().arguments().getLast()),
                // Unlike LIKE, the test cannot fail, so no row outside the path reaches a predicate that can.
                text == null
                        ? predicates
                        : Relations.removeDuplicates(Relations.concat(List.of(text.test()), predicates)),
                Math.max(2, rowCount));
    }

    /** Returns whether a predicate limits the column at {@code position}, so that {@link FilterRanges} can narrow a read by it. */
    boolean restrictsColumn(int position) {
        return predicates.stream()
                .anyMatch(predicate -> FilterRanges.restrictsColumn(
                        predicate, scan.columns().get(position).index()));
    }

    private double estimateRowsPerPrefix(List<Integer> key, int prefixLength, List<Integer> nullTestedColumns) {
        int equalityCount = prefixLength - nullTestedColumns.size();
        List<Integer> reorderedKey = Relations.concat(
                key.stream().filter(Predicate.not(nullTestedColumns::contains)).toList(), nullTestedColumns);
        double rowCount = CostModel.assumeRowsPerKey(scan.table(), reorderedKey, equalityCount);
        if (nullTestedColumns.isEmpty()) {
            return rowCount;
        }
        return equalityCount == 0 ? rowCount * CostModel.FILTER_SELECTIVITY : rowCount * REFINEMENT_SELECTIVITY;
    }

    private static double estimateSelectivity(AccessPath.@Nullable Bound bound) {
        return bound == null ? 1 : BOUND_SELECTIVITY * Math.pow(REFINEMENT_SELECTIVITY, countColumns(bound) - 1);
    }

    private static int countColumns(AccessPath.@Nullable Bound bound) {
        return bound == null ? 0 : bound.listValues().size();
    }

    static boolean isEquality(Restriction restriction) {
        return restriction instanceof Restriction.OneOf || restriction instanceof Restriction.InArray;
    }

    private @Nullable Restriction findEquality(Column column) {
        return restrictions.stream()
                .filter(restriction -> restriction.column().equals(column) && isEquality(restriction))
                .min(Comparator.comparingInt(KeyMatcher::countValues))
                .orElse(null);
    }

    private <T extends Restriction> @Nullable T findRestriction(Column column, Class<T> kind) {
        return restrictions.stream()
                .filter(restriction -> restriction.column().equals(column) && kind.isInstance(restriction))
                .map(kind::cast)
                .findFirst()
                .orElse(null);
    }

    /** Returns the bound of the most leading {@code columns}. A row comparison has the form {@code a >= 1 AND (a > 1 OR b > 2)}. */
    private static AccessPath.@Nullable Bound findBound(
            List<Expression> predicates, List<Column> columns, boolean isLower) {
        AccessPath.Bound best = null;
        for (Expression predicate : columns.isEmpty() ? List.<Expression>of() : predicates) {
            if (Restriction.match(predicate)
                            instanceof Restriction.Bound(Column column, AccessPath.Bound bound, boolean lower)
                    && column.equals(columns.getFirst())
                    && lower == isLower) {
                AccessPath.Bound refined = bound.inclusive() ? refineBound(bound, predicates, columns, isLower) : bound;
                best = countColumns(refined) > countColumns(best) ? refined : best;
            }
        }
        return best;
    }

    private static AccessPath.Bound refineBound(
            AccessPath.Bound bound, List<Expression> predicates, List<Column> columns, boolean isLower) {
        Restriction strict =
                new Restriction.Bound(columns.getFirst(), new AccessPath.Bound(bound.value(), false), isLower);
        for (Expression predicate : predicates) {
            if (predicate instanceof Expression.Or or
                    && or.operands().size() == 2
                    && strict.equals(Restriction.match(or.operands().getFirst()))
                    && !LinearPlan.canFail(or)) {
                List<Expression> tieBreakers =
                        Expressions.splitConjuncts(or.operands().getLast());
                return new AccessPath.Bound(
                        bound.value(), true, findBound(tieBreakers, columns.subList(1, columns.size()), isLower));
            }
        }
        return bound;
    }

    private static int countValues(Restriction equality) {
        return equality instanceof Restriction.OneOf oneOf ? oneOf.values().size() : ASSUMED_ARRAY_LENGTH;
    }

    static Expression createCandidates(Restriction equality) {
        return equality instanceof Restriction.InArray inArray
                ? inArray.array()
                : ConstantFolder.foldConstants(new Expression.Tuple(
                        ((Restriction.OneOf) equality).values(),
                        equality.column().type().toArrayType()));
    }
}
