package dev.tidemark.gateway.session;

import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.memory.MemoryContext;
import dev.tidemark.gateway.admission.MemoryAccount;
import dev.tidemark.gateway.pipeline.TransactionMachine;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The prepared statements and portals of a session, by name. The empty name is replaced by each Parse or Bind. */
final class StatementStore {
    /** A suspended portal holds a page of rows, which the session's memory account does not see. */
    private static final int MAX_PORTAL_COUNT = 1_000;

    private final MemoryAccount memory;
    private final TransactionMachine machine;
    private final CursorStore cursors;
    private final Map<String, PreparedStatement> statements = new HashMap<>();
    private final Map<String, Portal> portals = new HashMap<>();

    StatementStore(MemoryAccount memory, MemoryContext resultMemory, TransactionMachine machine) {
        this.memory = memory;
        this.machine = machine;
        this.cursors = new CursorStore(memory, resultMemory);
    }

    CursorStore getCursors() {
        return cursors;
    }

    @Nullable
    PreparedStatement findStatement(String name) {
        return statements.get(name);
    }

    PreparedStatement getStatement(String name) {
        PreparedStatement statement = statements.get(name);
        if (statement == null) {
            throw new SqlException(
                    SqlState.INVALID_SQL_STATEMENT_NAME, "prepared statement \"" + name + "\" does not exist");
        }
        return statement;
    }

    void addStatement(String name, PreparedStatement statement) {
        if (!name.isEmpty() && statements.containsKey(name)) {
            throw new SqlException(
                    SqlState.DUPLICATE_PREPARED_STATEMENT, "prepared statement \"" + name + "\" already exists");
        }
        replaceStatement(name, statement);
    }

    void removeStatement(String name) {
        if (statements.containsKey(name)) {
            replaceStatement(name, null);
        }
    }

    void removeNamedStatements() {
        List.copyOf(statements.keySet()).stream()
                .filter(name -> !name.isEmpty())
                .forEach(this::removeStatement);
    }

    /** Drivers assume that a Parse or Close after a failed statement was skipped, so it is undone if a queued one fails. */
    private void replaceStatement(String name, @Nullable PreparedStatement statement) {
        PreparedStatement previous = statements.get(name);
        machine.addUndoAction(() -> {
            memory.restoreBytes(measureStatement(name, previous));
            putStatement(name, previous);
        });
        memory.reserveBytes(measureStatement(name, statement));
        putStatement(name, statement);
    }

    private void putStatement(String name, @Nullable PreparedStatement statement) {
        memory.releaseBytes(
                measureStatement(name, statement == null ? statements.remove(name) : statements.put(name, statement)));
    }

    private static long measureStatement(String name, @Nullable PreparedStatement statement) {
        if (statement == null) {
            return 0;
        }
        return name.length() + statement.getRetainedBytes() + (name.isEmpty() ? 0 : statement.getExpansionBytes());
    }

    Portal getPortal(String name) {
        Portal portal = portals.get(name);
        if (portal == null) {
            throw new SqlException(SqlState.INVALID_CURSOR_NAME, "portal \"" + name + "\" does not exist");
        }
        return portal;
    }

    List<Portal> listNewPortals(Portal excluded) {
        List<Portal> others = new ArrayList<>();
        for (Portal portal : portals.values()) {
            if (portal != excluded && portal.getState() == Portal.State.NEW) {
                others.add(portal);
            }
        }
        return others;
    }

    void addPortal(String name, Portal portal) {
        if (name.isEmpty()) {
            closePortal(name);
        } else if (portals.containsKey(name)) {
            throw new SqlException(SqlState.DUPLICATE_CURSOR, "portal \"" + name + "\" already exists");
        } else if (portals.size() >= MAX_PORTAL_COUNT) {
            throw new SqlException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED, "a session can have at most " + MAX_PORTAL_COUNT + " portals");
        }
        memory.reserveBytes(portal.getRetainedBytes());
        portal.setSavepointNumber(machine.getLastSavepointNumber());
        portals.put(name, portal);
    }

    /**
     * Answers the queue if {@code portal} outlasts the failure of a queued statement, because it is older than the last savepoint.
     * Such a failure must skip the message that is about to change the portal.
     */
    void prepareChange(Portal portal) {
        if (machine.isInTransactionBlock() && portal.getSavepointNumber() < machine.getLastSavepointNumber()) {
            machine.flushResults();
        }
    }

    /** Handles a Close message. */
    void closePortalUnlessSkipped(String name) {
        if (portals.get(name) instanceof Portal portal) {
            prepareChange(portal);
            closePortal(name);
        }
    }

    void closePortal(String name) {
        Portal portal = portals.remove(name);
        if (portal != null) {
            discardPortal(portal);
        }
    }

    /** Closes what does not outlive a transaction. */
    void endTransaction(boolean committed) {
        closePortals();
        cursors.endTransaction(committed);
    }

    void closePortalsAndCursors() {
        closePortals();
        cursors.closeAll();
    }

    private void closePortals() {
        if (!portals.isEmpty()) {
            portals.values().forEach(this::discardPortal);
            portals.clear();
        }
    }

    /** Closes the portals and cursors that were opened after the savepoint {@code savepointNumber}, whose rows may be undone. */
    void closeOpenedSince(long savepointNumber) {
        closePortals(
                portal -> portal.getState() != Portal.State.STARTED && portal.getSavepointNumber() >= savepointNumber);
        cursors.closeOpenedSince(savepointNumber);
    }

    /** Closes the portals that an error invalidates. A suspended one, or one from before the last savepoint, may be used after ROLLBACK TO SAVEPOINT. */
    void closeUnsuspendedPortals() {
        closePortals(portal -> portal.getState() == Portal.State.STARTED
                || (portal.getState() != Portal.State.SUSPENDED
                        && portal.getSavepointNumber() == machine.getLastSavepointNumber()));
    }

    private void closePortals(Predicate<Portal> condition) {
        List.copyOf(portals.keySet()).stream()
                .filter(name -> condition.test(getPortal(name)))
                .forEach(this::closePortal);
    }

    private void discardPortal(Portal portal) {
        memory.releaseBytes(portal.getRetainedBytes());
        portal.close();
    }
}
