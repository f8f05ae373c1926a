package dev.tidemark.workload.history;

import com.google.common.base.Joiner;
import dev.tidemark.workload.client.ErrorClass;
import dev.tidemark.workload.client.Sql;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The transactions that start with a locking query, and when each may have held locks. SKIP LOCKED may omit a row, and NOWAIT may fail
 * for it, only if another one may have locked it during that query. Thread-safe.
 */
final class LockAttempts {
    /** The query with SKIP LOCKED selects from the accounts up to this id. */
    static final long MAX_QUEUE_ID = 8;

    /** Longer than a lease, which ends the locks of a transaction whose release was lost. */
    private static final Duration LEASE_TIMEOUT = Duration.ofSeconds(10);

    /** How long a transaction can continue on a paused gateway after its client has given up. */
    private static final Duration MAX_FAULT_DURATION = Duration.ofMinutes(5);

    /** A query that took longer may have repeated a request, whose first copy can start a lease after the commit. */
    private static final Duration MAX_UNREPEATED_DURATION = Duration.ofSeconds(1);

    private final Set<Attempt> attempts = new HashSet<>();

    /** One submission of a transaction that starts with the locking {@code query}. */
    final class Attempt {
        private final Sql query;
        private final long startNanos;
        private long endNanos = Long.MAX_VALUE;

        /** The ids that the query did not return, and that another transaction may have locked meanwhile. */
        private List<Long> unavailableIds = List.of();

        private Attempt(Sql query, long startNanos) {
            this.query = query;
            this.startNanos = startNanos;
        }

        void recordReply(Reply reply) {
            boolean hasResult = !reply.results().isEmpty();
            long queryEndNanos = hasResult ? reply.holdInterval().startNanos() : reply.endNanos();
            boolean hasReleased = !reply.noticeTimestamps().isEmpty()
                    && queryEndNanos - startNanos < MAX_UNREPEATED_DURATION.toNanos();
            Duration extraDuration = hasReleased
                    ? Duration.ZERO
                    : reply.hasErrorClass(ErrorClass.UNKNOWN_OUTCOME) ? MAX_FAULT_DURATION : LEASE_TIMEOUT;
            LongStream ids = isPointQuery() ? LongStream.of(getAccountId()) : LongStream.rangeClosed(1, MAX_QUEUE_ID);
            synchronized (LockAttempts.this) {
                unavailableIds = ids.filter(id ->
                                !hasResult || !reply.results().getFirst().rows().contains(List.of(id)))
                        .filter(id ->
                                attempts.stream().anyMatch(other -> other.mayHaveBlocked(this, id, queryEndNanos)))
                        .boxed()
                        .toList();
                endNanos = reply.endNanos() + extraDuration.toNanos();
                long minStartNanos = attempts.stream()
                        .filter(other -> other.endNanos == Long.MAX_VALUE)
                        .mapToLong(other -> other.startNanos)
                        .reduce(reply.endNanos(), Math::min);
                attempts.removeIf(other -> other.endNanos < minStartNanos);
            }
        }

        /** Returns whether the query may have failed with 55P03. */
        boolean explainsNowaitError() {
            return query.text().endsWith(" NOWAIT") && !unavailableIds.isEmpty();
        }

        /** Returns the statements of the transaction for its replay, in which SKIP LOCKED omits the rows that it may have skipped. */
        List<Sql> excludeSkippedRows(List<Sql> statements) {
            if (!query.text().endsWith(" SKIP LOCKED") || unavailableIds.isEmpty()) {
                return statements;
            }
            List<Sql> replayed = new ArrayList<>(statements);
            String condition = " AND id NOT IN (" + Joiner.on(", ").join(unavailableIds) + ")";
            replayed.set(0, new Sql(query.text().replace(" ORDER BY", condition + " ORDER BY"), query.parameters()));
            return replayed;
        }

        private boolean mayHaveBlocked(Attempt other, long id, long otherQueryEndNanos) {
            return this != other
                    && startNanos <= otherQueryEndNanos
                    && other.startNanos <= endNanos
                    && !(Statements.hasSharedLock(query) && Statements.hasSharedLock(other.query))
                    && (!isPointQuery() || getAccountId() == id);
        }

        private boolean isPointQuery() {
            return query.text().contains(" WHERE id = ?");
        }

        private long getAccountId() {
            return (Long) Objects.requireNonNull(query.parameters().getFirst());
        }
    }

    /** Call it before {@code statements} are sent. Returns null unless they start with a locking query. */
    synchronized @Nullable Attempt beginAttempt(List<Sql> statements, long startNanos) {
        if (!Statements.isLockingQuery(statements.getFirst())) {
            return null;
        }
        Attempt attempt = new Attempt(statements.getFirst(), startNanos);
        attempts.add(attempt);
        return attempt;
    }
}
