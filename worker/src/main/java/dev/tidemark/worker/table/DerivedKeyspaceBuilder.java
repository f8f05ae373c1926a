package dev.tidemark.worker.table;

import dev.tidemark.commit.format.LogFormat;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Row;
import dev.tidemark.core.codec.ByteWriter;
import dev.tidemark.worker.store.Cursor;
import dev.tidemark.worker.store.Run;
import dev.tidemark.worker.store.RunDirectory;
import dev.tidemark.worker.store.Snapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * Computes the base layer of a new index or accumulation from a snapshot of the rows. Later changes go to newer layers in
 * the meantime, so the build needs no catch-up, and its heap use does not grow with the table.
 */
public final class DerivedKeyspaceBuilder implements Runnable {
    private static final int BATCH_BYTES = 2 << 20;

    private final RunDirectory directory;
    private final StoredTable table;
    private final DerivedKeyspace target;
    private final Snapshot rows;
    private final List<DeltaBatch> batches = new ArrayList<>();

    /** Prepares a build at {@code timestamp}, the last that the table has applied. Apply thread only. */
    public DerivedKeyspaceBuilder(RunDirectory directory, StoredTable table, DerivedKeyspace target, long timestamp) {
        this.directory = directory;
        this.table = table;
        this.target = target;
        this.rows = table.getKeyspace().openSnapshot(timestamp);
    }

    /** Runs the build. The caller must have held a pin since before the next checkpoint. */
    @Override
    public void run() {
        ByteWriter updates = new ByteWriter(0);
        Cursor cursor = rows.openCursor();
        for (boolean found = cursor.seek(new byte[0]);
                found && !target.getKeyspace().isDropped();
                found = cursor.next()) {
            byte[] encoded = cursor.copyValue();
            if (encoded != null) {
                LogFormat.writeUpdate(updates, Row.wrapEncoded(encoded), 1);
            }
            if (updates.getLength() >= BATCH_BYTES) {
                addBatch(updates);
            }
        }
        if (updates.getLength() > 0) {
            addBatch(updates);
        }
        List<Run> runs = Objects.requireNonNull(DeltaBatch.collectRuns(batches, target.getId()));
        target.getKeyspace().addBaseLayer(runs, rows.getTimestamp());
    }

    private void addBatch(ByteWriter updates) {
        directory.checkOpen();
        batches.add(DeltaBatch.write(directory, table, List.of(target), List.of(Bytes.wrap(updates.toByteArray()))));
        updates.reset();
        List<DeltaBatch> inputs = DeltaBatch.selectMergeInputs(batches);
        if (!inputs.isEmpty()) {
            batches.removeAll(inputs);
            batches.add(DeltaBatch.merge(directory, List.of(target), inputs));
            inputs.forEach(batch -> batch.releaseRuns(directory));
        }
    }
}
