package dev.tidemark.gateway.coordinator;

import dev.tidemark.commit.outcome.Outcome;
import dev.tidemark.commit.outcome.TransactionId;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.codec.KeyCodec;
import dev.tidemark.dataflow.source.DataSource;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.sql.catalog.SystemTables;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Reads recorded outcomes from the workers. */
final class OutcomeReader {
    private OutcomeReader() {}

    /** Starts to read the outcomes of {@code ids}. */
    static UpdateCursor open(DataSource source, List<TransactionId> ids, long timestamp) {
        if (ids.isEmpty()) {
            return UpdateCursor.of(List.of());
        }
        Set<Bytes> keys = HashSet.newHashSet(ids.size());
        ids.forEach(id -> keys.add(id.encodeKey()));
        return source.read(
                ReadSpec.of(
                        SystemTables.OUTCOMES.id(), new KeyCondition.Equal(SystemTables.OUTCOMES.primaryKey(), keys)),
                timestamp);
    }

    /** Starts to read the outcomes of every transaction of a session. */
    static UpdateCursor openSession(DataSource source, String sessionId, long timestamp) {
        KeyCondition range = new KeyCondition.Range(
                SystemTables.OUTCOMES.primaryKey(),
                new TransactionId.Session(sessionId, 1).encodeKey(),
                KeyCodec.getPrefixEnd(KeyCodec.encode(sessionId)));
        return source.read(ReadSpec.of(SystemTables.OUTCOMES.id(), range), timestamp);
    }

    static Map<TransactionId, Outcome> collect(UpdateCursor cursor) {
        Map<TransactionId, Outcome> outcomes = new HashMap<>();
        cursor.drain(update -> {
            Outcome outcome = Outcome.fromRow(update.row());
            outcomes.put(outcome.id(), outcome);
        });
        return outcomes;
    }
}
