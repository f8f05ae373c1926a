package dev.tidemark.dataflow.operator;

import com.google.common.collect.Iterators;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Row;
import dev.tidemark.core.Update;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/**
 * Reads the right rows of one join key from a spilled {@link RowIndex}. It caches the rows of the last key if they fit in the memory of
 * an operator, and otherwise streams them for each left row, so one key may have a whole table.
 */
final class SpilledMatches {
    /** After this many left rows of one key, its right rows may take all memory of the statement, because cached rows are searched by range. */
    private static final int MAX_SCAN_COUNT = 8;

    private final JoinMatcher matcher;
    private final Execution memory;
    private @Nullable CacheKey cacheKey;

    /** The rows of {@link #cacheKey}, or null if they are streamed. */
    private @Nullable RowBucket bucket;

    private long scanCount;

    /** Every change of a spilled {@code index} increases its {@code entryCount}. */
    private record CacheKey(RowIndex index, long entryCount, Bytes key) {}

    SpilledMatches(JoinMatcher matcher, Execution execution) {
        this.matcher = matcher;
        this.memory = execution.createChild(false);
    }

    /** Returns the rows of {@code index} with {@code key}, without some that neither match {@code left} nor fail, until {@code index} is used again. */
    Iterator<Update> iterateCandidates(Row left, Bytes key, RowIndex index) {
        CacheKey requested = new CacheKey(index, index.getEntryCount(), key);
        if (!requested.equals(cacheKey)) {
            clearCache();
            cacheKey = requested;
            bucket = readBucket(requested, true);
        } else if (bucket == null && ++scanCount == MAX_SCAN_COUNT && fitsInStatement(requested)) {
            bucket = readBucket(requested, false);
        }
        return bucket == null
                ? iterateRows(requested)
                : addCancellationChecks(matcher.selectCandidates(left, bucket, memory.getContext())
                        .iterator());
    }

    void clearCache() {
        cacheKey = null;
        bucket = null;
        scanCount = 0;
        memory.close();
    }

    /** Returns null if {@code isLimited} and the rows outgrow the memory of an operator. */
    private @Nullable RowBucket readBucket(CacheKey source, boolean isLimited) {
        RowBucket result = new RowBucket();
        for (Iterator<Update> rows = iterateRows(source); rows.hasNext(); ) {
            if (isLimited && memory.shouldSpill()) {
                memory.close();
                // Only a reservation returns the released bytes to the pool.
                memory.reserveBytes(0);
                return null;
            }
            Update update = rows.next();
            memory.reserveBytes(matcher.estimateRightRowBytes(update.row()));
            result.add(update);
        }
        return result;
    }

    private boolean fitsInStatement(CacheKey source) {
        long remainingBytes = memory.getAvailableBytes();
        for (Iterator<Update> rows = iterateRows(source); remainingBytes >= 0 && rows.hasNext(); ) {
            remainingBytes -= matcher.estimateRightRowBytes(rows.next().row());
        }
        return remainingBytes >= 0;
    }

    private Iterator<Update> iterateRows(CacheKey source) {
        return addCancellationChecks(source.index().iterateRows(source.key()));
    }

    private Iterator<Update> addCancellationChecks(Iterator<Update> rows) {
        return Iterators.transform(rows, update -> {
            memory.getEnvironment().getCancellation().throwIfCancelled();
            return update;
        });
    }
}
