package dev.tidemark.sql.binder;

import dev.tidemark.sql.logical.Relation;
import dev.tidemark.sql.logical.Relations;
import dev.tidemark.sql.syntax.LockingClause;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The queries of one statement that have locking clauses, each before those that contain it. */
public final class LockedQueries {
    private final int declaredParameterCount;

    /** A query can be bound twice, and its list of clauses identifies it. */
    private final Map<List<LockingClause>, Integer> indexesByClauses = new IdentityHashMap<>(0);

    private final Map<Integer, LockedRows> rowsByIndex = new TreeMap<>();

    /** The inner ones come first. */
    private final List<FromItem> fromItems = new ArrayList<>();

    /** The WITH queries and the subqueries of expressions, to whose rows the clauses of an enclosing query do not apply. */
    private final List<Relation> independentQueries = new ArrayList<>(0);

    private boolean maySkipRows;

    private record FromItem(@Nullable String name, Relation relation) {}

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

    void noteFromItem(@Nullable String name, Relation relation) {
        fromItems.add(new FromItem(name, relation));
    }

    void noteIndependentQuery(Relation relation) {
        independentQueries.add(relation);
    }

    /** Returns the name of the outermost FROM item so far that contains {@code scan}, or null if it has none. */
    @Nullable
    String findItemName(Relation.Scan scan) {
        return fromItems.reversed().stream()
                .filter(item -> containsScan(item.relation(), scan))
                .findFirst()
                .map(FromItem::name)
                .orElse(null);
    }

    /** Returns whether the last FROM item with {@code name} refers to a WITH query. */
    boolean isCommonTableItem(String name) {
        return fromItems.reversed().stream()
                .filter(item -> name.equals(item.name()))
                .limit(1)
                .anyMatch(item -> independentQueries.stream().anyMatch(relation -> relation == item.relation()));
    }

    boolean isInIndependentQuery(Relation.Scan scan) {
        return independentQueries.stream().anyMatch(relation -> containsScan(relation, scan));
    }

    int getParameterIndex(List<LockingClause> clauses) {
        return declaredParameterCount + LockedRows.PARAMETER_COUNT * getIndex(clauses);
    }

    /** Replaces what an earlier binding of {@code clauses} has noted. */
    void put(List<LockingClause> clauses, LockedRows rows) {
        rowsByIndex.put(getIndex(clauses), rows);
    }

    private static boolean containsScan(Relation relation, Relation.Scan scan) {
        return Relations.containsNode(
                relation,
                node -> node instanceof Relation.Scan other && other.columns().equals(scan.columns()));
    }

    private int getIndex(List<LockingClause> clauses) {
        int nextIndex = indexesByClauses.size();
        return indexesByClauses.computeIfAbsent(clauses, _ -> nextIndex);
    }
}
