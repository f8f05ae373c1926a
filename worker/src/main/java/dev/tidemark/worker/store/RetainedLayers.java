package dev.tidemark.worker.store;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Layers whose runs stay readable until {@link #close}, so that a long task needs no pin that delays all deletions.
 *
 * @param rows the layers of the table, if these are of an index with unfinished {@code deletions}
 */
public record RetainedLayers(
        RunDirectory directory,
        List<Layer> layers,
        ValueKind kind,
        RangeDeletions deletions,
        @Nullable RetainedLayers rows)
        implements AutoCloseable {
    public Snapshot openSnapshot(long timestamp) {
        return new Snapshot(layers, kind, timestamp)
                .applyMask(DeletionMask.create(deletions, timestamp, rows == null ? null : rows::openSnapshot));
    }

    @Override
    public void close() {
        layers.forEach(layer -> directory.releaseRuns(layer.getRuns()));
        if (rows != null) {
            rows.close();
        }
    }
}
