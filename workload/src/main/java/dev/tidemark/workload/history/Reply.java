package dev.tidemark.workload.history;

import dev.tidemark.workload.client.ClientResult;
import dev.tidemark.workload.client.ErrorClass;
import java.sql.SQLException;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The server's answer to one submission of an operation.
 *
 * @param results one result per statement, or after an error those of the earlier round trips
 * @param noticeTimestamps the timestamps of the commit notices
 * @param commitTimestamp the parameter {@code tidemark.commit_timestamp} afterward, or 0
 * @param readTimestamp the parameter {@code tidemark.read_timestamp} afterward, or 0
 */
record Reply(
        List<ClientResult> results,
        @Nullable SQLException error,
        List<Long> noticeTimestamps,
        long commitTimestamp,
        long readTimestamp,
        long endNanos,
        HoldInterval holdInterval) {
    private static final Pattern NAMED_CAUSE = Pattern.compile("^(?:ERROR|FATAL): SQLSTATE (\\w{5}): ");

    /** Returns the SQLSTATE of {@code error}, or the one that a TM004 stands for after a commit without a request id. */
    static String getCause(SQLException error) {
        Matcher cause = NAMED_CAUSE.matcher(String.valueOf(error.getMessage()));
        return Resubmissions.PIPELINE_FENCED.equals(error.getSQLState()) && cause.find()
                ? cause.group(1)
                : String.valueOf(error.getSQLState());
    }

    /** As {@link #getEnding}, with {@link #getCause(SQLException)}. */
    String getCause() {
        return error == null ? getEnding() : getCause(error);
    }

    boolean hasErrorClass(ErrorClass errorClass) {
        return error != null && ErrorClass.classifyError(error) == errorClass;
    }

    /** Returns the SQLSTATE of the error, or {@code ok}. */
    String getEnding() {
        return error == null ? "ok" : String.valueOf(error.getSQLState());
    }

    /** Returns whether the error depends on the rows or on the schema, and so must occur in the serial replay. */
    boolean hasDataError() {
        return getEnding().startsWith("23") || getEnding().equals("42703");
    }

    String describeReply() {
        return error == null
                ? results + " at " + noticeTimestamps
                : ErrorClass.describeError(error) + " at " + commitTimestamp;
    }
}
