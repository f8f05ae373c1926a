package dev.tidemark.sql.optimizer;

import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.function.ConstantFolder;
import dev.tidemark.sql.logical.ColumnSets;
import dev.tidemark.sql.logical.PlanningContext;
import dev.tidemark.sql.logical.Predicates;
import dev.tidemark.sql.logical.Relation;
import dev.tidemark.sql.logical.RelationProperties;
import dev.tidemark.sql.logical.Relations;
import dev.tidemark.sql.plan.Plan.JoinKind;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/**
 * A tree of joins, filters and computed columns, taken apart so that it can be rebuilt in any valid order. Computed columns are
 * substituted into the predicates and evaluated last. An outer join whose padded rows a predicate rejects becomes an inner join.
 */
final class JoinGraph {
    private final PlanningContext context;
    private final boolean startsWithSubqueries;
    private final List<Leaf> leaves = new ArrayList<>();
    private final List<Relation.Extend> extensions = new ArrayList<>();
    private List<Expression> predicates = new ArrayList<>();

    /**
     * An input, and how it is joined to the inputs before it.
     *
     * @param conditions those of a left, semi or anti join; the conditions of inner joins are among the graph's predicates
     */
    record Leaf(JoinKind kind, Relation relation, List<Expression> conditions) {}

    /** If {@code startsWithSubqueries}, an uncorrelated subquery that an OR reads may come first, so that its value gives an access path. */
    JoinGraph(
            PlanningContext context,
            Relation relation,
            List<Expression> outerPredicates,
            boolean startsWithSubqueries) {
        this.context = context;
        this.startsWithSubqueries = startsWithSubqueries;
        addPredicates(outerPredicates);
        addRelation(relation);
        if (leaves.stream().noneMatch(leaf -> leaf.kind() == JoinKind.INNER)) {
            leaves.add(new Leaf(JoinKind.INNER, Relation.UNIT, List.of()));
        }
    }

    /** Returns the leaves in the order of the statement's text. */
    List<Leaf> getLeaves() {
        return leaves.reversed();
    }

    /** Returns the predicates, those that were lower in the tree first, because they may guard the others against errors. */
    List<Expression> getPredicates() {
        return Relations.removeDuplicates(predicates);
    }

    /** Returns the computed columns, those that were higher in the tree first. */
    List<Relation.Extend> getExtensions() {
        return extensions;
    }

    Relation addComputedColumns(Relation joined) {
        Relation result = joined;
        for (Relation.Extend extension : extensions.reversed()) {
            result = new Relation.Extend(result, extension.columns(), extension.expressions());
        }
        return result;
    }

    private void addRelation(Relation relation) {
        switch (relation) {
            case Relation.Filter filter -> {
                addPredicates(filter.predicates());
                addRelation(filter.input());
            }
            case Relation.Extend extend -> {
                addExtension(extend);
                addRelation(extend.input());
            }
            case Relation.Values values
            when values.rows().size() == 1 -> {
                if (!values.columns().isEmpty()) {
                    addExtension(new Relation.Extend(
                            Relation.UNIT, values.columns(), values.rows().getFirst()));
                }
            }
            case Relation.Sort sort -> addRelation(sort.input());
            case Relation.Join join -> addJoin(reduceOuterJoin(join));
            default -> leaves.add(new Leaf(JoinKind.INNER, relation, List.of()));
        }
    }

    private void addJoin(Relation.Join join) {
        switch (join.kind()) {
            case FULL -> leaves.add(new Leaf(JoinKind.INNER, join, List.of()));
            case INNER -> {
                addPredicates(join.conditions());
                addRelation(join.right());
                addRelation(join.left());
            }
            case LEFT, SEMI, ANTI -> {
                leaves.add(
                        isSubqueryOfDisjunction(join)
                                ? new Leaf(
                                        JoinKind.INNER,
                                        new Relation.Join(JoinKind.LEFT, Relation.UNIT, join.right(), List.of()),
                                        List.of())
                                : new Leaf(join.kind(), join.right(), normalizeAll(join.conditions())));
                addRelation(join.left());
            }
        }
    }

    private boolean isSubqueryOfDisjunction(Relation.Join join) {
        if (!startsWithSubqueries
                || join.kind() != JoinKind.LEFT
                || !join.conditions().isEmpty()
                || !RelationProperties.dependsOnTables(join.left())) {
            return false;
        }
        BitSet rightIds = Relations.getOutputIds(join.right());
        return predicates.stream()
                .anyMatch(predicate -> predicate instanceof Expression.Or && ColumnSets.readsAny(predicate, rightIds));
    }

    private Relation.Join reduceOuterJoin(Relation.Join join) {
        if (join.kind() != JoinKind.LEFT && join.kind() != JoinKind.FULL) {
            return join;
        }
        boolean requiresLeft = join.kind() == JoinKind.LEFT || isRequired(join.left());
        if (isRequired(join.right())) {
            return requiresLeft
                    ? new Relation.Join(JoinKind.INNER, join.left(), join.right(), join.conditions())
                    : new Relation.Join(JoinKind.LEFT, join.right(), join.left(), join.conditions());
        }
        return requiresLeft ? new Relation.Join(JoinKind.LEFT, join.left(), join.right(), join.conditions()) : join;
    }

    /** Returns whether a predicate rejects the rows in which {@code input} is padded with NULLs. */
    private boolean isRequired(Relation input) {
        BitSet ids = Relations.getOutputIds(input);
        context.chargeSteps(predicates.size());
        return predicates.stream().anyMatch(predicate -> Predicates.rejectsNulls(predicate, ids));
    }

    private void addExtension(Relation.Extend extend) {
        extensions.add(extend);
        Map<Integer, Expression> definitions = ColumnSets.mapById(extend.columns(), extend.expressions());
        UnaryOperator<Expression> inliner = predicate -> context.substitute(predicate, definitions);
        predicates = normalizeAll(Relations.mapAll(predicates, inliner));
        leaves.replaceAll(leaf ->
                new Leaf(leaf.kind(), leaf.relation(), normalizeAll(Relations.mapAll(leaf.conditions(), inliner))));
    }

    private void addPredicates(List<Expression> lowerPredicates) {
        predicates.addAll(0, normalizeAll(lowerPredicates));
    }

    private List<Expression> normalizeAll(List<Expression> conjuncts) {
        List<Expression> normalized = new ArrayList<>();
        conjuncts.forEach(conjunct -> normalized.addAll(
                Predicates.normalize(ConstantFolder.foldConstants(context.checkExpression(conjunct)))));
        return normalized;
    }
}
