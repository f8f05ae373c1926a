package dev.tidemark.log.feed;

import dev.tidemark.core.Bytes;
import dev.tidemark.log.LogFeed;
import dev.tidemark.transport.NodeAddress;
import dev.tidemark.transport.Transport;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** A {@link LogFeed} that reads from the log replicas over the transport. Any thread may open a cursor. */
public final class RemoteLogFeed implements LogFeed {
    private final Transport transport;
    private final Supplier<List<NodeAddress>> replicas;
    private final int followerRotation;
    private final Predicate<NodeAddress> sharesZone;

    /**
     * Creates a feed.
     *
     * @param replicas returns the current log replicas, in the same order on every node, and must not block
     * @param followerRotation nodes with consecutive values prefer different followers
     * @param sharesZone tells whether a replica is in this node's zone, and must not block
     */
    public RemoteLogFeed(
            Transport transport,
            Supplier<List<NodeAddress>> replicas,
            int followerRotation,
            Predicate<NodeAddress> sharesZone) {
        this.sharesZone = sharesZone;
        this.followerRotation = followerRotation;
        this.transport = transport;
        this.replicas = replicas;
    }

    /** Creates a feed that ignores zones. */
    public RemoteLogFeed(Transport transport, Supplier<List<NodeAddress>> replicas, int followerRotation) {
        this(transport, replicas, followerRotation, _ -> false);
    }

    @Override
    public Cursor openCursor(long afterTimestamp, long overrideTerm, Set<Integer> partitions) {
        BitSet partitionBits = new BitSet();
        partitions.forEach(partitionBits::set);
        RemoteCursor cursor = new RemoteCursor(
                transport,
                replicas,
                new SourceSelector(transport.getLocalAddress(), followerRotation, sharesZone),
                new FeedRequest(afterTimestamp, 0, Bytes.wrap(partitionBits.toByteArray()), overrideTerm));
        cursor.runTick();
        return cursor;
    }
}
