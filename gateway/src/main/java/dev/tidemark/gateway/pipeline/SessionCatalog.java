package dev.tidemark.gateway.pipeline;

import dev.tidemark.sql.catalog.Catalog;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The definitions that the next statement of a session sees. For the session's thread only. */
public final class SessionCatalog {
    private final UnaryOperator<Catalog> resolverWithoutEdits = this::restoreColumns;

    /** Present from the first DDL of the open transaction until its commit. */
    private @Nullable TransactionCatalog edits;

    /** Present from the start of a transaction until {@link #useLatestColumns}, its first DDL or its commit. */
    private @Nullable SnapshotColumns columns;

    /** Returns what turns a shared catalog into that of the next statement. It throws 40001 if the transaction's DDL conflicts with it. */
    public UnaryOperator<Catalog> getResolver() {
        return edits == null ? resolverWithoutEdits : edits.getResolver();
    }

    /** Returns what applies the transaction's DDL so far to a shared catalog. It throws as the result of {@link #getResolver} does. */
    public UnaryOperator<Catalog> getEditResolver() {
        return edits == null ? UnaryOperator.identity() : edits.getResolver();
    }

    /** Applies the result of {@link #getResolver} to {@code shared}. */
    public Catalog resolveCatalog(Catalog shared) {
        return getResolver().apply(shared);
    }

    /** Returns whether statements see other columns than {@code shared} has, because those have changed since their snapshot. */
    public boolean hasEarlierColumns(Catalog shared) {
        return restoreColumns(shared).isPrivate();
    }

    /** Returns those of {@code namedColumns} whose names may have had another meaning at the snapshot. */
    public Map<Integer, Set<Integer>> selectUnresolvedNames(Map<Integer, Set<Integer>> namedColumns) {
        return columns == null ? namedColumns : columns.removeRestoredColumns(namedColumns);
    }

    /** Gives the rest of the transaction the latest columns. A write needs them, because it can commit only with the plan that they give it. */
    public void useLatestColumns() {
        columns = null;
    }

    /** Returns the result of the open transaction's DDL, or null if there is none. */
    public @Nullable Catalog findEditedCatalog() {
        return edits == null ? null : edits.findLastCatalog();
    }

    /** Returns whether the statements get their columns from {@code snapshotColumns}. */
    boolean usesColumns(SnapshotColumns snapshotColumns) {
        return columns == snapshotColumns;
    }

    void beginTransaction(SnapshotColumns snapshotColumns) {
        columns = snapshotColumns;
    }

    void beginEdits(TransactionCatalog transactionCatalog) {
        edits = transactionCatalog;
        columns = null;
    }

    void endTransaction() {
        edits = null;
        columns = null;
    }

    private Catalog restoreColumns(Catalog shared) {
        return columns == null ? shared : columns.restoreColumns(shared);
    }
}
