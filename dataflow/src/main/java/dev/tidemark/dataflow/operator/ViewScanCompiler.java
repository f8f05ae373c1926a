package dev.tidemark.dataflow.operator;

import com.google.common.base.Suppliers;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlType;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.ViewFragment;
import dev.tidemark.sql.expression.ComparisonOperator;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.optimizer.Optimizer;
import dev.tidemark.sql.physical.PhysicalPlan;
import dev.tidemark.sql.physical.PlanAnalysis;
import dev.tidemark.sql.physical.ViewReads;
import dev.tidemark.sql.plan.AggregateLayout;
import dev.tidemark.sql.plan.LinearPlan;
import dev.tidemark.sql.plan.Plan;
import dev.tidemark.sql.plan.Plans;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** Creates the nodes of a {@link PhysicalPlan.ViewRead}, with the fallbacks for stored rows that are too old for a read. */
final class ViewScanCompiler {
    /** With more keys than this, the changes of all groups are read, and filtered on the gateway. */
    private static final int MAX_FILTERED_KEY_COUNT = 256;

    private final NodeCompiler compiler;
    private final Catalog catalog;
    private final PlanAnalysis analysis;
    private final Plan.ViewScan scan;
    private final ViewFragment fragment;

    ViewScanCompiler(NodeCompiler compiler, Catalog catalog, Plan.ViewScan scan, ViewFragment fragment) {
        this.compiler = compiler;
        this.catalog = catalog;
        this.analysis = new PlanAnalysis(catalog);
        this.scan = scan;
        this.fragment = fragment;
    }

    Node compile(PhysicalPlan.ViewRead read) {
        int width = scan.types().size();
        Node additiveRows = read.inputs() == null
                ? compileAdditiveRows(read.keyColumns())
                : new ViewRowLimitNode(compiler.compile(read.inputs()), fragment);
        AggregateLayout layout = fragment.layout();
        Node output = layout == null
                ? new RepeatRowsNode(additiveRows, width, fragment.keyWidth())
                : new ReduceNode(additiveRows, describeKeys(layout), fragment.keyWidth(), false);
        Expression filter = scan.filter();
        return filter == null ? output : new FilterNode(output, filter, width);
    }

    /** Marks as plain columns the keys that replicas cannot fail to evaluate. */
    private AggregateLayout describeKeys(AggregateLayout layout) {
        List<Expression> keys = LinearPlan.collapse(fragment.rows())
                .outputs()
                .subList(0, layout.keys().size());
        return new AggregateLayout(layout.groupWidth(), keys, layout.sums(), layout.outputs());
    }

    private Node compileAdditiveRows(List<Integer> keyColumns) {
        if (fragment.local() && fragment.layout() != null) {
            return new FragmentCopies(fragment, scan, keyColumns).createLocalScan(scan);
        }
        Node definition = compileDefinition(scan.rows(), keyColumns);
        boolean indexed = analysis.isIndexedEvaluation(scan.rows());
        FragmentCopies copies = new FragmentCopies(fragment, scan, keyColumns);
        if (fragment.local()) {
            // Stored rows hold only committed data.
            return new SnapshotChoiceNode(definition, copies.createLocalScan(scan));
        }
        Supplier<Node> allRows =
                Suppliers.memoize(() -> compileDefinition(Optimizer.replan(fragment.rows(), catalog), List.of()));
        MaintainedFragmentReader reader = new MaintainedFragmentReader(fragment, copies, definition, allRows, indexed);
        Node general = new MaintainedFragmentNode(
                definition,
                keyColumns,
                keys -> keys == null || keys.size() > MAX_FILTERED_KEY_COUNT
                        ? reader
                        : new MaintainedFragmentReader(
                                fragment, copies, compileOnFirstUse(keyColumns, keys), allRows, indexed),
                analysis.isResumable(scan.rows()) && !canInputFail(scan.rows()),
                indexed || !keyColumns.isEmpty() || !hasFilteredScan(scan.rows()));
        AnchoredJoin anchored = AnchoredJoin.find(compiler, catalog, scan, keyColumns);
        return anchored == null ? general : new AnchoredGroupNode(anchored, reader, general);
    }

    /** Compiles {@code rows}, some input rows of the fragment, into additive rows with a count of 1. */
    private Node compileDefinition(Plan rows, List<Integer> keyColumns) {
        return new ViewRowLimitNode(
                compiler.compile(ViewReads.createAdditiveRows(fragment, rows), keyColumns), fragment);
    }

    /** Returns the definition of the groups with {@code keys}. Planning it takes longer than a read that turns out not to need it. */
    private Node compileOnFirstUse(List<Integer> keyColumns, List<Row> keys) {
        Supplier<Node> definition = Suppliers.memoize(
                () -> compileDefinition(narrowScan(keyColumns, keys).rows(), List.of()));
        return execution -> definition.get().start(execution);
    }

    /** Returns a scan of at least the groups with {@code keys}, so that the changes of other groups stay on the replicas. */
    private Plan.ViewScan narrowScan(List<Integer> keyColumns, List<Row> keys) {
        List<Expression> conjuncts = new ArrayList<>(Expressions.splitConjuncts(scan.filter()));
        for (int index = 0; index < keyColumns.size(); index++) {
            int position = index;
            SqlType type = scan.types().get(keyColumns.get(index));
            List<Object> values =
                    keys.stream().map(key -> key.get(position)).distinct().toList();
            if (values.stream().allMatch(value -> value != null && !(value instanceof Row))) {
                conjuncts.add(new Expression.AnyComparison(
                        ComparisonOperator.EQUAL,
                        new Expression.Column(keyColumns.get(index), type),
                        new Expression.Constant(Row.of(values.toArray()), type.toArrayType())));
            }
        }
        return Optimizer.createViewScan(fragment, Expressions.combineConjuncts(conjuncts), catalog);
    }

    private static boolean hasFilteredScan(Plan plan) {
        return Plans.containsNode(plan, node -> node instanceof Plan.Scan scan && scan.filter() != null);
    }

    /**
     * Returns whether an expression below the final projection of {@code rows} can fail. How often a join counts such an
     * error depends on its order, so a dataflow could retract an error that the maintainer never counted.
     */
    static boolean canInputFail(Plan rows) {
        return Plans.canFail(rows instanceof Plan.Project project ? project.input() : rows);
    }
}
