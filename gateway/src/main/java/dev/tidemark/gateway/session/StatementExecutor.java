package dev.tidemark.gateway.session;

import com.google.common.collect.Lists;
import dev.tidemark.commit.change.ExecutablePlan;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.dataflow.source.Cursors;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.gateway.feed.SlotClient;
import dev.tidemark.gateway.pipeline.BoundSnapshot;
import dev.tidemark.gateway.pipeline.DdlStatement;
import dev.tidemark.gateway.pipeline.ResultReceiver;
import dev.tidemark.gateway.pipeline.SessionResources;
import dev.tidemark.gateway.pipeline.TransactionMachine;
import dev.tidemark.gateway.plan.CompiledStatement;
import dev.tidemark.gateway.plan.LocalQuery;
import dev.tidemark.gateway.settings.RequestScope.StatementRole;
import dev.tidemark.gateway.settings.SessionSettings;
import dev.tidemark.gateway.statement.LockingClauses;
import dev.tidemark.gateway.statement.RequestQueries;
import dev.tidemark.gateway.statement.Statement;
import dev.tidemark.gateway.statement.StatementResult;
import dev.tidemark.gateway.view.Subscription;
import dev.tidemark.gateway.wire.MessageReader;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.ResultColumn;
import dev.tidemark.sql.copy.CopyOptions;
import dev.tidemark.sql.copy.CopyReader;
import dev.tidemark.sql.ddl.DdlPlan;
import dev.tidemark.sql.ddl.SequenceValue;
import dev.tidemark.sql.expression.Evaluator;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.StatementContext;
import dev.tidemark.sql.function.ExpressionCompiler;
import dev.tidemark.sql.statement.Action;
import dev.tidemark.sql.statement.LockPlan;
import dev.tidemark.sql.syntax.Definition;
import dev.tidemark.sql.syntax.SessionCommand;
import dev.tidemark.sql.syntax.StatementKind;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Starts the statement of a portal. Its result is sent at once, or when the transaction state machine has run it. */
final class StatementExecutor {
    private final GatewayServices services;
    private final SessionResources resources;
    private final SessionSettings settings;
    private final TransactionMachine machine;
    private final MessageReader reader;
    private final AccessControl access;
    private final StatementPreparer preparer;
    private final ResultWriter results;
    private final CommandExecutor commands;
    private final StatementSeeds seeds;
    private final StatementContexts contexts;
    private final TransactionClock clock;
    private final StatementStore store;
    private final CursorStore cursors;

    /** Where a statement is in its pipeline. */
    enum Position {
        LAST_IN_QUERY,
        INSIDE_QUERY,
        /** An Execute message, which is last if Sync follows. */
        EXTENDED
    }

    StatementExecutor(
            GatewayServices services,
            SessionResources resources,
            TransactionMachine machine,
            MessageReader reader,
            AccessControl access,
            StatementStore store,
            StatementPreparer preparer,
            TransactionClock clock) {
        this.clock = clock;
        this.services = services;
        this.resources = resources;
        this.settings = resources.settings();
        this.machine = machine;
        this.reader = reader;
        this.access = access;
        this.preparer = preparer;
        this.store = store;
        this.seeds = new StatementSeeds(services.registry().getRandom());
        this.contexts = new StatementContexts(resources, machine, access, clock);
        this.cursors = store.getCursors();
        this.results = new ResultWriter(resources);
        this.commands = new CommandExecutor(machine, resources, store, preparer, results, clock);
    }

    /** Runs or resumes {@code portal}. {@code maxRowCount} limits the rows that are sent, never those that are written. */
    void executePortal(Portal portal, int maxRowCount, Position position) {
        if (!portal.isCommitted()) {
            resources.activity().getCancellation().throwIfCancelled();
        }
        preparer.checkAllowed(portal.getPlan().parsed());
        resources.activity().startStatementTimer(machine.getStatementTimeoutMillis());
        if (portal.getState() == Portal.State.NEW) {
            store.prepareChange(portal);
            if (affectsBoundQueries(portal.getPlan())) {
                bindSnapshots(portal);
            }
            startPortal(portal, maxRowCount, position);
            portal.closeSnapshot();
            return;
        }
        access.checkUserExists();
        machine.flushResults();
        results.sendDescription(portal);
        if (portal.getState() == Portal.State.SUSPENDED) {
            resources.activity().beginStatement(portal.getStatement().getVisibleText());
            Runnable sender = () -> results.sendPage(portal, portal.resume(), maxRowCount, getZone());
            if (portal.isCommitted()) {
                ResultReceiver.sendCommitted(sender);
            } else if (portal.getPlan().getAction() instanceof Action.Session(SessionCommand.Fetch fetch)) {
                cursors.sendFetchedRows(fetch.name(), sender);
            } else {
                sender.run();
            }
        } else if (portal.getState() == Portal.State.FINISHED
                && portal.getPlan().planned().columns() != null) {
            results.sendCompletion(portal, 0);
        } else {
            throw new SqlException(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "the portal has already run");
        }
    }

    private static boolean affectsBoundQueries(CompiledStatement statement) {
        return AccessControl.isWrite(statement) || statement.parsed().node() instanceof SessionCommand.Savepoint;
    }

    /** A query must read the state at its Bind message, and belongs to the savepoint of that time. It runs only at its Execute. */
    private void bindSnapshots(Portal current) {
        for (Portal portal : store.listNewPortals(current)) {
            CompiledStatement plan = portal.getPlan();
            if (plan.getAction() instanceof Action.Query && plan.localQuery() == null && portal.getSnapshot() == null) {
                portal.setSnapshot(machine.bindSnapshot());
            }
        }
    }

    private void startPortal(Portal portal, int maxRowCount, Position position) {
        CompiledStatement compiled = portal.getPlan().needsCatalogCheck()
                ? preparer.updatePlan(portal, preparer.refreshCatalog())
                : portal.getPlan();
        portal.start(machine.getLastSavepointNumber());
        machine.beginStatement(compiled.localQuery() != null ? StatementKind.SESSION : compiled.getKind());
        settings.getRequestScope().beginStatement(classifyStatement(compiled));
        try {
            access.checkStatement(compiled, catalog -> preparer.updatePlan(portal, catalog), isReadOnly());
        } catch (SqlException e) {
            UnplannableWrites.checkDeniedStatement(resources, machine, portal, e);
        }
        if (compiled.getKind() == StatementKind.QUERY) {
            resources.recordQuerySubmitter();
        }
        ResultWriter.checkEncodable(compiled);
        resources.metrics().recordStatement(compiled.getKind());
        long startMicros =
                resources.activity().beginStatement(portal.getStatement().getVisibleText());
        clock.beginStatement(startMicros);
        if (compiled.getAction() instanceof Action.Session(SessionCommand.Fetch fetch)) {
            executeFetch(portal, fetch, maxRowCount);
            return;
        }
        if (compiled.getAction() instanceof Action.Session(SessionCommand command)) {
            commands.executeCommand(command, portal, maxRowCount);
            return;
        }
        if (compiled.planned().callsSystemFunction()) {
            // Queued statements are evaluated before it is known whether an earlier one fails.
            machine.flushResults();
        } else if (compiled.localQuery() != null || !compiled.settingChanges().isEmpty()) {
            machine.answerQueue();
        }
        StatementContext context = contexts.createContext(portal, startMicros, drawSeed());
        // The later statements of the pipeline need the settings, although the client does not receive the result.
        if (UnrepeatableQueries.isUnrepeatable(settings, portal, context)
                && !machine.getRequestErrors()
                        .tryBeginUnrepeatable(context.seed(), UnrepeatableQueries.maySkip(compiled))
                && compiled.settingChanges().isEmpty()) {
            resources.sequences().discardValues();
            results.sendRows(portal, List.of(), maxRowCount, getZone());
            return;
        }
        if (!compiled.planned().probes().isEmpty()) {
            new PlanProber(resources, context).choosePlan(portal);
        }
        ZoneId zone = getZone();
        ResultReceiver sender = (result, _) -> results.sendResult(portal, result, maxRowCount, zone);
        switch (portal.getPlan().getAction()) {
            case Action.Query query
            when query.sessionOutputs() != null -> executeSessionCalls(portal, query, context, maxRowCount, position);
            case Action.Query query -> {
                if (compiled.localQuery() instanceof LocalQuery local) {
                    Row row = resources
                            .activity()
                            .runQuery(() -> local.evaluateRow(
                                    context, (index, current) -> applySettingChange(portal, compiled, index, current)));
                    results.sendRows(portal, List.of(row), maxRowCount, getZone());
                } else {
                    applySettingChanges(portal, compiled, query.plan().outputWidth(), context);
                    ZoneId changedZone = getZone();
                    submitQuery(
                            portal,
                            query.asOf(),
                            context,
                            position,
                            (result, _) -> results.sendResult(portal, result, maxRowCount, changedZone));
                }
            }
            case Action.Write _, Action.Truncate _ -> submitWrite(portal, context, sender);
            case Action.CopyIn copy -> executeCopyIn(portal, copy, context, position, sender);
            case Action.CopyOut _ ->
                submitQuery(portal, null, context, position, (result, _) -> results.sendCopyOut(portal, result, zone));
            case Action.Declare declare -> executeDeclare(portal, declare.held(), context, position);
            case Action.Explain explain -> executeExplain(portal, explain, context, maxRowCount, position);
            case Action.Ddl ddl ->
                executeDdl(portal, ddl.plan(), context, position, rowCount -> results.sendCompletion(portal, rowCount));
            case Action.Subscribe subscribe ->
                results.sendResult(portal, openSubscription(compiled, subscribe, context), maxRowCount, zone);
            case Action.Session session -> throw new IllegalStateException("handled above: " + session);
        }
    }

    private void executeSessionCalls(
            Portal portal, Action.Query query, StatementContext context, int maxRowCount, Position position) {
        machine.getRequestErrors().throwDeferredError(true);
        List<Row> inputs = new ArrayList<>(1);
        if (portal.getPlan().localQuery() instanceof LocalQuery local) {
            inputs.add(local.evaluateRow(context, (_, current) -> current));
        } else {
            submitQuery(
                    portal,
                    query.asOf(),
                    context,
                    position,
                    (result, _) -> inputs.addAll(SessionFunctionCalls.collectRows(
                            result.rows(), resources.work().getResultMemory())));
            machine.flushResults();
            machine.getRequestErrors().throwDeferredError(true);
        }
        // The query may have been planned again.
        List<Expression> outputs =
                Objects.requireNonNull(((Action.Query) portal.getPlan().getAction()).sessionOutputs());
        SessionFunctionCalls calls = new SessionFunctionCalls(resources, machine, access, context);
        List<Row> rows = calls.evaluateRows(outputs, inputs);
        LongConsumer sender = _ -> {
            calls.recordSetValues();
            results.sendRows(portal, rows, maxRowCount, getZone());
        };
        if (SessionFunctionCalls.changesCatalog(portal.getPlan())) {
            executeDdl(portal, SequenceValue.planChanges(calls.getSequenceValues()), context, position, sender);
        } else {
            sender.accept(rows.size());
        }
    }

    private static StatementRole classifyStatement(CompiledStatement statement) {
        if (SessionFunctionCalls.changesCatalog(statement)) {
            return StatementRole.WRITE;
        }
        if (statement.localQuery() != null) {
            return statement.settingChanges().isEmpty() ? StatementRole.COMMAND : StatementRole.ASSIGNMENT;
        }
        return switch (statement.getKind()) {
            case BLIND_WRITE, READ_DEPENDENT_WRITE, DDL -> StatementRole.WRITE;
            case QUERY -> StatementRole.QUERY;
            case SUBSCRIBE, SESSION ->
                switch (statement.parsed().node()) {
                    case SessionCommand.SetSetting _, SessionCommand.SetTransaction _, SessionCommand.Commit _ ->
                        StatementRole.ASSIGNMENT;
                    default -> StatementRole.COMMAND;
                };
        };
    }

    /** Runs the {@code set_config} calls of a query whose columns are all evaluated in {@code context}. */
    private void applySettingChanges(
            Portal portal, CompiledStatement compiled, int columnCount, StatementContext context) {
        StatementContext changed = context;
        for (int index : compiled.settingChanges().keySet()) {
            changed = applySettingChange(portal, compiled, index, changed);
            Set<String> readNames = compiled.executables().getFirst().getSettingNames();
            if (index < columnCount - 1
                    && !changed.retainSettings(readNames).equals(context.retainSettings(readNames))) {
                throw SqlException.createUnsupported("set_config of a setting that a query with a subquery reads");
            }
        }
    }

    /** Runs the {@code set_config} call of the column at {@code index}, if it is one, and returns the context for the next column. */
    private StatementContext applySettingChange(
            Portal portal, CompiledStatement compiled, int index, StatementContext context) {
        Evaluator[] change = compiled.settingChanges().get(index);
        if (change == null) {
            return context;
        }
        if (!(change[0].evaluate(Row.EMPTY, context) instanceof String name)) {
            throw new SqlException(SqlState.NULL_VALUE_NOT_ALLOWED, "SET requires parameter name");
        }
        settings.setValue(
                name,
                (String) change[1].evaluate(Row.EMPTY, context),
                change[2].isTrue(Row.EMPTY, context),
                machine.getPosition());
        return context.withSettings(portal.getStatement().addLiteralZone(settings.captureValues()));
    }

    private void submitQuery(
            Portal portal,
            @Nullable Expression asOf,
            StatementContext context,
            Position position,
            ResultReceiver receiver) {
        boolean last = position == Position.LAST_IN_QUERY || (position == Position.EXTENDED && reader.isSyncNext());
        RequestQueries.Execution execution =
                StatementDigests.beginQuery(resources, portal, machine.isInTransactionBlock(), last);
        Long asOfTimestamp = asOf == null ? settings.findImportedSnapshot() : evaluateTimestamp(asOf, context);
        if (asOfTimestamp == null && portal.getSnapshot() instanceof BoundSnapshot snapshot) {
            machine.submitBoundQuery(snapshot, createStatement(portal, 0, context, null, execution), receiver);
            return;
        }
        machine.submitQuery(
                createStatement(portal, 0, context, null, execution),
                asOfTimestamp,
                last,
                portal.getRetainedBytes() + portal.getStatement().takeUnsharedBytes(),
                trackCommit(portal, receiver));
    }

    private void submitWrite(Portal portal, StatementContext context, ResultReceiver receiver) {
        int partCount = portal.getPlan().getAction() instanceof Action.Truncate truncate
                ? truncate.plans().size()
                : 1;
        List<Statement> parts = new ArrayList<>(partCount);
        for (int index = 0; index < partCount; index++) {
            parts.add(createStatement(portal, index, context, null, null));
        }
        long inputBytes = portal.getRetainedBytes() + portal.getStatement().takeUnsharedBytes();
        // TRUNCATE tells the client nothing about the rows, so it can wait for COMMIT and delete those that exist then.
        boolean isDeferred =
                portal.getPlan().planned().action() instanceof Action.Truncate && machine.isInTransactionBlock();
        machine.submitWrite(
                isDeferred ? StatementKind.BLIND_WRITE : portal.getPlan().getKind(),
                parts,
                inputBytes,
                trackCommit(portal, receiver));
    }

    /** Returns a receiver that marks {@code portal} if its result follows a commit. */
    private static ResultReceiver trackCommit(Portal portal, ResultReceiver receiver) {
        return (result, commit) -> {
            if (commit != null) {
                portal.markCommitted();
            }
            receiver.receiveResult(result, commit);
        };
    }

    private void executeCopyIn(
            Portal portal, Action.CopyIn copy, StatementContext context, Position position, ResultReceiver receiver) {
        machine.flushResults();
        machine.getRequestErrors().throwDeferredError(true);
        CopyReader format = CopyReader.create(
                copy.options(),
                copy.tableName(),
                Lists.transform(copy.columns(), ResultColumn::name),
                Lists.transform(copy.columns(), ResultColumn::type),
                getZone());
        results.sendDescription(portal);
        resources
                .writer()
                .writeCopyInResponse(copy.columns().size(), copy.options().format() == CopyOptions.Format.BINARY);
        resources.writer().getOutput().flush();
        CopyInput input = new CopyInput(
                reader,
                format,
                resources.activity(),
                settings.peekRequestId() != null || machine.isInTransactionBlock());

        Statement statement = createStatement(portal, 0, context, input, null);
        long inputBytes;
        try {
            inputBytes = input.prefetchData(resources.memory());
        } catch (SqlException e) {
            machine.recordUnqueuedWrite(statement.digest().hashText(), e.getError());
            throw e;
        }
        machine.submitWrite(StatementKind.BLIND_WRITE, List.of(statement), inputBytes, (result, commit) -> {
            receiver.receiveResult(result, commit);
            input.skipRemaining();
        });
        if (!input.isComplete() && position != Position.LAST_IN_QUERY) {
            machine.bufferCopy();
        }
    }

    private StatementResult openSubscription(
            CompiledStatement compiled, Action.Subscribe subscribe, StatementContext context) {
        machine.flushResults();
        machine.getRequestErrors().throwDeferredError(true);
        Long startTimestamp = evaluateTimestamp(subscribe.asOf(), context);
        if (subscribe.slotName() != null) {
            SlotClient.checkPrivilege(access.refreshUser());
            startTimestamp = services.slots()
                    .findSubscriptionStart(
                            subscribe,
                            compiled.planned().namedColumns(),
                            startTimestamp,
                            resources.activity().getCancellation());
        }
        Subscription.Request request = new Subscription.Request(
                subscribe.plan(),
                subscribe.catalog(),
                compiled.planned().namedColumns(),
                subscribe.usedColumns(),
                catalog -> services.planCache()
                        .getPlan(compiled.parsed(), compiled.planned().parameterTypes(), catalog)
                        .planned(),
                context,
                subscribe.snapshot(),
                subscribe.progress(),
                startTimestamp,
                evaluateTimestamp(subscribe.upTo(), context),
                subscribe.slotName() != null);
        Runnable releasePermit = resources
                .activity()
                .runQuery(() -> resources
                        .work()
                        .acquireStreamingPermit(resources.admission().streams()));
        try {
            UpdateCursor rows = access.guardSubscription(
                    Subscription.open(
                            resources.coordinator(), resources.activity().getCancellation(), request),
                    compiled,
                    request.usesSlot());
            return new StatementResult(0, Cursors.withCloseAction(rows, releasePermit));
        } catch (RuntimeException | StackOverflowError e) {
            releasePermit.run();
            throw e;
        }
    }

    private void executeDeclare(Portal portal, boolean held, StatementContext context, Position position) {
        if (!held) {
            machine.requireTransactionBlock("DECLARE CURSOR");
        }
        submitQuery(portal, null, context, position, (result, _) -> {
            cursors.addCursor(
                    (Action.Declare) portal.getPlan().getAction(), portal.getSavepointNumber(), result.rows());
            results.sendCompletion(portal, 0);
        });
        // The next message may refer to the cursor.
        machine.flushResults();
    }

    private void executeFetch(Portal portal, SessionCommand.Fetch fetch, int maxRowCount) {
        machine.flushResults();
        UpdateCursor rows = cursors.fetchRows(
                fetch.name(),
                fetch.rowCount(),
                Objects.requireNonNull(portal.getPlan().planned().columns()),
                resources.activity().getCancellation()::throwIfCancelled);
        cursors.sendFetchedRows(
                fetch.name(), () -> results.sendResult(portal, new StatementResult(0, rows), maxRowCount, getZone()));
    }

    private void executeExplain(
            Portal portal, Action.Explain explain, StatementContext context, int maxRowCount, Position position) {
        machine.answerQueue();
        ZoneId zone = getZone();
        if (!explain.analyze()) {
            results.sendRows(portal, ExplainReport.formatPlan(explain), maxRowCount, zone);
            return;
        }
        ExplainReport report = new ExplainReport(explain);
        portal.setExplainReport(report);
        ResultReceiver reporter =
                (result, commit) -> results.sendRows(portal, report.formatRun(result, commit), maxRowCount, zone);
        if (explain.action() instanceof Action.Query query) {
            submitQuery(portal, query.asOf(), context, position, reporter);
        } else {
            submitWrite(portal, context, reporter);
            // The statistics are those of a whole round, so no later statement may join it.
            machine.commitReadDependentWrites();
        }
    }

    /** {@code sender} receives the row count. */
    private void executeDdl(
            Portal portal, DdlPlan ddl, StatementContext context, Position position, LongConsumer sender) {
        Statement.Digest digest = StatementDigests.createDigest(resources, clock.getStart(), portal, null, null);
        BiConsumer<CompiledStatement, Catalog> check = access.createCheck(portal.getPlan());
        Consumer<Catalog> accessCheck = catalog -> check.accept(portal.getPlan(), catalog);
        DdlExecutor executor =
                new DdlExecutor(resources, services.users(), ddl, context, digest.getAsLong(), accessCheck);
        Runnable interruptCheck = resources.activity().getCancellation()::throwIfCancelled;
        if (machine.isDdlStandalone(() -> position == Position.LAST_IN_QUERY
                || (position == Position.EXTENDED && reader.awaitSyncNext(interruptCheck)))) {
            machine.runDdl(committer -> {
                if (UnrepeatableQueries.isUnrepeatable(settings, portal, context)) {
                    committer.requireOwnCommit(context.seed());
                }
                executor.runSteps(committer);
            });
            sender.accept(executor.getRowCount());
            return;
        }
        boolean derivesRows =
                portal.getPlan().parsed().node() instanceof Definition.CreateTableAs create && create.withData();
        machine.submitDdl(
                new DdlStatement(executor.getCheckedPlan(), context, digest, accessCheck, derivesRows),
                portal.getRetainedBytes() + portal.getStatement().takeUnsharedBytes(),
                (result, _) -> {
                    result.rows().close();
                    sender.accept(result.rowCount());
                });
    }

    private Statement createStatement(
            Portal portal,
            int partIndex,
            StatementContext context,
            @Nullable CopyInput input,
            RequestQueries.@Nullable Execution execution) {
        List<LockPlan> locks = portal.getPlan().planned().locks();
        BiConsumer<CompiledStatement, Catalog> accessCheck = access.createCheck(portal.getPlan());
        int partCount = portal.getPlan().executables().size();
        UnaryOperator<Catalog> resolver = preparer.getResolver(portal.getPlan().parsed());
        Statement statement = new Statement(
                catalog -> {
                    ExecutablePlan plan = portal.getExecutable(resolver.apply(catalog), partIndex, partCount);
                    accessCheck.accept(portal.getPlan(), catalog);
                    return plan;
                },
                () -> StatementPreparer.readsPast(portal.getPlan().parsed())
                        ? portal.getPlan().planned().namedColumns()
                        : resources
                                .catalog()
                                .selectUnresolvedNames(
                                        portal.getPlan().planned().namedColumns()),
                context,
                input,
                portal.getPlan().getAction() instanceof Action.Truncate,
                StatementDigests.createDigest(resources, clock.getStart(), portal, input, execution),
                portal.getPlan().onlyLooksUpRelations(),
                null,
                null,
                PastRows.findSource(portal.getPlan()) == null
                        ? null
                        : (catalog, historyHolder) -> new PastRows(
                                resources,
                                services.planCache(),
                                resolver,
                                portal.updatePlan(resolver.apply(catalog)),
                                context,
                                historyHolder));
        return !locks.isEmpty()
                ? LockingClauses.addTo(
                        statement,
                        locks,
                        catalog -> portal.updatePlan(resolver.apply(catalog)).lockPlans(),
                        settings.getValues().lockTimeoutMillis())
                : statement;
    }

    static @Nullable Long evaluateTimestamp(@Nullable Expression expression, StatementContext context) {
        if (expression == null) {
            return null;
        }
        if (!(ExpressionCompiler.compile(expression).evaluate(Row.EMPTY, context) instanceof Long timestamp)) {
            throw new SqlException(SqlState.NULL_VALUE_NOT_ALLOWED, "the timestamp must not be null");
        }
        return timestamp;
    }

    long drawSeed() {
        return seeds.drawSeed();
    }

    private boolean isReadOnly() {
        return settings.getValues().readOnly() || settings.findImportedSnapshot() != null;
    }

    private ZoneId getZone() {
        return settings.getValues().zone();
    }
}
