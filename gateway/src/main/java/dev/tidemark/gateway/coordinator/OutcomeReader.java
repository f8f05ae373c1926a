package dev.tidemark.gateway.coordinator;

import dev.tidemark.commit.outcome.Outcome;
import dev.tidemark.commit.outcome.OutcomeRow;
import dev.tidemark.commit.outcome.TransactionId;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.codec.KeyCodec;
import dev.tidemark.dataflow.source.DataSource;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.sql.catalog.SystemTables;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** A read of recorded outcomes from the workers. */
final class OutcomeReader {
    private final List<TransactionId> ids;
    private final UpdateCursor rows;

    private OutcomeReader(List<TransactionId> ids, UpdateCursor rows) {
        this.ids = ids;
        this.rows = rows;
    }

    /** Starts to read the outcomes of {@code ids}. The session ids among them must be all those of one commit request. */
    static OutcomeReader open(DataSource source, List<TransactionId> ids, long timestamp) {
        if (ids.isEmpty()) {
            return new OutcomeReader(ids, UpdateCursor.of(List.of()));
        }
        Set<TransactionId> distinctIds = new HashSet<>(ids);
        for (TransactionId id : ids) {
            if (id instanceof TransactionId.Request request) {
                distinctIds.add(request.getBlockStart());
            }
        }
        Set<Bytes> keys = HashSet.newHashSet(distinctIds.size());
        distinctIds.forEach(id -> keys.add(id.encodeKey()));
        KeyCondition condition = new KeyCondition.Equal(SystemTables.OUTCOMES.primaryKey(), keys);
        return new OutcomeReader(ids, source.read(ReadSpec.of(SystemTables.OUTCOMES.id(), condition), timestamp));
    }

    /** Returns the outcomes of every transaction of a session, in order. */
    static List<Outcome> readSession(DataSource source, String sessionId, long timestamp) {
        KeyCondition range = new KeyCondition.Range(
                SystemTables.OUTCOMES.primaryKey(),
                new TransactionId.Session(sessionId, 1).encodeKey(),
                KeyCodec.getPrefixEnd(KeyCodec.encode(sessionId)));
        List<Outcome> outcomes = decodeRows(source.read(ReadSpec.of(SystemTables.OUTCOMES.id(), range), timestamp));
        outcomes.sort(Comparator.comparingLong(outcome -> ((TransactionId.Session) outcome.id()).sequence()));
        return outcomes;
    }

    /** Returns the outcomes that the ids have. Call it once. */
    Map<TransactionId, Outcome> awaitOutcomes() {
        List<Outcome> recorded = decodeRows(rows);
        if (recorded.isEmpty()) {
            return Map.of();
        }
        Map<TransactionId, Outcome> outcomes = new HashMap<>();
        recorded.forEach(outcome -> outcomes.put(outcome.id(), outcome));
        outcomes.keySet().retainAll(new HashSet<>(ids));
        return outcomes;
    }

    private static List<Outcome> decodeRows(UpdateCursor cursor) {
        List<Outcome> outcomes = new ArrayList<>();
        cursor.drain(update -> outcomes.addAll(OutcomeRow.decode(update.row())));
        return outcomes;
    }
}
