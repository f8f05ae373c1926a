package dev.tidemark.workload.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.workload.client.ClientResult;
import dev.tidemark.workload.client.Sql;
import java.sql.SQLException;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ResubmissionsTest {
    private static final long COMMIT_TIMESTAMP = 100;
    private static final Operation WRITE_THEN_READ = new Operation(
            Operation.Kind.SPLIT_PIPELINE,
            List.of(
                    PlannedTransaction.of(PlannedTransaction.Type.DEPENDENT, Sql.of("DELETE FROM history_flags")),
                    PlannedTransaction.of(PlannedTransaction.Type.READ_ONLY, Sql.of("SELECT * FROM history_flags"))));

    @Test
    void requiresSameWriteResultAndTimestamp() {
        assertThat(isValidDuplicate(createSuccess(COMMIT_TIMESTAMP, 3, 9), true))
                .isTrue();
        assertThat(isValidDuplicate(createSuccess(COMMIT_TIMESTAMP, 0, 0), true))
                .isFalse();
        assertThat(isValidDuplicate(createSuccess(COMMIT_TIMESTAMP + 1, 3, 0), false))
                .isFalse();
    }

    @Test
    void acceptsConstraintViolationOnlyBeforeCommit() {
        assertThat(isValidDuplicate(createFailure("23505", COMMIT_TIMESTAMP - 1), false))
                .isTrue();
        assertThat(isValidDuplicate(createFailure("23505", COMMIT_TIMESTAMP), false))
                .isFalse();
        assertThat(isValidDuplicate(createFailure("23505", 0), true)).isFalse();
    }

    @Test
    void acceptsUnknownOutcomeButNoFence() {
        assertThat(isValidDuplicate(createFailure("40003", 0), true)).isTrue();
        assertThat(isValidDuplicate(createFailure("55000", 0), false)).isFalse();
    }

    @Test
    void acceptsLostResultsOnlyAfterRaceOfOpenTransactions() {
        Operation interactive = Operation.of(
                Operation.Kind.INTERACTIVE_COMMIT, PlannedTransaction.Type.DEPENDENT, WRITE_THEN_READ.getStatements());
        Reply reply = createError(Resubmissions.RESULTS_NOT_RETAINED, "but another submission did that", 0);
        assertThat(Resubmissions.isValidError(interactive, reply, COMMIT_TIMESTAMP))
                .isTrue();
        assertThat(Resubmissions.isValidError(interactive, reply, Long.MIN_VALUE))
                .isFalse();
        assertThat(Resubmissions.isValidError(interactive, reply, Long.MAX_VALUE))
                .isFalse();
        assertThat(isValidDuplicate(reply, false)).isFalse();
        assertThat(Resubmissions.isValidError(interactive, createFailure("TM001", 0), COMMIT_TIMESTAMP))
                .isFalse();
    }

    @Test
    void acceptsUnavailableResultOnlyOfAStatementThatNoOutcomeAnswers() {
        Operation block = createOperation(
                Operation.Kind.INTERACTIVE_COMMIT,
                "SELECT 1",
                "DELETE FROM history_flags RETURNING id",
                "SELECT 2",
                "DELETE FROM history_jobs",
                "SELECT 3",
                "SAVEPOINT section",
                "RELEASE SAVEPOINT section");

        assertThat(IntStream.range(0, 7)
                        .filter(index -> Resubmissions.mayLackResults(block, createError("TM001", "", index))))
                .containsExactly(2);
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
            history_flags, snapshot too old       , true , true
            history_flags, snapshot too old       , false, false
            history_flags, its result has changed , true , false
            history_flags, had another definition , true , false
            history_docks, had another definition , false, true
            """)
    void acceptsUnrepeatableQueryOnlyAfterTheRetentionOrDdl(
            String table, String reason, boolean mayHaveExpired, boolean isValid) {
        Operation block = createOperation(Operation.Kind.EXPLICIT_COMMIT, "SELECT * FROM " + table);
        Reply reply = createError("TM001", "this query cannot be repeated: " + reason, 0);

        assertThat(Resubmissions.mayLackHistory(block, reply, mayHaveExpired)).isEqualTo(isValid);
    }

    @ParameterizedTest
    @CsvSource({"SQLSTATE 57P03:, 2, true", "SQLSTATE 57P03:, 1, false", "SQLSTATE 23505:, 2, false", "fenced, 2, false"
    })
    void partialCommitNamesATransientCauseAndTheNextStatement(String cause, int statementNumber, boolean isValid) {
        Reply reply = createError(
                "TM004",
                "%s (rolled back or skipped: statement %d and all later ones)".formatted(cause, statementNumber),
                0);

        assertThat(Resubmissions.isValidPartialCommit(WRITE_THEN_READ, reply, 1))
                .isEqualTo(isValid);
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
            SINGLE_WRITE      , DELETE FROM history_flags , changed a result that this transaction received, true
            SINGLE_WRITE      , DELETE FROM history_flags , changed the definition of a table              , true
            ATOMIC_PIPELINE   , DELETE FROM history_flags , changed a result that this transaction received, true
            SINGLE_WRITE      , DELETE FROM history_flags , did not catch up with concurrent writes        , true
            SWEEP             , DELETE FROM history_bulk  , did not catch up with concurrent writes        , false
            INTERACTIVE_COMMIT, DELETE FROM history_flags , changed a result that this transaction received, false
            INTERACTIVE_COMMIT, DELETE FROM history_flags , changed the definition of a table              , false
            INTERACTIVE_COMMIT, DELETE FROM history_routes, changed the definition of a table              , true
            INTERACTIVE_COMMIT, DELETE FROM history_flags , lost its row locks                             , true
            INTERACTIVE_COMMIT, SELECT 1 FOR UPDATE       , lost its row locks                             , false
            INTERACTIVE_COMMIT, DELETE FROM history_flags , an unknown cause                               , true
            """)
    void conflictNeedsACauseThatItsOperationCanHave(Operation.Kind kind, String sql, String cause, boolean isSpurious) {
        Operation operation = createOperation(kind, sql);

        assertThat(Conflicts.isSpurious(operation, createError("40001", cause, 0)))
                .isEqualTo(isSpurious);
        assertThat(Conflicts.isSpurious(operation, createError("TM004", "SQLSTATE 40001: " + cause, 0)))
                .isEqualTo(isSpurious);
    }

    private static Operation createOperation(Operation.Kind kind, String... statements) {
        return Operation.of(
                kind,
                PlannedTransaction.Type.DEPENDENT,
                Stream.of(statements).map(text -> Sql.of(text)).toList());
    }

    /** Returns an error that follows {@code resultCount} results. */
    private static Reply createError(String sqlState, String message, int resultCount) {
        return new Reply(
                Collections.nCopies(resultCount, ClientResult.ofRowCount(0)),
                new SQLException("ERROR: " + message, sqlState),
                List.of(),
                0,
                0,
                0,
                HoldInterval.NONE);
    }

    private static boolean isValidDuplicate(Reply other, boolean isLater) {
        return Resubmissions.isValidDuplicate(
                HistoryOptions.ofDefaultRetentions(EnumSet.allOf(Feature.class)),
                WRITE_THEN_READ,
                createSuccess(COMMIT_TIMESTAMP, 3, 0),
                other,
                isLater);
    }

    private static Reply createSuccess(long timestamp, long writtenRowCount, long readRowCount) {
        return new Reply(
                List.of(ClientResult.ofRowCount(writtenRowCount), ClientResult.ofRowCount(readRowCount)),
                null,
                List.of(timestamp),
                timestamp,
                timestamp,
                0,
                HoldInterval.NONE);
    }

    private static Reply createFailure(String sqlState, long timestamp) {
        return new Reply(
                List.of(), new SQLException("failed", sqlState), List.of(), timestamp, 0, 0, HoldInterval.NONE);
    }
}
