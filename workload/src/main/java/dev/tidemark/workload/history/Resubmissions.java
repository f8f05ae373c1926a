package dev.tidemark.workload.history;

import dev.tidemark.workload.client.ClientResult;
import dev.tidemark.workload.client.ErrorClass;
import dev.tidemark.workload.client.Sql;
import java.sql.SQLException;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** The rules for the replies to several submissions of one request id. */
final class Resubmissions {
    static final String FENCED = "55000";
    static final String RESULTS_NOT_RETAINED = "TM001";
    static final String OTHER_STATEMENTS = "TM002";
    static final String ID_TOO_OLD = "TM003";
    static final String PIPELINE_FENCED = "TM004";

    private static final Pattern ALTERED_TABLE = Pattern.compile("history_(docks|batches)");
    private static final Pattern CHANGED_COLUMNS = Pattern.compile("another definition|column of the query was added");

    private Resubmissions() {}

    /**
     * Returns whether {@code other} is a valid reply to a request that another submission committed completely.
     *
     * @param isLater whether it was sent after {@code committed} was received
     */
    static boolean isValidDuplicate(
            HistoryOptions options, Operation operation, Reply committed, Reply other, boolean isLater) {
        if (other.error() != null) {
            return isValidError(operation, other, isLater ? Long.MIN_VALUE : committed.commitTimestamp());
        }
        return other.noticeTimestamps().equals(committed.noticeTimestamps())
                && hasSameResults(options, operation, committed.results(), other.results());
    }

    /**
     * Returns whether one submission of a request can fail with {@code reply}.
     *
     * @param lastCommitTimestamp the commit that completes the request, after which no data-dependent error is valid;
     *     {@code Long.MIN_VALUE} if it precedes the submission, and {@code Long.MAX_VALUE} if there is none
     */
    static boolean isValidError(Operation operation, Reply reply, long lastCommitTimestamp) {
        if (reply.getEnding().equals(RESULTS_NOT_RETAINED)) {
            boolean lostRace = operation.kind().isStepwise()
                    && lastCommitTimestamp != Long.MIN_VALUE
                    && reply.describeReply().contains("submission did that");
            return lastCommitTimestamp != Long.MAX_VALUE && (lostRace || mayLackResults(operation, reply));
        }
        return !reply.hasErrorClass(ErrorClass.PERMANENT)
                || (reply.hasDataError() && reply.commitTimestamp() < lastCommitTimestamp);
    }

    /** Returns whether {@code reply}, which is TM001, replaces a result that no outcome has. In a pipeline, it may stand for any of them. */
    static boolean mayLackResults(Operation operation, Reply reply) {
        return operation.kind().isStepwise()
                ? operation.mayHaveUnrecordedResult(findFailedIndex(operation, reply))
                : IntStream.range(0, operation.getStatements().size()).anyMatch(operation::mayHaveUnrecordedResult);
    }

    /** Returns whether {@code reply}, which is TM001, replaces the result of a query whose history is gone, or whose table has had DDL. */
    static boolean mayLackHistory(Operation operation, Reply reply, boolean mayHaveExpired) {
        Sql failed = operation.getStatements().get(findFailedIndex(operation, reply));
        String message = reply.describeReply();
        return operation.kind().isStepwise()
                && Statements.isQuery(failed)
                && ((mayHaveExpired && message.contains("snapshot too old"))
                        || (ALTERED_TABLE.matcher(failed.text()).find()
                                && CHANGED_COLUMNS.matcher(message).find()));
    }

    /** An error of COMMIT counts as one of the last statement, which may have been sent with it. */
    private static int findFailedIndex(Operation operation, Reply reply) {
        return Math.min(reply.results().size(), operation.getStatements().size() - 1);
    }

    /**
     * Returns whether {@code reply} is the TM004 of a pipeline without a request id, which has committed {@code committedCount} transactions.
     * It must name a transient cause, and the first statement that has not run.
     */
    static boolean isValidPartialCommit(Operation operation, Reply reply, int committedCount) {
        int statementCount = operation.transactions().subList(0, committedCount).stream()
                .mapToInt(transaction -> transaction.statements().size())
                .sum();
        return reply.getEnding().equals(PIPELINE_FENCED)
                && ErrorClass.classifyError(new SQLException("", reply.getCause())) != ErrorClass.PERMANENT
                && reply.describeReply().contains("rolled back or skipped: statement " + (statementCount + 1) + " and");
    }

    /** Compares the results of the write transactions. Queries after the last of them run again. */
    static boolean hasSameResults(
            HistoryOptions options, Operation operation, List<ClientResult> expected, List<ClientResult> actual) {
        boolean skipsQueries = operation.kind().isStepwise() && !options.hasFeature(Feature.REPEATED_QUERY);
        List<Sql> recordedStatements = operation.transactions().subList(0, operation.getWriteCount()).stream()
                .flatMap(transaction -> transaction.statements().stream())
                .toList();
        return actual.size() == expected.size()
                && IntStream.range(0, recordedStatements.size())
                        .filter(index -> !(skipsQueries && Statements.isQuery(recordedStatements.get(index))))
                        .allMatch(index -> expected.get(index)
                                .describeDifference(actual.get(index))
                                .isEmpty());
    }
}
