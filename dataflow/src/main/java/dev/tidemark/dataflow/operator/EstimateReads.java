package dev.tidemark.dataflow.operator;

import dev.tidemark.core.Bytes;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.expression.StatementContext;
import dev.tidemark.sql.plan.Probe;
import java.util.List;

/** Builds the reads whose results answer the planner's probes. */
public final class EstimateReads {

    private EstimateReads() {}

    public static ReadSpec createRead(Probe.RowCount probe, Catalog catalog, StatementContext context) {
        TableAccess access =
                new TableAccess(catalog.getTable(probe.tableId()), probe.path(), probe.filter(), List.of());
        return access.createFilteredSpec(access.evaluateAccessPath(context), context)
                .withReduction(new ReadSpec.Estimate(false));
    }

    public static ReadSpec createRead(Probe.RowsPerKey probe) {
        KeyCondition allKeys = new KeyCondition.Range(probe.columns(), Bytes.EMPTY, KeyCodec.getPrefixEnd(Bytes.EMPTY));
        return new ReadSpec(probe.tableId(), allKeys, null, new ReadSpec.Estimate(true));
    }
}
