package dev.tidemark.dataflow.operator;

import dev.tidemark.core.Bytes;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.StatementContext;
import dev.tidemark.sql.plan.AccessPath;
import dev.tidemark.sql.plan.Probe;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Builds the reads whose results answer the planner's probes. */
public final class EstimateReads {

    private EstimateReads() {}

    public static ReadSpec createRead(Probe.RowCount probe, Catalog catalog, StatementContext context) {
        return createSelection(catalog.getTable(probe.tableId()), probe.path(), probe.filter(), context)
                .withReduction(new ReadSpec.Estimate(false, null));
    }

    public static ReadSpec createRead(Probe.EarlyMatch probe, Catalog catalog, StatementContext context) {
        return createSelection(catalog.getTable(probe.tableId()), probe.path(), probe.filter(), context)
                .withReduction(new ReadSpec.Estimate(false, probe.order()));
    }

    private static ReadSpec createSelection(
            TableDefinition table, AccessPath path, @Nullable Expression filter, StatementContext context) {
        TableAccess access = new TableAccess(table, path, filter, List.of());
        return access.createFilteredSpec(access.evaluateAccessPath(context), context);
    }

    public static ReadSpec createRead(Probe.RowsPerKey probe) {
        KeyCondition allKeys = new KeyCondition.Range(probe.columns(), Bytes.EMPTY, KeyCodec.getPrefixEnd(Bytes.EMPTY));
        return new ReadSpec(probe.tableId(), allKeys, null, new ReadSpec.Estimate(true, null));
    }
}
