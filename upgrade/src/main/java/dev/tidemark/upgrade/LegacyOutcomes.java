package dev.tidemark.upgrade;

import com.google.common.collect.ContiguousSet;
import com.google.common.collect.Sets;
import dev.tidemark.commit.outcome.OutcomeHorizon;
import dev.tidemark.commit.outcome.OutcomeRow;
import dev.tidemark.commit.outcome.TransactionId;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Cancellation;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.Row;
import dev.tidemark.core.Update;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.gateway.cluster.HistoryHold;
import dev.tidemark.gateway.coordinator.Coordinator;
import dev.tidemark.sql.catalog.SystemTables;
import dev.tidemark.sql.catalog.TableDefinition;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Reads the rows that releases up to 0.2.0 stored among the permanent outcomes: those of sessions and of timed ids. It reads only
 * the ranges of their names, so the number of other outcomes does not matter. One thread uses it.
 */
final class LegacyOutcomes implements AutoCloseable {
    private static final String TIMED_PREFIX = "timed:";
    private static final String RESTORE_SESSION_PREFIX = "restore-";

    /** The gateway of a session may have left the cluster since. */
    private static final Set<Integer> POSSIBLE_FORMER_NODE_IDS = ContiguousSet.closed(1, 32);

    private final Coordinator coordinator;
    private final Cancellation cancellation;
    private final HistoryHold hold;
    private final OutcomeHorizon horizon;

    LegacyOutcomes(Coordinator coordinator, Cancellation cancellation) {
        this.coordinator = coordinator;
        this.cancellation = cancellation;
        hold = coordinator.holdHistory(coordinator.readLatestTimestamp(cancellation));
        horizon = coordinator.getOutcomes().getHorizon();
    }

    /**
     * Returns whether a release up to 0.2.0 may have committed DDL. The outcome of that session is still stored, unless it has expired
     * or a restore has omitted it. A purge of 0.3.0 looks like an expiry.
     */
    boolean ranRelease2() {
        return horizon.getGapTimestamp() > 0
                || Stream.concat(
                                Sets.union(coordinator.getTopology().nodes().keySet(), POSSIBLE_FORMER_NODE_IDS)
                                        .stream()
                                        .map(nodeId -> nodeId + "-"),
                                Stream.of(RESTORE_SESSION_PREFIX))
                        .anyMatch(this::hasSessionOutcome);
    }

    private boolean hasSessionOutcome(String namePrefix) {
        try (UpdateCursor cursor = readNames(namePrefix)) {
            for (List<Update> batch = cursor.next(); batch != null; batch = cursor.next()) {
                if (batch.stream()
                        .anyMatch(update ->
                                TransactionId.fromKeyColumns(update.row()) instanceof TransactionId.Session)) {
                    return true;
                }
            }
            return false;
        }
    }

    /** Returns the rows that the expiring outcomes lack for the timed ids that can still be resubmitted. */
    List<Row> convertTimedOutcomes() {
        Map<Bytes, Row> rowsByKey = new HashMap<>();
        readNames(TIMED_PREFIX).drain(update -> {
            if (TransactionId.fromKeyColumns(update.row()) instanceof TransactionId.Request id
                    && !id.isPermanent()
                    && !horizon.isExpired(id)) {
                rowsByKey.put(id.encodeKey(), convertRow(id, update.row()));
            }
        });
        if (!rowsByKey.isEmpty()) {
            TableDefinition table = SystemTables.EXPIRING_OUTCOMES;
            readRows(table, new KeyCondition.Equal(table.primaryKey(), Set.copyOf(rowsByKey.keySet())))
                    .drain(update -> rowsByKey.remove(
                            TransactionId.fromKeyColumns(update.row()).encodeKey()));
        }
        return List.copyOf(rowsByKey.values());
    }

    /** A row expires by its timestamp, which must therefore not be further behind the time of its id than this release allows. */
    private static Row convertRow(TransactionId.Request id, Row stored) {
        Row key = id.getKeyColumns();
        long minTimestamp = id.parseTimeMicros().orElseThrow() - OutcomeHorizon.MAX_ID_LEAD_MICROS;
        return Row.of(key.get(0), key.get(1), Math.max(OutcomeRow.getTimestamp(stored), minTimestamp), stored.get(3));
    }

    private UpdateCursor readNames(String prefix) {
        TableDefinition table = SystemTables.PERMANENT_OUTCOMES;
        Bytes start = KeyCodec.encodeTextPrefix(prefix);
        return readRows(table, new KeyCondition.Range(table.primaryKey(), start, KeyCodec.getPrefixEnd(start)));
    }

    private UpdateCursor readRows(TableDefinition table, KeyCondition condition) {
        return coordinator.openSource(cancellation).read(ReadSpec.of(table.id(), condition), hold.getTimestamp());
    }

    @Override
    public void close() {
        hold.close();
    }
}
