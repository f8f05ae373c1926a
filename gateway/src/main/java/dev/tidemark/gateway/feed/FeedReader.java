package dev.tidemark.gateway.feed;

import com.google.common.primitives.Longs;
import dev.tidemark.commit.format.FeedPhase;
import dev.tidemark.commit.protocol.ChangePage.KeyChange;
import dev.tidemark.commit.slot.FeedState;
import dev.tidemark.commit.slot.RestartPoint;
import dev.tidemark.commit.slot.Slot;
import dev.tidemark.core.Cancellation;
import dev.tidemark.core.memory.MemoryContext;
import dev.tidemark.gateway.coordinator.Coordinator;
import dev.tidemark.gateway.read.ClusterSource;
import dev.tidemark.sql.value.FeedPositions;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Reads the transactions of a slot in commit order, one <em>window</em> of timestamps at a time. No table changes its definition
 * within a window. One thread uses it.
 *
 * <p>A transaction's deletions precede its updates, and those its insertions, so that a consumer frees a unique value before it uses it
 * again. The updates of unique keys are ordered for that too, and each other {@link FeedPhase} by partition, table and key. Every change of the slot's tables takes a position, whether or not the
 * consumer receives it. Positions therefore follow from the log and any restart point alone.
 */
public final class FeedReader implements AutoCloseable {
    /** A larger transaction is a {@link LargeTransaction}. */
    private static final long MAX_BUFFERED_BYTES = 16 << 20;

    private static final int CHANGE_OBJECT_BYTES = 128;
    private static final int RESERVATION_STEP_BYTES = 64 << 10;

    /** The lists of an update's keys, and its index in the order of the updates. */
    private static final int UNIQUE_UPDATE_BYTES = 192;

    /** The hashes of the old and the new value of one unique key, and an entry of their map. */
    private static final int UNIQUE_KEY_BYTES = 192;

    private final Coordinator coordinator;
    private final LongFunction<FeedState> feedFetcher;
    private final Slot slot;
    private final Cancellation cancellation;
    private final MemoryContext memory;
    private final ClusterSource source;
    private final List<KeyChange> buffered = new ArrayList<>();

    private FeedState feed = FeedState.EMPTY;
    private long catalogVersion = -1;
    private PartitionChanges.Scope scope;
    private long nextVersionTimestamp;

    private RestartPoint restart;
    private long windowEnd;
    private PartitionChanges changes = new PartitionChanges(List.of());
    private long reservedBytes;
    private @Nullable TransactionCursor transaction;

    /** {@code feedFetcher} returns a state in which {@code slot} holds the changes after the given timestamp, or throws. */
    FeedReader(
            Coordinator coordinator,
            LongFunction<FeedState> feedFetcher,
            Slot slot,
            RestartPoint start,
            MemoryContext parentMemory,
            Cancellation cancellation) {
        this.coordinator = coordinator;
        this.feedFetcher = feedFetcher;
        this.slot = slot;
        this.cancellation = cancellation;
        memory = parentMemory.createChild();
        source = coordinator.openSource(cancellation).withMemory(memory);
        restart = start;
        scope = new PartitionChanges.Scope(source, coordinator.getCatalog(), 0, new FeedTables(new TreeMap<>()));
    }

    /** Returns the boundary after the last transaction that {@link #readTransaction} has returned, or at the end of the window. */
    public RestartPoint getRestartPoint() {
        return restart;
    }

    /** Starts the next window, which ends by {@code maxTimestamp}. Returns whether it ends with the last commit. */
    public boolean openWindow(long maxTimestamp) {
        long latest = coordinator.readLatestTimestamp(cancellation);
        long version = coordinator.getCatalog().version();
        long firstTimestamp = restart.timestamp() + 1;
        if (version != catalogVersion) {
            feed = fetchFeed();
            catalogVersion = version;
            nextVersionTimestamp = 0;
        }
        if (firstTimestamp >= nextVersionTimestamp) {
            scope = new PartitionChanges.Scope(
                    source,
                    coordinator.getCatalog(),
                    coordinator.getTopology().getPartitionCount(),
                    new FeedTables(feed.collectTables(slot, firstTimestamp)));
            nextVersionTimestamp = feed.findNextVersionTimestamp(firstTimestamp);
        }
        windowEnd = Math.max(restart.timestamp(), Longs.min(latest, maxTimestamp, nextVersionTimestamp - 1));
        readRestOfWindow();
        return windowEnd >= latest;
    }

    /** Returns the next transaction, or null at the end of the window. The unread changes of the previous one are skipped. */
    public @Nullable FeedTransaction readTransaction() {
        if (transaction instanceof LargeTransaction) {
            readRestOfWindow();
        }
        closeTransaction();
        if (!(changes.startNextTimestamp() instanceof Long timestamp)) {
            restart = new RestartPoint(windowEnd, restart.position());
            return null;
        }
        if (tryBufferChanges()) {
            transaction = new BufferedTransaction(scope.tables(), buffered);
        } else {
            closeTransaction();
            replaceChanges(new PartitionChanges(List.of()));
            transaction = new LargeTransaction(scope, timestamp, memory);
        }
        FeedTransaction positions = new FeedTransaction(
                timestamp,
                Math.max(restart.position() + 1, FeedPositions.getFirstPosition(timestamp)),
                transaction.getPositionCount());
        restart = new RestartPoint(timestamp, positions.getEndPosition());
        return positions;
    }

    /** Returns the next change of the current transaction, or null after its last. */
    public @Nullable FeedChange readChange() {
        return transaction == null ? null : transaction.readChange();
    }

    /** Returns the last boundary at or before {@code position} and {@code maxTimestamp}, which must have committed. */
    RestartPoint skipTransactions(long position, long maxTimestamp) {
        while (restart.timestamp() < maxTimestamp) {
            openWindow(maxTimestamp);
            for (long previous = restart.position();
                    readTransaction() instanceof FeedTransaction next;
                    previous = restart.position()) {
                if (next.getEndPosition() > position) {
                    return new RestartPoint(next.timestamp() - 1, previous);
                }
            }
        }
        return restart;
    }

    /** Throws if the slot no longer holds what this reader has yet to read. */
    public FeedState fetchFeed() {
        return feedFetcher.apply(restart.timestamp());
    }

    /** Only a transaction that was too large for its gateway's memory has its updates split, so that needs no buffered form. */
    private boolean tryBufferChanges() {
        long byteCount = 0;
        long heapBytes = 0;
        while (byteCount <= MAX_BUFFERED_BYTES && changes.pollChange() instanceof KeyChange change) {
            if (change.phase() == FeedPhase.SPLIT_NET_UPDATES) {
                return false;
            }
            buffered.add(change);
            byteCount += CHANGE_OBJECT_BYTES + change.getByteCount();
            heapBytes += CHANGE_OBJECT_BYTES
                    + change.getByteCount()
                    + (change.phase() == FeedPhase.UNIQUE_UPDATE
                            ? UNIQUE_UPDATE_BYTES
                                    + (long) UNIQUE_KEY_BYTES * scope.tables().countUniqueKeys(change.tableId())
                            : 0);
            if (heapBytes - reservedBytes >= RESERVATION_STEP_BYTES) {
                long addedBytes = heapBytes - reservedBytes;
                reservedBytes = heapBytes;
                memory.reserveBytes(addedBytes);
            }
        }
        return byteCount <= MAX_BUFFERED_BYTES;
    }

    private void closeTransaction() {
        if (transaction != null) {
            transaction.close();
        }
        transaction = null;
        buffered.clear();
        if (reservedBytes > 0) {
            memory.addBytes(-reservedBytes);
            reservedBytes = 0;
        }
    }

    private void readRestOfWindow() {
        closeTransaction();
        replaceChanges(scope.readChanges(restart.timestamp(), windowEnd, null));
    }

    private void replaceChanges(PartitionChanges next) {
        changes.close();
        changes = next;
    }

    @Override
    public void close() {
        closeTransaction();
        changes.close();
        memory.close();
    }
}
