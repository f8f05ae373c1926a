package dev.tidemark.dataflow.operator;

import dev.tidemark.core.Update;
import dev.tidemark.dataflow.source.Cursors;
import dev.tidemark.dataflow.source.DataSource;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.UpdateCursor;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The source of one of several copies of a plan that split the rows of its driving scan. The first read of each copy is
 * that scan, and yields the batches that no other copy has taken. One thread uses each copy's source.
 */
final class SharedScanSource implements DataSource {
    private final DataSource source;
    private final SharedScan scan;
    private boolean scanOpened;

    /** One read that any thread may take batches from. It is never reopened, and the last of its readers closes it. */
    static final class SharedScan {
        private final AtomicInteger readerCount = new AtomicInteger();
        private volatile @Nullable UpdateCursor cursor;
        private volatile boolean ended;
        private final AtomicLong rowCount = new AtomicLong();

        /** Returns whether the scan has yielded more than {@code minRowCount} rows and may have more. */
        boolean continuesAfter(long minRowCount) {
            return rowCount.get() > minRowCount && !ended;
        }

        /** Ends the scan early for all readers, without blocking. */
        void abandon() {
            ended = true;
        }

        private synchronized @Nullable List<Update> takeBatch() {
            UpdateCursor rows = cursor;
            if (ended || rows == null) {
                return null;
            }
            List<Update> batch = null;
            try {
                batch = rows.next();
            } finally {
                // A failed read also ends the scan. The reader that gets the exception fails the statement.
                if (batch == null) {
                    ended = true;
                }
            }
            if (batch == null) {
                return null;
            }
            rowCount.addAndGet(batch.size());
            // A cursor may reuse its list for the next batch.
            return List.copyOf(batch);
        }

        private void releaseReader() {
            UpdateCursor rows = cursor;
            if (readerCount.decrementAndGet() == 0 && rows != null) {
                ended = true;
                rows.close();
            }
        }
    }

    /** {@code source} must be thread-safe. The first copy must open the scan before other copies start. */
    SharedScanSource(DataSource source, SharedScan scan) {
        this.source = source;
        this.scan = scan;
    }

    @Override
    public UpdateCursor read(ReadSpec spec, long timestamp) {
        if (scanOpened) {
            return source.read(spec, timestamp);
        }
        scanOpened = true;
        if (scan.cursor == null) {
            scan.cursor = source.read(spec, timestamp);
        }
        scan.readerCount.incrementAndGet();
        return Cursors.withCloseAction(Cursors.create(scan::takeBatch, () -> {}), scan::releaseReader);
    }

    @Override
    public UpdateCursor readChanges(ReadSpec spec, long afterTimestamp, long timestamp) {
        return source.readChanges(spec, afterTimestamp, timestamp);
    }

    @Override
    public boolean servesCommittedHistory() {
        return source.servesCommittedHistory();
    }
}
