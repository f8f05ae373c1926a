package dev.tidemark.workload.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.workload.client.ClientResult;
import dev.tidemark.workload.client.Sql;
import dev.tidemark.workload.history.HistoryEvent.Response;
import dev.tidemark.workload.load.Violations;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Plants one anomaly at a time in a short history in which account 1 starts with a balance of 100. */
class HistoryCheckerTest {
    private static final Sql ADD_TEN =
            Sql.of("UPDATE history_accounts SET balance = balance + 10 WHERE id = 1 RETURNING balance");
    private static final Sql SUBTRACT_105 = Sql.of("UPDATE history_accounts SET balance = balance - 105 WHERE id = 1");
    private static final long SETUP_TIMESTAMP = 10;
    private static final Sql DELETE = Sql.of("DELETE FROM history_accounts WHERE id = 1");
    private static final Sql INSERT = Sql.of("INSERT INTO history_accounts (id, group_id, balance) VALUES (1, 1, 100)");
    private static final Sql READ = Sql.of("SELECT balance FROM history_accounts WHERE id = 1");
    private static final Sql READ_VIEW = Sql.of("SELECT total FROM history_totals");
    private static final ClientResult ONE_ROW = ClientResult.ofRowCount(1);
    private static final ClientResult NO_ROWS = ClientResult.ofRowCount(0);
    private static final Sql CLAIM =
            Sql.of("SELECT id FROM history_accounts WHERE id <= 8 ORDER BY id LIMIT 2 FOR UPDATE SKIP LOCKED");
    private static final HistoryEvent INSERT_DOCK =
            createCommit(11, Sql.of("INSERT INTO history_docks (id, quantity, carrier) VALUES (1, 1, 1)"), ONE_ROW);

    @Test
    void acceptsSerialHistoryAddedOutOfOrder() throws SQLException {
        assertThat(findViolations(
                        createRead(30, READ_VIEW, 120),
                        createCommit(30, ADD_TEN, createRow(120)),
                        createRead(29, READ, 110),
                        createCommit(20, ADD_TEN, createRow(110))))
                .isEmpty();
    }

    @Test
    void detectsSkippedCatchUp() throws SQLException {
        assertThat(findViolations(createCommit(20, ADD_TEN, createRow(110)), createCommit(21, ADD_TEN, createRow(110))))
                .containsExactly("write_result");
    }

    @Test
    void detectsRowDeletedTwice() throws SQLException {
        assertThat(findViolations(
                        createCommit(20, DELETE, ClientResult.ofRowCount(1)),
                        createCommit(21, DELETE, ClientResult.ofRowCount(1))))
                .containsExactly("write_result");
    }

    @Test
    void detectsZeroRowDeleteThatMissesInsert() throws SQLException {
        assertThat(findViolations(createEvent(20, DELETE, new Response.RecoveredCommit(0))))
                .containsExactly("write_result");
    }

    @ParameterizedTest
    @ValueSource(longs = {100, 120})
    void detectsWriteThatIsLostOrAppliedTwice(long storedBalance) throws SQLException {
        assertThat(findViolations(createCommit(20, ADD_TEN, createRow(110)), createRead(30, READ, storedBalance)))
                .containsExactly("read_result");
    }

    @Test
    void detectsStaleView() throws SQLException {
        assertThat(findViolations(createCommit(20, ADD_TEN, createRow(110)), createRead(20, READ_VIEW, 100)))
                .containsExactly("read_result");
    }

    @Test
    void detectsLeakFromFailedPipeline() throws SQLException {
        HistoryEvent failure =
                new HistoryEvent("id", 20, 0, 20, List.of(ADD_TEN, INSERT), new Response.Failure("23505"));
        assertThat(findViolations(failure, createRead(30, READ, 100))).isEmpty();
        assertThat(findViolations(failure, createRead(30, READ, 110))).containsExactly("read_result");
    }

    @Test
    void detectsCommitThatViolatesConstraint() throws SQLException {
        assertThat(findViolations(createCommit(20, INSERT, ClientResult.ofRowCount(1))))
                .containsExactly("missing_error");
    }

    @Test
    void detectsErrorFromStaleState() throws SQLException {
        HistoryEvent increment = createCommit(20, ADD_TEN, createRow(110));
        assertThat(findViolations(increment, createEvent(19, SUBTRACT_105, new Response.Failure("23514"))))
                .isEmpty();
        assertThat(findViolations(increment, createEvent(20, SUBTRACT_105, new Response.Failure("23514"))))
                .containsExactly("spurious_error");
    }

    @Test
    void acceptsUntimedErrorOnlyIfConcurrentCommitExplainsIt() throws SQLException {
        HistoryEvent delete = createCommit(20, DELETE, ClientResult.ofRowCount(1));
        HistoryEvent insert = createCommit(30, INSERT, ClientResult.ofRowCount(1));
        assertThat(findViolations(delete, insert, createEvent(21, INSERT, new Response.UntimedFailure("23505", 35))))
                .isEmpty();
        assertThat(findViolations(delete, insert, createEvent(21, INSERT, new Response.UntimedFailure("23505", 25))))
                .containsExactly("spurious_error");
        assertThat(findViolations(delete, createEvent(21, INSERT, new Response.UntimedFailure("23505", 35))))
                .containsExactly("spurious_error");
    }

    @Test
    void detectsTimestampBelowEarlierAcknowledgment() throws SQLException {
        assertThat(findViolations(
                        new HistoryEvent("id", 0, 20, 19, List.of(READ), new Response.Read(List.of(createRow(100))))))
                .containsExactly("real_time_order");
        assertThat(findViolations(new HistoryEvent("id", 0, 20, 20, List.of(DELETE), new Response.RecoveredCommit(1))))
                .containsExactly("real_time_order");
    }

    @Test
    void detectsEqualCommitTimestamps() throws SQLException {
        HistoryEvent commit = createEvent(20, ADD_TEN, new Response.RecoveredCommit(1));
        assertThat(findViolations(commit, commit)).containsExactly("duplicate_timestamp");
    }

    @Test
    void detectsWriteSkew() throws SQLException {
        Sql insertSecond = Sql.of("INSERT INTO history_accounts (id, group_id, balance) VALUES (2, 1, 5)");
        HistoryEvent first = createTransaction(20, 10, List.of(READ_VIEW, ADD_TEN), createRow(100), createRow(110));
        assertThat(findViolations(
                        first, createTransaction(21, 10, List.of(READ_VIEW, insertSecond), createRow(110), ONE_ROW)))
                .isEmpty();
        assertThat(findViolations(
                        first, createTransaction(21, 10, List.of(READ_VIEW, insertSecond), createRow(100), ONE_ROW)))
                .containsExactly("write_result");
    }

    @Test
    void detectsOverlappingLocksOfOneRow() throws SQLException {
        List<Sql> lock = List.of(Sql.of("SELECT id FROM history_accounts WHERE id = 1 FOR UPDATE"));
        HistoryEvent first = createTransaction(20, 10, lock, createRow(1));
        assertThat(findViolations(first, createTransaction(30, 20, lock, createRow(1))))
                .isEmpty();
        assertThat(findViolations(first, createTransaction(30, 19, lock, createRow(1))))
                .containsExactly("lock_conflict");
    }

    @ParameterizedTest
    @CsvSource({"SHARE, SHARE, false", "SHARE, UPDATE, true", "UPDATE, SHARE, true"})
    void allowsOnlySharedLocksToOverlap(String firstMode, String secondMode, boolean isViolation) throws SQLException {
        String query = "SELECT id FROM history_accounts WHERE id = 1 FOR ";
        assertThat(findViolations(
                        createTransaction(20, 10, List.of(Sql.of(query + firstMode)), createRow(1)),
                        createTransaction(30, 19, List.of(Sql.of(query + secondMode)), createRow(1))))
                .hasSize(isViolation ? 1 : 0);
    }

    @ParameterizedTest
    @CsvSource({"1, 12, false", "2, 12, true", "1, 9, true"})
    void allowsSkippingOnlyARowThatAnotherTransactionMayHaveLocked(
            long lockedId, long lockEndNanos, boolean isViolation) throws SQLException {
        LockAttempts attempts = new LockAttempts(Duration.ofMinutes(1));
        List<Sql> claim = List.of(
                Sql.of("SELECT id FROM history_accounts WHERE id <= 8 ORDER BY id LIMIT 2 FOR UPDATE SKIP LOCKED"));
        LockAttempts.Attempt locker = attempts.beginAttempt(
                List.of(Sql.of("SELECT id FROM history_accounts WHERE id = ? FOR UPDATE", lockedId)), 5);
        LockAttempts.Attempt skipper = attempts.beginAttempt(claim, 10);
        ClientResult noRows = ClientResult.ofRowCount(0);
        locker.recordReply(new Reply(
                List.of(createRow(lockedId)), null, List.of(15L), 15, 0, lockEndNanos, new HoldInterval(6, 7)));
        skipper.recordReply(new Reply(List.of(noRows), null, List.of(20L), 20, 0, 20, new HoldInterval(11, 19)));

        assertThat(findViolations(createTransaction(20, 11, skipper.excludeSkippedRows(claim), noRows)))
                .hasSize(isViolation ? 1 : 0);
    }

    @ParameterizedTest
    @CsvSource({"3, 8, false", "1, 8, true", "3, 11, true"})
    void earlierClaimExcusesOnlyItsOwnRowsOnceItHasReturned(long claimedId, long resultNanos, boolean isExcused) {
        LockAttempts attempts = new LockAttempts(Duration.ofMinutes(1));
        LockAttempts.Attempt claim = attempts.beginAttempt(
                List.of(Sql.of(
                        "SELECT id FROM history_accounts WHERE id <= 8 ORDER BY id LIMIT 2 FOR UPDATE SKIP LOCKED")),
                5);
        LockAttempts.Attempt nowait = attempts.beginAttempt(
                List.of(Sql.of("SELECT id FROM history_accounts WHERE id = ? FOR UPDATE NOWAIT", 1L)), 10);
        claim.recordReply(
                new Reply(List.of(createRow(claimedId)), null, List.of(), 0, 0, 15, new HoldInterval(resultNanos, 14)));
        nowait.recordReply(
                new Reply(List.of(), new SQLException("locked", "55P03"), List.of(), 0, 0, 20, HoldInterval.NONE));

        assertThat(nowait.explainsNowaitError()).isEqualTo(isExcused);
    }

    /** Account 2 arrives at timestamp 15, and a claim that returns accounts 1 and 3 fills its LIMIT. */
    @ParameterizedTest
    @CsvSource({
        "14, true, RELEASE, false",
        "15, true, RELEASE, true",
        "14, false, RELEASE, true",
        "14, false, ROLLBACK TO, false",
        "15, false, ROLLBACK TO, true"
    })
    void claimMayOmitOnlyARowThatArrivedAfterItWasSent(
            long lowerBound, boolean fillsLimit, String savepointEnd, boolean isViolation) throws SQLException {
        ClientResult claimed = fillsLimit ? createClaim(1, 3) : createClaim(1);
        List<Sql> statements = List.of(CLAIM, Sql.of("SAVEPOINT a"), DELETE, Sql.of(savepointEnd + " SAVEPOINT a"));
        Response response = new Response.Commit(List.of(claimed, NO_ROWS, ONE_ROW, NO_ROWS), new HoldInterval(16, 20));

        assertThat(findViolations(
                        createAccount(11, fillsLimit ? 3 : 9),
                        createAccount(15, 2),
                        new HistoryEvent("id", 16, lowerBound, 20, statements, response)))
                .hasSize(isViolation ? 1 : 0);
    }

    @Test
    void conflictNeedsACommitThatChangesAReceivedResultWhileTheTransactionIsOpen() throws SQLException {
        HistoryEvent conflict = createConflict(List.of(READ, DELETE), createRow(100), ONE_ROW);
        HistoryEvent rowCountConflict = createConflict(List.of(DELETE), ONE_ROW);

        assertThat(findViolations(conflict, createCommit(20, ADD_TEN, createRow(110))))
                .isEmpty();
        assertThat(List.of(
                        findViolations(conflict),
                        findViolations(conflict, createAccount(20, 2)),
                        findViolations(conflict, createCommit(15, ADD_TEN, createRow(110))),
                        findViolations(conflict, createCommit(30, ADD_TEN, createRow(110))),
                        findViolations(rowCountConflict, createCommit(20, ADD_TEN, createRow(110)))))
                .containsOnly(Set.of("spurious_conflict"));
    }

    @Test
    void unansweredWriteExplainsAConflictOnlyByItsError() throws SQLException {
        HistoryEvent increment = createCommit(20, ADD_TEN, createRow(110));

        assertThat(findViolations(createConflict(List.of(ADD_TEN)), increment)).containsExactly("spurious_conflict");
        assertThat(findViolations(createConflict(List.of(READ)), increment)).isEmpty();
        assertThat(findViolations(createConflict(List.of(SUBTRACT_105)), increment))
                .isEmpty();
    }

    @Test
    void lockedRowExplainsAConflictButAnArrivalAfterAFullClaimDoesNot() throws SQLException {
        HistoryEvent thirdAccount = createAccount(11, 3);
        HistoryEvent fullClaim = createConflict(List.of(CLAIM), createClaim(1, 3));

        assertThat(findViolations(thirdAccount, fullClaim, createCommit(20, ADD_TEN, createRow(110))))
                .isEmpty();
        assertThat(findViolations(thirdAccount, fullClaim, createAccount(20, 2)))
                .containsExactly("spurious_conflict");
        assertThat(findViolations(createConflict(List.of(CLAIM), createClaim(1)), createAccount(20, 2)))
                .isEmpty();
    }

    @Test
    void probeAcceptsALostLeaseButNoSkipOfAnUnlockedRow() {
        List<Long> ids = List.of(1L, 2L, 3L, 4L);
        assertThat(Stream.<List<Long>>of(
                                List.of(1L, 3L),
                                List.of(1L, 2L),
                                List.of(1L, 4L),
                                List.of(3L, 4L),
                                List.of(1L),
                                List.of(),
                                List.of(1L, 3L, 4L))
                        .filter(claimedIds -> LockProbe.isValidClaim(ids, List.of(2L), 2, claimedIds)))
                .containsExactly(List.of(1L, 3L), List.of(1L, 2L));
    }

    @Test
    void validatesErrorThatSavepointRolledBack() throws SQLException {
        HistoryEvent recovered = createTransaction(
                30, 10, List.of(Statements.markRecoverable(SUBTRACT_105)), Statements.createErrorResult("23514"));
        assertThat(findViolations(recovered)).isEmpty();
        assertThat(findViolations(createCommit(20, ADD_TEN, createRow(110)), recovered))
                .containsExactly("write_result");
    }

    @Test
    void detectsAbortedTransactionThatReadTwoSnapshots() throws SQLException {
        HistoryEvent increment = createCommit(20, ADD_TEN, createRow(110));
        assertThat(findViolations(increment, createAbort(110, 110))).isEmpty();
        assertThat(findViolations(increment, createAbort(100, 110))).containsExactly("snapshot_result");
    }

    @Test
    void onlyConcurrentDdlExplainsAbortedWriteThatViolatesConstraint() throws SQLException {
        HistoryEvent constraint = createDdl(12, SchemaChanger.CARRIER_NOT_NULL.applyStatement());
        String ddl = SchemaChanger.CARRIER_NOT_NULL.revertStatement();
        Sql write = Sql.of("UPDATE history_docks SET carrier = NULL WHERE id = ?", 1);
        HistoryEvent nullWrite = createAbort(List.of(write, READ), ONE_ROW, createRow(100));
        HistoryEvent wrongRowCount = createAbort(List.of(write), ClientResult.ofRowCount(2));
        HistoryEvent wrongLaterRead = createAbort(List.of(write, READ), ONE_ROW, createRow(101));
        HistoryEvent unrelatedDdl = createDdl(20, SchemaChanger.CAPACITY_CHECK.applyStatement());
        HistoryEvent wrongDeletion = createAbort(List.of(Sql.of("DELETE FROM history_docks WHERE id = 2")), ONE_ROW);

        assertThat(findViolations(INSERT_DOCK, constraint, nullWrite, createDdl(20, ddl)))
                .isEmpty();
        assertThat(List.of(
                        findViolations(INSERT_DOCK, constraint, nullWrite),
                        findViolations(INSERT_DOCK, constraint, nullWrite, createDdl(30, ddl)),
                        findViolations(INSERT_DOCK, constraint, nullWrite, unrelatedDdl),
                        findViolations(INSERT_DOCK, constraint, wrongDeletion, createDdl(20, ddl)),
                        findViolations(INSERT_DOCK, constraint, wrongRowCount, createDdl(20, ddl)),
                        findViolations(INSERT_DOCK, constraint, wrongLaterRead, createDdl(20, ddl))))
                .containsOnly(Set.of("snapshot_result"));
    }

    @Test
    void addedConstraintExplainsOnlyTheErrorOfWriteThatViolatesIt() throws SQLException {
        HistoryEvent ddl = createDdl(20, SchemaChanger.CAPACITY_CHECK.applyStatement());
        String write = "UPDATE history_docks SET quantity = ? WHERE id = ?";
        ClientResult error = Statements.createErrorResult("23514");
        HistoryEvent violation = createAbort(List.of(Sql.of(write, 490, 1)), error);

        assertThat(findViolations(INSERT_DOCK, violation, ddl)).isEmpty();
        assertThat(List.of(
                        findViolations(INSERT_DOCK, violation),
                        findViolations(INSERT_DOCK, createAbort(List.of(Sql.of(write, 5, 1)), error), ddl),
                        findViolations(INSERT_DOCK, createAbort(List.of(Sql.of(write, 490, 2)), error), ddl)))
                .containsOnly(Set.of("snapshot_result"));
    }

    @Test
    void detectsEffectOfInterruptedStatementAndLossOfEarlierOne() throws SQLException {
        HistoryEvent commit = createTransaction(
                20,
                10,
                List.of(ADD_TEN, Statements.markRecoverable(ADD_TEN)),
                createRow(110),
                Statements.createErrorResult("57014"));

        assertThat(findViolations(commit, createRead(30, READ, 110))).isEmpty();
        assertThat(findViolations(commit, createRead(30, READ, 100))).containsExactly("read_result");
        assertThat(findViolations(commit, createRead(30, READ, 120))).containsExactly("read_result");
    }

    @Test
    void requiresRefusalInsideTransaction() throws SQLException {
        String sqlState = "54000";
        String text = "UPDATE history_batches SET payload = " + BatchTransactions.OVERSIZED_VALUE;
        List<Sql> statements = List.of(
                Sql.of("INSERT INTO history_batches VALUES (1, 1, '')"), Statements.markRecoverable(Sql.of(text)));

        assertThat(findViolations(
                        createTransaction(20, 10, statements, ONE_ROW, Statements.createErrorResult(sqlState))))
                .isEmpty();
        assertThat(findViolations(createTransaction(20, 10, statements, ONE_ROW, ONE_ROW)))
                .containsExactly("write_result");
    }

    @Test
    void replaysAlterTableAtItsTimestamp() throws SQLException {
        HistoryEvent addColumn = createCommit(
                20,
                Sql.of("ALTER TABLE history_accounts ADD COLUMN extra bigint DEFAULT 7"),
                ClientResult.ofRowCount(0));
        Sql readColumn = Sql.of("SELECT extra FROM history_accounts");
        Response missingColumn = new Response.UntimedFailure("42703", 40);
        assertThat(findViolations(addColumn, createEvent(19, readColumn, missingColumn), createRead(20, readColumn, 7)))
                .isEmpty();
        assertThat(findViolations(addColumn, createEvent(20, readColumn, missingColumn)))
                .containsExactly("spurious_error");
    }

    @Test
    void detectsConstraintThatExistingRowsViolate() throws SQLException {
        Sql addConstraint = Sql.of("ALTER TABLE history_accounts ADD CONSTRAINT small CHECK (balance < 100)");
        assertThat(findViolations(createCommit(20, addConstraint, ClientResult.ofRowCount(0))))
                .containsExactly("missing_error");
    }

    /** Returns a transaction that had its first result at {@code startNanos}, and sent COMMIT at its {@code timestamp}. */
    private static HistoryEvent createTransaction(
            long timestamp, long startNanos, List<Sql> statements, ClientResult... results) {
        return new HistoryEvent(
                "id",
                timestamp,
                SETUP_TIMESTAMP,
                timestamp,
                statements,
                new Response.Commit(List.of(results), new HoldInterval(startNanos, timestamp)));
    }

    /** Returns a transaction that was open from 15 to 25, and read the table and then the view. */
    private static HistoryEvent createAbort(long balance, long total) {
        return createAbort(List.of(READ, READ_VIEW), createRow(balance), createRow(total));
    }

    private static HistoryEvent createAbort(List<Sql> statements, ClientResult... results) {
        return new HistoryEvent("id", 15, 15, 15, statements, new Response.UntimedRead(List.of(results), 25));
    }

    /** Returns a transaction that was open from 15 to 25, and got 40001 after {@code results}. */
    private static HistoryEvent createConflict(List<Sql> statements, ClientResult... results) {
        return new HistoryEvent("id", 15, 15, 15, statements, new Response.Conflict(List.of(results), 25));
    }

    private static HistoryEvent createAccount(long timestamp, long id) {
        return createCommit(
                timestamp,
                Sql.of("INSERT INTO history_accounts (id, group_id, balance) VALUES (?, 1, 100)", id),
                ONE_ROW);
    }

    private static ClientResult createClaim(long... ids) {
        return new ClientResult(
                ids.length, Arrays.stream(ids).mapToObj(List::<Object>of).toList());
    }

    private static HistoryEvent createDdl(long timestamp, String text) {
        return createCommit(timestamp, Sql.of(text), ClientResult.ofRowCount(0));
    }

    private static Set<String> findViolations(HistoryEvent... events) throws SQLException {
        Violations violations = new Violations();
        try (HistoryChecker checker = new HistoryChecker(violations)) {
            checker.addEvent(createCommit(SETUP_TIMESTAMP, INSERT, ClientResult.ofRowCount(1)));
            Arrays.stream(events).forEach(checker::addEvent);
            checker.finishReplay();
        }
        return violations.getCounts().keySet();
    }

    private static HistoryEvent createCommit(long timestamp, Sql statement, ClientResult result) {
        return createEvent(timestamp, statement, new Response.Commit(List.of(result), HoldInterval.NONE));
    }

    private static HistoryEvent createRead(long timestamp, Sql query, long value) {
        return createEvent(timestamp, query, new Response.Read(List.of(createRow(value))));
    }

    /** The send time equals the timestamp. */
    private static HistoryEvent createEvent(long timestamp, Sql statement, Response response) {
        return new HistoryEvent("id", timestamp, 0, timestamp, List.of(statement), response);
    }

    private static ClientResult createRow(long value) {
        return new ClientResult(1, List.of(List.of(value)));
    }
}
