package dev.tidemark.commit.change;

import dev.tidemark.commit.format.RowChange;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.Update;
import dev.tidemark.dataflow.source.DataSource;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.TableDefinition;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A sequence of statements, evaluated in order at one timestamp, where each sees the changes of the earlier ones.
 * Evaluation stops at the first statement that fails. Not thread-safe.
 */
public final class LiveTransaction implements AutoCloseable {
    private final List<LiveStatement> statements = new ArrayList<>();
    private final TransactionHost host;
    private final WorkingSet workingSet;
    private final RecordingSource source;
    private final ChangeRouter router;
    private final boolean mustStaySmall;
    private final Set<Integer> unreadableTableIds = new HashSet<>();

    private Catalog catalog;
    private long timestamp;
    private Overlay overlay = new Overlay();
    private int succeededCount;
    private @Nullable SqlError error;
    private int lastReaderIndex = -1;

    /**
     * Starts without statements.
     *
     * @param workingSet what is already known at {@code timestamp}
     * @param mustStaySmall whether to throw {@link TooLargeException} instead of outgrowing one commit request
     */
    public LiveTransaction(
            TransactionHost host, Catalog catalog, long timestamp, WorkingSet workingSet, boolean mustStaySmall) {
        this.host = host;
        this.catalog = catalog;
        this.timestamp = timestamp;
        this.workingSet = workingSet;
        this.mustStaySmall = mustStaySmall;
        source = new RecordingSource(host, this::getCatalog, workingSet, timestamp, mustStaySmall);
        router = new ChangeRouter(statements, host, mustStaySmall);
    }

    public void add(LiveStatement statement) {
        if (statement.readsTables()) {
            lastReaderIndex = statements.size();
            if (router.isStaged()) {
                restartPass();
            }
        }
        statements.add(statement);
    }

    /** Declares that no statement will be added, so that nothing reads the changes of the last one. */
    public void markComplete() {
        router.markComplete();
    }

    /** Reads, in one round, what the statements that are not evaluated yet will certainly read. */
    public void prefetchReads() {
        List<ReadSpec> reads = new ArrayList<>();
        for (LiveStatement statement : statements.subList(succeededCount, statements.size())) {
            if (router.isStaged()) {
                break;
            }
            if (statement.readsTables()) {
                if (statements.size() > 1 && !statement.isHydrated()) {
                    reads.addAll(statement.getInitialReads());
                }
                continue;
            }
            hydrateIfNecessary(statement);
            if (!router.isStaged() && statement.resolveChanges(catalog) == null) {
                statement.getChanges().forEach(changes -> addProbe(changes, reads));
            }
        }
        source.prefetchReads(reads);
    }

    /** Evaluates the remaining statements, up to the first that fails. */
    public void evaluateStatements() {
        evaluateUpTo(statements.size());
    }

    /** Evaluates the remaining statements among the first {@code statementCount}, up to the first that fails. */
    public void evaluateUpTo(int statementCount) {
        while (error == null && succeededCount < statementCount) {
            LiveStatement statement = statements.get(succeededCount);

            statement.setSource(createSource(source, overlay));
            hydrateIfNecessary(statement);
            finishStatement(statement);
        }
    }

    /** Moves to {@code newTimestamp}, and returns the number of updates that the working set took. */
    public long advanceTimestamp(long newTimestamp) {
        long updateCount = source.advanceTimestamp(newTimestamp);
        timestamp = newTimestamp;
        if (!isSmall()) {
            advanceDataflows();
        } else if (updateCount > 0) {
            workingSet.removeHints();
            resetReaders();
        }
        return updateCount;
    }

    /** Checks the keys of a staged transaction against each other and against the tables at the current timestamp. */
    public void checkStagedKeys() {
        if (error != null || !router.isStaged()) {
            return;
        }
        error = host.validateStage(timestamp);

        while (error != null && succeededCount > 0) {
            if (statements.get(--succeededCount).insertsKeys()) {
                break;
            }
        }
    }

    /** Moves the change sets to a stage, however small they are. */
    public void startStaging() {
        router.startStaging();
    }

    /** Removes all but the first {@code statementCount} statements. */
    public void truncateStatements(int statementCount) {
        List<LiveStatement> removed = statements.subList(statementCount, statements.size());
        router.retractStatements(removed);
        removed.forEach(LiveStatement::close);
        removed.clear();
        router.recountUpdates();
        restartPass();
    }

    /** Returns {@code committed} as the next statement would see it. */
    public DataSource overlayChanges(DataSource committed) {
        Overlay copy = new Overlay();
        statements.subList(0, succeededCount).forEach(statement -> copy.applyChanges(statement.getChanges()));
        return new OverlaySource(committed, catalog, timestamp, copy, copy, Set.copyOf(unreadableTableIds));
    }

    /** Replaces the catalog by a later one in which every statement has an equivalent plan. */
    public void setCatalog(Catalog newCatalog) {
        catalog = newCatalog;
    }

    public Catalog getCatalog() {
        return catalog;
    }

    public long getTimestamp() {
        return timestamp;
    }

    public List<LiveStatement> getStatements() {
        return Collections.unmodifiableList(statements);
    }

    /** Returns the number of statements before the one that fails, or before the first that is not evaluated. */
    public int getSucceededCount() {
        return succeededCount;
    }

    public @Nullable SqlError getError() {
        return error;
    }

    /** Returns whether the working set holds everything that was read, and the commit request can hold every change. */
    public boolean isSmall() {
        return !router.isStaged() && source.getUncarriedReads().isEmpty();
    }

    public boolean isStaged() {
        return router.isStaged();
    }

    public List<CarriedRead> getCarriedReads() {
        return workingSet.toReads();
    }

    /** Returns the reads whose rows are not in the working set. The caller must not modify them. */
    public ReadSet getUncarriedReads() {
        return source.getUncarriedReads();
    }

    @Override
    public void close() {
        statements.forEach(LiveStatement::close);
    }

    private void hydrateIfNecessary(LiveStatement statement) {
        if (!statement.isHydrated()) {
            try {
                statement.hydrate(timestamp, host, router, () -> delegateIfRowLocal(statement));
            } finally {
                host.endDelegation();
            }
        }
        if (mustStaySmall && !isSmall()) {
            throw new TooLargeException();
        }
    }

    /** Workers see only committed rows, so they can evaluate only the first statement. */
    private void delegateIfRowLocal(LiveStatement statement) {
        RowLocalWrite write = statement == statements.getFirst()
                ? RowLocalWrite.find(Objects.requireNonNull(statement.getPlan()), statement.getContext())
                : null;
        if (write != null) {
            source.stopCarryingRows();
            host.startDelegation(write, statement::addEncodedChanges);
        }
    }

    private void finishStatement(LiveStatement statement) {
        error = statement.resolveChanges(catalog);
        ExecutablePlan plan = statement.getPlan();
        TableDefinition table = plan == null ? null : plan.getTargetTable();
        // The overlay lacks changes of an unreadable table, so only the workers can check its keys, in the stage.
        if (table == null || !unreadableTableIds.contains(table.id())) {
            for (TableChanges changes : statement.getChanges()) {
                error = error == null ? findKeyCollision(changes) : error;
            }
        }
        if (error != null) {
            return;
        }

        if (statement.getUpdates() == null && table != null) {
            unreadableTableIds.add(table.id());
        }
        overlay.applyChanges(statement.getChanges());
        succeededCount++;
    }

    private @Nullable SqlError findKeyCollision(TableChanges changes) {
        TableDefinition table = catalog.getTable(changes.tableId());
        Set<Bytes> newKeys = getNewKeys(changes);
        if (newKeys.isEmpty()) {
            return null;
        }
        Map<Bytes, RowChange> earlierChanges = overlay.getChanges(table.id());
        for (Iterator<Bytes> keys = newKeys.iterator(); keys.hasNext() && !earlierChanges.isEmpty(); ) {
            RowChange earlier = earlierChanges.get(keys.next());
            if (earlier != null && earlier.newRow() != null) {
                return WriteExpansion.createUniqueViolation(table, earlier.newRow());
            }
            if (earlier != null) {
                keys.remove();
            }
        }
        // Workers check the keys of a stage, but only of its sum. A later statement must not see a duplicate, or delete
        // it.
        boolean needsProbe = !newKeys.isEmpty() && (!router.isStaged() || succeededCount < lastReaderIndex);
        List<Update> existingRows = needsProbe ? source.probeKeys(table, newKeys) : List.of();
        return existingRows.isEmpty()
                ? null
                : WriteExpansion.createUniqueViolation(
                        table, existingRows.getFirst().row());
    }

    private void addProbe(TableChanges changes, List<ReadSpec> reads) {
        Set<Bytes> newKeys = getNewKeys(changes);
        if (!newKeys.isEmpty()) {
            reads.add(ReadSpec.of(
                    changes.tableId(),
                    new KeyCondition.Equal(catalog.getTable(changes.tableId()).primaryKey(), newKeys)));
        }
    }

    private Set<Bytes> getNewKeys(TableChanges changes) {
        Set<Bytes> keys = new LinkedHashSet<>();
        if (WriteExpansion.hasChosenKeys(catalog.getTable(changes.tableId()))) {
            for (RowChange change : changes.changes()) {
                if (change.oldRow() == null) {
                    keys.add(change.key());
                }
            }
        }
        return keys;
    }

    private void resetReaders() {
        statements.stream().filter(LiveStatement::readsTables).forEach(LiveStatement::reset);
        router.recountUpdates();
        restartPass();
    }

    private void restartPass() {
        overlay = new Overlay();
        unreadableTableIds.clear();
        succeededCount = 0;
        error = null;
    }

    /**
     * Feeds every hydrated dataflow the new updates, and the changes in the change sets of the statements before it. The
     * dataflows after a statement that fails now are left behind, so the caller must treat that failure as final.
     */
    private void advanceDataflows() {
        Overlay previousOverlay = new Overlay();
        restartPass();
        while (error == null
                && succeededCount < statements.size()
                && statements.get(succeededCount).isHydrated()) {
            LiveStatement statement = statements.get(succeededCount);
            List<TableChanges> previousChanges = statement.getChanges();
            statement.setSource(createSource(source, previousOverlay));
            statement.advanceTimestamp(timestamp, router);
            finishStatement(statement);
            previousOverlay.applyChanges(previousChanges);
        }
    }

    private DataSource createSource(DataSource committed, Overlay previous) {
        return new OverlaySource(committed, catalog, timestamp, overlay, previous, unreadableTableIds);
    }
}
