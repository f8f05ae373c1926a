package dev.tidemark.gateway.transaction;

import dev.tidemark.commit.protocol.LookUpProtocol.LookUp;
import dev.tidemark.commit.protocol.LookUpProtocol.LookUpResult;
import dev.tidemark.commit.protocol.WorkerProtocol;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Row;
import dev.tidemark.core.Update;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.TableDefinition;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Answers look-ups with the pages of a simulated worker. */
final class SimulatedLookUps {
    private SimulatedLookUps() {}

    /** Declines {@code lookUp} if {@code catalog} lacks its keyspace, or if its rows take more than one page of {@code worker}. */
    static LookUpResult serveLookUp(
            LookUp lookUp, Catalog catalog, Function<WorkerProtocol.ReadRequest, WorkerProtocol.Rows> worker) {
        TableDefinition table = catalog.tables().get(lookUp.tableId());
        ReadSpec spec = table == null ? null : findSpec(lookUp, table);
        if (spec == null) {
            return LookUpResult.DECLINED;
        }
        List<WorkerProtocol.PartitionCursor> cursors = lookUp.listPartitions().stream()
                .map(partition -> new WorkerProtocol.PartitionCursor(partition, Bytes.EMPTY))
                .toList();
        WorkerProtocol.Rows page = worker.apply(new WorkerProtocol.ReadRequest(
                spec, cursors, null, lookUp.timestamp(), false, lookUp.columnCount(), null, lookUp.maxLagMicros()));
        KeyCondition groupCondition = spec.reduction() == null
                ? KeyCondition.ALL
                : createCondition(
                        lookUp,
                        IntStream.range(0, lookUp.keyColumnCount()).boxed().toList());
        List<Row> rows = page.updates().stream()
                .map(Update::row)
                .filter(groupCondition::matches)
                .toList();
        return page.unfinished().isEmpty() ? new LookUpResult(rows, rows.size()) : LookUpResult.DECLINED;
    }

    private static ReadSpec findSpec(LookUp lookUp, TableDefinition table) {
        for (TableDefinition.LocalAccumulation local : table.accumulations()) {
            if (local.id() == lookUp.keyspaceId()) {
                return new ReadSpec(
                        table.id(),
                        KeyCondition.ALL,
                        local.accumulation().filter(),
                        new ReadSpec.Accumulate(local.accumulation(), null));
            }
        }
        for (TableDefinition.Index index : table.indexes()) {
            if (index.id() == lookUp.keyspaceId()) {
                return ReadSpec.of(table.id(), createCondition(lookUp, index.columns()));
            }
        }
        return lookUp.keyspaceId() == table.id()
                ? ReadSpec.of(table.id(), createCondition(lookUp, table.primaryKey()))
                : null;
    }

    private static KeyCondition createCondition(LookUp lookUp, List<Integer> keyColumns) {
        return new KeyCondition.Equal(keyColumns.subList(0, lookUp.keyColumnCount()), Set.of(lookUp.key()));
    }
}
