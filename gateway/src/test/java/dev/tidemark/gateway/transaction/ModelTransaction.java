package dev.tidemark.gateway.transaction;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlException;
import dev.tidemark.gateway.transaction.Command.Kind;
import dev.tidemark.gateway.transaction.Exchange.Completion;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/** The statements that the rules of pipelines put into one transaction, and what their client has learned about them. */
final class ModelTransaction {
    /** The errors that follow from the rows or the catalog, and must therefore occur in a serial replay. */
    static final Set<String> REPLAYED_ERRORS = Set.of("23505", "23502", "22012", "42P01");

    final SessionModel session;
    final boolean isAtomic;
    final long startTimestamp;
    final List<Entry> entries = new ArrayList<>();
    long endTimestamp = Long.MAX_VALUE;
    State state = State.ROLLED_BACK;

    /** The request id with its number, or null. */
    String id;

    /** The writes that this submission of the request has sent, in all its transactions, and its errors. */
    List<String> requestHistory = List.of();

    /** The timestamp that the client has received, or 0. */
    long commitTimestamp;

    /** Whether these are blind writes that commit only together with the transaction after them. */
    boolean commitsWithNext;

    /** Whether a result may have come from a snapshot, so that a conflict is possible. */
    boolean mayConflict;

    enum State {
        /** Also that of a transaction that is open, or that has only read. */
        ROLLED_BACK,
        /** The client has received all results and the commit. */
        ACKNOWLEDGED,
        /** The client was told that it is committed, but that results are missing. */
        COMMITTED,
        UNKNOWN
    }

    /** {@code completion} is null if the statement has failed with {@code errorState}, or if its response was lost. */
    record Entry(Command command, Completion completion, String errorState) {}

    ModelTransaction(SessionModel session, boolean isAtomic, long startTimestamp) {
        this.session = session;
        this.isAtomic = isAtomic;
        this.startTimestamp = startTimestamp;
    }

    boolean hasAttemptedWrite() {
        return entries.stream().anyMatch(entry -> entry.command().isWrite());
    }

    /** Returns the writes that have neither failed nor been undone. */
    List<Entry> listEffectiveWrites() {
        return listEffectiveEntries().stream()
                .filter(entry -> entry.command().isWrite())
                .toList();
    }

    /** Returns the names of the savepoints, oldest first. */
    List<String> listSavepoints() {
        return listEffectiveEntries().stream()
                .map(Entry::command)
                .filter(command -> command.kind() == Kind.SAVEPOINT)
                .map(Command::argument)
                .toList();
    }

    private List<Entry> listEffectiveEntries() {
        List<Entry> effective = new ArrayList<>();
        for (Entry entry : entries) {
            Command command = entry.command();
            if (entry.errorState() != null) {
                continue;
            }
            if (command.kind() == Kind.ROLLBACK_TO || command.kind() == Kind.RELEASE) {
                int index = effective.size()
                        - 1
                        - Iterables.indexOf(
                                effective.reversed(),
                                other -> other.command().kind() == Kind.SAVEPOINT
                                        && other.command().argument().equals(command.argument()));
                if (command.kind() == Kind.RELEASE) {
                    effective
                            .subList(index, effective.size())
                            .removeIf(other -> other.command().kind() == Kind.SAVEPOINT);
                } else {
                    effective.subList(index + 1, effective.size()).clear();
                }
            } else {
                effective.add(entry);
            }
        }
        return effective;
    }

    /** Runs {@code replayed} on a copy of {@code before}. Returns the state after them, or null if a result or an error differs. */
    static LedgerModel tryReplay(List<Entry> replayed, LedgerModel before) {
        LedgerModel model = before.copy();
        Deque<Map.Entry<String, LedgerModel>> savepoints = new ArrayDeque<>();
        for (Entry entry : replayed) {
            Command command = entry.command();
            if (entry.errorState() != null) {
                if (REPLAYED_ERRORS.contains(entry.errorState())
                        && !entry.errorState().equals(findError(command, model.copy()))) {
                    return null;
                }
            } else if (command.kind() == Kind.SAVEPOINT) {
                savepoints.push(Map.entry(command.argument(), model.copy()));
            } else if (command.kind() == Kind.ROLLBACK_TO || command.kind() == Kind.RELEASE) {
                while (!savepoints.element().getKey().equals(command.argument())) {
                    savepoints.pop();
                }
                model = command.kind() == Kind.ROLLBACK_TO
                        ? savepoints.element().getValue().copy()
                        : model;
                if (command.kind() == Kind.RELEASE) {
                    savepoints.pop();
                }
            } else if (!hasSameResult(entry, model)) {
                return null;
            }
        }
        return model;
    }

    /** Runs {@code command} on {@code model}, and returns its SQLSTATE or null. */
    static String findError(Command command, LedgerModel model) {
        try {
            var _ = command.operation().action().apply(model);
            return null;
        } catch (SqlException e) {
            return e.getState().getCode();
        }
    }

    private static boolean hasSameResult(Entry entry, LedgerModel model) {
        List<Row> rows;
        try {
            rows = entry.command().operation().action().apply(model);
        } catch (SqlException _) {
            return false;
        }
        Completion completion = entry.completion();
        if (completion == null || !completion.tag().matches(".* \\d+")) {
            return true;
        }
        List<List<String>> expectedRows = !entry.command().returnsRows()
                ? List.of()
                : rows.stream()
                        .map(row -> IntStream.range(0, row.getWidth())
                                .mapToObj(index -> String.valueOf(row.get(index)))
                                .toList())
                        .toList();
        return completion.tag().endsWith(" " + rows.size())
                && HashMultiset.create(expectedRows).equals(HashMultiset.create(completion.rows()));
    }

    @Override
    public String toString() {
        return "%s transaction %s of %s: %s"
                .formatted(state, id, session.getSessionId(), Lists.transform(entries, Entry::command));
    }
}
