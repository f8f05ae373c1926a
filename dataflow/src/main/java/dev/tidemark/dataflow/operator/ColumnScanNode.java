package dev.tidemark.dataflow.operator;

import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.sql.expression.StatementContext;
import dev.tidemark.sql.plan.LinearPlan;
import java.util.List;

/**
 * Lets the replicas select {@code columns} of a scan, so that the gateway receives and decodes no others.
 *
 * @param wholeRows computes the same from whole rows, which a dataflow that advances or a filter that can fail needs
 */
record ColumnScanNode(TableAccess access, List<Integer> columns, Node wholeRows) implements Node {
    @Override
    public Operator start(Execution execution) {
        if (!execution.readsCommittedSnapshot()
                || canFail(access.createSpec(KeyCondition.ALL, execution.getContext()))) {
            return wholeRows.start(execution);
        }
        return new ScanNode(access, this::createSpec).start(execution);
    }

    /** The filter of {@code spec} is bound, so a failure that depends only on parameters is visible too. */
    private static boolean canFail(ReadSpec spec) {
        return spec.filter() != null && LinearPlan.canFail(spec.filter());
    }

    private ReadSpec createSpec(KeyCondition condition, StatementContext context) {
        ReadSpec rows = access.createFilteredSpec(condition, context);
        return new ReadSpec(rows.tableId(), condition, rows.filter(), new ReadSpec.Columns(columns));
    }

    @Override
    public void collectInitialReads(StatementContext context, List<ReadSpec> reads) {
        wholeRows.collectInitialReads(context, reads);
    }
}
