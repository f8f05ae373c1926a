package dev.tidemark.sql.optimizer;

import com.google.common.collect.Lists;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expression.Column;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.logical.ColumnSets;
import dev.tidemark.sql.logical.EquiCondition;
import dev.tidemark.sql.logical.PlanningContext;
import dev.tidemark.sql.logical.Relation;
import dev.tidemark.sql.logical.Relations;
import dev.tidemark.sql.plan.LinearPlan;
import dev.tidemark.sql.plan.Plan.JoinKind;
import dev.tidemark.sql.plan.PlanValidator;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Rewrites the predicates of a bound statement into forms that have access paths, before it is optimized. */
final class PredicateRewriter {
    /** A shorter list of rows stays a filter, which a write can evaluate row by row. */
    private static final int MIN_JOINED_ROW_COUNT = 32;

    private final PlanningContext context;
    private final OptionalFilters optionalFilters;
    private final Statistics statistics;

    /** The scans so far of tables that have a computed index. Inputs are rewritten before the predicates that read them. */
    private final List<Relation.Scan> indexedScans = new ArrayList<>();

    PredicateRewriter(PlanningContext context, Statistics statistics) {
        this.context = context;
        this.statistics = statistics;
        this.optionalFilters = new OptionalFilters(statistics);
    }

    Relation rewriteTree(Relation relation) {
        return restrictDomains(rewritePredicates(relation), List.of());
    }

    private Relation rewritePredicates(Relation relation) {
        return switch (Relations.mapInputs(relation, this::rewritePredicates)) {
            case Relation.Filter(Relation.Scan scan, List<Expression> predicates) ->
                joinRowLists(scan, resolveAll(predicates));
            case Relation.Filter filter -> new Relation.Filter(filter.input(), resolveAll(filter.predicates()));
            case Relation.Join join ->
                new Relation.Join(join.kind(), join.left(), join.right(), resolveAll(join.conditions()));
            case Relation.Scan scan
            when scan.table().indexes().stream().anyMatch(TableDefinition.Index::isComputed) -> {
                indexedScans.add(scan);
                yield scan;
            }
            case Relation other -> other;
        };
    }

    private List<Expression> resolveAll(List<Expression> predicates) {
        return ComputedIndex.restoreConstants(
                indexedScans, Relations.mapAll(predicates, optionalFilters::resolvePredicate), statistics);
    }

    /** Turns {@code (a, b) IN (...)} into a semi join, which looks each row of the list up and tests no row against all of them. */
    private Relation joinRowLists(Relation.Scan scan, List<Expression> predicates) {
        List<Expression> conjuncts = predicates.stream()
                .flatMap(predicate -> Expressions.splitConjuncts(predicate).stream())
                .toList();
        for (Expression conjunct : conjuncts) {
            if (conjunct instanceof Expression.Or or
                    && or.operands().size() >= MIN_JOINED_ROW_COUNT
                    && createRowListJoin(scan, or.operands()) instanceof Relation join) {
                return Relations.createFilter(
                        join,
                        conjuncts.stream().filter(other -> !other.equals(or)).toList());
            }
        }
        return new Relation.Filter(scan, predicates);
    }

    private @Nullable Relation createRowListJoin(Relation.Scan scan, List<Expression> disjuncts) {
        List<Column> columns = new ArrayList<>();
        List<List<Expression>> rows = new ArrayList<>();
        for (Expression disjunct : disjuncts) {
            List<Column> rowColumns = new ArrayList<>();
            List<Expression> row = new ArrayList<>();
            for (Expression test : Expressions.splitConjuncts(disjunct)) {
                if (!(Restriction.match(test) instanceof Restriction.OneOf(Column column, List<Expression> values))
                        || values.size() != 1
                        || !PlanValidator.haveSameLayout(
                                List.of(column.type()),
                                List.of(values.getFirst().type()))) {
                    return null;
                }
                rowColumns.add(column);
                row.add(values.getFirst());
            }
            if (rows.isEmpty()) {
                columns.addAll(rowColumns);
            } else if (!columns.equals(rowColumns)) {
                return null;
            }
            rows.add(row);
        }
        List<Integer> positions = Lists.transform(columns, scan.columns()::indexOf);
        if (positions.contains(-1)
                || scan.table().findKeyPrefix(List.of(), positions).size() < 2) {
            return null;
        }
        List<Column> listColumns = context.createColumnsFor(columns);
        return new Relation.Join(
                JoinKind.SEMI,
                scan,
                new Relation.Values(listColumns, rows),
                EquiCondition.equateAll(columns, listColumns, false));
    }

    /**
     * Copies predicates into the domains of correlated subqueries, which the binder took before it had bound WHERE.
     *
     * @param predicates those that operators above {@code relation} apply to each row that stems from one of its rows
     */
    private Relation restrictDomains(Relation relation, List<Expression> predicates) {
        return switch (relation) {
            case Relation.Filter filter ->
                new Relation.Filter(
                        restrictDomains(filter.input(), addConjuncts(predicates, filter.predicates())),
                        filter.predicates());
            case Relation.Extend _, Relation.Sort _ ->
                Relations.mapInputs(relation, input -> restrictDomains(input, predicates));
            case Relation.Join join
            when join.kind() != JoinKind.FULL -> {
                boolean isInner = join.kind() == JoinKind.INNER;
                List<Expression> applied = isInner ? addConjuncts(predicates, join.conditions()) : predicates;
                Relation right = restrictDomains(join.right(), isInner ? applied : List.of());
                yield new Relation.Join(
                        join.kind(),
                        restrictDomains(join.left(), applied),
                        applied.isEmpty() || !context.hasDomains() ? right : filterDomain(right, join, applied),
                        join.conditions());
            }
            default -> Relations.mapInputs(relation, input -> restrictDomains(input, List.of()));
        };
    }

    private List<Expression> addConjuncts(List<Expression> known, List<Expression> predicates) {
        return !context.hasDomains()
                ? known
                : Relations.concat(
                        known,
                        predicates.stream()
                                .flatMap(predicate -> Expressions.splitConjuncts(predicate).stream())
                                .filter(conjunct ->
                                        !LinearPlan.canFail(conjunct) && !ColumnSets.readsNoColumn(conjunct))
                                .toList());
    }

    /** Filters the domain in {@code relation}, a part of the right input of {@code join}, that this join matches with its left input. */
    private Relation filterDomain(Relation relation, Relation.Join join, List<Expression> predicates) {
        context.chargeSteps(1);
        if (relation instanceof Relation.Aggregate distinct
                && distinct.calls().isEmpty()
                && !distinct.keys().isEmpty()
                && context.findDomain(distinct.keys().getFirst()) instanceof PlanningContext.Domain domain
                && ColumnSets.collectIds(join.conditions()).get(domain.joinedId())) {
            BitSet leftIds = Relations.getOutputIds(join.left());
            BitSet inputIds = Relations.getOutputIds(distinct.input());
            List<Expression> copied = predicates.stream()
                    .filter(predicate -> ColumnSets.readsOnly(predicate, leftIds))
                    .map(predicate -> context.substitute(predicate, domain.copies()))
                    .filter(predicate -> ColumnSets.readsOnly(predicate, inputIds))
                    .toList();
            if (!copied.isEmpty()) {
                return Relations.mapInputs(distinct, input -> new Relation.Filter(input, copied));
            }
        }
        return Relations.mapInputs(relation, input -> filterDomain(input, join, predicates));
    }
}
