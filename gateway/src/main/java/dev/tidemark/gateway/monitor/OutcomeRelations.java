package dev.tidemark.gateway.monitor;

import com.google.common.base.Utf8;
import dev.tidemark.commit.outcome.Outcome;
import dev.tidemark.commit.outcome.TransactionId;
import dev.tidemark.core.Limits;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.gateway.coordinator.Coordinator;
import dev.tidemark.sql.catalog.UserDefinition;
import java.util.List;

/** The look-up of transactions whose acknowledgment was lost. */
final class OutcomeRelations {
    private static final String OUTCOME_COLUMNS =
            "status text, commit_timestamp int8, row_count int8, retained_since int8";

    private final Coordinator coordinator;

    OutcomeRelations(Coordinator coordinator) {
        this.coordinator = coordinator;
    }

    void defineRelations(SystemRelations relations) {
        relations.defineFunction("outcome", OUTCOME_COLUMNS, this::readOutcome);
        relations.defineFunction("session_outcomes", "sequence int8, " + OUTCOME_COLUMNS, this::readSessionOutcomes);
    }

    private List<Row> readOutcome(SystemRelations.Request request) {
        return List.of(formatOutcome(coordinator.lookUpOutcome(getId(request), request.getCancellation())));
    }

    /** Another session's list is made final, because its gateway may still be running input that it has received. */
    private List<Row> readSessionOutcomes(SystemRelations.Request request) {
        String sessionId = getId(request);
        boolean fence = !sessionId.equals(request.activity().getSessionId());
        return coordinator.listSessionOutcomes(sessionId, fence, request.getCancellation()).stream()
                .map(outcome -> Row.of(((TransactionId.Session) outcome.id()).sequence())
                        .concat(formatOutcome(outcome)))
                .toList();
    }

    private static String getId(SystemRelations.Request request) {
        if (request.role() == UserDefinition.Role.READ_ONLY) {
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

    private Row formatOutcome(Outcome outcome) {
        return outcome.committed()
                ? Row.of("committed", outcome.timestamp(), outcome.getRowCount(), coordinator.getOutcomesSince())
                : Row.of("not_committed", null, null, coordinator.getOutcomesSince());
    }
}
