package dev.tidemark.commit.disk;

import org.jspecify.annotations.Nullable;

/** The disks of one node. Each component is present if the node has that role. */
public record DiskReport(
        @Nullable VolumeStatus log, @Nullable WorkerStatus worker) {
    public static final DiskReport EMPTY = new DiskReport(null, null);

    /** {@code id} is equal for the roles and nodes that share the volume. */
    public record VolumeStatus(String id, long totalBytes, long freeBytes) {}

    /** The volume of a worker, measured after {@code usage}. */
    public record WorkerStatus(VolumeStatus volume, WorkerUsage usage) {}
}
