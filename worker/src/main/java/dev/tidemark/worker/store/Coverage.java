package dev.tidemark.worker.store;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The timestamps at which a keyspace that is derived from a table can be read.
 *
 * <p>When a change is too costly for the apply thread, the keyspace <em>defers</em> it and all later ones. A background
 * task then <em>catches up</em>: it adds their sum as one layer, while the apply thread applies new changes again. The
 * timestamps inside that range remain a gap.
 *
 * @param since the first readable timestamp, or {@link #NONE} until the keyspace is built
 * @param deferredSince the timestamp of the first change that no catch-up has taken over, or {@link #NONE}
 * @param catchUp the range of the running catch-up
 * @param gaps the ranges of finished catch-ups, oldest first. The last timestamp of each is readable.
 */
public record Coverage(
        long since, long deferredSince, @Nullable TimestampRange catchUp, List<TimestampRange> gaps) {
    public static final long NONE = Long.MAX_VALUE;

    /** The coverage of a keyspace that is never read or written again. */
    static final Coverage ABANDONED = new Coverage(NONE, 0, null, List.of());

    private static final int MAX_GAP_COUNT = 64;

    /** The timestamps from {@code first} to {@code last}, both inclusive. */
    public record TimestampRange(long first, long last) {}

    static Coverage startAt(long since) {
        return new Coverage(since, NONE, null, List.of());
    }

    public boolean contains(long timestamp) {
        if (timestamp < since || timestamp >= getFirstMissingTimestamp()) {
            return false;
        }
        for (int index = 0; index < gaps.size(); index++) {
            if (gaps.get(index).first() <= timestamp
                    && timestamp < gaps.get(index).last()) {
                return false;
            }
        }
        return true;
    }

    public boolean isDeferred() {
        return deferredSince != NONE;
    }

    public boolean isAbandoned() {
        return deferredSince == ABANDONED.deferredSince;
    }

    /** Returns the timestamp of the oldest change that the keyspace lacks, or {@link #NONE}. */
    public long getFirstMissingTimestamp() {
        return catchUp == null ? deferredSince : catchUp.first();
    }

    /** Returns the timestamp from which all are readable, or {@link #NONE} if the newest one is not. */
    public long getCompleteSince() {
        if (getFirstMissingTimestamp() != NONE) {
            return NONE;
        }
        return gaps.isEmpty() ? since : gaps.getLast().last();
    }

    Coverage finishBuild(long timestamp) {
        return new Coverage(timestamp, deferredSince, catchUp, gaps);
    }

    Coverage deferFrom(long timestamp) {
        return new Coverage(since, Math.min(deferredSince, timestamp), catchUp, gaps);
    }

    Coverage startCatchUp(long timestamp) {
        return new Coverage(since, NONE, new TimestampRange(deferredSince, timestamp), gaps);
    }

    Coverage finishCatchUp() {
        List<TimestampRange> allGaps = new ArrayList<>(gaps);
        allGaps.add(Objects.requireNonNull(catchUp));
        long newSince = allGaps.size() > MAX_GAP_COUNT ? allGaps.removeFirst().last() : since;
        return new Coverage(newSince, deferredSince, null, List.copyOf(allGaps));
    }
}
