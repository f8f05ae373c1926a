package dev.tidemark.gateway.session;

import dev.tidemark.core.Row;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.gateway.feed.SnapshotNames;
import dev.tidemark.gateway.pipeline.SessionResources;
import dev.tidemark.gateway.pipeline.TransactionMachine;
import dev.tidemark.gateway.settings.SessionSettings;
import dev.tidemark.gateway.settings.Setting;
import dev.tidemark.gateway.wire.MessageWriter;
import dev.tidemark.sql.syntax.SessionCommand;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs the statements that concern only the session: transaction control, settings and prepared statements. */
final class CommandExecutor {
    private final TransactionMachine machine;
    private final SessionResources resources;
    private final SessionSettings settings;
    private final StatementStore store;
    private final StatementPreparer preparer;
    private final ResultWriter results;
    private final TransactionClock clock;

    CommandExecutor(
            TransactionMachine machine,
            SessionResources resources,
            StatementStore store,
            StatementPreparer preparer,
            ResultWriter results,
            TransactionClock clock) {
        this.machine = machine;
        this.resources = resources;
        this.settings = resources.settings();
        this.store = store;
        this.preparer = preparer;
        this.results = results;
        this.clock = clock;
    }

    void executeCommand(SessionCommand command, Portal portal, int maxRowCount) {
        String tag = portal.getPlan().parsed().commandTag();
        switch (command) {
            case SessionCommand.Begin(SessionCommand.TransactionModes modes) -> {
                if (!machine.isInTransactionBlock()) {
                    settings.getRequestScope().endBlock();
                }
                machine.begin();
                applyModes(modes, false);
            }
            case SessionCommand.Commit(boolean chain) -> tag = endTransaction(true, chain);
            case SessionCommand.Rollback(boolean chain) -> tag = endTransaction(false, chain);
            case SessionCommand.Savepoint(String name) -> machine.createSavepoint(name);
            case SessionCommand.ReleaseSavepoint(String name) -> machine.releaseSavepoint(name);
            case SessionCommand.RollbackToSavepoint(String name) ->
                store.closeOpenedSince(machine.rollBackToSavepoint(name));
            case SessionCommand.Show(String name) -> {
                machine.answerQueue();
                results.sendRows(
                        portal,
                        showSetting(name),
                        maxRowCount,
                        settings.getValues().zone());
                return;
            }
            default -> {
                machine.answerQueue();
                changeSession(command);
            }
        }
        results.sendCompletion(portal, tag, 0);
    }

    private void changeSession(SessionCommand command) {
        switch (command) {
            case SessionCommand.SetTransaction set -> applyModes(set.modes(), set.sessionDefault());
            case SessionCommand.SetSetting set ->
                settings.setValue(set.name(), set.value(), set.local(), machine.getPosition());
            case SessionCommand.ImportSnapshot(String name) ->
                settings.importSnapshot(SnapshotNames.parseName(name), machine.getPosition());
            case SessionCommand.ResetAll _ -> settings.resetAll(machine.getPosition());
            case SessionCommand.Prepare prepare ->
                store.addStatement(
                        prepare.name(),
                        preparer.prepareStatement(
                                prepare.statement(), preparer.resolveTypes(prepare.parameterTypes())));
            case SessionCommand.Deallocate deallocate -> deallocateStatement(deallocate.name());
            case SessionCommand.CheckRelations check -> preparer.checkRelations(check);
            case SessionCommand.SetOwner set -> {
                preparer.checkRelations(set.check());
                resources.sendNotice(
                        MessageWriter.Severity.NOTICE,
                        SqlError.of(SqlState.SUCCESSFUL_COMPLETION, "relations and types have no owner, skipping"));
            }
            case SessionCommand.Close close -> closePortal(close.name());
            case SessionCommand.Discard(String target) when target == null -> discardAll();
            case SessionCommand.Discard(String target)
            when "sequences".equals(target) -> resources.sequences().discardValues();
            case SessionCommand.Discard _, SessionCommand.NoOperation _ -> {}
            default -> throw new IllegalStateException("not a command that changes the session: " + command);
        }
    }

    private String endTransaction(boolean commit, boolean chain) {
        if (chain) {
            machine.checkTransactionBlock("AND CHAIN");
        }
        boolean readOnly = settings.getValues().readOnly();
        if (commit && !chain) {
            settings.getRequestScope().beginCommit();
        }
        boolean committed;
        try {
            committed = commit && machine.commit(chain);
            if (!commit) {
                machine.rollBack(chain);
            }
        } finally {
            if (!chain && !machine.isInTransactionBlock()) {
                settings.getRequestScope().endBlock();
            }
        }
        store.endTransaction(committed);
        clock.endTransaction();
        if (chain) {
            clock.beginTransaction();
            machine.begin();
            applyModes(new SessionCommand.TransactionModes(null, readOnly), false);
        }
        return committed ? "COMMIT" : "ROLLBACK";
    }

    /** The isolation level needs no action, because every transaction is strictly serializable. */
    private void applyModes(SessionCommand.TransactionModes modes, boolean sessionDefault) {
        Boolean readOnly = modes.readOnly();
        if (readOnly != null) {
            Setting setting = sessionDefault ? Setting.DEFAULT_TRANSACTION_READ_ONLY : Setting.TRANSACTION_READ_ONLY;
            settings.setValue(setting.getKey(), readOnly.toString(), !sessionDefault, machine.getPosition());
        }
    }

    private List<Row> showSetting(String name) {
        return name.equals("all") ? settings.listRows() : List.of(Row.of(settings.getValue(name)));
    }

    private void deallocateStatement(@Nullable String name) {
        if (name == null) {
            store.removeNamedStatements();
        } else {
            store.getStatement(name);
            store.removeStatement(name);
        }
    }

    private void closePortal(@Nullable String name) {
        if (name == null) {
            store.closePortalsAndCursors();
        } else if (store.getCursors().hasCursor(name)) {
            store.getCursors().closeCursor(name);
        } else {
            store.getPortal(name);
            store.closePortal(name);
        }
    }

    private void discardAll() {
        if (machine.isInTransactionBlock()) {
            throw new SqlException(
                    SqlState.ACTIVE_SQL_TRANSACTION, "DISCARD ALL cannot run inside a transaction block");
        }
        settings.setValue(Setting.ROLE.getKey(), null, false, machine.getPosition());
        settings.resetAll(machine.getPosition());
        store.closePortalsAndCursors();
        store.removeNamedStatements();
        machine.releaseSessionLocks();
        resources.sequences().discardValues();
    }
}
