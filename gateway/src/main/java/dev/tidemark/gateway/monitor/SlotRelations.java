package dev.tidemark.gateway.monitor;

import dev.tidemark.commit.slot.Slot;
import dev.tidemark.commit.slot.SlotProtocol;
import dev.tidemark.commit.slot.SlotProtocol.SlotReport;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.SqlType;
import dev.tidemark.core.TypeKind;
import dev.tidemark.core.memory.MemoryContext;
import dev.tidemark.gateway.auth.Login;
import dev.tidemark.gateway.auth.UserDirectory;
import dev.tidemark.gateway.coordinator.Coordinator;
import dev.tidemark.gateway.feed.SlotClient;
import dev.tidemark.gateway.wire.ConnectionClosedException;
import dev.tidemark.sql.catalog.ResultColumn;
import dev.tidemark.sql.catalog.SystemObject;
import dev.tidemark.sql.catalog.UserDefinition;
import dev.tidemark.sql.logical.Relations;
import dev.tidemark.sql.syntax.QualifiedName;
import dev.tidemark.sql.value.FeedPositions;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;

/** The relations and functions of replication slots. */
final class SlotRelations {
    private static final String SCHEMA = QualifiedName.CATALOG_SCHEMA;
    private static final SqlType NAME = SqlType.of(TypeKind.NAME);
    private static final String CREATION_COLUMNS = "slot_name name, lsn pg_lsn";

    private final Coordinator coordinator;
    private final SlotClient slots;
    private final UserDirectory users;

    SlotRelations(Coordinator coordinator, SlotClient slots, UserDirectory users) {
        this.coordinator = coordinator;
        this.slots = slots;
        this.users = users;
    }

    void defineRelations(SystemRelations relations) {
        relations.defineTable(
                "slots",
                "slot_name name, publications _name, active_pid int4, restart_lsn pg_lsn, confirmed_flush_lsn pg_lsn, confirmed_timestamp int8,"
                        + " lag_seconds float8, retained_bytes int8, limit_bytes int8, invalidation_reason text",
                this::readSlots);
        relations.defineObject(new SystemObject.View(SCHEMA, "pg_replication_slots", """
                SELECT slot_name, 'pgoutput'::name AS plugin, 'logical'::text AS slot_type, 5::oid AS datoid, current_database() AS database,
                    false AS temporary, active_pid IS NOT NULL AS active, active_pid, NULL::int8 AS xmin, NULL::int8 AS catalog_xmin,
                    restart_lsn, confirmed_flush_lsn,
                    CASE WHEN invalidation_reason IS NOT NULL THEN 'lost' WHEN retained_bytes > 0 THEN 'extended' ELSE 'reserved' END AS wal_status,
                    limit_bytes - retained_bytes AS safe_wal_size, false AS two_phase, NULL::pg_lsn AS two_phase_at,
                    NULL::timestamptz AS inactive_since, false AS conflicting, invalidation_reason, true AS failover, false AS synced,
                    confirmed_timestamp, lag_seconds, retained_bytes
                FROM tidemark.slots"""));
        relations.defineTable("feed_position", "lsn pg_lsn, timestamp int8", this::readPosition);
        relations.defineTable("feed_timestamp", "timestamp int8", request -> List.of(Row.of(takeTimestamp(request))));
        for (String name : List.of("pg_current_wal_lsn", "pg_current_wal_flush_lsn", "pg_current_wal_insert_lsn")) {
            relations.defineObject(
                    new SystemObject.Macro(SCHEMA, name, List.of(), "(SELECT lsn FROM tidemark.feed_position)"));
        }
        relations.defineObject(new SystemObject.Macro(
                SCHEMA,
                "pg_current_xact_id",
                List.of(),
                "(SELECT timestamp::text::xid8 FROM tidemark.feed_timestamp)"));
        // No node is a standby.
        for (String name : List.of("pg_last_wal_receive_lsn", "pg_last_wal_replay_lsn")) {
            relations.defineObject(new SystemObject.Macro(SCHEMA, name, List.of(), "NULL::pg_lsn"));
        }
        defineFunctions(relations);
    }

    private void defineFunctions(SystemRelations relations) {
        // The optional arguments are temporary, twophase and failover.
        for (int flagCount = 0; flagCount <= 3; flagCount++) {
            List<SqlType> types =
                    Relations.concat(List.of(NAME, NAME), Collections.nCopies(flagCount, SqlType.BOOLEAN));
            defineFunction(
                    relations, SCHEMA, "pg_create_logical_replication_slot", types, CREATION_COLUMNS, request -> {
                        if (Arrays.stream(request.arguments().getValues())
                                .limit(4)
                                .anyMatch(Boolean.TRUE::equals)) {
                            throw SqlException.createUnsupported("a temporary or two-phase replication slot");
                        }
                        return createSlot(
                                request, String.valueOf(request.arguments().get(1)), Set.of());
                    });
        }
        defineFunction(
                relations,
                "tidemark",
                "create_slot",
                List.of(NAME, NAME),
                CREATION_COLUMNS,
                request -> createSlot(
                        request,
                        SlotClient.PLUGIN_NAME,
                        Set.of(String.valueOf(request.arguments().get(1)))));
        defineFunction(
                relations,
                SCHEMA,
                "pg_drop_replication_slot",
                List.of(NAME),
                "pg_drop_replication_slot void",
                request -> {
                    slots.dropSlot(
                            request.getTextArgument(),
                            false,
                            request.activity().getSlotOwner(),
                            request.getCancellation());
                    return Row.of("");
                });
        defineFunction(
                relations,
                SCHEMA,
                "pg_replication_slot_advance",
                List.of(NAME, SqlType.of(TypeKind.PG_LSN)),
                "slot_name name, end_lsn pg_lsn",
                this::advanceSlot);
    }

    private void defineFunction(
            SystemRelations relations,
            String schema,
            String name,
            List<SqlType> types,
            String columns,
            Function<SystemRelations.Request, Row> action) {
        relations.defineRelation(
                new SystemObject.TableFunction(schema, name, types, ResultColumn.parseColumns(columns)), request -> {
                    Login login = request.activity().getLogin();
                    UserDefinition user = users.findUser(coordinator.refreshCatalog(request.getCancellation()), login);
                    if (user == null) {
                        throw new ConnectionClosedException(login.createDroppedError());
                    }
                    SlotClient.checkPrivilege(user);
                    if (Arrays.asList(request.arguments().getValues()).contains(null)) {
                        throw new SqlException(
                                SqlState.NULL_VALUE_NOT_ALLOWED, "the arguments of " + name + " must not be null");
                    }
                    return List.of(action.apply(request));
                });
    }

    private Row createSlot(SystemRelations.Request request, String pluginName, Set<String> publicationNames) {
        Slot slot = slots.createSlot(
                request.getTextArgument(),
                pluginName,
                publicationNames,
                request.activity().getSlotOwner(),
                request.getCancellation());
        return Row.of(slot.name(), slot.confirmedPosition());
    }

    private Row advanceSlot(SystemRelations.Request request) {
        String name = request.getTextArgument();
        return Row.of(
                name,
                slots.advanceSlot(
                        name,
                        request.arguments().getLong(1),
                        request.activity().getSlotOwner(),
                        MemoryContext.getCurrent(),
                        request.getCancellation()));
    }

    /** A consumer that copies tables in a transaction, and then streams from this position, must miss and repeat nothing. */
    private List<Row> readPosition(SystemRelations.Request request) {
        long timestamp = takeTimestamp(request);
        long position = request.settings().findTransactionSnapshot() == null
                ? FeedPositions.getLastPosition(timestamp)
                : slots.computeSnapshotPosition(timestamp, MemoryContext.getCurrent(), request.getCancellation());
        return List.of(Row.of(position, timestamp));
    }

    private long takeTimestamp(SystemRelations.Request request) {
        return request.settings().findTransactionSnapshot() instanceof Long snapshot
                ? snapshot
                : slots.allocateTimestamp(request.getCancellation());
    }

    private List<Row> readSlots(SystemRelations.Request request) {
        SlotReport report = slots.fetchReport(request.getCancellation());
        return report.feed().slots().values().stream()
                .map(slot -> formatSlot(slot, report))
                .toList();
    }

    private static Row formatSlot(Slot slot, SlotReport report) {
        SlotProtocol.SlotStatus status =
                Objects.requireNonNull(report.statuses().get(slot.name()));
        return Row.of(
                slot.name(),
                slot.publicationNames().isEmpty() ? null : Row.of(new TreeSet<>(slot.publicationNames()).toArray()),
                status.owner() == null ? null : (long) status.owner().processId(),
                slot.restart().position(),
                slot.confirmedPosition(),
                slot.restart().timestamp(),
                slot.computeLagSeconds(report.timestamp()),
                status.retainedBytes(),
                slot.isValid() ? report.limitBytes() : null,
                slot.invalidation() == null ? null : slot.invalidation().getCode());
    }
}
