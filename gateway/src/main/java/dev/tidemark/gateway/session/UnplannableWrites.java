package dev.tidemark.gateway.session;

import dev.tidemark.commit.outcome.Outcome;
import dev.tidemark.commit.outcome.OutcomeSignature;
import dev.tidemark.commit.outcome.TransactionId;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.SqlType;
import dev.tidemark.gateway.auth.Submitter;
import dev.tidemark.gateway.pipeline.SessionResources;
import dev.tidemark.gateway.pipeline.TransactionMachine;
import dev.tidemark.gateway.plan.CompiledStatement;
import dev.tidemark.sql.copy.CopyOptions;
import dev.tidemark.sql.plan.Plan;
import dev.tidemark.sql.plan.StatementPlan;
import dev.tidemark.sql.statement.Action;
import dev.tidemark.sql.statement.PlannedStatement;
import dev.tidemark.sql.syntax.DataStatement;
import dev.tidemark.sql.syntax.ParsedStatement;
import dev.tidemark.sql.syntax.StatementKind;
import dev.tidemark.sql.value.TypeNames;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * Lets a write that no longer plans, as after DROP COLUMN, reach the outcome of its request id. Such a statement gets a
 * placeholder plan that is never current, so the coordinator plans it again, and reports the error unless it is a resubmission.
 */
final class UnplannableWrites {
    private static final long NO_CATALOG_VERSION = -1;
    private static final StatementPlan.Write NO_PLAN =
            new StatementPlan.Write(new Plan.Values(List.of(), List.of()), 0, List.of());

    private UnplannableWrites() {}

    /** Throws {@code failure}, the planning error of {@code parsed}, unless that is a write under a committed request id. Returns its outcome. */
    static Outcome checkMayBeResubmitted(SessionResources resources, ParsedStatement parsed, SqlException failure) {
        TransactionId.Request id = resources.settings().peekRequestId();
        boolean isWrite =
                (parsed.kind() == StatementKind.BLIND_WRITE || parsed.kind() == StatementKind.READ_DEPENDENT_WRITE)
                        && !(parsed.node() instanceof DataStatement.Explain);
        Outcome outcome = id == null || !isWrite || failure.getState().isRetryable()
                ? null
                : resources
                        .coordinator()
                        .getOutcomes()
                        .findCommitted(id, resources.activity().getCancellation());
        if (outcome == null) {
            throw failure;
        }
        return outcome;
    }

    /**
     * Throws {@code failure}, that of the access check of {@code portal}, unless that is a write of the committed request. Its user may have lost
     * a privilege since, and 42501 would say that nothing was written. Planning checks again, so the write can only return its recorded result.
     */
    static void checkDeniedStatement(
            SessionResources resources, TransactionMachine machine, Portal portal, SqlException failure) {
        if (failure.getState() != SqlState.INSUFFICIENT_PRIVILEGE
                || resources.settings().peekRequestId() == null) {
            throw failure;
        }
        Action action = portal.getPlan().getAction();
        if (!(action instanceof Action.Write || action instanceof Action.Truncate)) {
            var _ = tryMarkOwnOutcome(resources, portal);
            machine.getRequestErrors().recordDefinitionError(failure.getError());
            throw failure;
        }
        // The earlier transactions of a split pipeline advance the id.
        machine.commitReadDependentWrites();
        if (resources.settings().getValues().readOnly() || !tryMarkOwnOutcome(resources, portal)) {
            throw failure;
        }
    }

    /** Returns whether the outcome of the request id lists the statement of {@code portal}. Its digest identifies the user, even if nothing else does. */
    private static boolean tryMarkOwnOutcome(SessionResources resources, Portal portal) {
        Submitter submitter = resources.getSubmitter();
        long digest = StatementDigests.computeDigest(submitter, portal, null);
        if (!(resources.findCommittedSignature() instanceof OutcomeSignature signature)
                || !signature.containsDigest(
                        signature.listsQueries() ? digest : digest ^ submitter.computeRoleMask())) {
            return false;
        }
        resources.settings().getRequestScope().markOwnOutcome();
        return true;
    }

    static boolean isPlaceholder(CompiledStatement statement) {
        return statement.catalogVersion() == NO_CATALOG_VERSION;
    }

    /**
     * The placeholder has no result columns. A parameter without a declared type has the one that {@code outcome} records for
     * {@code textDigest}, or else text.
     */
    static CompiledStatement createPlaceholder(
            ParsedStatement parsed, List<SqlType> declaredTypes, Outcome outcome, long textDigest) {
        OutcomeSignature signature = outcome.signature();
        List<Integer> oids = signature == null || signature.parameterOids() == null
                ? List.of()
                : signature.parameterOids().getOrDefault(textDigest, List.of());
        Action action = switch (parsed.node()) {
            case DataStatement.Truncate truncate ->
                new Action.Truncate(Collections.nCopies(truncate.tables().size(), NO_PLAN));
            case DataStatement.CopyIn copy ->
                new Action.CopyIn(NO_PLAN, copy.table().name(), List.of(), CopyOptions.parseOptions(copy.options()));
            default -> new Action.Write(NO_PLAN);
        };
        List<SqlType> types = IntStream.range(0, Math.max(parsed.parameterCount(), declaredTypes.size()))
                .mapToObj(index -> index < declaredTypes.size()
                                && !declaredTypes.get(index).equals(SqlType.UNKNOWN)
                        ? declaredTypes.get(index)
                        : Objects.requireNonNullElse(
                                oids.isEmpty() ? null : TypeNames.findType(oids.get(index % oids.size())),
                                SqlType.TEXT))
                .toList();
        return new CompiledStatement(
                parsed,
                declaredTypes,
                new PlannedStatement(action, types, null),
                NO_CATALOG_VERSION,
                List.of(),
                List.of(),
                null,
                Map.of());
    }
}
