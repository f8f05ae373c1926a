package dev.tidemark.worker.table;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.tidemark.commit.format.LogFormat;
import dev.tidemark.core.ByteWriter;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlState;
import dev.tidemark.worker.store.Coverage;
import dev.tidemark.worker.store.Cursor;
import dev.tidemark.worker.store.DeltaBuffer;
import dev.tidemark.worker.store.DeltaSorter;
import dev.tidemark.worker.store.DiffList;
import dev.tidemark.worker.store.DiskSpace;
import dev.tidemark.worker.store.Keyspace;
import dev.tidemark.worker.store.RangeDeletion;
import dev.tidemark.worker.store.RetainedLayers;
import dev.tidemark.worker.store.Run;
import dev.tidemark.worker.store.RunDirectory;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Computes one layer of an index or accumulation in the background: its base layer from a snapshot of the rows, or the sum
 * of deferred changes from the history. Later changes go to newer layers in the meantime. Its heap use depends neither on
 * the number of rows nor on how much the keyspace widens them. One thread uses it, for one layer.
 */
public final class DerivedKeyspaceBuilder {
    private static final Logger LOGGER = LoggerFactory.getLogger(DerivedKeyspaceBuilder.class);
    private static final int SORT_BUFFER_BYTES = 6 << 20;

    /** An accumulation writes each of its groups once for each batch, so a batch should have many rows of each. */
    private static final int MAX_BATCH_BYTES = 1 << 20;

    /** A batch ends after about this much output or time, so that a dropped keyspace or a full disk is noticed soon. */
    private static final long MAX_BATCH_OUTPUT_BYTES = 16 << 20;

    private static final long MAX_BATCH_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** A smaller layer is written even below the watermark. */
    private static final long MIN_GUARDED_BYTES = 1 << 20;
    /** A build that has stopped for lack of disk space is repeated once there is room for this many times its output. */
    private static final int REBUILD_ROOM_FACTOR = 4;
    /** It also waits this many times its duration, because concurrent builds can keep taking the space from each other. */
    private static final int REBUILD_DELAY_FACTOR = 10;

    private static final Duration MEMORY_RETRY_DELAY = Duration.ofMillis(200);

    private final RunDirectory directory;
    private final StoredTable table;
    private final DerivedKeyspace target;
    private final DeltaSorter deltas;
    private final ByteWriter batch = new ByteWriter(0);
    private final long startNanos = System.nanoTime();
    private long rebuildRoomBytes = Long.MAX_VALUE;
    private boolean isCatchUp;
    private boolean isStopped;

    public DerivedKeyspaceBuilder(RunDirectory directory, StoredTable table, DerivedKeyspace target) {
        this.directory = directory;
        this.table = table;
        this.target = target;
        this.deltas =
                new DeltaSorter(directory, target.getKeyspace().getOptions(), new DeltaBuffer(0), SORT_BUFFER_BYTES);
    }

    /** Builds the contents at {@code timestamp} from the rows, which {@link Keyspace#setQueuedBuildTimestamp} has kept readable. */
    public void buildBaseLayer(long timestamp) {
        try (RetainedLayers rows = table.retainLayers(table.getKeyspace())) {
            target.getKeyspace().setQueuedBuildTimestamp(Coverage.NONE);
            // A dropped keyspace has kept nothing readable.
            isStopped = target.getKeyspace().isDropped();
            Cursor cursor = rows.openSnapshot(timestamp).openCursor();
            for (boolean found = cursor.seek(new byte[0]); found && !isStopped; found = cursor.next()) {
                byte[] encoded = cursor.copyValue();
                if (encoded != null) {
                    addUpdate(encoded, 1);
                }
            }
        }
        finishLayer(runs -> target.getKeyspace().addBaseLayer(runs, timestamp));
    }

    /** Adds the changes in {@code range}, which the history must retain. */
    public void catchUp(Coverage.TimestampRange range) {
        isCatchUp = true;
        try (RetainedLayers history = table.getHistory().keyspace().retainLayers()) {
            if (history == null) {
                return;
            }
            byte[] start = ChangeHistory.encodePosition(range.first(), new byte[0]);
            table.getHistory().scanChanges(history.layers(), start, range.last(), change -> {
                DiffList.forEach(change.readValue(), this::addUpdate);
                return !isStopped;
            });
        }
        finishLayer(target.getKeyspace()::finishCatchUp);
    }

    /** Adds the tombstones of the unfinished {@code deletion}. */
    public void finishDeletion(RangeDeletion deletion) {
        isCatchUp = true;
        if (target.getKeyspace().getCoverage().isAbandoned()) {
            return;
        }
        try (RangeRows rows = new RangeRows(table, deletion, deletion.timestamp() - 1)) {
            rows.scanRows(new byte[0], (_, row) -> {
                if (row != null) {
                    addUpdate(row, -1);
                }
                return !isStopped;
            });
        }
        finishLayer(runs -> target.getKeyspace().finishDeletion(runs, deletion.timestamp()));
    }

    private void addUpdate(byte[] encodedRow, long diff) {
        LogFormat.writeUpdate(batch, Row.wrapEncoded(encodedRow), diff);
        if (batch.getLength() >= MAX_BATCH_BYTES) {
            deriveBatch();
        }
    }

    private void deriveBatch() {

        ChunkCursor updates = new ChunkCursor(table, List.of(Bytes.wrap(batch.toByteArray())));
        batch.reset();
        boolean isComplete = false;
        while (!isComplete && mayContinue()) {
            DerivationBudget budget =
                    new DerivationBudget(deltas.getByteCount() + MAX_BATCH_OUTPUT_BYTES, MAX_BATCH_NANOS);
            try {
                isComplete = target.tryWriteDeltas(updates, deltas, budget);
            } catch (RuntimeException | StackOverflowError e) {
                DerivationFailures.throwIfStorageFailure(e);
                SqlError error = SqlError.fromFailure(e);
                if (error.state() == SqlState.INSUFFICIENT_RESOURCES) {
                    Uninterruptibles.sleepUninterruptibly(MEMORY_RETRY_DELAY);
                } else if (error.state() == SqlState.OUT_OF_MEMORY) {
                    stopBuilding("the values of one row do not fit in memory");
                } else {
                    stopBuilding("one row fails with \"" + error.message() + "\"");
                }
            }
        }
    }

    private void stopBuilding(String reason) {
        LOGGER.warn(
                "index or view {} of table {} is not stored in {}, because {}; reads scan the table until {}",
                target.getId(),
                table.getDefinition().name(),
                directory.getPath(),
                reason,
                rebuildRoomBytes == Long.MAX_VALUE ? "the next restart" : "there is more space");
        isStopped = true;
    }

    private boolean mayContinue() {
        directory.checkOpen();
        if (!isStopped && isDiskScarce()) {
            rebuildRoomBytes = REBUILD_ROOM_FACTOR * deltas.getByteCount();
            stopBuilding("it would fill the disk");
        }
        isStopped |= target.getKeyspace().isDropped();
        return !isStopped;
    }

    /** Merging the layer will need as much space again. A catch-up may go below the watermark of growth, because stopping it loses the whole keyspace. */
    private boolean isDiskScarce() {
        long outputBytes = deltas.getByteCount();
        DiskSpace space = directory.getSpace();
        long roomBytes =
                isCatchUp ? space.getFreeBytes() - space.getWatermarks().getMarginBytes() : space.getRoomBytes();
        return outputBytes >= MIN_GUARDED_BYTES && roomBytes < outputBytes;
    }

    private void finishLayer(Consumer<List<Run>> consumer) {
        deriveBatch();
        if (isStopped) {
            deltas.discardRuns();
            target.getKeyspace().abandon(rebuildRoomBytes, REBUILD_DELAY_FACTOR * (System.nanoTime() - startNanos));
        } else {
            consumer.accept(deltas.finishRuns());
        }
    }
}
