package dev.tidemark.worker.store;

import java.util.List;

/** Layers whose runs stay readable until {@link #close}, so that a long task needs no pin that delays all deletions. */
public record RetainedLayers(RunDirectory directory, List<Layer> layers, ValueKind kind) implements AutoCloseable {
    public Snapshot openSnapshot(long timestamp) {
        return new Snapshot(layers, kind, timestamp);
    }

    @Override
    public void close() {
        layers.forEach(layer -> directory.releaseRuns(layer.getRuns()));
    }
}
