package dev.tidemark.gateway.session;

import com.google.common.primitives.Ints;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.SqlType;
import dev.tidemark.gateway.monitor.SessionActivity;
import dev.tidemark.gateway.pipeline.SessionResources;
import dev.tidemark.gateway.pipeline.TransactionMachine;
import dev.tidemark.gateway.session.StatementExecutor.Position;
import dev.tidemark.gateway.wire.Formats;
import dev.tidemark.gateway.wire.FrontendMessage;
import dev.tidemark.gateway.wire.FrontendMessage.Target;
import dev.tidemark.gateway.wire.MessageReader;
import dev.tidemark.gateway.wire.MessageWriter;
import dev.tidemark.gateway.wire.MessageWriter.Signal;
import dev.tidemark.sql.catalog.ResultColumn;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Intrinsics;
import dev.tidemark.sql.expression.StatementContext;
import dev.tidemark.sql.function.ExpressionCompiler;
import dev.tidemark.sql.statement.Planner;
import dev.tidemark.sql.syntax.SessionCommand;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Handles the messages that create, describe, run and close statements: simple Query and the extended protocol. */
final class QueryProtocol {
    private final Planner planner;
    private final SessionResources resources;
    private final TransactionMachine machine;
    private final MessageReader reader;
    private final MessageWriter writer;
    private final AccessControl access;
    private final StatementStore store;
    private final StatementPreparer preparer;
    private final StatementExecutor executor;
    private final FailedAssignments assignments;
    private final TransactionClock clock;
    private boolean isTimerOfExecutedStatement;

    QueryProtocol(
            GatewayServices services,
            SessionResources resources,
            TransactionMachine machine,
            MessageReader reader,
            AccessControl access,
            StatementStore store) {
        this.planner = services.planCache().getPlanner();
        this.resources = resources;
        this.machine = machine;
        this.reader = reader;
        this.writer = resources.writer();
        this.access = access;
        this.store = store;
        this.preparer = new StatementPreparer(services.planCache(), resources, machine);
        this.clock = new TransactionClock(resources.coordinator()::getCatalog);
        this.executor = new StatementExecutor(services, resources, machine, reader, access, store, preparer, clock);
        this.assignments =
                new FailedAssignments(resources.settings().getRequestScope(), store, machine::isInTransactionBlock);
    }

    /** As in PostgreSQL, a syntax error anywhere in the text fails it before any statement runs. */
    void handleQuery(String text) {
        restartTimerAfterExecution();
        clock.beginQuery();
        assignments.setCurrentText(text);
        store.closePortal("");
        store.removeStatement("");
        preparer.prepareQuery(
                text,
                assignments::setRestOfQuery,
                (statement, last) -> executeSimple(statement, last ? Position.LAST_IN_QUERY : Position.INSIDE_QUERY));
    }

    private void executeSimple(PreparedStatement statement, Position position) {
        assignments.setCurrentText(statement.getVisibleText());
        if (!statement.getParameterTypes().isEmpty()) {
            throw new SqlException(
                    SqlState.UNDEFINED_PARAMETER,
                    "there is no parameter $" + statement.getParameterTypes().size());
        }
        resources.settings().getRequestScope().bindStatement(statement.getVisibleText());
        Portal portal = createPortal(statement, Row.EMPTY, Formats.TEXT, 0);
        portal.setDescription(Portal.Description.IF_ROWS);
        executePortal(portal, 0, position);
        writer.getOutput().flushIfFull();
        if (position == Position.INSIDE_QUERY) {
            restartTimerAfterExecution();
        }
    }

    void handleParse(FrontendMessage.Parse parse) {
        restartTimerAfterExecution();
        assignments.setCurrentText(parse.text());
        if (parse.statementName().isEmpty()) {
            store.removeStatement("");
        }
        PreparedStatement statement = preparer.prepareText(parse.text(), parse.parameterOids());
        store.addStatement(parse.statementName(), statement);
        writer.writeSignal(Signal.PARSE_COMPLETE);
    }

    void handleBind(FrontendMessage.Bind bind) {
        restartTimerAfterExecution();
        assignments.setCurrentBind(bind);
        PreparedStatement statement = store.getStatement(bind.statementName());
        assignments.setCurrentText(statement.getVisibleText());
        resources.settings().getRequestScope().bindStatement(statement.getVisibleText());
        preparer.revalidatePlan(statement);
        Row parameters = preparer.decodeParameters(statement, bind);
        Portal portal = createPortal(statement, parameters, bind.resultFormats(), reader.getLastMessageBytes());
        if (portal.getStatement() == statement && parameters.getWidth() > 0) {
            portal.retainUntypedTexts(bind);
        }
        store.addPortal(bind.portalName(), portal);
        writer.writeSignal(Signal.BIND_COMPLETE);
    }

    void handleDescribe(FrontendMessage.Describe describe) {
        restartTimerAfterExecution();
        if (describe.target() == Target.STATEMENT) {
            PreparedStatement statement = store.getStatement(describe.name());
            List<ResultColumn> columns = pinColumns(resolveFetch(resolveExecute(statement)));
            statement.markDescribed();
            writer.writeParameterDescription(statement.getParameterOids());
            writer.writeRowDescription(columns, Formats.TEXT);
            return;
        }
        if (store.getCursors().hasCursor(describe.name())) {
            writer.writeRowDescription(store.getCursors().getColumns(describe.name()), Formats.TEXT);
            return;
        }
        Portal portal = store.getPortal(describe.name());
        if (reader.isExecuteNext(describe.name())) {
            portal.setDescription(Portal.Description.ALWAYS);
        } else {
            refreshUnpinnedColumns(portal);
            portal.pinColumns();
            writer.writeRowDescription(portal.getPlan().planned().columns(), portal.getResultFormats());
        }
    }

    private @Nullable List<ResultColumn> pinColumns(PreparedStatement statement) {
        if (statement.hasUnpinnedColumns()) {
            preparer.checkAllowed(statement.getLastPlan().parsed());
            preparer.refreshCatalog();
        }
        preparer.revalidatePlan(statement);
        // The plan may come from a catalog without the session's user.
        access.checkUserExists();
        return statement.pinColumns();
    }

    /** Makes the columns of {@code portal}, which are about to be pinned, reflect all acknowledged DDL. */
    private void refreshUnpinnedColumns(Portal portal) {
        if (portal.getState() == Portal.State.NEW && portal.getStatement().hasUnpinnedColumns()) {
            pinColumns(portal.getStatement());
            portal.adoptStatementPlan();
        }
    }

    void handleExecute(FrontendMessage.Execute execute) {
        restartTimerAfterExecution();
        Portal portal = store.getPortal(execute.portalName());
        if (!portal.awaitsDescription() && portal.getStatement().hasStarted()) {
            refreshUnpinnedColumns(portal);
        }
        executePortal(portal, execute.maxRowCount(), Position.EXTENDED);
    }

    private void executePortal(Portal portal, int maxRowCount, Position position) {
        assignments.setCurrentText(portal.getStatement().getVisibleText());
        executor.executePortal(portal, maxRowCount, position);
        assignments.clearStatement();
        isTimerOfExecutedStatement = true;
    }

    void handleInvalid(FrontendMessage.Invalid invalid) {
        assignments.setCurrentText(invalid.legibleText());
        throw invalid.error().toException();
    }

    /** Call it when the current message has failed. */
    void failMessage() {
        assignments.failCurrentStatement();
    }

    /** See {@link FailedAssignments#listUnfinishedTexts}. */
    List<String> listUnfinishedTexts() {
        return assignments.listUnfinishedTexts();
    }

    /** Call it for each message that an error makes the session skip. */
    void skipMessage(FrontendMessage message) {
        assignments.skipMessage(message);
    }

    /** The next statement is planned under its own timeout, which the previous one may have changed or used up. */
    private void restartTimerAfterExecution() {
        if (isTimerOfExecutedStatement) {
            isTimerOfExecutedStatement = false;
            resources.activity().startNextStatementTimer(machine.getStatementTimeoutMillis());
        }
    }

    void endPipeline() {
        isTimerOfExecutedStatement = false;
        clock.endPipeline(machine.isInTransactionBlock());
        assignments.endPipeline();
    }

    void handleClose(FrontendMessage.Close close) {
        if (close.target() == Target.STATEMENT) {
            store.removeStatement(close.name());
        } else {
            store.closePortalUnlessSkipped(close.name());
        }
        writer.writeSignal(Signal.CLOSE_COMPLETE);
    }

    /** The portal of an SQL EXECUTE is that of the statement that it names. */
    private Portal createPortal(PreparedStatement statement, Row parameters, Formats formats, int inputBytes) {
        if (!(statement.getLastPlan().parsed().node() instanceof SessionCommand.Execute execute)) {
            return new Portal(resolveFetch(statement), parameters, formats, compactInput(parameters, inputBytes));
        }
        PreparedStatement named = resolveExecute(statement);
        preparer.revalidatePlan(named);
        long startMicros = SessionActivity.getNowMicros();
        clock.beginStatement(startMicros);
        StatementContext context = new StatementContext(
                parameters,
                startMicros,
                executor.drawSeed(),
                resources.settings().captureValues(),
                clock.computeAgeMicros(startMicros));
        Expression arguments = new Expression.Tuple(
                planner.bindArguments(
                        execute,
                        named.getParameterTypes(),
                        resources
                                .catalog()
                                .resolveCatalog(resources.coordinator().getCatalog())),
                SqlType.RECORD);
        Row values = (Row)
                Objects.requireNonNull(ExpressionCompiler.compile(arguments).evaluate(Row.EMPTY, context));
        Portal portal =
                new Portal(named, values, formats, compactInput(values, inputBytes + statement.getRetainedBytes()));
        if (Intrinsics.variesBySubmission(arguments)) {
            portal.markVaryingParameters();
        }
        return portal;
    }

    /** Returns the size of the input. The portal and the queued statement share its arrays, and count half each. */
    private static int compactInput(Row parameters, long messageBytes) {
        return Ints.saturatedCast(Math.max(messageBytes, parameters.compactArrays() / 2));
    }

    /** FETCH returns the columns of the cursor that has its name now. */
    private PreparedStatement resolveFetch(PreparedStatement statement) {
        return statement.getLastPlan().parsed().node() instanceof SessionCommand.Fetch fetch
                ? preparer.prepareFetch(
                        statement.getLastPlan().parsed(), store.getCursors().getColumns(fetch.name()))
                : statement;
    }

    private PreparedStatement resolveExecute(PreparedStatement statement) {
        if (!(statement.getLastPlan().parsed().node() instanceof SessionCommand.Execute execute)) {
            return statement;
        }
        PreparedStatement named = store.getStatement(execute.name());
        if (named.getLastPlan().parsed().node() instanceof SessionCommand.Execute) {
            throw SqlException.createUnsupported("EXECUTE of a prepared EXECUTE");
        }
        return named;
    }
}
