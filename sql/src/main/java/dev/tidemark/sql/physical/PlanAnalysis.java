package dev.tidemark.sql.physical;

import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.catalog.ViewFragment;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.plan.AccessPath;
import dev.tidemark.sql.plan.LinearPlan;
import dev.tidemark.sql.plan.Plan;
import dev.tidemark.sql.plan.Plans;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** Static properties of plans that decide how they are executed. */
public final class PlanAnalysis {
    private final Catalog catalog;

    public PlanAnalysis(Catalog catalog) {
        this.catalog = catalog;
    }

    /** Returns whether {@code plan} reads no stored table. */
    static boolean isConstant(Plan plan) {
        return !Plans.readsTables(plan);
    }

    /** Returns whether each output row is a function of at most one stored row. */
    public static boolean isLinear(Plan plan) {
        return switch (plan) {
            case Plan.Scan _, Plan.Filter _, Plan.Project _, Plan.FlatMap _, Plan.Union _ ->
                Plans.getInputs(plan).stream().allMatch(PlanAnalysis::isLinear);
            default -> isConstant(plan);
        };
    }

    /** Returns whether every scan of {@code plan} selects rows by equality, so that it is cheap to evaluate whole. */
    static boolean isSelective(Plan plan) {
        return !Plans.containsNode(
                plan, node -> node instanceof Plan.Scan scan && !scan.access().isEquality());
    }

    /** Returns whether two evaluations at one timestamp yield the same rows. */
    private static boolean isRepeatable(Plan plan) {
        return !Plans.containsNode(
                plan,
                node -> node instanceof Plan.Input
                        || node instanceof Plan.SystemScan
                        || Plans.dependsOnArrivalOrder(node));
    }

    /** Returns whether the changes of {@code plan} follow from those of its tables and from look-ups by index. */
    public boolean isResumable(Plan plan) {
        return isLinear(plan)
                || switch (plan) {
                    case Plan.Filter _, Plan.Project _, Plan.FlatMap _, Plan.Union _ ->
                        Plans.getInputs(plan).stream().allMatch(this::isResumable);
                    case Plan.ViewScan scan when !isAggregate(scan) -> isResumable(scan.rows());
                    case Plan.Aggregate _, Plan.TopK _, Plan.ViewScan _ ->
                        isIndexed(plan, listColumns(plan))
                                && isResumable(Plans.getInputs(plan).getFirst());
                    case Plan.Join join ->
                        join.kind() != Plan.JoinKind.FULL
                                && isIndexed(join.left(), listKeyColumns(join, true))
                                && isIndexed(join.right(), listKeyColumns(join, false))
                                && isResumable(join.left())
                                && isResumable(join.right());
                    default -> false;
                };
    }

    /** Returns whether {@code plan} is stateless, and reads no view, whose changes may cost more than those of a table. */
    boolean isResumableJoinOfTables(Plan plan) {
        return isStateless(plan) && !Plans.containsNode(plan, Plan.ViewScan.class::isInstance);
    }

    /** Returns whether a resumed dataflow advances about as cheaply as a hydrated one. */
    public boolean isStateless(Plan plan) {
        return isStreaming(plan) && isResumable(plan);
    }

    /** Returns whether {@code plan} has no operator that consumes its whole input before it outputs a row. */
    boolean isStreaming(Plan plan) {
        return !Plans.containsNode(
                plan,
                node -> node instanceof Plan.Aggregate
                        || node instanceof Plan.TopK
                        || (node instanceof Plan.ViewScan scan && isAggregate(scan)));
    }

    /** Returns whether evaluating all of {@code plan} starts from index equalities and scans no table. */
    public boolean isIndexedEvaluation(Plan plan) {
        return switch (plan) {
            case Plan.Scan scan -> scan.access().isEquality();
            case Plan.ViewScan scan -> scan.access() instanceof AccessPath.Equal;
            case Plan.Join join ->
                isIndexedEvaluation(join.left())
                        && (isIndexedEvaluation(join.right())
                                || (join.kind() != Plan.JoinKind.FULL
                                        && isIndexed(join.right(), listKeyColumns(join, false))));
            default -> Plans.getInputs(plan).stream().allMatch(this::isIndexedEvaluation);
        };
    }

    /** Returns whether {@code plan} starts with a scan that may be large, and joins its rows only by index look-ups. */
    boolean isDrivenByScan(Plan plan) {
        return switch (plan) {
            case Plan.Scan scan -> !TableRead.isPrimaryKeyAccess(catalog.getTable(scan.tableId()), scan.access());
            case Plan.Filter _, Plan.Project _ ->
                isDrivenByScan(Plans.getInputs(plan).getFirst());
            case Plan.Join join ->
                join.kind() != Plan.JoinKind.FULL
                        && isIndexed(join.right(), listKeyColumns(join, false))
                        && isDrivenByScan(join.left());
            default -> false;
        };
    }

    public static List<Integer> listColumns(Plan plan) {
        return IntStream.range(0, plan.types().size()).boxed().toList();
    }

    public static List<Integer> listKeyColumns(Plan.Join join, boolean leftSide) {
        return join.keys().stream()
                .map(key -> leftSide ? key.leftColumn() : key.rightColumn())
                .toList();
    }

    /** Returns whether loading by some of {@code candidates} costs only what it returns, in every table that it reads. */
    boolean isIndexed(Plan plan, List<Integer> candidates) {
        return !findKeyColumns(plan, candidates, true).isEmpty()
                || ComputedLookups.planJoinSide(plan, candidates, catalog) != null;
    }

    /**
     * Returns those of the output columns {@code candidates} by which {@code plan} can be loaded through an index.
     *
     * @param indexesEveryTable whether the other inputs of joins on the way must be reachable through indexes too
     */
    public List<Integer> findKeyColumns(Plan plan, List<Integer> candidates, boolean indexesEveryTable) {
        if (candidates.isEmpty()) {
            return List.of();
        }
        return switch (plan) {
            case Plan.Values _, Plan.Input _, Plan.SystemScan _, Plan.Ordinal _ -> List.of();
            case Plan.Scan scan -> findScanKeyColumns(scan, candidates);
            case Plan.Union union -> findUnionKeyColumns(union, candidates, indexesEveryTable);
            case Plan.Join join -> findJoinKeyColumns(join, candidates, indexesEveryTable);
            case Plan.ViewScan scan when isLocalAggregate(scan) -> findStoredKeyColumns(scan, candidates);
            case Plan.Filter _, Plan.Project _, Plan.FlatMap _, Plan.Aggregate _, Plan.TopK _, Plan.ViewScan _ ->
                findMappedKeyColumns(
                        Plans.getInputs(plan).getFirst(),
                        candidates,
                        column -> Plans.findInputColumn(plan, column),
                        indexesEveryTable);
        };
    }

    private List<Integer> findMappedKeyColumns(
            Plan input, List<Integer> candidates, UnaryOperator<Integer> mapping, boolean indexesEveryTable) {
        List<Integer> mapped = candidates.stream().map(mapping).toList();
        List<Integer> usable =
                mapped.stream().filter(column -> column >= 0).distinct().toList();
        return findKeyColumns(input, usable, indexesEveryTable).stream()
                .map(column -> candidates.get(mapped.indexOf(column)))
                .toList();
    }

    private List<Integer> findScanKeyColumns(Plan.Scan scan, List<Integer> candidates) {
        TableDefinition table = TableRead.getTable(scan, catalog);
        return TableRead.isPrimaryKeyAccess(table, scan.access())
                ? List.of()
                : TableRead.findIndexPrefix(table, scan.access(), candidates).stream()
                        .filter(candidates::contains)
                        .distinct()
                        .toList();
    }

    private boolean isAggregate(Plan.ViewScan scan) {
        return catalog.getFragment(scan.fragmentId()).layout() != null;
    }

    boolean isLocalAggregate(Plan.ViewScan scan) {
        return isAggregate(scan) && catalog.getFragment(scan.fragmentId()).local();
    }

    /** The keys must be columns of the base table, because each read also names its rows in that table. */
    private List<Integer> findStoredKeyColumns(Plan.ViewScan scan, List<Integer> candidates) {
        ViewFragment fragment = catalog.getFragment(scan.fragmentId());
        List<Expression> keys = LinearPlan.collapse(fragment.rows()).outputs();
        List<Integer> prefix = TableRead.findIndexPrefix(fragment.table(), scan.access(), candidates);
        return prefix.stream().allMatch(column -> Expressions.findColumn(keys.get(column)) >= 0)
                ? prefix.stream().filter(candidates::contains).toList()
                : List.of();
    }

    private List<Integer> findUnionKeyColumns(Plan.Union union, List<Integer> candidates, boolean indexesEveryTable) {
        List<Integer> columns = findKeyColumns(union.inputs().getFirst(), candidates, indexesEveryTable);
        return union.inputs().stream()
                        .skip(1)
                        .allMatch(input -> findKeyColumns(input, columns, indexesEveryTable)
                                        .size()
                                == columns.size())
                ? columns
                : List.of();
    }

    /** Keys on the right columns of an inner join are loaded with its inputs swapped. */
    private List<Integer> findJoinKeyColumns(Plan.Join join, List<Integer> candidates, boolean indexesEveryTable) {
        if (join.kind() == Plan.JoinKind.FULL || !isRepeatable(join)) {
            return List.of();
        }
        int leftWidth = join.left().types().size();
        List<Integer> columns = findMappedKeyColumns(
                join.left(), candidates, column -> column < leftWidth ? column : -1, indexesEveryTable);
        boolean swapped = columns.isEmpty() && join.kind() == Plan.JoinKind.INNER;
        if (swapped) {
            columns = findMappedKeyColumns(join.right(), candidates, column -> column - leftWidth, indexesEveryTable);
        }
        // Swapping pays only if the other input is indexed; otherwise it would be read whole.
        Plan other = swapped ? join.left() : join.right();
        boolean needsIndex = (indexesEveryTable || swapped) && !columns.isEmpty() && !isConstant(other);
        return needsIndex && !isIndexed(other, listKeyColumns(join, swapped)) ? List.of() : columns;
    }
}
