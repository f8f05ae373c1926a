package dev.tidemark.gateway.session;

import com.google.common.hash.HashCode;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.SqlType;
import dev.tidemark.gateway.pipeline.SessionResources;
import dev.tidemark.gateway.pipeline.TransactionMachine;
import dev.tidemark.gateway.plan.CompiledStatement;
import dev.tidemark.gateway.plan.PlanCache;
import dev.tidemark.gateway.statement.CatalogDependencies;
import dev.tidemark.gateway.wire.FrontendMessage;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.ResultColumn;
import dev.tidemark.sql.catalog.UserTypes;
import dev.tidemark.sql.ddl.RelationChecks;
import dev.tidemark.sql.expression.Intrinsics;
import dev.tidemark.sql.parser.LiteralNormalizer;
import dev.tidemark.sql.statement.Action;
import dev.tidemark.sql.statement.PlannedStatement;
import dev.tidemark.sql.syntax.DataStatement;
import dev.tidemark.sql.syntax.ParsedStatement;
import dev.tidemark.sql.syntax.SessionCommand;
import dev.tidemark.sql.syntax.StatementKind;
import dev.tidemark.sql.syntax.StatementNode;
import dev.tidemark.sql.value.TypeNames;
import dev.tidemark.sql.value.ValueFormats;
import dev.tidemark.sql.value.ValueMeter;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Turns text into prepared statements, and binds their parameters. */
final class StatementPreparer {
    private static final int[] NO_OIDS = {};

    /** What an empty text prepares. Its empty tag makes the response an EmptyQueryResponse. */
    private static final ParsedStatement EMPTY_STATEMENT =
            new ParsedStatement("", new SessionCommand.NoOperation(), StatementKind.SESSION, "", 0);

    private final PlanCache planCache;
    private final SessionResources resources;
    private final TransactionMachine machine;

    StatementPreparer(PlanCache planCache, SessionResources resources, TransactionMachine machine) {
        this.planCache = planCache;
        this.resources = resources;
        this.machine = machine;
    }

    static boolean isDeclared(int oid) {
        return oid != 0 && oid != SqlType.UNKNOWN.getOid();
    }

    /** Returns the statements of {@code text}; an empty text counts as one. */
    private List<ParsedStatement> parseStatements(String text) {
        List<ParsedStatement> statements = planCache.parseStatements(text);
        return statements.isEmpty() ? List.of(EMPTY_STATEMENT) : statements;
    }

    /** Prepares the text of a Parse message. */
    PreparedStatement prepareText(String text, int[] declaredOids) {
        PlanningMemory.Estimate estimate = PlanningMemory.estimate(text);
        return PlanningMemory.runAdmitted(
                resources, estimate, () -> prepareAdmittedText(text, estimate.planBytes(), declaredOids));
    }

    /**
     * Passes {@code executor} each statement of a simple Query, and whether it is the last, once the one before it has started.
     *
     * @param restListener receives the statements that have not started, before each of several is planned
     */
    void prepareQuery(
            String text,
            Consumer<List<ParsedStatement>> restListener,
            BiConsumer<PreparedStatement, Boolean> executor) {
        PlanningMemory.Estimate estimate = PlanningMemory.estimate(text);
        List<ParsedStatement> statements = new ArrayList<>(0);
        PreparedStatement single = PlanningMemory.runAdmitted(resources, estimate, () -> {
            PreparedStatement normalized = tryPrepareNormalized(text, estimate.planBytes());
            if (normalized != null) {
                return normalized;
            }
            statements.addAll(parseStatements(text));
            return statements.size() == 1
                    ? prepareParsed(statements.removeFirst(), estimate.planBytes(), List.of(), NO_OIDS)
                    : null;
        });
        if (single != null) {
            executor.accept(single, true);
            return;
        }
        resources.memory().reserveBytes(estimate.parseTreeBytes());
        try {
            for (int index = 0; index < statements.size(); index++) {
                restListener.accept(statements.subList(index, statements.size()));
                executor.accept(prepareStatement(statements.get(index), List.of()), index == statements.size() - 1);
            }
        } finally {
            resources.memory().releaseBytes(estimate.parseTreeBytes());
        }
    }

    /** Prepares a statement that is part of a longer text. */
    PreparedStatement prepareStatement(ParsedStatement parsed, List<SqlType> declaredTypes) {
        PlanningMemory.Estimate estimate = PlanningMemory.estimate(parsed.text());
        return PlanningMemory.runAdmitted(resources, estimate, () -> {
            PreparedStatement normalized =
                    declaredTypes.isEmpty() ? tryPrepareNormalized(parsed.text(), estimate.planBytes()) : null;
            return normalized != null
                    ? normalized
                    : prepareParsed(parsed, estimate.planBytes(), declaredTypes, NO_OIDS);
        });
    }

    PreparedStatement prepareFetch(ParsedStatement fetch, List<ResultColumn> columns) {
        PlannedStatement planned =
                new PlannedStatement(new Action.Session((SessionCommand) fetch.node()), List.of(), columns);
        CompiledStatement compiled = CompiledStatement.compile(fetch, List.of(), planned, Catalog.INITIAL);
        return new PreparedStatement(planCache, fetch.text(), 0, compiled, NO_OIDS, null, getZoneName());
    }

    private PreparedStatement prepareAdmittedText(String text, long planBytes, int[] declaredOids) {
        PreparedStatement normalized = declaredOids.length == 0 ? tryPrepareNormalized(text, planBytes) : null;
        if (normalized != null) {
            return normalized;
        }
        List<ParsedStatement> statements = parseStatements(text);
        if (statements.size() > 1) {
            throw new SqlException(SqlState.SYNTAX_ERROR, "cannot insert multiple commands into a prepared statement");
        }
        List<SqlType> declaredTypes = new ArrayList<>(declaredOids.length);
        for (int oid : declaredOids) {
            SqlType type = isDeclared(oid) ? findType(oid) : SqlType.UNKNOWN;
            if (type == null) {
                throw SqlException.createUnsupported(
                        "a parameter of the type with OID " + Integer.toUnsignedString(oid));
            }
            declaredTypes.add(type);
        }
        return prepareParsed(statements.getFirst(), planBytes, declaredTypes, declaredOids);
    }

    private @Nullable SqlType findType(int oid) {
        if (TypeNames.findType(oid) instanceof SqlType builtIn) {
            return builtIn;
        }
        return UserTypes.findType(getCatalog(), oid) instanceof SqlType type
                ? type
                : UserTypes.findType(resources.catalog().resolveCatalog(refreshCatalog()), oid);
    }

    /** Returns the types of the parameters that PREPARE declares. */
    List<SqlType> resolveTypes(List<SqlType> declaredTypes) {
        return declaredTypes.stream()
                .map(type -> UserTypes.isReference(type)
                        ? UserTypes.resolveParameterType(resources.catalog().resolveCatalog(refreshCatalog()), type)
                        : type)
                .toList();
    }

    /** Returns the definitions that the next statement sees, unless another gateway has changed them. */
    private Catalog getCatalog() {
        return resources.catalog().resolveCatalog(resources.coordinator().getCatalog());
    }

    private PreparedStatement prepareParsed(
            ParsedStatement parsed, long planBytes, List<SqlType> declaredTypes, int[] declaredOids) {
        checkAllowed(parsed);
        CompiledStatement compiled = planParsed(parsed, declaredTypes);
        if (infersInputTypes(compiled, declaredTypes) && refreshCatalog().version() != compiled.catalogVersion()) {
            compiled = planParsed(parsed, declaredTypes);
        }
        return new PreparedStatement(planCache, parsed.text(), planBytes, compiled, declaredOids, null, getZoneName());
    }

    private CompiledStatement planParsed(ParsedStatement parsed, List<SqlType> declaredTypes) {
        try {
            return planWithFreshCatalog(
                    parsed, parsed.text(), catalog -> planCache.getPlan(parsed, declaredTypes, catalog));
        } catch (SqlException e) {
            HashCode textHash = StatementDigests.hashText(parsed.text());
            recordFailure(parsed, textHash, e);
            return UnplannableWrites.createPlaceholder(
                    parsed,
                    declaredTypes,
                    UnplannableWrites.checkMayBeResubmitted(resources, parsed, e),
                    StatementDigests.computeTextDigest(resources.getSubmitter(), textHash));
        }
    }

    /** Returns whether the catalog decides how the client's values are converted, which a later plan cannot correct. */
    private static boolean infersInputTypes(CompiledStatement compiled, List<SqlType> declaredTypes) {
        return compiled.getAction() instanceof Action.CopyIn
                || ((compiled.planned().dependsOnCatalog() || compiled.getAction() instanceof Action.Write)
                        && !compiled.planned().parameterTypes().equals(declaredTypes));
    }

    /** See {@link SessionCatalog#getResolver}. ROLLBACK must not fail by a conflict, and a subscription or a read of the past is no part of its transaction. */
    UnaryOperator<Catalog> getResolver(ParsedStatement parsed) {
        return switch (parsed.kind()) {
            case QUERY ->
                readsPast(parsed)
                        ? UnaryOperator.identity()
                        : resources.catalog().getResolver();
            case BLIND_WRITE, READ_DEPENDENT_WRITE -> {
                resources.catalog().useLatestColumns();
                yield resources.catalog().getResolver();
            }
            case SESSION, DDL, SUBSCRIBE -> UnaryOperator.identity();
        };
    }

    static boolean readsPast(ParsedStatement parsed) {
        StatementNode node =
                parsed.node() instanceof DataStatement.Explain explain ? explain.statement() : parsed.node();
        return node instanceof DataStatement.Select select && select.asOf() != null;
    }

    /** Makes the gateway's catalog include all acknowledged DDL. */
    Catalog refreshCatalog() {
        return resources.coordinator().refreshCatalog(resources.activity().getCancellation());
    }

    /** Prepares {@code text} with a plan that it shares with texts that differ in their literals, or returns null. */
    private @Nullable PreparedStatement tryPrepareNormalized(String text, long planBytes) {
        LiteralNormalizer.Normalized normalized = LiteralNormalizer.normalize(text);
        if (normalized == null
                || machine.isFailed()
                || resources.catalog().hasEarlierColumns(resources.coordinator().getCatalog())) {
            return null;
        }
        try {
            Catalog catalog = getCatalog();
            CompiledStatement compiled = planCache.getPlan(normalized.text(), normalized.parameterTypes(), catalog);
            List<SqlType> types = compiled.planned().parameterTypes();
            @Nullable Object[] values = new Object[types.size()];
            for (int index = 0; index < values.length; index++) {
                values[index] = ValueFormats.parseText(
                        normalized.parameterTexts().get(index),
                        UserTypes.toInputType(catalog, types.get(index)),
                        getZone());
            }
            Row literals = Row.of(values);
            literals.compactArrays();
            return new PreparedStatement(
                    planCache, normalized.sourceText(), planBytes, compiled, NO_OIDS, literals, getZoneName());
        } catch (SqlException _) {
            // The original text either needs its literals, or gives the error with the right position.
            return null;
        }
    }

    /** Brings the plan of {@code statement} up to the gateway's catalog. */
    CompiledStatement revalidatePlan(PreparedStatement statement) {
        checkAllowed(statement.getLastPlan().parsed());
        try {
            return planWithFreshCatalog(
                    statement.getLastPlan().parsed(), statement.getVisibleText(), statement::getPlan);
        } catch (SqlException e) {
            recordFailure(statement.getLastPlan().parsed(), statement.getTextHash(), e);
            UnplannableWrites.checkMayBeResubmitted(
                    resources, statement.getLastPlan().parsed(), e);
            return statement.getLastPlan();
        }
    }

    private void recordFailure(ParsedStatement parsed, HashCode textHash, SqlException failure) {
        if (parsed.kind() == StatementKind.BLIND_WRITE || parsed.kind() == StatementKind.READ_DEPENDENT_WRITE) {
            machine.recordUnqueuedWrite(
                    StatementDigests.computeTextDigest(resources.getSubmitter(), textHash), failure.getError());
        } else if (parsed.kind() != StatementKind.SESSION) {
            machine.getRequestErrors().recordDefinitionError(failure.getError());
        }
    }

    Row decodeParameters(PreparedStatement statement, FrontendMessage.Bind bind) {
        // One evaluation of the meter holds the memory of an array until it is decoded.
        return ValueMeter.evaluate(this::parseParameters, statement, bind);
    }

    private Row parseParameters(PreparedStatement statement, FrontendMessage.Bind bind) {
        List<SqlType> types = statement.getParameterTypes();
        if (bind.parameters().length != types.size()) {
            throw new SqlException(
                    SqlState.PROTOCOL_VIOLATION,
                    "bind message supplies %d parameters, but prepared statement \"%s\" requires %d"
                            .formatted(bind.parameters().length, bind.statementName(), types.size()));
        }
        bind.parameterFormats().checkCount(types.size(), "parameters");
        @Nullable Object[] values = new Object[types.size()];
        for (int index = 0; index < values.length; index++) {
            byte[] bytes = bind.parameters()[index];
            try {
                if (bytes != null) {
                    values[index] =
                            parseParameter(bytes, bind.parameterFormats().isBinary(index), types.get(index));
                }
            } catch (SqlException e) {
                throw e.getError().withContext("parameter $" + (index + 1)).toException();
            }
        }
        return Row.of(values);
    }

    private Object parseParameter(byte[] bytes, boolean isBinary, SqlType type) {
        if (type.userType() == null) {
            return parseBytes(bytes, isBinary, type);
        }
        try {
            return parseBytes(bytes, isBinary, UserTypes.toInputType(getCatalog(), type));
        } catch (SqlException e) {
            // Another gateway may have added the label.
            e.throwIfAbort();
            return parseBytes(
                    bytes, isBinary, UserTypes.toInputType(resources.catalog().resolveCatalog(refreshCatalog()), type));
        }
    }

    private Object parseBytes(byte[] bytes, boolean isBinary, SqlType type) {
        return isBinary
                ? ValueFormats.parseBinary(bytes, 0, bytes.length, type)
                : ValueFormats.parseText(bytes, 0, bytes.length, type, getZone());
    }

    void checkRelations(SessionCommand.CheckRelations command) {
        Catalog catalog = resources.catalog().resolveCatalog(refreshCatalog());
        try {
            RelationChecks.checkRelations(catalog, command);
        } catch (SqlException e) {
            machine.getRequestErrors().recordDefinitionError(e.getError());
            throw e;
        }
        if (command.kind() == null) {
            // After ANALYZE, the estimates must reflect all writes that preceded it.
            resources.coordinator().discardEstimates();
        }
    }

    /** A failed transaction accepts only the statements that end it. */
    void checkAllowed(ParsedStatement parsed) {
        if (machine.isFailed()
                && parsed != EMPTY_STATEMENT
                && !(parsed.node() instanceof SessionCommand.Commit)
                && !(parsed.node() instanceof SessionCommand.Rollback)
                && !(parsed.node() instanceof SessionCommand.RollbackToSavepoint)) {
            throw new SqlException(
                    SqlState.IN_FAILED_SQL_TRANSACTION,
                    "current transaction is aborted, commands ignored until end of transaction block");
        }
    }

    /** Plans with the cached catalog, and again with the latest before reporting an error that DDL on another gateway may have resolved. */
    private CompiledStatement planWithFreshCatalog(
            ParsedStatement parsed, String text, Function<Catalog, CompiledStatement> unresolvedPlanner) {
        Function<Catalog, CompiledStatement> planner = unresolvedPlanner.compose(getResolver(parsed));
        Catalog catalog = resources.coordinator().getCatalog();
        try {
            return planner.apply(catalog);
        } catch (SqlException e) {
            Catalog latest =
                    resources.coordinator().refreshCatalog(resources.activity().getCancellation());
            SqlException failure = e;
            if (latest.version() != catalog.version()) {
                try {
                    return planner.apply(latest);
                } catch (SqlException latestFailure) {
                    failure = latestFailure;
                }
            }
            if (resources.catalog().hasEarlierColumns(latest)
                    && !CatalogDependencies.hasSameError(failure.getError(), unresolvedPlanner, latest)) {
                // The statement was written for the later columns.
                machine.advanceSnapshotPast(Long.MAX_VALUE);
                if (resources.catalog().hasEarlierColumns(latest)) {
                    resources.catalog().useLatestColumns();
                }
                return planWithFreshCatalog(parsed, text, unresolvedPlanner);
            }
            recordPlanningError(failure, planner, text);
            throw failure;
        }
    }

    /** Brings the plan of {@code portal} up to the catalog {@code shared}. */
    CompiledStatement updatePlan(Portal portal, Catalog shared) {
        Function<Catalog, CompiledStatement> planner =
                getResolver(portal.getPlan().parsed()).andThen(portal::updatePlan);
        try {
            return planner.apply(shared);
        } catch (SqlException e) {
            recordPlanningError(e, planner, portal.getStatement().getVisibleText());
            throw e;
        }
    }

    private void recordPlanningError(SqlException failure, Function<Catalog, ?> planner, String text) {
        machine.recordPlanningError(
                failure.getError(), planner, text, PlanningMemory.estimate(text).parseTreeBytes());
    }

    private ZoneId getZone() {
        return resources.settings().getValues().zone();
    }

    private String getZoneName() {
        return Objects.requireNonNull(resources.settings().captureValues().get(Intrinsics.TIME_ZONE_SETTING));
    }
}
