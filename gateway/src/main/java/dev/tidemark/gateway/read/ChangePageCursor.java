package dev.tidemark.gateway.read;

import dev.tidemark.commit.protocol.ChangePage;
import dev.tidemark.commit.protocol.ChangePage.LargeChanges;
import dev.tidemark.commit.protocol.WorkerProtocol;
import dev.tidemark.commit.protocol.WorkerProtocol.PartitionCursor;
import dev.tidemark.core.ByteReader;
import dev.tidemark.core.ClusterVersion;
import dev.tidemark.sql.catalog.Catalog;
import org.jspecify.annotations.Nullable;

/**
 * The changes of one partition, in the order of the change feed. It fetches a change that exceeds a page only when that is polled.
 * One thread at a time uses it.
 */
public final class ChangePageCursor implements AutoCloseable {
    private final ClusterSource source;
    private final int partition;
    private final RequestFactory requests;
    private WorkerCall call;
    private ByteReader page = new ByteReader(new byte[0]);
    private ChangePage.@Nullable KeyChange head;
    private ChangePage.@Nullable DeferredChange deferred;
    private boolean isFinished;

    /** Creates the request for one page. */
    public interface RequestFactory {
        WorkerProtocol.ReadChanges createRequest(PartitionCursor cursor, @Nullable LargeChanges largeChanges);
    }

    /** Sends the first request, in the format of the cluster version of {@code catalog}. */
    public ChangePageCursor(ClusterSource source, Catalog catalog, int partition, RequestFactory requests) {
        this.source = source;
        this.partition = partition;
        this.requests = requests;
        LargeChanges largeChanges = catalog.hasReached(ClusterVersion.V0_6) ? LargeChanges.DEFER_ALL : null;
        call = source.readChangePages(partition, cursor -> requests.createRequest(cursor, largeChanges));
    }

    /** Returns the timestamp of the next change, or {@link Long#MAX_VALUE} after the last. */
    public long peekTimestamp() {
        while (head == null && !isFinished) {
            if (page.hasRemaining()) {
                head = ChangePage.readChange(page);
            } else if (readPage() instanceof ChangePage next) {
                page = new ByteReader(next.changes().getArray());
                deferred = next.deferred();
            } else {
                page = new ByteReader(new byte[0]);
                isFinished = true;
            }
        }
        return head != null ? head.timestamp() : deferred != null ? deferred.timestamp() : Long.MAX_VALUE;
    }

    /** Consumes and returns the next change if it has {@code timestamp}, and otherwise returns null. */
    public ChangePage.@Nullable KeyChange pollChange(long timestamp) {
        while (peekTimestamp() == timestamp) {
            if (head instanceof ChangePage.KeyChange change) {
                head = null;
                return change;
            }
            if (!(deferred instanceof ChangePage.DeferredChange next)) {
                break;
            }
            resumeAt(new PartitionCursor(partition, next.token()));
        }
        return null;
    }

    private void resumeAt(PartitionCursor start) {
        deferred = null;
        isFinished = false;
        call = source.readChangePages(
                partition,
                cursor -> cursor.token().getLength() == 0
                        ? requests.createRequest(start, LargeChanges.DEFER_ALL_BUT_FIRST)
                        : requests.createRequest(cursor, LargeChanges.DEFER_ALL));
    }

    /** Consumes and returns the next whole page, or null after the last. */
    public @Nullable ChangePage readPage() {
        return call.next() instanceof WorkerProtocol.Rows response ? ChangePage.fromResponse(response) : null;
    }

    @Override
    public void close() {
        call.close();
    }
}
