package dev.tidemark.gateway.monitor;

import com.google.common.base.Utf8;
import dev.tidemark.commit.outcome.Outcome;
import dev.tidemark.commit.outcome.TransactionId;
import dev.tidemark.core.Limits;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.SqlType;
import dev.tidemark.gateway.coordinator.Coordinator;
import dev.tidemark.gateway.outcome.OutcomeStore;
import dev.tidemark.sql.catalog.UserDefinition;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The look-up of transactions whose acknowledgment was lost. */
final class OutcomeRelations {
    private static final String OUTCOME_COLUMNS =
            "status text, commit_timestamp int8, row_count int8, retained_since int8";

    private final Coordinator coordinator;
    private final OutcomeStore outcomes;

    OutcomeRelations(Coordinator coordinator) {
        this.coordinator = coordinator;
        outcomes = coordinator.getOutcomes();
    }

    void defineRelations(SystemRelations relations) {
        relations.defineFunction(
                "outcome",
                OUTCOME_COLUMNS + ", transaction_count int8, commit_timestamps _int8, row_counts _int8",
                this::readOutcome);
        relations.defineFunction("session_outcomes", "sequence int8, " + OUTCOME_COLUMNS, this::readSessionOutcomes);
        relations.defineFunction(
                "purge_outcomes", List.of(SqlType.TIMESTAMPTZ), "retained_since int8", this::purgeOutcomes);
        relations.defineFunction("accept_permanent_ids", List.of(), "were_refused bool", this::acceptPermanentIds);
    }

    private List<Row> readOutcome(SystemRelations.Request request) {
        OutcomeStore.LookUp lookUp =
                outcomes.lookUpPipeline(TransactionId.Request.parse(getId(request)), request.getCancellation());
        List<Outcome> committed = lookUp.committed();
        Row transactions = lookUp.isKnown()
                ? Row.of(
                        (long) committed.size(),
                        createArray(committed, Outcome::timestamp),
                        createArray(committed, Outcome::getRowCount))
                : Row.of(null, null, null);
        return List.of(formatOutcome(committed.isEmpty() ? null : committed.getFirst(), lookUp)
                .concat(transactions));
    }

    /**
     * Another session is fenced, because its gateway may still be running input that it has received. The caller's own session
     * goes on, so only its unanswered commit requests are stopped.
     */
    private List<Row> readSessionOutcomes(SystemRelations.Request request) {
        String sessionId = getId(request);
        boolean fence = !sessionId.equals(request.activity().getSessionId());
        if (!fence) {
            request.activity().resolveTransactions(ids -> outcomes.resolveAttempts(ids, request.getCancellation()));
        }
        OutcomeStore.LookUp lookUp = outcomes.lookUpSession(sessionId, fence, request.getCancellation());
        if (!lookUp.isKnown()) {
            return List.of(Row.of((Object) null).concat(formatOutcome(null, lookUp)));
        }
        return lookUp.committed().stream()
                .map(outcome -> Row.of(((TransactionId.Session) outcome.id()).sequence())
                        .concat(formatOutcome(outcome, lookUp)))
                .toList();
    }

    private static void checkMayChangeOutcomes(SystemRelations.Request request, String functionName) {
        if (request.readRole() != UserDefinition.Role.ADMINISTRATOR) {
            throw new SqlException(
                    SqlState.INSUFFICIENT_PRIVILEGE, "permission denied: " + functionName + " needs an administrator");
        }
        if (request.settings().getValues().readOnly()) {
            throw new SqlException(
                    SqlState.READ_ONLY_SQL_TRANSACTION,
                    "cannot execute " + functionName + " in a read-only transaction");
        }
    }

    private List<Row> acceptPermanentIds(SystemRelations.Request request) {
        checkMayChangeOutcomes(request, "tidemark.accept_permanent_ids");
        return List.of(Row.of(outcomes.acceptPermanentIds(request.getCancellation())));
    }

    private List<Row> purgeOutcomes(SystemRelations.Request request) {
        checkMayChangeOutcomes(request, "tidemark.purge_outcomes");
        if (!(request.arguments().get(0) instanceof Long time) || time > SessionActivity.getNowMicros()) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "the argument of tidemark.purge_outcomes must be a time in the past");
        }
        return List.of(Row.of(coordinator.purgeOutcomes(time, request.getCancellation())));
    }

    private static String getId(SystemRelations.Request request) {
        if (request.readRole().compareTo(UserDefinition.Role.READ_WRITE) < 0) {
            throw new SqlException(
                    SqlState.INSUFFICIENT_PRIVILEGE,
                    "permission denied: an outcome look-up writes a fence, so it needs a read-write user");
        }
        String id = request.getTextArgument();
        // The second and later transactions of a pipeline have a suffix such as "/2".
        int maxBytes = Limits.MAX_REQUEST_ID_BYTES + ("/" + Integer.MAX_VALUE).length();
        if (id.isEmpty() || Utf8.encodedLength(id) > maxBytes) {
            throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, "the id must have 1 to " + maxBytes + " bytes");
        }
        return id;
    }

    private static Row formatOutcome(@Nullable Outcome committed, OutcomeStore.LookUp lookUp) {
        return committed != null
                ? Row.of("committed", committed.timestamp(), committed.getRowCount(), lookUp.retainedSince())
                : Row.of(lookUp.isKnown() ? "not_committed" : "unknown", null, null, lookUp.retainedSince());
    }

    private static Object createArray(List<Outcome> outcomes, Function<Outcome, Long> element) {
        return Row.of(outcomes.stream().map(element).toArray());
    }
}
