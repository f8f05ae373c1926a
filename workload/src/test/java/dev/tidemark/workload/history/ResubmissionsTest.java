package dev.tidemark.workload.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.workload.client.ClientResult;
import dev.tidemark.workload.client.Sql;
import java.sql.SQLException;
import java.util.EnumSet;
import java.util.List;
import org.junit.jupiter.api.Test;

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
        Reply reply = createFailure(Resubmissions.RESULTS_NOT_RETAINED, 0);
        assertThat(Resubmissions.isValidError(interactive, reply, COMMIT_TIMESTAMP))
                .isTrue();
        assertThat(Resubmissions.isValidError(interactive, reply, Long.MIN_VALUE))
                .isFalse();
        assertThat(Resubmissions.isValidError(interactive, reply, Long.MAX_VALUE))
                .isFalse();
        assertThat(isValidDuplicate(reply, false)).isFalse();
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
