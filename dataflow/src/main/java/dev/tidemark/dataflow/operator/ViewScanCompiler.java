package dev.tidemark.dataflow.operator;

import dev.tidemark.core.SqlType;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.plan.AccessPath;
import dev.tidemark.sql.plan.Plan;
import dev.tidemark.sql.view.AggregateLayout;
import dev.tidemark.sql.view.LinearPlan;
import dev.tidemark.sql.view.ViewFragment;
import java.util.ArrayList;
import java.util.List;

/** Chooses how a {@link Plan.ViewScan} is executed. */
final class ViewScanCompiler {
    private final NodeCompiler compiler;
    private final PlanAnalysis analysis;
    private final Plan.ViewScan scan;
    private final ViewFragment fragment;

    ViewScanCompiler(NodeCompiler compiler, PlanAnalysis analysis, Plan.ViewScan scan, ViewFragment fragment) {
        this.compiler = compiler;
        this.analysis = analysis;
        this.scan = scan;
        this.fragment = fragment;
    }

    Node compile(List<Integer> keyColumns) {
        int width = scan.types().size();
        Node additiveRows = compileAdditiveRows(keyColumns);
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
        List<Expression> columns =
                new ArrayList<>(LinearPlan.createColumns(scan.rows().types()));
        columns.add(fragment.keyWidth(), new Expression.Constant(1L, SqlType.INT8));
        Node definition = compiler.compile(new Plan.Project(scan.rows(), columns), keyColumns);
        boolean indexed = analysis.isIndexedEvaluation(scan.rows());
        // Without aggregates, indexes on the inputs that the reader's own filter selects by cost what they return.
        boolean storedIsScanned = scan.access() instanceof AccessPath.Full;
        boolean filterNarrowsInputs =
                scan.filter() != null && indexed && (storedIsScanned || !analysis.isIndexedEvaluation(fragment.rows()));
        if (filterNarrowsInputs && (fragment.layout() == null || storedIsScanned)) {
            return definition;
        }
        FragmentCopies copies = new FragmentCopies(fragment, scan, List.of());
        if (!fragment.local()) {
            return new StoredFragmentNode(
                    definition, new MaintainedFragmentReader(fragment, copies, definition, indexed));
        }
        Node stored = copies.createLocalScan(scan);
        return new StoredFragmentNode(
                definition, (execution, timestamp) -> stored.start(execution).load(null, timestamp));
    }
}
