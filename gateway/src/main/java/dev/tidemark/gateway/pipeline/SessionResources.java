package dev.tidemark.gateway.pipeline;

import dev.tidemark.commit.outcome.Outcome;
import dev.tidemark.commit.outcome.OutcomeSignature;
import dev.tidemark.commit.outcome.TransactionId;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.gateway.admission.Admission;
import dev.tidemark.gateway.admission.MemoryAccount;
import dev.tidemark.gateway.admission.WorkAccount;
import dev.tidemark.gateway.auth.Submitter;
import dev.tidemark.gateway.coordinator.Coordinator;
import dev.tidemark.gateway.monitor.GatewayMetrics;
import dev.tidemark.gateway.monitor.SessionActivity;
import dev.tidemark.gateway.monitor.SessionDirectory;
import dev.tidemark.gateway.monitor.StatementStatistics;
import dev.tidemark.gateway.settings.SessionSettings;
import dev.tidemark.gateway.settings.Setting;
import dev.tidemark.gateway.statement.CatalogDependencies;
import dev.tidemark.gateway.statement.SessionSequences;
import dev.tidemark.gateway.statement.SystemRelationReader;
import dev.tidemark.gateway.wire.MessageWriter;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * What the transactions of one session run with.
 *
 * @param mayUseRequestIds returns whether the session's user may write any table
 */
public record SessionResources(
        Coordinator coordinator,
        Admission admission,
        MemoryAccount memory,
        WorkAccount work,
        SessionSettings settings,
        SessionCatalog catalog,
        SessionLocks locks,
        SessionSequences sequences,
        SessionActivity activity,
        MessageWriter writer,
        GatewayMetrics metrics,
        StatementStatistics statistics,
        SessionDirectory directory,
        SystemRelationReader systemRelations,
        BooleanSupplier mayUseRequestIds) {
    public Submitter getSubmitter() {
        return Submitter.of(activity.getLogin(), settings.getValues().currentUserName(), coordinator.getCatalog());
    }

    /** Notes the user of a query under the request id. A resubmission checks it, although the query may be part of no commit. */
    public void recordQuerySubmitter() {
        if (settings.peekRequestId() != null) {
            settings.getRequestScope().addQuerySubmitterHash(getSubmitter().computeHash());
        }
    }

    /** Returns the signature of the commit under the session's request id, or null if none is known. */
    public @Nullable OutcomeSignature findCommittedSignature() {
        return findCommittedOutcome() instanceof Outcome outcome ? outcome.signature() : null;
    }

    @Nullable
    Outcome findCommittedOutcome() {
        try {
            return settings.peekRequestId() instanceof TransactionId.Request id
                    ? coordinator.getOutcomes().findCommitted(id, activity.getCancellation())
                    : null;
        } catch (SqlException e) {
            if (!CatalogDependencies.isValidated(e.getError())) {
                throw e;
            }
            return null;
        }
    }

    /** Returns whether the user may learn the outcome of the request id: by a privilege to write, or because it is that of its own request. */
    boolean mayUseRequestId() {
        return mayUseRequestIds.getAsBoolean()
                || settings.getRequestScope().hasOwnOutcome()
                || (findCommittedSignature() instanceof OutcomeSignature signature
                        && signature.submitterHashes().contains(getSubmitter().computeHash()));
    }

    /** Throws 42501 if the session has a request id that its user may not commit under. */
    void checkMayUseRequestId() {
        if (settings.peekRequestId() != null && !mayUseRequestId()) {
            throw new SqlException(
                    SqlState.INSUFFICIENT_PRIVILEGE,
                    "permission denied: a commit under tidemark.request_id needs the privilege to write a table");
        }
    }

    /** Sends a notice or warning, unless {@code client_min_messages} suppresses it. */
    public void sendNotice(MessageWriter.Severity severity, SqlError notice) {
        String minimum = settings.getValues().getValue(Setting.CLIENT_MIN_MESSAGES);
        if (!minimum.equals("error") && !(minimum.equals("warning") && severity == MessageWriter.Severity.NOTICE)) {
            writer.writeDiagnostic(severity, notice);
        }
    }

    /** Runs {@code wait} for another session without the permit of the running call. */
    void runWithoutPermit(Runnable wait) {
        activity.runWaiting(() -> work.runWithoutPermit(wait));
    }
}
