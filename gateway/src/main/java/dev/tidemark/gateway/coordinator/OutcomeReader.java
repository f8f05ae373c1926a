package dev.tidemark.gateway.coordinator;

import dev.tidemark.commit.outcome.Outcome;
import dev.tidemark.commit.outcome.OutcomeHorizon;
import dev.tidemark.commit.outcome.OutcomeRow;
import dev.tidemark.commit.outcome.SessionIds;
import dev.tidemark.commit.outcome.TransactionId;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.Row;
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

/** A read of recorded outcomes from the workers. */
final class OutcomeReader {
    private final DataSource source;
    private final List<TransactionId> ids;
    private final long timestamp;
    private final OutcomeHorizon horizon;
    private final List<UpdateCursor> cursors = new ArrayList<>(1);

    /** Starts to read the outcomes of {@code ids}. The session ids among them must be all those of one commit request. */
    OutcomeReader(DataSource source, List<TransactionId> ids, long timestamp, OutcomeHorizon horizon) {
        this.source = source;
        this.ids = ids;
        this.timestamp = timestamp;
        this.horizon = horizon;
        Map<Integer, Set<Bytes>> keysByTableId = new TreeMap<>();
        for (TransactionId id : ids) {
            Set<Bytes> keys = keysByTableId.computeIfAbsent(id.getOutcomeTable().id(), _ -> new HashSet<>());
            keys.add(id.encodeKey());
            if (id instanceof TransactionId.Request request
                    && !request.getBlockStart().equals(id)) {
                keys.add(request.getBlockStart().encodeKey());
            }
        }
        keysByTableId.forEach((tableId, keys) -> cursors.add(readKeys(tableId, keys)));
    }

    /** Returns the retained outcomes of the transactions of a session, in order. */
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
        source.read(ReadSpec.of(table.id(), range), timestamp)
                .drain(update -> outcomes.addAll(OutcomeRow.decode(update.row())));
        outcomes.sort(Comparator.comparingLong(outcome -> ((TransactionId.Session) outcome.id()).sequence()));
        return outcomes;
    }

    /** Returns the outcomes that the ids have, with their result rows if those are retained. Call it once. */
    Map<TransactionId, Outcome> awaitOutcomes() {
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
        return decodeRows(rowsByKey.values());
    }

    /** Like {@link #awaitOutcomes}, without the second read that the result rows of permanent ids take. */
    Map<TransactionId, Outcome> awaitOutcomesWithoutResults() {
        return decodeRows(awaitRows());
    }

    /** Each replica discards purged rows in its own time, so they are ignored here. */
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
        outcomes.keySet().retainAll(new HashSet<>(ids));
        return outcomes;
    }

    private UpdateCursor readKeys(int tableId, Set<Bytes> keys) {
        return source.read(
                ReadSpec.of(tableId, new KeyCondition.Equal(SystemTables.EXPIRING_OUTCOMES.primaryKey(), keys)),
                timestamp);
    }
}
