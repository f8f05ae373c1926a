package dev.tidemark.workload.history;

import dev.tidemark.workload.client.ErrorClass;
import java.util.List;
import java.util.stream.IntStream;

/** The rules for the replies to several submissions of one request id. */
final class Resubmissions {
    private Resubmissions() {}

    /**
     * Returns whether {@code other} is a valid reply to a request that another submission committed completely.
     *
     * @param isLater whether it was sent after {@code committed} was received
     */
    static boolean isValidDuplicate(Operation operation, Reply committed, Reply other, boolean isLater) {
        if (other.error() != null) {
            return isValidError(other, isLater ? Long.MIN_VALUE : committed.commitTimestamp());
        }
        // A query after the last write is not recorded, so each submission evaluates it.
        int recordedCount = operation.transactions().subList(0, operation.getWriteCount()).stream()
                .map(Transaction::statements)
                .mapToInt(List::size)
                .sum();
        return other.noticeTimestamps().equals(committed.noticeTimestamps())
                && other.results().size() == committed.results().size()
                && IntStream.range(0, recordedCount)
                        .allMatch(index -> committed
                                .results()
                                .get(index)
                                .describeDifference(other.results().get(index))
                                .isEmpty());
    }

    /** A constraint violation is valid only in a state before {@code lastCommitTimestamp}, which completes the request. */
    static boolean isValidError(Reply reply, long lastCommitTimestamp) {
        return !reply.hasErrorClass(ErrorClass.PERMANENT)
                || (reply.isConstraintViolation() && reply.commitTimestamp() < lastCommitTimestamp);
    }
}
