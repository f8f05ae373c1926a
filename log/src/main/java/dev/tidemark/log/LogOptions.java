package dev.tidemark.log;

import com.google.common.base.Preconditions;
import dev.tidemark.transport.NodeAddress;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The configuration of one log replica.
 *
 * @param initialReplicas the members of a new cluster, and afterwards the addresses at which a restarted replica looks
 *     for its peers. A replica that is not a member waits until {@link ReplicatedLog#changeReplicas} adds it.
 * @param seeds further addresses at which it looks, for replicas that were added later. No log is founded while one is silent
 * @param knownClusterId the id of the log that this node last followed; it replaces the one in a lost {@code replica.state}
 * @param segmentBytes the size of one preallocated file
 * @param snapshotIntervalSeconds the minimum time between snapshots, which are the points of truncation
 * @param maxUnwrittenBytes the entries that a replica with a slow disk keeps in memory before it refuses further ones
 */
public record LogOptions(
        Path directory,
        List<NodeAddress> initialReplicas,
        List<NodeAddress> seeds,
        @Nullable String knownClusterId,
        int segmentBytes,
        int snapshotIntervalSeconds,
        long maxUnwrittenBytes) {
    private static final int DEFAULT_SEGMENT_BYTES = 32 << 20;
    private static final int MIN_SEGMENTS_PER_DISK = 128;
    private static final int DEFAULT_SNAPSHOT_INTERVAL_SECONDS = 2;
    private static final long DEFAULT_MEMORY_BYTES = 128 << 20;

    public LogOptions {
        initialReplicas = initialReplicas.stream().distinct().toList();
        Preconditions.checkArgument(!initialReplicas.isEmpty(), "initialReplicas is empty");
        Preconditions.checkArgument(segmentBytes > 0, "segmentBytes is %s, expected a positive number", segmentBytes);
        Preconditions.checkArgument(
                snapshotIntervalSeconds > 0,
                "snapshotIntervalSeconds is %s, expected a positive number",
                snapshotIntervalSeconds);
    }

    public LogOptions(
            Path directory,
            List<NodeAddress> initialReplicas,
            List<NodeAddress> seeds,
            @Nullable String knownClusterId) {
        this(directory, initialReplicas, seeds, knownClusterId, DEFAULT_MEMORY_BYTES);
    }

    /** Half of {@code memoryBytes} is for unwritten entries, and the rest for cached entries and those in flight. */
    public LogOptions(
            Path directory,
            List<NodeAddress> initialReplicas,
            List<NodeAddress> seeds,
            @Nullable String knownClusterId,
            long memoryBytes) {
        this(
                directory,
                initialReplicas,
                seeds,
                knownClusterId,
                DEFAULT_SEGMENT_BYTES,
                DEFAULT_SNAPSHOT_INTERVAL_SECONDS,
                Math.max(DEFAULT_MEMORY_BYTES, memoryBytes) / 2);
    }

    /** Returns the limit of the feed's cache: a quarter of the log's memory. */
    public long getMaxCacheBytes() {
        return maxUnwrittenBytes / 2;
    }

    /** Returns these options with segments that are small enough for a disk of {@code diskBytes}, which also holds several spare ones. */
    public LogOptions fitToDisk(long diskBytes) {
        return new LogOptions(
                directory,
                initialReplicas,
                seeds,
                knownClusterId,
                Math.clamp(diskBytes / MIN_SEGMENTS_PER_DISK, 1, segmentBytes),
                snapshotIntervalSeconds,
                maxUnwrittenBytes);
    }
}
