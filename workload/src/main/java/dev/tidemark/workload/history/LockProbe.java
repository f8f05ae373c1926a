package dev.tidemark.workload.history;

import com.google.common.base.Joiner;
import dev.tidemark.workload.client.ClientSession;
import dev.tidemark.workload.client.ErrorClass;
import dev.tidemark.workload.client.Sql;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;

/**
 * Checks SKIP LOCKED and NOWAIT on new rows, of which one other session has locked a known subset. No earlier lease can cover those rows,
 * so unlike {@link LockAttempts} it excuses nothing for latency or faults. Its table is not replayed. Confined to one thread.
 */
final class LockProbe implements AutoCloseable {
    static final List<String> CREATE_STATEMENTS =
            List.of("DROP TABLE IF EXISTS history_lock_rows", "CREATE TABLE history_lock_rows (id bigint PRIMARY KEY)");

    private static final int ROW_COUNT = 4;
    private static final int CLAIM_LIMIT = 2;
    private static final Duration SOCKET_TIMEOUT = Duration.ofSeconds(10);

    private final HistoryRun run;
    private final RandomGenerator random;
    private final ClientSession holder;
    private final ClientSession claimer;
    private long nextId;

    LockProbe(HistoryRun run, RandomGenerator random) {
        this.run = run;
        this.random = random;
        holder = run.database().openSession(SOCKET_TIMEOUT, List.of());
        claimer = run.database().openSession(SOCKET_TIMEOUT, List.of());
    }

    void runRound() {
        long startNanos = System.nanoTime();
        List<Long> ids = LongStream.range(nextId, nextId + ROW_COUNT).boxed().toList();
        nextId += ROW_COUNT;
        try {
            probeRows(ids);
            run.countEnding("lock_probe", "ok");
        } catch (SQLException e) {
            String description = "the lock probe of " + ids;
            run.countEnding("lock_probe", String.valueOf(e.getSQLState()));
            run.checkDiskRefusal(e, startNanos, description);
            if (ErrorClass.classifyError(e) == ErrorClass.PERMANENT) {
                run.violations().report("unexpected_error", "%s: %s", ErrorClass.describeError(e), description);
            }
            holder.failOver();
            claimer.failOver();
        }
    }

    private void probeRows(List<Long> ids) throws SQLException {
        holder.execute(Sql.of(
                "INSERT INTO history_lock_rows VALUES (" + Joiner.on("), (").join(ids) + ")"));
        List<Long> heldIds = ids.stream().filter(_ -> random.nextInt(3) == 0).toList();
        checkClaim(
                heldIds,
                List.of(),
                ROW_COUNT,
                lockRows(holder, heldIds, random.nextBoolean() ? "FOR UPDATE SKIP LOCKED" : "FOR SHARE NOWAIT"));
        List<Long> claimedIds = random.nextInt(3) == 0 ? claimOneRow(ids, heldIds) : claimFirstRows(ids, heldIds);
        holder.execute(Sql.of("COMMIT"));
        claimer.execute(Sql.of("COMMIT"));
        if (!Collections.disjoint(heldIds, claimedIds)) {
            run.violations().report("lock_conflict", "the holders of %s and %s both committed", heldIds, claimedIds);
        }
    }

    private List<Long> claimFirstRows(List<Long> ids, List<Long> heldIds) throws SQLException {
        List<Long> claimedIds = lockRows(claimer, ids, "LIMIT " + CLAIM_LIMIT + " FOR UPDATE SKIP LOCKED");
        checkClaim(ids, heldIds, CLAIM_LIMIT, claimedIds);
        return claimedIds;
    }

    private List<Long> claimOneRow(List<Long> ids, List<Long> heldIds) throws SQLException {
        List<Long> selectedIds = List.of(ids.get(random.nextInt(ids.size())));
        try {
            List<Long> claimedIds = lockRows(claimer, selectedIds, "FOR UPDATE NOWAIT");
            checkClaim(selectedIds, List.of(), 1, claimedIds);
            return claimedIds;
        } catch (SQLException e) {
            if ("55P03".equals(e.getSQLState()) && heldIds.containsAll(selectedIds)) {
                return List.of();
            }
            throw e;
        }
    }

    private void checkClaim(List<Long> ids, List<Long> heldIds, int limit, List<Long> claimedIds) {
        if (!isValidClaim(ids, heldIds, limit, claimedIds)) {
            run.violations()
                    .report(
                            "lock_skip",
                            "a query for the first %d of %s returned %s while only %s were locked",
                            limit,
                            ids,
                            claimedIds,
                            heldIds);
        }
    }

    /** A claim may include held rows, whose lease a fault can end, but may omit no others. */
    static boolean isValidClaim(List<Long> ids, List<Long> heldIds, int limit, List<Long> claimedIds) {
        return claimedIds.equals(ids.stream()
                .filter(id -> !heldIds.contains(id) || claimedIds.contains(id))
                .limit(limit)
                .toList());
    }

    /** Begins a transaction, and returns those of {@code ids} that a query with {@code clauses} selects. */
    private static List<Long> lockRows(ClientSession session, List<Long> ids, String clauses) throws SQLException {
        String condition =
                ids.isEmpty() ? "id < 0" : "id IN (" + Joiner.on(", ").join(ids) + ")";
        session.execute(Sql.of("BEGIN"));
        return session
                .execute(Sql.of("SELECT id FROM history_lock_rows WHERE " + condition + " ORDER BY id " + clauses))
                .getFirst()
                .rows()
                .stream()
                .map(row -> (Long) Objects.requireNonNull(row.getFirst()))
                .toList();
    }

    @Override
    public void close() {
        holder.close();
        claimer.close();
    }
}
