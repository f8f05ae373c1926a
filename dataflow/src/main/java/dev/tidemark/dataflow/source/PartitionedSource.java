package dev.tidemark.dataflow.source;

/** A source of committed rows whose tables are divided by hash, so that each partition is a uniform sample. */
public interface PartitionedSource extends DataSource {
    int getPartitionCount();

    /** Returns the part of {@link #read} that is in {@code partition}. */
    UpdateCursor readPartition(ReadSpec spec, long timestamp, int partition);
}
