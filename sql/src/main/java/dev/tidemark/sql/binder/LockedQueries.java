package dev.tidemark.sql.binder;

import dev.tidemark.sql.syntax.LockingClause;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The queries of one statement that have locking clauses, each before those that contain it. */
public final class LockedQueries {
    private final int declaredParameterCount;

    /** A query can be bound twice, and its list of clauses identifies it. */
    private final Map<List<LockingClause>, Integer> indexesByClauses = new IdentityHashMap<>(0);

    private final Map<Integer, LockedRows> rowsByIndex = new TreeMap<>();
    private boolean maySkipRows;

    LockedQueries(int declaredParameterCount) {
        this.declaredParameterCount = declaredParameterCount;
    }

    /** Makes SKIP LOCKED skip rows. Otherwise it waits, as it must in a write, whose effect may not depend on locks. */
    public void enableSkipping() {
        maySkipRows = true;
    }

    public List<LockedRows> listRows() {
        return List.copyOf(rowsByIndex.values());
    }

    boolean maySkipRows() {
        return maySkipRows;
    }

    int getParameterIndex(List<LockingClause> clauses) {
        return declaredParameterCount + LockedRows.PARAMETER_COUNT * getIndex(clauses);
    }

    /** Replaces what an earlier binding of {@code clauses} has noted. */
    void put(List<LockingClause> clauses, LockedRows rows) {
        rowsByIndex.put(getIndex(clauses), rows);
    }

    private int getIndex(List<LockingClause> clauses) {
        int nextIndex = indexesByClauses.size();
        return indexesByClauses.computeIfAbsent(clauses, _ -> nextIndex);
    }
}
