package dev.tidemark.gateway.replication;

import com.google.common.base.Ascii;
import com.google.common.hash.Hashing;
import dev.tidemark.commit.slot.Slot;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.gateway.feed.FeedReader;
import dev.tidemark.gateway.feed.SlotClient;
import dev.tidemark.gateway.feed.SlotLease;
import dev.tidemark.gateway.feed.SnapshotNames;
import dev.tidemark.gateway.monitor.SessionActivity;
import dev.tidemark.gateway.pipeline.SessionResources;
import dev.tidemark.gateway.pipeline.TransactionMachine;
import dev.tidemark.gateway.wire.Formats;
import dev.tidemark.gateway.wire.MessageReader;
import dev.tidemark.gateway.wire.MessageWriter;
import dev.tidemark.sql.catalog.ResultColumn;
import dev.tidemark.sql.value.FeedPositions;
import dev.tidemark.sql.value.LsnFormat;
import dev.tidemark.sql.value.ValueFormats;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Runs the commands that only a replication connection has. For the session's thread only. */
public final class ReplicationCommands {
    private static final Set<String> COMMAND_NAMES = Set.of(
            "IDENTIFY_SYSTEM",
            "CREATE_REPLICATION_SLOT",
            "DROP_REPLICATION_SLOT",
            "START_REPLICATION",
            "ALTER_REPLICATION_SLOT",
            "READ_REPLICATION_SLOT",
            "TIMELINE_HISTORY",
            "BASE_BACKUP",
            "UPLOAD_MANIFEST");

    private final SlotClient slots;
    private final SessionResources resources;
    private final SessionActivity activity;
    private final TransactionMachine machine;
    private final MessageReader reader;
    private final Runnable accessCheck;

    /** {@code accessCheck} throws unless the session may use slots under the gateway's current catalog. */
    public ReplicationCommands(
            SlotClient slots,
            SessionResources resources,
            TransactionMachine machine,
            MessageReader reader,
            Runnable accessCheck) {
        this.slots = slots;
        this.resources = resources;
        this.activity = resources.activity();
        this.machine = machine;
        this.reader = reader;
        this.accessCheck = accessCheck;
    }

    /** Returns false if {@code text} is SQL. */
    public boolean tryExecuteCommand(String text) {
        CommandTokens tokens = new CommandTokens(text);
        String commandName = Ascii.toUpperCase(tokens.takeToken());
        if (!COMMAND_NAMES.contains(commandName)) {
            return false;
        }
        if (machine.isFailed()) {
            throw new SqlException(
                    SqlState.IN_FAILED_SQL_TRANSACTION,
                    "current transaction is aborted, commands ignored until end of transaction block");
        }
        machine.flushResults();
        machine.getRequestErrors().throwDeferredError(true);
        activity.beginStatement(text);
        resources.coordinator().refreshCatalog(activity.getCancellation());
        accessCheck.run();
        switch (commandName) {
            case "IDENTIFY_SYSTEM" -> identifySystem(tokens);
            case "CREATE_REPLICATION_SLOT" -> createSlot(tokens);
            case "DROP_REPLICATION_SLOT" -> dropSlot(tokens);
            case "START_REPLICATION" -> startReplication(tokens);
            default -> throw SqlException.createUnsupported(commandName);
        }
        resources.writer().writeCommandComplete(commandName);
        return true;
    }

    private void identifySystem(CommandTokens tokens) {
        tokens.expectEnd();
        String logId = slots.fetchReport(activity.getCancellation()).logId();
        long systemId =
                Hashing.sha256().hashString(logId, StandardCharsets.UTF_8).asLong() >>> 1;
        long position = FeedPositions.getLastPosition(slots.allocateTimestamp(activity.getCancellation()));
        writeRow(
                "systemid text, timeline int8, xlogpos text, dbname text",
                Long.toString(systemId),
                "1",
                LsnFormat.formatText(position),
                "tidemark");
    }

    private void createSlot(CommandTokens tokens) {
        String name = tokens.takeIdentifier();
        if (tokens.acceptToken("TEMPORARY") || tokens.acceptToken("PHYSICAL")) {
            throw SqlException.createUnsupported("a temporary or physical replication slot");
        }
        tokens.expectToken("LOGICAL");
        String pluginName = tokens.takeIdentifier();
        String snapshotAction = takeSnapshotAction(tokens);
        tokens.expectEnd();
        if (snapshotAction.equals("use")) {
            resources.settings().checkMayImportSnapshot(machine.getPosition());
        }
        Slot slot = slots.createSlot(name, pluginName, Set.of(), activity.getSlotOwner(), activity.getCancellation());
        if (snapshotAction.equals("use")) {
            resources.settings().importSnapshot(slot.restart().timestamp(), machine.getPosition());
        }
        writeRow(
                "slot_name text, consistent_point text, snapshot_name text, output_plugin text",
                name,
                LsnFormat.formatText(slot.confirmedPosition()),
                snapshotAction.equals("export")
                        ? SnapshotNames.formatName(slot.restart().timestamp())
                        : null,
                pluginName);
    }

    /** Reads the options of a new slot, in either syntax. Every slot survives a failover, whatever they say. */
    private static String takeSnapshotAction(CommandTokens tokens) {
        Map<String, String> options = tokens.takeOptions();
        String defaultAction = tokens.acceptToken("NOEXPORT_SNAPSHOT")
                ? "nothing"
                : tokens.acceptToken("USE_SNAPSHOT") ? "use" : "export";
        tokens.acceptToken("EXPORT_SNAPSHOT");
        String action = Objects.requireNonNullElse(options.remove("snapshot"), defaultAction);
        if (!Set.of("export", "use", "nothing").contains(action)) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "unrecognized value for CREATE_REPLICATION_SLOT option \"snapshot\": \"" + action + "\"");
        }
        options.forEach((name, value) -> {
            if (!name.equals("failover") && !(name.equals("two_phase") && !ValueFormats.parseBoolean(value))) {
                throw SqlException.createUnsupported("CREATE_REPLICATION_SLOT option \"" + name + "\"");
            }
        });
        return action;
    }

    private void dropSlot(CommandTokens tokens) {
        String name = tokens.takeIdentifier();
        boolean waits = tokens.acceptToken("WAIT");
        tokens.expectEnd();
        activity.runQuery(() -> {
            slots.dropSlot(name, waits, activity.getSlotOwner(), activity.getCancellation());
            return name;
        });
    }

    private void startReplication(CommandTokens tokens) {
        String name = tokens.acceptToken("SLOT") ? tokens.takeIdentifier() : null;
        if (name == null || !tokens.acceptToken("LOGICAL")) {
            throw SqlException.createUnsupported("physical replication");
        }
        long startPosition = LsnFormat.parseText(tokens.takeToken());
        PgOutputOptions options = PgOutputOptions.parseOptions(tokens.takeOptions());
        tokens.expectEnd();
        Runnable releasePermit = activity.runQuery(() ->
                resources.work().acquireStreamingPermit(resources.admission().streams()));
        try (SlotLease lease = slots.startStream(
                        name, options.publicationNames(), activity.getSlotOwner(), activity.getCancellation());
                FeedReader feed = slots.openReader(lease, resources.work().getMemory(), activity.getCancellation())) {
            activity.stopTimer();
            activity.setPhase(SessionActivity.Phase.SENDING, null);
            resources.writer().writeCopyBothResponse();
            new ReplicationStream(resources, reader, lease, feed, options, accessCheck).streamFrom(startPosition);
        } finally {
            activity.setPhase(SessionActivity.Phase.PROCESSING, null);
            releasePermit.run();
        }
        resources.writer().writeSignal(MessageWriter.Signal.COPY_DONE);
        resources.writer().writeCommandComplete("COPY 0");
    }

    private void writeRow(String columns, @Nullable String... values) {
        resources.writer().writeRowDescription(ResultColumn.parseColumns(columns), Formats.TEXT);
        resources
                .writer()
                .writeDataRow(
                        values.length,
                        index -> values[index] instanceof String value ? value.getBytes(StandardCharsets.UTF_8) : null);
    }
}
