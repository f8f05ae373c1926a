package dev.tidemark.gateway.settings;

import com.google.common.base.Utf8;
import dev.tidemark.commit.outcome.TransactionId;
import dev.tidemark.core.Limits;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;

/** One assignment of {@code tidemark.request_id}. It names the write transactions of the first pipeline that uses it. */
public final class RequestId {
    private static final long UNUSED = -1;

    private final String text;
    private long usedInPipeline = UNUSED;
    private int transactionCount;

    RequestId(String text) {
        if (Utf8.encodedLength(text) > Limits.MAX_REQUEST_ID_BYTES) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "tidemark.request_id exceeds " + Limits.MAX_REQUEST_ID_BYTES + " bytes");
        }
        this.text = text;
    }

    String getText() {
        return text;
    }

    boolean isAvailable(long pipelineNumber) {
        return usedInPipeline == UNUSED || usedInPipeline == pipelineNumber;
    }

    void markUsed(long pipelineNumber) {
        usedInPipeline = pipelineNumber;
    }

    /** Returns what {@link #allocateId} will return next. */
    TransactionId.Request peekId() {
        return TransactionId.Request.createNumbered(text, transactionCount + 1);
    }

    /** Returns {@code text}, then {@code text/2}, {@code text/3} and so on. */
    TransactionId.Request allocateId(long pipelineNumber) {
        markUsed(pipelineNumber);
        return TransactionId.Request.createNumbered(text, ++transactionCount);
    }
}
