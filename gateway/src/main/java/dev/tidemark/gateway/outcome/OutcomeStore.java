package dev.tidemark.gateway.outcome;

import dev.tidemark.commit.outcome.Outcome;
import dev.tidemark.commit.outcome.OutcomeHorizon;
import dev.tidemark.commit.outcome.TransactionId;
import dev.tidemark.core.Cancellation;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Look-ups of outcomes outside a commit. Any thread may call any method; those that take a {@link Cancellation} block. */
public interface OutcomeStore {
    /**
     * The final answer to a look-up.
     *
     * @param committed the committed transactions, in order; no other will ever commit
     * @param isKnown false if transactions may have committed whose outcomes are not retained; {@code committed} is then empty
     * @param retainedSince the time from which the outcomes of such ids are retained
     */
    record LookUp(List<Outcome> committed, boolean isKnown, long retainedSince) {}

    /** Looks up the transactions of the pipeline that {@code id} names, and fences the first that has not committed. */
    LookUp lookUpPipeline(TransactionId.Request id, Cancellation cancellation);

    /**
     * Looks up the last transactions of a session that had no request id.
     *
     * @param fence whether to first stop the session from ever committing again, which makes the answer final
     */
    LookUp lookUpSession(String sessionId, boolean fence, Cancellation cancellation);

    /** Ensures that no commit request that was sent for {@code ids} commits after the call. */
    void resolveAttempts(List<TransactionId> ids, Cancellation cancellation);

    /**
     * Returns the outcome of {@code id} if it committed before the call, or null if it can still commit. It writes no fence.
     *
     * @throws SqlException the error of a write under {@code id}, if that is fenced, too old or possibly forgotten
     */
    @Nullable
    Outcome findCommitted(TransactionId.Request id, Cancellation cancellation);

    /** Lets permanent ids without an outcome commit, until the next restore. Returns whether they were refused. */
    boolean acceptPermanentIds(Cancellation cancellation);

    /** Returns a recent horizon. */
    OutcomeHorizon getHorizon();

    /** Returns a committed timestamp, which every later commit exceeds. */
    long getKnownTimestamp();
}
