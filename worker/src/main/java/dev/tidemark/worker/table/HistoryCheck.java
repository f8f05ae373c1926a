package dev.tidemark.worker.table;

import com.google.common.hash.Hashing;
import dev.tidemark.core.Row;
import dev.tidemark.worker.store.Cursor;
import dev.tidemark.worker.store.DeltaLayer;
import dev.tidemark.worker.store.DiffList;
import dev.tidemark.worker.store.Layer;
import dev.tidemark.worker.store.RangeDeletion;
import dev.tidemark.worker.store.RetainedLayers;
import dev.tidemark.worker.store.RowRangeMatcher;
import dev.tidemark.worker.store.Snapshot;
import java.util.OptionalLong;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Compares the retained changes of one table with the rows that they replaced. One thread at a time uses it. */
public final class HistoryCheck implements AutoCloseable {
    /** Bounds the work for the writes on one side of a staged commit. */
    public static final long MAX_WINDOW_CHANGE_COUNT = 16_384;

    /** The changes of a stage that are checked although no other write has touched their rows. */
    private static final long SAMPLED_CHANGE_COUNT = 256;

    private final StoredTable table;
    private final RetainedLayers rows;
    private final RetainedLayers history;
    private long visitedChangeCount;

    /**
     * Retains the layers of {@code table} until {@link #close}.
     *
     * @throws CancellationException if they have been dropped
     */
    public HistoryCheck(StoredTable table) {
        this.table = table;
        rows = table.retainLayers(table.getKeyspace());
        try {
            history = table.retainLayers(table.getHistory().keyspace());
        } catch (CancellationException e) {
            rows.close();
            throw e;
        }
    }

    /** Returns the timestamp of the first invalid one among the first {@code maxCount} changes in {@code (since, lastTimestamp]}. */
    public OptionalLong findInvalidChange(long since, long lastTimestamp, long maxCount) {
        return findChange(
                since, lastTimestamp, maxCount, change -> !isValid(ChangeHistory.getPrimaryKey(change), change));
    }

    /**
     * Returns {@code timestamp} if the staged commit at it has an invalid change among its first ones, or of a row that
     * was written after {@code since}. The cost is bounded, and at most proportional to the size of the stage: it searches
     * the earlier writes for a large stage, and for a smaller one the stage itself.
     */
    public OptionalLong findInvalidStage(long since, long timestamp) {
        Snapshot earlierRows = rows.openSnapshot(timestamp - 1);
        AtomicLong changeCount = new AtomicLong();
        OptionalLong invalid = findChange(timestamp - 1, timestamp, MAX_WINDOW_CHANGE_COUNT, change -> {
            byte[] key = ChangeHistory.getPrimaryKey(change);
            return (changeCount.incrementAndGet() <= SAMPLED_CHANGE_COUNT || earlierRows.mayHaveNewVersion(key, since))
                    && !table.isValidChange(change.readValue(), earlierRows.get(key));
        });
        if (invalid.isPresent() || changeCount.get() < MAX_WINDOW_CHANGE_COUNT) {
            return invalid;
        }
        boolean hasMissedWrite = history.layers().stream()
                .anyMatch(layer -> layer.getMinTimestamp() <= timestamp
                        && timestamp <= layer.getMaxTimestamp()
                        && hasMissedWrite(layer, since, timestamp));
        return hasMissedWrite ? OptionalLong.of(timestamp) : OptionalLong.empty();
    }

    /**
     * Returns whether the changes of the rows in the range of {@code deletion} since {@code snapshotTimestamp} differ from the corrections of its
     * stage, whose sum of {@link #hashUpdate} is {@code correctionHash}. It returns false if they are too many to compare.
     */
    public boolean hasMissedCorrection(RangeDeletion deletion, long snapshotTimestamp, long correctionHash) {
        long lastTimestamp = deletion.timestamp() - 1;
        RowRangeMatcher matcher = new RowRangeMatcher(deletion);
        AtomicLong sum = new AtomicLong(correctionHash);
        AtomicLong visitedCount = new AtomicLong();
        byte[] start = ChangeHistory.encodePosition(snapshotTimestamp + 1, new byte[0]);
        byte[] unreadPosition = ChangeHistory.scanLayers(history.layers(), start, lastTimestamp, change -> {
            DiffList.forEach(
                    change.readValue(),
                    (row, diff) ->
                            sum.addAndGet(matcher.matchesRow(row) ? hashUpdate(table, Row.wrapEncoded(row), diff) : 0));
            return visitedCount.incrementAndGet() < MAX_WINDOW_CHANGE_COUNT;
        });
        return unreadPosition == null
                && rows.deletions()
                        .listBetween(snapshotTimestamp, lastTimestamp)
                        .isEmpty()
                && sum.get() != 0;
    }

    /** Returns a hash whose sum over updates that cancel is 0. Manifests store such sums. */
    public static long hashUpdate(StoredTable table, Row row, long diff) {
        return diff
                * Hashing.farmHashFingerprint64()
                        .hashBytes(table.decodeRow(row.getEncoded()).getEncoded())
                        .asLong();
    }

    /** Returns the number of changes that the searches have visited. */
    public long getVisitedChangeCount() {
        return visitedChangeCount;
    }

    @Override
    public void close() {
        rows.close();
        history.close();
    }

    private boolean hasMissedWrite(Layer stageLayer, long since, long timestamp) {
        return findChange(since, timestamp - 1, MAX_WINDOW_CHANGE_COUNT, write -> {
                    byte[] key = ChangeHistory.getPrimaryKey(write);
                    return findStagedChange(stageLayer, key, timestamp) instanceof Cursor change
                            && !isValid(key, change);
                })
                .isPresent();
    }

    /** {@code stageLayer} is the layer of the stage that committed at {@code timestamp}, or the result of its merge. */
    private static @Nullable Cursor findStagedChange(Layer stageLayer, byte[] key, long timestamp) {
        if (stageLayer instanceof DeltaLayer stage) {
            return stage.findDeltaSum(key);
        }
        byte[] position = ChangeHistory.encodePosition(timestamp, key);
        Cursor change = stageLayer.openCursor(0);
        return change.seek(position) && change.compareKey(position) == 0 ? change : null;
    }

    private boolean isValid(byte[] key, Cursor change) {
        return table.isValidChange(
                change.readValue(), rows.openSnapshot(change.getTimestamp() - 1).get(key));
    }

    private OptionalLong findChange(long since, long lastTimestamp, long maxCount, Predicate<Cursor> condition) {
        long initialCount = visitedChangeCount;
        AtomicLong matchTimestamp = new AtomicLong();
        ChangeHistory.scanLayers(
                history.layers(), ChangeHistory.encodePosition(since + 1, new byte[0]), lastTimestamp, change -> {
                    rows.directory().checkOpen();
                    visitedChangeCount++;
                    if (condition.test(change)) {
                        matchTimestamp.set(change.getTimestamp());
                        return false;
                    }
                    return visitedChangeCount - initialCount < maxCount;
                });
        return matchTimestamp.get() == 0 ? OptionalLong.empty() : OptionalLong.of(matchTimestamp.get());
    }
}
