package dev.tidemark.sql.physical;

import dev.tidemark.core.SqlType;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.ViewFragment;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.plan.AccessPath;
import dev.tidemark.sql.plan.LinearPlan;
import dev.tidemark.sql.plan.Plan;
import java.util.ArrayList;
import java.util.List;

/** Chooses between the stored rows of a view fragment and its inputs. */
public final class ViewReads {
    private ViewReads() {}

    /** Returns whether indexes on the inputs make computing the rows of {@code scan} as cheap as reading the stored ones. */
    static boolean readsInputs(Plan.ViewScan scan, List<Integer> keyColumns, Catalog catalog) {
        ViewFragment fragment = catalog.getFragment(scan.fragmentId());
        PlanAnalysis analysis = new PlanAnalysis(catalog);
        if (analysis.isLocalAggregate(scan)) {
            return false;
        }
        // Without aggregates, indexes on the inputs that the reader's own filter selects by cost what they return.
        boolean storedIsScanned = scan.access() instanceof AccessPath.Full;
        boolean filterNarrowsInputs = scan.filter() != null
                && analysis.isIndexedEvaluation(scan.rows())
                && (storedIsScanned || !analysis.isIndexedEvaluation(fragment.rows()));
        if (filterNarrowsInputs && (fragment.layout() == null || storedIsScanned)) {
            return true;
        }
        // So does a look-up by keys.
        return !keyColumns.isEmpty()
                && (fragment.layout() == null
                        || TableRead.findIndexPrefix(fragment.table(), scan.access(), keyColumns)
                                .isEmpty());
    }

    /** Returns the plan that turns {@code rows}, some input rows of {@code fragment}, into additive rows with a count of 1. */
    public static Plan createAdditiveRows(ViewFragment fragment, Plan rows) {
        List<Expression> columns = new ArrayList<>(LinearPlan.createColumns(rows.types()));
        columns.add(fragment.keyWidth(), new Expression.Constant(1L, SqlType.INT8));
        return new Plan.Project(rows, columns);
    }
}
