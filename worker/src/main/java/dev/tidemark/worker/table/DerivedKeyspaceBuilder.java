package dev.tidemark.worker.table;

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
        List<KeyedUpdate> updates = new ArrayList<>();
        long byteCount = 0;
        Cursor cursor = rows.openCursor();
        for (boolean found = cursor.seek(new byte[0]);
                found && !target.getKeyspace().isDropped();
                found = cursor.next()) {
            byte[] encoded = cursor.copyValue();
            if (encoded != null) {
                updates.add(new KeyedUpdate(cursor.copyKey(), table.decodeRow(encoded), 1));
                byteCount += encoded.length;
            }
            if (byteCount >= BATCH_BYTES) {
                addBatch(updates);
                byteCount = 0;
            }
        }
        if (!updates.isEmpty()) {
            addBatch(updates);
        }
        List<Run> runs = Objects.requireNonNull(DeltaBatch.collectRuns(batches, target.getId()));
        target.getKeyspace().addBaseLayer(runs, rows.getTimestamp());
    }

    private void addBatch(List<KeyedUpdate> updates) {
        directory.checkOpen();
        batches.add(DeltaBatch.write(directory, List.of(target), updates));
        updates.clear();
        List<DeltaBatch> inputs = DeltaBatch.selectMergeInputs(batches);
        if (!inputs.isEmpty()) {
            batches.removeAll(inputs);
            batches.add(DeltaBatch.merge(directory, List.of(target), inputs));
            inputs.forEach(batch -> batch.release(directory));
        }
    }
}
