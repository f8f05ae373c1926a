package dev.tidemark.sql.optimizer;

import com.google.common.base.Verify;
import com.google.common.collect.Iterables;
import dev.tidemark.sql.expression.ComparisonOperator;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expression.Column;
import dev.tidemark.sql.expression.Expression.Comparison;
import dev.tidemark.sql.logical.ColumnSets;
import dev.tidemark.sql.logical.EquiCondition;
import dev.tidemark.sql.logical.PlanningContext;
import dev.tidemark.sql.logical.Projection;
import dev.tidemark.sql.logical.Relation;
import dev.tidemark.sql.logical.RelationProperties;
import dev.tidemark.sql.logical.Relations;
import dev.tidemark.sql.plan.AccessPath;
import dev.tidemark.sql.plan.Plan.JoinKind;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Rebuilds a {@link JoinGraph} as a left-deep tree. Each predicate goes to the lowest operator that has its columns. From each
 * possible first input it greedily adds the cheapest next one, and keeps the cheapest tree.
 */
final class JoinOrderer {
    /** With more inputs, only the cheapest ones are tried first. */
    private static final int MAX_START_COUNT = 8;

    private final PlanningContext context;
    private final JoinGraph graph;
    private final Optimizer optimizer;
    private final CatchKeys catchKeys;
    private final CostModel costs;
    private final EquivalenceClasses equivalences = new EquivalenceClasses();
    private final List<Expression> unplacedPredicates = new ArrayList<>();
    private final Map<Column, List<Expression>> restrictionsByColumn = new LinkedHashMap<>();
    private List<List<Column>> classes = List.of();

    JoinOrderer(PlanningContext context, JoinGraph graph, Optimizer optimizer, CatchKeys catchKeys) {
        this.catchKeys = catchKeys;
        this.context = context;
        this.graph = graph;
        this.optimizer = optimizer;
        this.costs = optimizer.getCosts();
    }

    /** An optimized leaf. */
    private record Input(
            JoinKind kind, Relation relation, BitSet ids, List<Expression> conditions, CostModel.Estimate estimate) {}

    /** A tree over some of the inputs, with the predicates that it has not applied yet. */
    private record Tree(
            Relation relation, BitSet ids, CostModel.Estimate estimate, List<Expression> pendingPredicates) {}

    Relation buildRelation() {
        List<JoinGraph.Leaf> leaves = graph.getLeaves();
        if (leaves.size() == 1) {
            return graph.addComputedColumns(
                    optimizer.optimizeLeaf(leaves.getFirst().relation(), graph.getPredicates()));
        }
        classifyPredicates();
        int keyedIndex = Iterables.indexOf(
                leaves,
                leaf -> leaf.kind() == JoinKind.INNER && catchKeys.intersects(Relations.getOutputIds(leaf.relation())));
        List<Expression> predicates = graph.getPredicates();
        Column orderColumn = leaves.stream()
                .flatMap(leaf -> Relations.getOutputs(leaf.relation()).stream())
                .filter(column -> costs.findRowGoal(column) != null)
                .findFirst()
                .orElse(null);
        Double rowGoal = orderColumn == null ? null : costs.findRowGoal(orderColumn);
        if (orderColumn != null) {
            costs.setRowGoal(orderColumn, null);
        }
        List<Input> inputs =
                leaves.stream().map(leaf -> optimizeInput(leaf, predicates)).toList();
        List<Input> drivers = (keyedIndex < 0 ? inputs.stream() : Stream.of(inputs.get(keyedIndex)))
                .map(this::findDriver)
                .filter(Objects::nonNull)
                .sorted(Comparator.comparingDouble(input -> input.estimate().getTotal()))
                .limit(MAX_START_COUNT)
                .toList();
        drivers = selectDrivers(drivers, inputs.size());
        Tree best = drivers.stream()
                .map(first -> buildTree(first, inputs))
                .min(Comparator.comparingDouble(tree -> tree.estimate().getTotal()))
                .orElseThrow();
        if (orderColumn != null && rowGoal != null) {
            best = considerOrderedStart(best, drivers, inputs, orderColumn, rowGoal);
        }
        Verify.verify(
                best.pendingPredicates().isEmpty(), "predicates read undefined columns: %s", best.pendingPredicates());
        return graph.addComputedColumns(best.relation());
    }

    /**
     * Returns the inputs that may come first, and notes if the counts decide among them. A statement that lists unique keys
     * starts with them, unless a further join could multiply its rows before an input that has a selective path of its own.
     */
    private List<Input> selectDrivers(List<Input> drivers, int inputCount) {
        if (drivers.size() < 2 || !costs.getStatistics().isEnabled()) {
            return drivers;
        }
        List<Input> bounded =
                drivers.stream().filter(driver -> isBounded(driver.relation())).toList();
        boolean listsKeys = bounded.stream().anyMatch(driver -> RelationProperties.dependsOnTables(driver.relation()));
        boolean hasOtherPath = drivers.stream()
                .anyMatch(driver -> !isBounded(driver.relation())
                        && (!listsKeys
                                || inputCount == 2
                                || restrictionsByColumn.keySet().stream()
                                        .anyMatch(column -> driver.ids().get(column.index())))
                        && ScanSelection.match(driver.relation()) instanceof ScanSelection selection
                        && !(selection.selectAssumedPath() instanceof AccessPath.Full));
        if (bounded.isEmpty() || (hasOtherPath && (!listsKeys || inputCount > 2))) {
            costs.getStatistics().noteAlternatives();
            return drivers;
        }
        return listsKeys && inputCount == 2 && hasOtherPath ? bounded : drivers;
    }

    /** Returns whether the statement itself lists the rows of {@code relation}, or their unique keys. */
    private static boolean isBounded(Relation relation) {
        return ScanSelection.match(relation) instanceof ScanSelection selection
                ? selection.listsUniqueKeys()
                : !(relation instanceof Relation.Scan)
                        && Relations.getInputs(relation).stream().allMatch(JoinOrderer::isBounded);
    }

    /** Returns the tree that starts with a read in the order of {@code orderColumn} if its first rows cost less than all of {@code best}. */
    private Tree considerOrderedStart(
            Tree best, List<Input> drivers, List<Input> inputs, Column orderColumn, double rowGoal) {
        costs.setRowGoal(orderColumn, rowGoal);
        Input first = Iterables.find(
                drivers,
                driver -> driver.kind() == JoinKind.INNER && driver.ids().get(orderColumn.index()),
                null);
        if (first != null && ScanSelection.match(first.relation()) instanceof ScanSelection selection) {
            Read read = new AccessPathSelector(selection.scan(), costs).selectRead(selection.predicates());
            if (!costs.getStatistics().hasCounts()) {
                return best;
            }
            if (read.isOrdered()) {
                Input ordered = new Input(
                        first.kind(),
                        first.relation(),
                        first.ids(),
                        first.conditions(),
                        new CostModel.Estimate(read.matchCount(), read.rowCount()));
                Tree tree = buildTree(
                        ordered,
                        inputs.stream().filter(input -> !input.equals(first)).toList());
                // Plans without a LIMIT differ in their estimates of the same result.
                double rowCount = Math.max(1, best.estimate().rowCount());
                if (tree.estimate().getTotal() * CostModel.estimateReadShare(rowGoal, rowCount)
                        < best.estimate().getTotal()) {
                    costs.setRowGoal(orderColumn, rowGoal * Math.max(1, read.matchCount() / rowCount));
                    return tree;
                }
            }
        }
        costs.setRowGoal(orderColumn, null);
        return best;
    }

    private void classifyPredicates() {
        BitSet innerIds = new BitSet();
        graph.getLeaves().stream()
                .filter(leaf -> leaf.kind() == JoinKind.INNER)
                .forEach(leaf -> innerIds.or(Relations.getOutputIds(leaf.relation())));
        for (Expression predicate : graph.getPredicates()) {
            context.chargeSteps(1);
            if (!ColumnSets.readsOnly(predicate, innerIds) || !equivalences.addEquality(predicate)) {
                unplacedPredicates.add(predicate);
            }
            if (Restriction.match(predicate) instanceof Restriction restriction) {
                restrictionsByColumn
                        .computeIfAbsent(restriction.column(), _ -> new ArrayList<>())
                        .add(predicate);
            }
        }
        classes = equivalences.getClasses();
    }

    private Input optimizeInput(JoinGraph.Leaf leaf, List<Expression> predicates) {
        BitSet ids = Relations.getOutputIds(leaf.relation());
        List<Expression> conditions = new ArrayList<>(leaf.conditions());
        catchKeys.traceConditions(leaf.kind() == JoinKind.INNER ? predicates : conditions, ids);
        boolean isInner = leaf.kind() == JoinKind.INNER;
        List<Expression> ownPredicates = isInner ? takeInnerPredicates(ids) : takeConditions(conditions, ids);
        if (costs.getStatistics().isEnabled()) {
            List<Column> keys = (isInner ? predicates : conditions)
                    .stream()
                            .map(condition -> EquiCondition.match(condition, ids))
                            .filter(key -> key != null && !key.nullsMatch() && key.inner() instanceof Column)
                            .map(key -> (Column) key.inner())
                            .toList();
            ownPredicates = Relations.concat(ownPredicates, PartialIndexes.deriveNullTests(leaf.relation(), keys));
        }
        Relation relation = isInner
                ? optimizer.optimizeLeaf(leaf.relation(), ownPredicates)
                : optimizer
                        .getGroupLimits()
                        .limitJoinInput(leaf.kind(), optimizer.optimize(leaf.relation(), ownPredicates), conditions);
        return new Input(leaf.kind(), relation, ids, conditions, costs.estimate(relation));
    }

    /** Returns what holds for the inner input with the columns {@code ids}: its own predicates, and those that equalities imply. */
    private List<Expression> takeInnerPredicates(BitSet ids) {
        context.chargeSteps(unplacedPredicates.size() + classes.size());
        List<Expression> predicates = new ArrayList<>();
        for (List<Column> members : classes) {
            List<Column> localMembers =
                    members.stream().filter(member -> ids.get(member.index())).toList();
            if (!localMembers.isEmpty()) {
                predicates.addAll(EquiCondition.equateAll(
                        localMembers.subList(0, localMembers.size() - 1),
                        localMembers.subList(1, localMembers.size()),
                        false));
                predicates.addAll(inferRestrictions(localMembers.getFirst(), localMembers.getFirst()));
            }
        }
        predicates.addAll(takePredicates(unplacedPredicates, ids));
        return Relations.removeDuplicates(predicates);
    }

    /** Removes and returns the conditions that read only {@code ids}, and adds the restrictions that the join keys imply. */
    private List<Expression> takeConditions(List<Expression> conditions, BitSet ids) {
        List<Expression> predicates = takePredicates(conditions, ids);
        for (Expression condition : conditions) {
            if (EquiCondition.match(condition, ids) instanceof EquiCondition key
                    && key.inner() instanceof Column inner
                    && key.outer() instanceof Column outer) {
                predicates.addAll(inferRestrictions(outer, inner));
            }
        }
        return predicates;
    }

    /** Returns the restrictions of the columns that equal {@code source}, as restrictions of {@code target}. */
    private List<Expression> inferRestrictions(Column source, Column target) {
        List<Expression> inferred = new ArrayList<>();
        for (Column member : equivalences.getMembers(source)) {
            for (Expression predicate : restrictionsByColumn.getOrDefault(member, List.of())) {
                inferred.add(context.substitute(predicate, Map.of(member.index(), target)));
            }
        }
        return inferred;
    }

    private static List<Expression> takePredicates(List<Expression> predicates, BitSet ids) {
        List<Expression> taken = new ArrayList<>();
        predicates.removeIf(predicate -> ColumnSets.readsOnly(predicate, ids) && taken.add(predicate));
        return taken;
    }

    /** A semi join on equalities alone is an inner join with the distinct keys, which may then come first. Returns null for other joins. */
    private static @Nullable List<Column> findSemiJoinKeys(Input input) {
        if (input.kind() != JoinKind.SEMI || input.conditions().isEmpty()) {
            return null;
        }
        List<Column> keys = new ArrayList<>();
        for (Expression condition : input.conditions()) {
            if (!(EquiCondition.match(condition, input.ids()) instanceof EquiCondition key
                    && key.inner() instanceof Column column)) {
                return null;
            }
            keys.add(column);
        }
        return keys;
    }

    /**
     * Returns what can come first in place of {@code input}, or null. For a selective semi join with further conditions, that is a copy with the
     * equalities alone, and the semi join itself is still applied later.
     */
    private @Nullable Input findDriver(Input input) {
        if (input.kind() == JoinKind.INNER || findSemiJoinKeys(input) != null) {
            return input;
        }
        List<EquiCondition> keys = input.conditions().stream()
                .map(condition -> EquiCondition.match(condition, input.ids()))
                .filter(key -> key != null && key.inner() instanceof Column)
                .toList();
        if (input.kind() != JoinKind.SEMI
                || keys.isEmpty()
                || input.estimate().getTotal() >= CostModel.TABLE_ROW_COUNT
                || Relations.containsNode(
                        input.relation(), node -> node instanceof Relation.TopK || node instanceof Relation.Ordinal)) {
            return null;
        }
        Projection copy = context.copy(new Projection(
                input.relation(), keys.stream().map(key -> (Column) key.inner()).toList()));
        List<Expression> conditions = IntStream.range(0, keys.size())
                .mapToObj(index -> new EquiCondition(
                                copy.columns().get(index),
                                keys.get(index).outer(),
                                keys.get(index).nullsMatch())
                        .toPredicate())
                .toList();
        return new Input(
                JoinKind.SEMI, copy.relation(), Relations.getOutputIds(copy.relation()), conditions, input.estimate());
    }

    private Tree buildTree(Input first, List<Input> inputs) {
        List<Column> keys = findSemiJoinKeys(first);
        Relation start = keys == null || RelationProperties.isUniqueOn(first.relation(), ColumnSets.collectIds(keys))
                ? first.relation()
                : Relations.createDistinct(first.relation(), keys);
        Tree tree = new Tree(
                start, first.ids(), first.estimate(), Relations.concat(first.conditions(), unplacedPredicates));
        List<Input> remaining = new ArrayList<>(inputs);
        remaining.removeIf(input -> input == first);
        while (!remaining.isEmpty()) {
            Tree best = null;
            int bestIndex = 0;
            for (int index = 0; index < remaining.size(); index++) {
                Tree candidate = joinInput(tree, remaining.get(index));
                if (candidate != null
                        && (best == null
                                || candidate.estimate().getTotal()
                                        < best.estimate().getTotal())) {
                    best = candidate;
                    bestIndex = index;
                }
            }
            tree = Objects.requireNonNull(best, "no remaining input can be joined");
            remaining.remove(bestIndex);
        }
        return tree;
    }

    /** Returns null if the conditions of {@code input} read columns that {@code tree} does not have yet. */
    private @Nullable Tree joinInput(Tree tree, Input input) {
        context.chargeSteps(
                1 + input.conditions().size() + (tree.pendingPredicates().size() + classes.size()) / MAX_START_COUNT);
        BitSet ids = (BitSet) tree.ids().clone();
        ids.or(input.ids());
        if (!input.conditions().stream().allMatch(condition -> ColumnSets.readsOnly(condition, ids))) {
            return null;
        }
        List<Expression> pending = new ArrayList<>(tree.pendingPredicates());
        List<Expression> ready = takePredicates(pending, ids);
        boolean isInner = input.kind() == JoinKind.INNER;
        Relation.Join join = new Relation.Join(
                input.kind(),
                tree.relation(),
                input.relation(),
                isInner ? Relations.concat(findEqualities(tree.ids(), input.ids()), ready) : input.conditions());
        return new Tree(
                isInner ? join : Relations.createFilter(join, ready),
                ids,
                costs.estimateJoin(join, input.ids(), tree.estimate(), input.estimate()),
                pending);
    }

    /** Returns one equality for each class that has members on both sides. */
    private List<Expression> findEqualities(BitSet leftIds, BitSet rightIds) {
        List<Expression> equalities = new ArrayList<>();
        for (List<Column> members : classes) {
            Optional<Column> left = members.stream()
                    .filter(member -> leftIds.get(member.index()))
                    .findFirst();
            Optional<Column> right = members.stream()
                    .filter(member -> rightIds.get(member.index()))
                    .findFirst();
            if (left.isPresent() && right.isPresent()) {
                equalities.add(new Comparison(ComparisonOperator.EQUAL, left.get(), right.get()));
            }
        }
        return equalities;
    }
}
