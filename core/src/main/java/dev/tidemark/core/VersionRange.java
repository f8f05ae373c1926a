package dev.tidemark.core;

import java.util.List;

/** The numbers of the {@link ClusterVersion}s at which a node can serve, from {@code min} to {@code max} inclusive. */
public record VersionRange(int min, int max) {
    /** The range of this release. */
    public static final VersionRange SUPPORTED = new VersionRange(
            List.of(ClusterVersion.values()).getFirst().getNumber(),
            List.of(ClusterVersion.values()).getLast().getNumber());

    public boolean overlaps(VersionRange other) {
        return min <= other.max && other.min <= max;
    }

    /** Returns the part of this range that remains usable once the cluster has reached {@code clusterVersion}. */
    public VersionRange startAt(int clusterVersion) {
        if (clusterVersion > max) {
            throw new IllegalStateException(
                    "the cluster has version %d, but this release supports only %s; install a later release"
                            .formatted(clusterVersion, this));
        }
        return new VersionRange(Math.max(min, clusterVersion), max);
    }

    @Override
    public String toString() {
        return min == max ? "version " + min : "versions " + min + " to " + max;
    }
}
