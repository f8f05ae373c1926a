package dev.tidemark.log.feed;

import dev.tidemark.log.LogEntry;
import dev.tidemark.transport.NodeAddress;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The response to a {@link FeedRequest}.
 *
 * @param entries empty if the poll timed out or the entries are truncated
 * @param leader the leader that the replica knows of, which learns of commits first
 * @param isOverloaded whether the replica asks the cursor to poll another one
 */
record FeedResponse(
        List<LogEntry> entries,
        long nextIndex,
        boolean isTruncated,
        @Nullable NodeAddress leader,
        boolean isOverloaded) {}
