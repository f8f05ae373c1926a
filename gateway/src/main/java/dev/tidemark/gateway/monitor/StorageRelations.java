package dev.tidemark.gateway.monitor;

import dev.tidemark.commit.format.Topology;
import dev.tidemark.commit.protocol.StorageProtocol;
import dev.tidemark.core.Cancellation;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.gateway.coordinator.Coordinator;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.ResultColumn;
import dev.tidemark.sql.catalog.SystemObject;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.catalog.TableKind;
import dev.tidemark.sql.catalog.ViewDefinition;
import dev.tidemark.sql.function.ObjectIds;
import dev.tidemark.transport.Empty;
import dev.tidemark.transport.Transport;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;

/** The sizes and the use of tables, materialized views and indexes, which it gathers from all workers. */
final class StorageRelations {
    private static final long CALL_TIMEOUT_MILLIS = 10_000;

    private final Transport transport;
    private final Coordinator coordinator;

    /** The sum of some keyspaces. */
    private record Usage(
            long byteCount, long historyBytes, StorageProtocol.Reads fullScans, StorageProtocol.Reads keyReads) {
        static final Usage NONE = new Usage(0, 0, StorageProtocol.Reads.NONE, StorageProtocol.Reads.NONE);

        Usage add(Usage other) {
            return new Usage(
                    byteCount + other.byteCount,
                    historyBytes + other.historyBytes,
                    fullScans.add(other.fullScans),
                    keyReads.add(other.keyReads));
        }

        /** The replicas of a partition hold the same rows, and share its reads. */
        Usage addReplica(Usage other) {
            return new Usage(
                    Math.max(byteCount, other.byteCount),
                    Math.max(historyBytes, other.historyBytes),
                    fullScans.add(other.fullScans),
                    keyReads.add(other.keyReads));
        }

        /** Returns the columns of {@code pg_storage}, with the scans among {@code reads}. */
        Row toRow(long oid, long tableOid, StorageProtocol.Reads reads) {
            return Row.of(oid, tableOid, byteCount, historyBytes, reads.readCount(), reads.rowCount());
        }
    }

    StorageRelations(Transport transport, Coordinator coordinator) {
        this.transport = transport;
        this.coordinator = coordinator;
    }

    void defineRelations(SystemRelations relations) {
        // PostgreSQL has no such table. Its size functions and pg_stat_user_* views read this one.
        relations.defineRelation(
                new SystemObject.Table(
                        "pg_catalog",
                        "pg_storage",
                        ResultColumn.parseColumns(
                                "objid oid, relid oid, bytes int8, history_bytes int8, scans int8, rows_read int8")),
                this::readStorage);
    }

    private List<Row> readStorage(SystemRelations.Request request) {
        Catalog catalog = request.readCatalog(coordinator);
        Map<Integer, Usage> usageById = gatherUsage(request.getCancellation());
        IntFunction<Usage> usages = id -> usageById.getOrDefault(id, Usage.NONE);
        List<Row> rows = new ArrayList<>();
        for (TableDefinition table : catalog.tables().values()) {
            if (table.kind() == TableKind.BASE) {
                addTable(table, usages, rows);
            }
        }
        for (ViewDefinition view : catalog.views().values()) {
            Usage copies = view.listFragments().stream()
                    .flatMap(fragment -> fragment.table().indexes().stream())
                    .map(copy -> usages.apply(copy.id()))
                    .reduce(Usage.NONE, Usage::add);
            rows.add(copies.toRow(view.id(), view.id(), StorageProtocol.Reads.NONE));
        }
        return rows;
    }

    private static void addTable(TableDefinition table, IntFunction<Usage> usages, List<Row> rows) {
        Usage stored = usages.apply(table.id());
        rows.add(stored.toRow(table.id(), table.id(), stored.fullScans()));
        if (ObjectIds.hasDeclaredPrimaryKey(table)) {
            // The rows are stored in its order.
            rows.add(Usage.NONE.toRow(ObjectIds.getPrimaryKeyOid(table), table.id(), stored.keyReads()));
        }
        for (TableDefinition.Index index : table.indexes()) {
            Usage entries = usages.apply(index.id());
            Usage withKeys = table.uniqueConstraints().stream()
                    .filter(constraint -> constraint.name().equals(index.name()))
                    .map(constraint -> usages.apply(constraint.keyTableId()))
                    .reduce(entries, Usage::add);
            rows.add(withKeys.toRow(index.id(), table.id(), entries.fullScans().add(entries.keyReads())));
        }
    }

    /** Returns the usage of each keyspace over all partitions, and throws if one has no replica that answers. */
    private Map<Integer, Usage> gatherUsage(Cancellation cancellation) {
        Topology topology = coordinator.getTopology();
        List<CompletableFuture<List<StorageProtocol.Replica>>> responses = topology.nodes().values().stream()
                .filter(node -> !topology.listPartitions(node.id()).isEmpty())
                .map(node -> transport
                        .call(node.address(), StorageProtocol.GET_REPORT, Empty.INSTANCE, CALL_TIMEOUT_MILLIS)
                        .thenApply(StorageProtocol.Report::replicas)
                        .exceptionally(_ -> List.of()))
                .toList();
        Map<Integer, Map<Integer, Usage>> usageByPartition = new HashMap<>();
        for (CompletableFuture<List<StorageProtocol.Replica>> response : responses) {
            for (StorageProtocol.Replica replica : cancellation.await(response)) {
                Map<Integer, Usage> usageById =
                        usageByPartition.computeIfAbsent(replica.partition(), _ -> new HashMap<>());
                replica.keyspaces()
                        .forEach(keyspace -> usageById.merge(
                                keyspace.id(),
                                new Usage(
                                        keyspace.byteCount(),
                                        keyspace.historyBytes(),
                                        keyspace.fullScans(),
                                        keyspace.keyReads()),
                                Usage::addReplica));
            }
        }
        if (usageByPartition.size() < topology.getPartitionCount()) {
            throw new SqlException(
                    SqlState.CANNOT_CONNECT_NOW,
                    "only " + usageByPartition.size() + " of " + topology.getPartitionCount()
                            + " partitions have reported their sizes");
        }
        Map<Integer, Usage> totals = new HashMap<>();
        usageByPartition
                .values()
                .forEach(usageById -> usageById.forEach((id, usage) -> totals.merge(id, usage, Usage::add)));
        return totals;
    }
}
