package dev.tidemark.gateway.session;

import dev.tidemark.commit.outcome.OutcomeErrors;
import dev.tidemark.core.Cancellation;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlState;
import dev.tidemark.gateway.admission.MemoryAccount;
import dev.tidemark.gateway.admission.WorkAccount;
import dev.tidemark.gateway.feed.SlotClient;
import dev.tidemark.gateway.monitor.GatewayMetrics;
import dev.tidemark.gateway.monitor.SessionActivity;
import dev.tidemark.gateway.monitor.SessionRegistry;
import dev.tidemark.gateway.pipeline.SessionCatalog;
import dev.tidemark.gateway.pipeline.SessionLocks;
import dev.tidemark.gateway.pipeline.SessionResources;
import dev.tidemark.gateway.pipeline.TransactionMachine;
import dev.tidemark.gateway.replication.ReplicationCommands;
import dev.tidemark.gateway.settings.SessionSettings;
import dev.tidemark.gateway.settings.Setting;
import dev.tidemark.gateway.settings.SettingValues;
import dev.tidemark.gateway.statement.CommittedResults;
import dev.tidemark.gateway.statement.SessionSequences;
import dev.tidemark.gateway.wire.ConnectionClosedException;
import dev.tidemark.gateway.wire.FrontendMessage;
import dev.tidemark.gateway.wire.FrontendMessage.Signal;
import dev.tidemark.gateway.wire.MessageReader;
import dev.tidemark.gateway.wire.MessageWriter;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.UniqueViolations;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The message loop of an authenticated session. It ends pipelines, and skips the rest of one after an error. */
final class Session implements AutoCloseable {
    private static final SqlError IDLE_TIMEOUT =
            SqlError.of(SqlState.IDLE_SESSION_TIMEOUT, "terminating connection due to idle-session timeout");
    private static final SqlError IDLE_IN_TRANSACTION_TIMEOUT = SqlError.of(
            SqlState.IDLE_IN_TRANSACTION_SESSION_TIMEOUT, "terminating connection due to idle-in-transaction timeout");

    private static final int MESSAGES_PER_BATCH = 128;

    private final GatewayServices services;
    private final MessageReader reader;
    private final MessageWriter writer;
    private final SessionActivity activity;
    private final SessionSettings settings;
    private final SessionCatalog catalog = new SessionCatalog();
    private final WorkAccount work;
    private final AccessControl access;
    private final TransactionMachine machine;
    private final StatementStore store;
    private final QueryProtocol queries;
    private final SkippedStatements skipped;
    private final @Nullable ReplicationCommands replication;
    private final Runnable interruptCheck = this::checkInterrupts;
    private boolean inPipeline;
    /** Whether the session reads a message while no statement timer runs. */
    private boolean isReadUntimed;

    private boolean skippingToSync;
    /** Whether a Flush waits for a deferred error, which is sent once the input that has arrived is handled. */
    private boolean isFlushPending;
    /** The error that says that a transaction is committed, if the pipeline is being skipped because of it. */
    private @Nullable SqlError unavailableError;

    /** Whether that error waits for the skipped messages, which decide its code. Drivers report only the first error of a pipeline. */
    private boolean isUnavailableErrorHeld;

    Session(
            GatewayServices services,
            MessageReader reader,
            MessageWriter writer,
            MemoryAccount memory,
            WorkAccount work,
            SessionActivity activity,
            SessionSettings settings) {
        this.services = services;
        this.reader = reader;
        this.writer = writer;
        this.activity = activity;
        this.settings = settings;
        this.work = work;
        this.access = new AccessControl(services, activity, settings, catalog);
        settings.setRoleCheck(access::checkMayAssumeRole);
        SessionResources resources = new SessionResources(
                services.coordinator(),
                services.admission(),
                memory,
                work,
                settings,
                catalog,
                new SessionLocks(services.coordinator(), activity),
                new SessionSequences(),
                activity,
                writer,
                services.metrics(),
                services.registry().getStatistics(),
                services.directory(),
                access.createRelationReader(),
                access::mayUseRequestIds);
        this.machine = new TransactionMachine(resources);
        this.store = new StatementStore(memory, work.getResultMemory(), machine);
        this.queries = new QueryProtocol(services, resources, machine, reader, access, store);
        this.skipped = new SkippedStatements(store);
        this.replication = settings.getValues().getValue(Setting.REPLICATION).equals("on")
                ? new ReplicationCommands(services.slots(), resources, machine, reader, this::checkReplicationAllowed)
                : null;
        memory.setCancellation(this::prepareMemoryWait);
    }

    /** Serves messages until a {@link ConnectionClosedException} ends the session. */
    void run() {
        try {
            serveMessages();
        } catch (ConnectionClosedException e) {
            SqlError reason = e.getFatalError();
            if (reason != null
                    && (reason.state().isRetryable() || reason.state() == SqlState.ADMIN_SHUTDOWN)
                    && machine.hasCommittedInPipeline()) {
                throw new ConnectionClosedException(CommittedResults.createError(reason));
            }
            throw e;
        }
    }

    private void serveMessages() {
        sendReadyForQuery();
        while (true) {
            serveMessageBatch();
        }
    }

    /**
     * A method that never returns stays interpreted for hundreds of statements in each session, and one interpreted frame makes the
     * JVM copy the stack frame by frame at every wait. Each call of this one enters compiled code; see journal/peak-mix-profile.md.
     */
    private void serveMessageBatch() {
        for (int count = 0; count < MESSAGES_PER_BATCH; count++) {
            FrontendMessage message = null;
            try {
                message = readMessage();
                if (!skippingToSync || message == Signal.SYNC || message == Signal.TERMINATE) {
                    handleMessage(message);
                } else {
                    if (unavailableError != null) {
                        skipped.skipMessage(message);
                    }
                    queries.skipMessage(message);
                }
            } catch (ConnectionClosedException e) {
                throw e;
            } catch (RuntimeException | StackOverflowError e) {
                sendError(GatewayMetrics.convertFailure(e), message != null && expectsReady(message));
            }
        }
    }

    private FrontendMessage readMessage() {
        if (!inPipeline) {
            return readUntimedMessage();
        }
        FrontendMessage message =
                reader.hasMessage() ? reader.readMessageOutsideCopy(interruptCheck) : awaitRestOfPipeline();
        if (message != Signal.SYNC && expectsReady(message)) {
            // If an earlier Execute fails, this Query is skipped like any other message before Sync.
            machine.flushResults();
        }
        return message;
    }

    private FrontendMessage awaitRestOfPipeline() {
        if (isUnavailableErrorHeld) {
            sendUnavailableError();
            writer.getOutput().flush();
        }
        if (isFlushPending) {
            machine.flushResults();
            machine.getRequestErrors().throwDeferredError(false);
        }
        machine.commitReadDependentWrites();
        activity.stopTimer();
        FrontendMessage message = readUntimedMessage();
        activity.startStatementTimer(machine.getStatementTimeoutMillis());
        return message;
    }

    private FrontendMessage readUntimedMessage() {
        isReadUntimed = true;
        try {
            return reader.readMessageOutsideCopy(interruptCheck);
        } finally {
            isReadUntimed = false;
        }
    }

    /** A message that waits for memory has started its statement, so a timeout or a cancel request ends the wait. */
    private Cancellation prepareMemoryWait() {
        if (isReadUntimed) {
            isReadUntimed = false;
            if (inPipeline) {
                activity.startStatementTimer(machine.getStatementTimeoutMillis());
            } else {
                beginPipeline();
            }
        }
        return activity.getCancellation();
    }

    private void beginPipeline() {
        inPipeline = true;
        activity.beginPipeline(machine.getStatementTimeoutMillis());
    }

    private void handleMessage(FrontendMessage message) {
        if (message instanceof FrontendMessage.CopyData
                || message instanceof FrontendMessage.CopyFail
                || message == Signal.COPY_DONE) {
            // The rest of a COPY that has failed.
            return;
        }
        if (!inPipeline && message != Signal.FLUSH) {
            beginPipeline();
        }
        switch (message) {
            case FrontendMessage.Parse parse -> queries.handleParse(parse);
            case FrontendMessage.Bind bind -> queries.handleBind(bind);
            case FrontendMessage.Describe describe -> queries.handleDescribe(describe);
            case FrontendMessage.Execute execute -> queries.handleExecute(execute);
            case FrontendMessage.Close close -> queries.handleClose(close);
            case FrontendMessage.Query(String text) -> {
                if (replication == null || !replication.tryExecuteCommand(text)) {
                    queries.handleQuery(text);
                }
                endPipeline();
            }
            case Signal.SYNC -> endPipeline();
            case Signal.FLUSH -> {
                machine.flushResults();
                isFlushPending = machine.getRequestErrors().hasDeferredError();
                access.prepareFlush(machine.hasCommittedInPipeline());
                writer.getOutput().flush();
            }
            case Signal.TERMINATE -> throw new ConnectionClosedException();
            case FrontendMessage.Invalid invalid -> queries.handleInvalid(invalid);
            default ->
                throw new ConnectionClosedException(SqlState.PROTOCOL_VIOLATION, "unexpected authentication message");
        }
        writer.getOutput().flushIfFull();
    }

    private void endPipeline() {
        if (!skippingToSync) {
            if (machine.isInTransactionBlock() && !reader.hasInput()) {
                activity.markCommitNotReceived();
            }
            machine.endStatements();
            if (!machine.isInTransactionBlock()) {
                settings.getRequestScope().checkLocalIdUsed();
            }
        } else {
            sendUnavailableError();
        }
        sendReadyForQuery();
    }

    /** Sends TM004 if a later transaction was skipped, which the client must not take for committed, even after it has received TM001. */
    private void sendUnavailableError() {
        if (unavailableError == null) {
            return;
        }
        if (skipped.hasLaterTransaction(machine.getRequestErrors().hasFailedInCommittedTransaction())) {
            writeError(OutcomeErrors.createRestSkipped(unavailableError));
            unavailableError = null;
        } else if (isUnavailableErrorHeld) {
            writeError(unavailableError);
        }
        isUnavailableErrorHeld = false;
    }

    private void writeError(SqlError error) {
        services.metrics().recordError(error.state());
        writer.writeDiagnostic(MessageWriter.Severity.ERROR, error);
    }

    private void sendError(SqlError failure, boolean endsPipeline) {
        Catalog editedCatalog = catalog.findEditedCatalog();
        String userName = access.getCurrentUserName();
        SqlError handled = machine.handleError(failure);
        Catalog definitions =
                Objects.requireNonNullElse(editedCatalog, services.coordinator().getCatalog());
        SqlError error =
                access.hideUnreadableKey(UniqueViolations.addTableName(handled, definitions), userName, definitions);
        // A pool would keep a fenced session, and fail the writes of all its clients.
        if (activity.isTerminatedWith(error.state())
                || activity.isTerminatedWith(failure.state())
                || machine.getRequestErrors().isSessionFenced()) {
            throw new ConnectionClosedException(error);
        }
        // The error may describe a catalog without the session's user.
        access.checkUserExists();
        store.closeUnsuspendedPortals();
        if (!machine.isInTransactionBlock()) {
            store.endTransaction(false);
        }
        queries.failMessage();
        skippingToSync = true;
        isFlushPending = false;
        isUnavailableErrorHeld = error.state() == SqlState.REQUEST_RESULTS_UNAVAILABLE;
        unavailableError = isUnavailableErrorHeld ? error : null;
        if (isUnavailableErrorHeld) {
            skipped.failStatements(queries.listUnfinishedTexts());
        } else {
            writeError(error);
        }
        if (endsPipeline) {
            sendUnavailableError();
            sendReadyForQuery();
        } else if (!reader.isSyncNext()) {
            writer.getOutput().flush();
        }
    }

    private void sendReadyForQuery() {
        boolean inBlock = machine.isInTransactionBlock();
        if (!inBlock) {
            store.endTransaction(true);
        }
        access.endPipeline(inBlock, machine.hasCommittedInPipeline());
        machine.endPipeline();
        settings.endPipeline(machine.getPosition(), writer::writeParameterStatus);
        queries.endPipeline();
        writer.writeReadyForQuery(machine.getStatus());
        work.getMemory().resetPriority();
        inPipeline = false;
        skippingToSync = false;
        SettingValues values = settings.getValues();
        activity.endPipeline(inBlock, values.applicationName());
        if (inBlock) {
            activity.startTerminationTimer(values.idleInTransactionTimeoutMillis(), IDLE_IN_TRANSACTION_TIMEOUT);
        } else {
            activity.startTerminationTimer(values.idleTimeoutMillis(), IDLE_TIMEOUT);
        }
        writer.getOutput().flush();
        checkInterrupts();
    }

    /** A draining gateway ends each session at the first point where that aborts nothing. */
    private void checkInterrupts() {
        activity.checkNotTerminated();
        if (!inPipeline
                && !machine.isInTransactionBlock()
                && services.registry().isDraining()) {
            throw new ConnectionClosedException(SessionRegistry.SHUTDOWN);
        }
    }

    /** A stream never ends by itself, and its consumer can continue on another gateway. */
    private void checkReplicationAllowed() {
        SlotClient.checkPrivilege(access.getUser());
        if (services.registry().isDraining()) {
            throw new ConnectionClosedException(SessionRegistry.SHUTDOWN);
        }
    }

    private static boolean expectsReady(FrontendMessage message) {
        return message == Signal.SYNC
                || message instanceof FrontendMessage.Query
                || (message instanceof FrontendMessage.Invalid invalid && invalid.expectsReady());
    }

    @Override
    public void close() {
        store.closePortalsAndCursors();
        machine.close();
    }
}
