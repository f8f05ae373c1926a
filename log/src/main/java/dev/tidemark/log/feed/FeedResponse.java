package dev.tidemark.log.feed;

import dev.tidemark.core.ClusterVersion;
import dev.tidemark.core.codec.Since;
import dev.tidemark.log.LogEntry;
import dev.tidemark.log.LogFeed;
import dev.tidemark.transport.NodeAddress;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The response to a {@link FeedRequest}.
 *
 * @param entries empty if the poll timed out or the entries are truncated
 * @param leader the leader that the replica knows of, which learns of commits first
 * @param isOverloaded whether the replica asks the cursor to poll another one
 * @param divergence present if the request follows an entry that the log has lost
 * @param overrideTerm that of the last of {@code entries}
 */
record FeedResponse(
        List<LogEntry> entries,
        long nextIndex,
        boolean isTruncated,
        @Nullable NodeAddress leader,
        boolean isOverloaded,
        LogFeed.Batch.@Nullable Diverged divergence,
        @Since(ClusterVersion.V0_6) long overrideTerm) {
    FeedResponse(
            List<LogEntry> entries,
            long nextIndex,
            boolean isTruncated,
            @Nullable NodeAddress leader,
            boolean isOverloaded) {
        this(entries, nextIndex, isTruncated, leader, isOverloaded, null, 0);
    }

    long getEntryBytes() {
        return entries.stream().mapToLong(EntryFormat::getEncodedBytes).sum();
    }
}
