package dev.tidemark.commit.sequencer;

import com.google.common.primitives.Longs;
import dev.tidemark.dataflow.operator.OrderedPrefix;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.sql.plan.SortKey;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Keeps reservations that cover more than lists of keys from amounting to a table lock. A token bucket for each {@link Range} limits the
 * time in which they defer commits to 5%, with a burst of 200 ms. Holders that do not conflict share that time, so the number of
 * statements that get a reservation is not limited. Not thread-safe.
 */
final class RangeLimiter {
    static final long MIN_RETRY_DELAY_MICROS = 5_000;

    /** A bucket can stay empty for 10 s, and an attempt without a reservation often succeeds long before that. */
    static final long MAX_RETRY_DELAY_MICROS = 100_000;

    /** The time in which a bucket regains one microsecond. */
    private static final int REFILL_MICROS = 20;

    private static final long BURST_MICROS = 200_000;

    /** For this long after the first holder of a range, transactions that were already running may share its reservation. */
    private static final long MAX_SHARING_DELAY_MICROS = 100_000;

    /** The first waiter keeps its position for its retry delay, this long, and the timeout that it asks for, which covers its catch-up. */
    private static final long WAITER_GRACE_MICROS = 100_000;

    /** Bounds that timeout, and so the time for which a cancelled waiter blocks the others. */
    private static final long MAX_WAITER_CATCH_UP_MICROS = 3_000_000;

    private static final int MAX_TIMED_OUT_OWNER_COUNT = 256;

    private final Map<Range, Bucket> buckets = new HashMap<>();

    /** By owner id, the read timestamp of its last reservation that timed out. It queues from then on, so it cannot take them all. */
    private final LinkedHashMap<Long, Long> queueTimestamps = new LinkedHashMap<>();

    /**
     * What shares one bucket: all ranges of a table, or its first rows in one {@code order} within one {@code group}. The latter are few
     * rows, but {@code ORDER BY id DESC LIMIT 1} defers every insert.
     */
    record Range(int tableId, List<SortKey> order, KeyCondition group) {
        static Range ofTable(int tableId) {
            return new Range(tableId, List.of(), KeyCondition.ALL);
        }

        static Range ofQueueHead(ReadSpec hint) {
            return new Range(
                    hint.tableId(),
                    OrderedPrefix.getReduction(hint).order(),
                    hint.condition() instanceof KeyCondition.Equal ? hint.condition() : KeyCondition.ALL);
        }

        boolean isWholeTable() {
            return order.isEmpty();
        }
    }

    /** A transaction that has asked for a reservation. */
    private record Waiter(long ownerId, long queueTimestamp, long age, long catchUpMicros) {
        private static final Comparator<Waiter> QUEUE_ORDER = Comparator.comparingLong(Waiter::queueTimestamp)
                .thenComparingLong(Waiter::age)
                .thenComparingLong(Waiter::ownerId);
    }

    /**
     * Admits {@code candidate} and returns 0, or returns how many microseconds its transaction must wait first.
     *
     * @param timeoutMicros what the transaction has asked for, which grows with its catch-up
     * @param timestamp the last one of the log
     */
    long tryAdmit(Reservation candidate, long timeoutMicros, long timestamp) {
        ReadScope scope = (ReadScope) candidate.getScope();
        if (scope.getRanges().isEmpty()) {
            return 0;
        }
        long nowMicros = candidate.getGrantMicros();
        long ownerId = candidate.getId().ownerId();
        Waiter waiter = new Waiter(
                ownerId,
                queueTimestamps.getOrDefault(ownerId, candidate.getAge()),
                candidate.getAge(),
                Math.min(timeoutMicros, MAX_WAITER_CATCH_UP_MICROS));
        buckets.values().removeIf(bucket -> bucket.isIdle(nowMicros));
        List<Bucket> used = scope.getRanges().stream()
                .map(range -> buckets.computeIfAbsent(range, Bucket::new))
                .toList();
        long[] delaysMicros = used.stream()
                .mapToLong(bucket -> bucket.computeDelayMicros(waiter, scope, nowMicros))
                .toArray();
        long delayMicros = Longs.max(delaysMicros);
        for (int index = 0; index < used.size(); index++) {
            if (delayMicros == 0) {
                used.get(index).addHolder(ownerId, scope, nowMicros, timestamp);
            } else {
                used.get(index).addWaiter(waiter, delaysMicros[index] > 0, nowMicros, delayMicros);
            }
        }
        return delayMicros;
    }

    /** Charges {@code ended}, which was admitted, to the buckets in which it has deferred a commit. */
    void recordEnd(Reservation ended, long nowMicros) {
        ReadScope scope = (ReadScope) ended.getScope();
        for (Range range : scope.getRanges()) {
            // The claims of a queue wait for each other in any case.
            boolean hasDeferredCommit = ended.getDeferredCommits().stream()
                    .anyMatch(commit -> !commit.awaitsReservation()
                            && (range.isWholeTable()
                                    ? !scope.awaitsRefill(commit.request())
                                    : commit.request().reads().head() == null));
            Bucket bucket = Objects.requireNonNull(buckets.get(range));
            bucket.holders.remove(scope);
            if (hasDeferredCommit) {
                bucket.chargeTime(ended.getGrantMicros(), Math.min(nowMicros, ended.getDeadlineMicros()));
            }
        }
    }

    /** Moves {@code ownerId}, whose reservation has timed out, behind the transactions from before {@code timestamp}. */
    void recordTimeout(long ownerId, long timestamp) {
        queueTimestamps.putLast(ownerId, timestamp);
        if (queueTimestamps.size() > MAX_TIMED_OUT_OWNER_COUNT) {
            queueTimestamps.pollFirstEntry();
        }
    }

    /** Stops keeping a position for {@code ownerId}, which no longer waits for a reservation. */
    void removeWaiter(long ownerId) {
        buckets.values().forEach(bucket -> bucket.removeWaiter(ownerId));
    }

    /** Spaces the reservations of one range, and keeps the next one for the oldest transaction that has asked. */
    private static final class Bucket {
        private final Range range;
        private final List<ReadScope> holders = new ArrayList<>();

        /** When, and at which timestamp, {@link #holders} last stopped being empty. */
        private long firstGrantMicros;

        private long firstGrantTimestamp;

        /** When the bucket stops being empty. */
        private long availableMicros = Long.MIN_VALUE;

        /** The end of the last time that was charged. Overlapping reservations pay for their union. */
        private long chargedMicros = Long.MIN_VALUE;

        private @Nullable Waiter oldestWaiter;
        private long waiterExpiryMicros = Long.MIN_VALUE;

        Bucket(Range range) {
            this.range = range;
        }

        long computeDelayMicros(Waiter waiter, ReadScope scope, long nowMicros) {
            if (!holders.isEmpty()
                    && nowMicros - firstGrantMicros < MAX_SHARING_DELAY_MICROS
                    && waiter.age() < firstGrantTimestamp
                    && holders.stream().allMatch(scope::isCompatibleWith)) {
                return 0;
            }
            if (nowMicros < availableMicros) {
                return Math.min(availableMicros - nowMicros, MAX_RETRY_DELAY_MICROS);
            }
            if (findOlderWaiter(waiter, nowMicros) instanceof Waiter older) {
                return older.catchUpMicros() > MAX_RETRY_DELAY_MICROS ? MAX_RETRY_DELAY_MICROS : MIN_RETRY_DELAY_MICROS;
            }
            // The heads of one order can be those of different queues.
            return holders.isEmpty() || !range.isWholeTable() ? 0 : MIN_RETRY_DELAY_MICROS;
        }

        void addHolder(long ownerId, ReadScope scope, long nowMicros, long timestamp) {
            if (holders.isEmpty()) {
                firstGrantMicros = nowMicros;
                firstGrantTimestamp = timestamp;
            }
            holders.add(scope);
            removeWaiter(ownerId);
        }

        /** Notes that {@code waiter} waits for {@code delayMicros}. It keeps its position here while it waits for another bucket. */
        void addWaiter(Waiter waiter, boolean waitsForThisBucket, long nowMicros, long delayMicros) {
            if (findOlderWaiter(waiter, nowMicros) == null
                    && (waitsForThisBucket || isOldestWaiter(waiter.ownerId()))) {
                oldestWaiter = waiter;
                waiterExpiryMicros = nowMicros + delayMicros + WAITER_GRACE_MICROS + waiter.catchUpMicros();
            }
        }

        void removeWaiter(long ownerId) {
            oldestWaiter = isOldestWaiter(ownerId) ? null : oldestWaiter;
        }

        void chargeTime(long startMicros, long endMicros) {
            long unchargedStartMicros = Math.max(startMicros, chargedMicros);
            if (endMicros > unchargedStartMicros) {
                availableMicros = Math.max(availableMicros, unchargedStartMicros - REFILL_MICROS * BURST_MICROS)
                        + REFILL_MICROS * (endMicros - unchargedStartMicros);
                chargedMicros = endMicros;
            }
        }

        /** Returns whether it is unused and full, as a new one is. */
        boolean isIdle(long nowMicros) {
            return holders.isEmpty()
                    && (oldestWaiter == null || nowMicros >= waiterExpiryMicros)
                    && availableMicros <= nowMicros - REFILL_MICROS * BURST_MICROS;
        }

        private boolean isOldestWaiter(long ownerId) {
            return oldestWaiter != null && oldestWaiter.ownerId() == ownerId;
        }

        private @Nullable Waiter findOlderWaiter(Waiter waiter, long nowMicros) {
            return oldestWaiter != null
                            && nowMicros < waiterExpiryMicros
                            && !isOldestWaiter(waiter.ownerId())
                            && Waiter.QUEUE_ORDER.compare(oldestWaiter, waiter) < 0
                    ? oldestWaiter
                    : null;
        }
    }
}
