package dev.tidemark.log.feed;

import dev.tidemark.core.Bytes;
import dev.tidemark.log.LogFeed;
import dev.tidemark.transport.NodeAddress;
import dev.tidemark.transport.Transport;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/** A {@link LogFeed} that reads from the log replicas over the transport. Any thread may open a cursor. */
public final class RemoteLogFeed implements LogFeed {
    private final Transport transport;
    private final Supplier<List<NodeAddress>> replicas;
    private final int followerRotation;

    /**
     * Creates a feed.
     *
     * @param replicas returns the current log replicas, in the same order on every node, and must not block
     * @param followerRotation nodes with consecutive values prefer different followers
     */
    public RemoteLogFeed(Transport transport, Supplier<List<NodeAddress>> replicas, int followerRotation) {
        this.followerRotation = followerRotation;
        this.transport = transport;
        this.replicas = replicas;
    }

    @Override
    public Cursor openCursor(long afterTimestamp, Set<Integer> partitions) {
        BitSet partitionBits = new BitSet();
        partitions.forEach(partitionBits::set);
        RemoteCursor cursor = new RemoteCursor(
                transport,
                replicas,
                new SourceSelector(transport.getLocalAddress(), followerRotation),
                new FeedRequest(afterTimestamp, 0, Bytes.wrap(partitionBits.toByteArray())));
        cursor.runTick();
        return cursor;
    }
}
