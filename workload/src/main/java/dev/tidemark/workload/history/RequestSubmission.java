package dev.tidemark.workload.history;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * An operation as it is sent.
 *
 * @param isLocalId whether the request id is set with transaction scope instead of session scope
 * @param asOfTimestamp the timestamp of a {@link Operation.Kind#READ_AS_OF}
 * @param usesLiterals whether the statements have literals in place of their parameters
 * @param commitDelay the wait before the commit of a transaction that is sent statement by statement. If it is zero, the
 *     last statement and COMMIT are one pipeline.
 */
record RequestSubmission(
        Operation operation,
        @Nullable String requestId,
        boolean isLocalId,
        long asOfTimestamp,
        boolean usesLiterals,
        Duration commitDelay) {
    RequestSubmission replaceOperation(Operation other) {
        return new RequestSubmission(other, requestId, isLocalId, asOfTimestamp, usesLiterals, Duration.ZERO);
    }
}
