package dev.tidemark.workload.history;

import com.google.common.base.Joiner;
import dev.tidemark.workload.client.ClientResult;
import dev.tidemark.workload.client.ErrorClass;
import dev.tidemark.workload.client.Sql;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The transactions that start with a locking query, and when each may have held which locks. SKIP LOCKED may omit a row, and NOWAIT may
 * fail for it, only if another one may have locked it during that query. Thread-safe.
 */
final class LockAttempts {
    /** The query with SKIP LOCKED selects from the accounts up to this id, and the query of a group from the others. */
    static final long MAX_QUEUE_ID = 8;

    /** The LIMIT of the query with SKIP LOCKED. */
    static final int CLAIM_LIMIT = 2;

    /** A gateway tries this long to release locks, so a transaction that has ended sooner holds none. */
    private static final Duration RELEASE_TIMEOUT = Duration.ofSeconds(1);

    /** Longer than a call and a lease, which ends the locks of a transaction whose release was lost. */
    private static final Duration LEASE_TIMEOUT = Duration.ofSeconds(10);

    private final Set<Attempt> attempts = new HashSet<>();
    private final Duration unknownOutcomeTimeout;

    /** {@code unknownOutcomeTimeout} is how long a transaction can continue after its client has given up. */
    LockAttempts(Duration unknownOutcomeTimeout) {
        this.unknownOutcomeTimeout = unknownOutcomeTimeout;
    }

    /** One submission of a transaction that starts with the locking {@code query}. */
    final class Attempt {
        private final Sql query;
        private final boolean hasSavepoint;
        private final long startNanos;

        /** Until then, it may hold any row that its query can select. Afterward it holds only {@link #returnedIds}. */
        private long selectionEndNanos = Long.MAX_VALUE;

        private long endNanos = Long.MAX_VALUE;
        private Set<Long> returnedIds = Set.of();

        /** The ids that the query did not return, and that another transaction may have locked meanwhile. */
        private List<Long> unavailableIds = List.of();

        private Attempt(List<Sql> statements, long startNanos) {
            query = statements.getFirst();
            hasSavepoint = statements.stream()
                    .anyMatch(statement -> Statements.isRecoverable(statement)
                            || statement.text().startsWith("SAVEPOINT"));
            this.startNanos = startNanos;
        }

        void recordReply(Reply reply) {
            boolean hasResult = !reply.results().isEmpty();
            long queryEndNanos = hasResult ? reply.holdInterval().startNanos() : reply.endNanos();
            boolean isQueryFast = queryEndNanos - startNanos < RELEASE_TIMEOUT.toNanos();
            synchronized (LockAttempts.this) {
                returnedIds = hasResult
                        ? reply.results().getFirst().rows().stream()
                                .map(row -> (Long) Objects.requireNonNull(row.getFirst()))
                                .collect(Collectors.toSet())
                        : Set.of();
                unavailableIds = (isPointQuery()
                                ? LongStream.of(getAccountId())
                                : LongStream.rangeClosed(1, MAX_QUEUE_ID))
                        .filter(id -> !returnedIds.contains(id)
                                && attempts.stream().anyMatch(other -> other.mayHaveBlocked(this, id, queryEndNanos)))
                        .boxed()
                        .toList();
                endNanos = reply.endNanos()
                        + computeReleaseDelay(reply, isQueryFast).toNanos();
                selectionEndNanos = hasResult && isQueryFast ? queryEndNanos : endNanos;
                long minStartNanos = attempts.stream()
                        .filter(other -> other.endNanos == Long.MAX_VALUE)
                        .mapToLong(other -> other.startNanos)
                        .reduce(reply.endNanos(), Math::min);
                attempts.removeIf(other -> other.endNanos < minStartNanos);
            }
        }

        /** Returns how many rows the query was allowed to skip or to fail for, or nothing if it waits instead. */
        OptionalInt countUnavailableRows() {
            return skipsRows() || isNowait() ? OptionalInt.of(unavailableIds.size()) : OptionalInt.empty();
        }

        /** Returns whether the query may have failed with 55P03. */
        boolean explainsNowaitError() {
            return isNowait() && !unavailableIds.isEmpty();
        }

        /** Returns the statements of the transaction for its replay, in which SKIP LOCKED omits the rows that it may have skipped. */
        List<Sql> excludeSkippedRows(List<Sql> statements) {
            return excludeRows(statements, unavailableIds);
        }

        /** A slow query may have repeated a request, whose first copy can start a lease after the transaction has ended. */
        private Duration computeReleaseDelay(Reply reply, boolean isQueryFast) {
            if (reply.hasErrorClass(ErrorClass.UNKNOWN_OUTCOME)) {
                return unknownOutcomeTimeout;
            }
            boolean isEndFast =
                    reply.endNanos() - Math.max(startNanos, reply.holdInterval().endNanos())
                            < RELEASE_TIMEOUT.toNanos();
            // After an error, a savepoint keeps the locks until a ROLLBACK that follows the reply.
            boolean hasReleased = isQueryFast && isEndFast && (reply.error() == null || !hasSavepoint);
            return hasReleased ? Duration.ZERO : LEASE_TIMEOUT;
        }

        private boolean mayHaveBlocked(Attempt other, long id, long otherQueryEndNanos) {
            return this != other
                    && startNanos <= otherQueryEndNanos
                    && other.startNanos <= (returnedIds.contains(id) ? endNanos : selectionEndNanos)
                    && !(Statements.hasSharedLock(query) && Statements.hasSharedLock(other.query))
                    && (isPointQuery() ? id == getAccountId() : skipsRows() == (id <= MAX_QUEUE_ID));
        }

        private boolean skipsRows() {
            return LockAttempts.skipsRows(query);
        }

        private boolean isNowait() {
            return query.text().endsWith(" NOWAIT");
        }

        private boolean isPointQuery() {
            return query.text().contains(" WHERE id = ?");
        }

        private long getAccountId() {
            return (Long) Objects.requireNonNull(query.parameters().getFirst());
        }
    }

    static boolean skipsRows(Sql query) {
        return query.text().endsWith(" SKIP LOCKED");
    }

    static boolean fillsLimit(ClientResult claim) {
        return claim.rowCount() == CLAIM_LIMIT;
    }

    /** Returns {@code statements}, of which the first omits the rows {@code ids} if it has SKIP LOCKED. */
    static List<Sql> excludeRows(List<Sql> statements, List<Long> ids) {
        Sql query = statements.getFirst();
        if (!skipsRows(query) || ids.isEmpty()) {
            return statements;
        }
        List<Sql> replayed = new ArrayList<>(statements);
        String condition = " AND id NOT IN (" + Joiner.on(", ").join(ids) + ")";
        replayed.set(0, new Sql(query.text().replace(" ORDER BY", condition + " ORDER BY"), query.parameters()));
        return replayed;
    }

    /** Call it before {@code statements} are sent. Returns null unless they start with a locking query. */
    synchronized @Nullable Attempt beginAttempt(List<Sql> statements, long startNanos) {
        if (!Statements.isLockingQuery(statements.getFirst())) {
            return null;
        }
        Attempt attempt = new Attempt(statements, startNanos);
        attempts.add(attempt);
        return attempt;
    }
}
