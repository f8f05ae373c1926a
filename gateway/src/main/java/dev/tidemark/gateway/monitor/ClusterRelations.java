package dev.tidemark.gateway.monitor;

import dev.tidemark.commit.control.ClusterReport;
import dev.tidemark.commit.control.ControlProtocol;
import dev.tidemark.commit.control.PartitionStatus;
import dev.tidemark.commit.control.StaleCommit;
import dev.tidemark.commit.protocol.SequencerProtocol;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.gateway.auth.UserDirectory;
import dev.tidemark.gateway.coordinator.Coordinator;
import dev.tidemark.log.LeaderClient;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.value.ValueFormats;
import dev.tidemark.transport.Empty;
import dev.tidemark.transport.TransportException;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The nodes, partitions, contended keys and users of the cluster. */
public final class ClusterRelations {
    private static final long REPORT_TIMEOUT_MILLIS = 2_000;

    private final Coordinator coordinator;
    private final LeaderClient leader;
    private final UserDirectory users;

    ClusterRelations(Coordinator coordinator, LeaderClient leader, UserDirectory users) {
        this.coordinator = coordinator;
        this.leader = leader;
        this.users = users;
    }

    void defineRelations(SystemRelations relations) {
        relations.defineTable(
                "nodes",
                "node_id int4, address text, roles text, live bool, heartbeat_age_millis int8, log_replica bool, log_leader bool, partition_count int4",
                this::readNodes);
        relations.defineTable(
                "partitions",
                "partition_id int4, node_id int4, state text, applied_timestamp int8, durable_timestamp int8",
                this::readPartitions);
        relations.defineTable(
                "stale_commits",
                "table_name text, commit_timestamp int8, table_dropped bool, partition_id int4, node_id int4",
                this::readStaleCommits);
        relations.defineTable(
                "contended_keys", "table_name text, key text, conflict_count int8", this::readContendedKeys);
        relations.defineTable("users", "user_name text, role text, has_password bool", this::readUsers);
    }

    private List<Row> readNodes(SystemRelations.Request request) {
        ClusterReport report = fetchReport(request);
        return report.topology().nodes().values().stream()
                .map(node -> {
                    ClusterReport.NodeReport status = report.nodes().get(node.id());
                    return Row.of(
                            (long) node.id(),
                            node.address().toString(),
                            node.roles().stream()
                                    .sorted()
                                    .map(SystemRelations::formatConstant)
                                    .collect(Collectors.joining(",")),
                            status != null && status.isLive(),
                            status == null ? null : status.ageMillis(),
                            report.isLogReplica(node.id()),
                            node.address().equals(leader.findLeader()),
                            (long) report.topology().listPartitions(node.id()).size());
                })
                .toList();
    }

    private List<Row> readPartitions(SystemRelations.Request request) {
        ClusterReport report = fetchReport(request);
        List<Row> rows = new ArrayList<>();
        for (int partition = 0; partition < report.topology().getPartitionCount(); partition++) {
            for (int nodeId : report.topology().replicas().get(partition)) {
                rows.add(Row.of((long) partition, (long) nodeId)
                        .concat(formatReplica(report.nodes().get(nodeId), partition)));
            }
        }
        return rows;
    }

    private static Row formatReplica(ClusterReport.@Nullable NodeReport node, int partition) {
        if (node == null || !node.isLive()) {
            return Row.of("unreachable", null, null);
        }
        return node.heartbeat()
                .findPartition(partition)
                .map(status -> Row.of(
                        SystemRelations.formatConstant(status.state()),
                        status.appliedTimestamp(),
                        status.durableTimestamp()))
                .orElse(Row.of("assigned", null, null));
    }

    private List<Row> readStaleCommits(SystemRelations.Request request) {
        List<Row> rows = new ArrayList<>();
        fetchReport(request).nodes().forEach((nodeId, node) -> {
            for (PartitionStatus status : node.heartbeat().partitions()) {
                for (StaleCommit commit : status.staleCommits()) {
                    rows.add(Row.of(
                            commit.tableName(),
                            commit.timestamp(),
                            commit.isTableDropped(),
                            (long) status.partition(),
                            (long) nodeId));
                }
            }
        });
        // The commits may have been made after a DROP USER that this gateway has not seen.
        request.readRole();
        return rows;
    }

    private List<Row> readContendedKeys(SystemRelations.Request request) {
        List<Row> rows = new ArrayList<>();
        List<SequencerProtocol.ContendedKey> keys = coordinator.listContendedKeys(request.getCancellation());
        // The keys may have been written after a DROP USER that this gateway has not seen.
        if (!request.mayReadAllTables().getAsBoolean()) {
            throw new SqlException(
                    SqlState.INSUFFICIENT_PRIVILEGE, "permission denied: contended_keys shows keys of all tables");
        }
        for (SequencerProtocol.ContendedKey key : keys) {
            TableDefinition table = coordinator.getCatalog().tables().get(key.tableId());
            if (table != null) {
                rows.add(Row.of(
                        table.name(),
                        formatKey(
                                table, key.key(), request.settings().getValues().zone()),
                        key.conflictCount()));
            }
        }
        return rows;
    }

    /** Returns the values of a primary key as text. */
    public static String formatKey(TableDefinition table, Row key, ZoneId zone) {
        return IntStream.range(0, key.getWidth())
                .mapToObj(index -> {
                    Object value = key.get(index);
                    return value == null
                            ? "null"
                            : ValueFormats.formatText(
                                    value,
                                    table.columns()
                                            .get(table.primaryKey().get(index))
                                            .type(),
                                    zone);
                })
                .collect(Collectors.joining(", "));
    }

    private List<Row> readUsers(SystemRelations.Request request) {
        Catalog catalog = users.includeInitialUser(request.readCatalog(coordinator));
        return catalog.users().keySet().stream()
                .map(name -> Objects.requireNonNull(users.findUser(catalog, name)))
                .map(user -> Row.of(
                        user.name(), SystemRelations.formatConstant(user.role()), user.passwordVerifier() != null))
                .toList();
    }

    private ClusterReport fetchReport(SystemRelations.Request request) {
        try {
            return request.getCancellation()
                    .await(leader.call(ControlProtocol.GET_REPORT, Empty.INSTANCE, REPORT_TIMEOUT_MILLIS));
        } catch (TransportException e) {
            throw new SqlException(
                    SqlState.CANNOT_CONNECT_NOW,
                    "the log leader did not report the state of the cluster: " + e.getMessage());
        }
    }
}
