package dev.tidemark.gateway.outcome;

import dev.tidemark.commit.change.StatementOutput;
import dev.tidemark.commit.outcome.Outcome;
import dev.tidemark.commit.outcome.OutcomeErrors;
import dev.tidemark.commit.outcome.OutcomeHorizon;
import dev.tidemark.commit.outcome.OutcomeRow;
import dev.tidemark.commit.outcome.PurgedIds;
import dev.tidemark.commit.outcome.SessionIds;
import dev.tidemark.commit.outcome.TransactionId;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.Row;
import dev.tidemark.core.memory.MemoryContext;
import dev.tidemark.dataflow.source.DataSource;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.sql.catalog.SystemTables;
import dev.tidemark.sql.catalog.TableDefinition;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/** A read of recorded outcomes from the workers. */
public final class OutcomeReader {
    /** A summarized outcome, and the row that a look-up makes of it. */
    private static final int LISTED_OUTCOME_BYTES = 384;

    private final DataSource source;
    private final List<TransactionId> ids;
    private final long timestamp;
    private final OutcomeHorizon horizon;
    private final List<UpdateCursor> cursors = new ArrayList<>(1);

    /** Starts to read the outcomes of {@code ids}. The session ids among them must be all those of one commit request. */
    public OutcomeReader(OutcomeHorizon horizon, DataSource source, List<TransactionId> ids, long timestamp) {

        this.source = source;
        this.ids = ids;
        this.timestamp = timestamp;
        this.horizon = horizon;
        Map<Integer, Set<Bytes>> keysByTableId = new TreeMap<>();
        BiConsumer<TableDefinition, Bytes> addKey = (table, key) ->
                keysByTableId.computeIfAbsent(table.id(), _ -> new HashSet<>()).add(key);
        for (TransactionId id : ids) {
            if (!(id instanceof TransactionId.Request request)) {
                addKey.accept(id.getOutcomeTable(), id.encodeKey());
                continue;
            }
            if (id.isPermanent() && horizon.mayHaveMarkers()) {
                addKey.accept(
                        id.getOutcomeTable(), PurgedIds.computeMarkerId(request).encodeKey());
            }
            for (TransactionId.Request rowId : listRowIds(request)) {
                addKey.accept(id.getOutcomeTable(), rowId.encodeKey());
            }
        }
        keysByTableId.forEach((tableId, keys) -> cursors.add(readKeys(tableId, keys)));
    }

    /** Returns the ids whose rows can hold the outcome of {@code id}. */
    private static List<TransactionId.Request> listRowIds(TransactionId.Request id) {
        TransactionId.Request blockStart = id.getBlockStart();
        return blockStart.equals(id) ? List.of(id) : List.of(id, blockStart);
    }

    /** Returns the retained outcomes of the transactions of a session, in order, each with its row count as its only output. */
    static List<Outcome> readSession(DataSource source, String sessionId, long timestamp) {
        KeyCondition range = new KeyCondition.Range(
                SystemTables.EXPIRING_OUTCOMES.primaryKey(),
                new TransactionId.Session(sessionId, 1).encodeKey(),
                KeyCodec.getPrefixEnd(KeyCodec.encode(sessionId)));
        // Releases up to 0.2.0 had only the other table.
        TableDefinition table = SessionIds.parseStartTimestamp(sessionId).isPresent()
                ? SystemTables.EXPIRING_OUTCOMES
                : SystemTables.PERMANENT_OUTCOMES;
        List<Outcome> outcomes = new ArrayList<>();
        try (MemoryContext memory = MemoryContext.getCurrent().createChild()) {
            source.read(ReadSpec.of(table.id(), range), timestamp).drain(update -> {
                for (Outcome outcome : OutcomeRow.decode(update.row())) {
                    memory.reserveBytes(LISTED_OUTCOME_BYTES);
                    StatementOutput total = new StatementOutput(outcome.getRowCount(), List.of(), false, 0);
                    outcomes.add(new Outcome(
                            outcome.id(), outcome.timestamp(), outcome.committed(), List.of(total), 0, null));
                }
            });
        }
        outcomes.sort(Comparator.comparingLong(outcome -> ((TransactionId.Session) outcome.id()).sequence()));
        return outcomes;
    }

    /** Returns the outcomes that the ids have, with their result rows if those are retained. Throws TM003 if one may have been purged. Call it once. */
    public Map<TransactionId, Outcome> awaitOutcomes() {
        List<Row> rows = awaitRows();
        if (rows.isEmpty()) {
            return Map.of();
        }
        Map<Bytes, Row> rowsByKey = new HashMap<>();
        Set<Bytes> permanentKeys = new HashSet<>();
        for (Row row : rows) {
            TransactionId id = TransactionId.fromKeyColumns(row);
            rowsByKey.put(id.encodeKey(), row);
            if (id.isPermanent()) {
                permanentKeys.add(id.encodeKey());
            }
        }
        if (!permanentKeys.isEmpty()) {
            // A row with another timestamp is from before a purge.
            readKeys(SystemTables.EXPIRING_OUTCOMES.id(), permanentKeys)
                    .drain(update -> rowsByKey.computeIfPresent(
                            TransactionId.fromKeyColumns(update.row()).encodeKey(),
                            (_, compact) -> OutcomeRow.getTimestamp(compact) == OutcomeRow.getTimestamp(update.row())
                                    ? update.row()
                                    : compact));
        }
        return fenceForeignOutcomes(decodeRows(rowsByKey.values()));
    }

    /** Only a resubmission that starts after its first transaction needs another read for this. */
    private Map<TransactionId, Outcome> fenceForeignOutcomes(Map<TransactionId, Outcome> outcomes) {
        Map<TransactionId, Outcome> checked = new HashMap<>(outcomes);
        Set<TransactionId> readIds = new HashSet<>(ids);
        for (TransactionId id : ids) {
            if (outcomes.get(id) instanceof Outcome outcome
                    && id instanceof TransactionId.Request request
                    && request.findPredecessor() instanceof TransactionId previousId) {
                Outcome predecessor = readIds.contains(previousId)
                        ? outcomes.get(previousId)
                        : new OutcomeReader(horizon, source, List.of(previousId), timestamp)
                                .awaitOutcomesWithoutResults()
                                .get(previousId);
                checked.put(id, predecessor == null ? outcome : outcome.asSuccessorOf(predecessor));
            }
        }
        return checked;
    }

    /** Like {@link #awaitOutcomes}, without the further reads for the result rows of permanent ids and for predecessors. */
    Map<TransactionId, Outcome> awaitOutcomesWithoutResults() {
        return decodeRows(awaitRows());
    }

    /** Each replica discards the rows that an earlier release purged in its own time, so they are ignored here. */
    private List<Row> awaitRows() {
        List<Row> rows = new ArrayList<>();
        for (UpdateCursor cursor : cursors) {
            cursor.drain(update -> {
                if (OutcomeRow.getTimestamp(update.row()) >= horizon.purgeTimestamp()
                        || !TransactionId.fromKeyColumns(update.row()).isPermanent()) {
                    rows.add(update.row());
                }
            });
        }
        return rows;
    }

    private Map<TransactionId, Outcome> decodeRows(Collection<Row> rows) {
        Map<TransactionId, Outcome> outcomes = new HashMap<>();
        rows.forEach(row -> OutcomeRow.decode(row).forEach(outcome -> outcomes.put(outcome.id(), outcome)));
        for (TransactionId id : ids) {
            if (id instanceof TransactionId.Request request
                    && id.isPermanent()
                    && !outcomes.containsKey(id)
                    && outcomes.containsKey(PurgedIds.computeMarkerId(request))) {
                throw OutcomeErrors.createTooOld(id).toException();
            }
        }
        outcomes.keySet().retainAll(new HashSet<>(ids));
        outcomes.values().removeIf(this::isFenceOfEmptyTarget);
        return outcomes;
    }

    /** A restore cannot replace a fence that has expired, so the backup may have had a commit under its id. */
    private boolean isFenceOfEmptyTarget(Outcome outcome) {
        return !outcome.committed()
                && outcome.timestamp() < horizon.restoreTimestamp()
                && !outcome.id().isPermanent()
                && horizon.isDiscardable(outcome.id(), outcome.timestamp());
    }

    private UpdateCursor readKeys(int tableId, Set<Bytes> keys) {
        return source.read(
                ReadSpec.of(tableId, new KeyCondition.Equal(SystemTables.EXPIRING_OUTCOMES.primaryKey(), keys)),
                timestamp);
    }
}
