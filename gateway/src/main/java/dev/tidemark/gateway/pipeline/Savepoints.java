package dev.tidemark.gateway.pipeline;

import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.gateway.settings.SessionSettings;
import java.util.ArrayList;
import java.util.List;

/** The savepoints of an explicit transaction, oldest first. A repeated name hides the earlier savepoint. */
final class Savepoints {
    private static final int MAX_SAVEPOINT_COUNT = 10_000;

    private final List<Savepoint> savepoints = new ArrayList<>();

    /** {@code number} counts the savepoints of the session from 1. */
    record Savepoint(String name, long number, int bufferedCount, SessionSettings.Snapshot settings) {}

    Savepoints createCopy() {
        Savepoints copy = new Savepoints();
        copy.savepoints.addAll(savepoints);
        return copy;
    }

    void add(Savepoint savepoint) {
        if (savepoints.size() == MAX_SAVEPOINT_COUNT) {
            throw new SqlException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "a transaction can have at most " + MAX_SAVEPOINT_COUNT + " savepoints");
        }
        savepoints.add(savepoint);
    }

    /** Removes the savepoints that follow {@code name}, and returns that one. */
    Savepoint truncateAfter(String name) {
        for (int index = savepoints.size() - 1; index >= 0; index--) {
            if (savepoints.get(index).name().equals(name)) {
                savepoints.subList(index + 1, savepoints.size()).clear();
                return savepoints.getLast();
            }
        }
        throw new SqlException(SqlState.INVALID_SAVEPOINT_SPECIFICATION, "savepoint \"" + name + "\" does not exist");
    }

    void release(String name) {
        truncateAfter(name);
        savepoints.removeLast();
    }

    boolean isEmpty() {
        return savepoints.isEmpty();
    }

    /** Removes the savepoint with {@code number}, if it still exists. */
    void remove(long number) {
        savepoints.removeIf(savepoint -> savepoint.number() == number);
    }

    void clear() {
        savepoints.clear();
    }
}
