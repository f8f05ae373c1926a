package dev.tidemark.commit.change;

import dev.tidemark.commit.slot.PublishedTable;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.dataflow.source.DataSource;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.expression.StatementContext;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A sequence of statements, evaluated in order at one timestamp, where each sees the changes of the earlier ones.
 * Evaluation stops at the first statement that fails. One with a {@link ReceivedResult} fails, with 40001, exactly if it gives
 * another result. Not thread-safe.
 */
public final class LiveTransaction implements AutoCloseable {
    private final List<LiveStatement> statements = new ArrayList<>();
    private final TransactionHost host;
    private final WorkingSet workingSet;
    private final RecordingSource source;
    private final ChangeRouter router;
    private final boolean mustStaySmall;
    private final KeyChecker keys;
    private final ReferenceSchedule references;
    private final StreamedQueries streamedQueries;
    private final CatchUpPasses passes;

    private Catalog catalog;
    private long timestamp;
    private Overlay overlay;
    private int succeededCount;
    private @Nullable SqlError error;
    /** The last statement that reads tables or undoes others. Those before it cannot leave their keys to the stage. */
    private int lastReaderIndex = -1;

    private boolean hasDeferredProbes;
    private boolean complete;
    /** Present once catch-ups skip the unchanged keys. {@link #overlay} is then empty until {@link #restartPass}. */
    private @Nullable PartialCatchUp partialCatchUp;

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
        router = new ChangeRouter(statements, host, this::getCatalog, mustStaySmall);
        streamedQueries = new StreamedQueries(host.getDataflowLimits().memory());
        overlay = new Overlay(host.getDataflowLimits().memory());
        keys = new KeyChecker(source, this::getCatalog);
        references = new ReferenceSchedule(statements, host.getDataflowLimits());
        passes = new CatchUpPasses(this, host, source, router, references);
    }

    public void add(LiveStatement statement) {
        if (partialCatchUp != null) {
            restartPass();
        }
        passes.discardState();
        if (statement.readsOverlay()) {
            probeKeysBefore(statements.size());
        }
        statement.setStoredCatalog(catalog);
        statements.add(statement);
        references.registerLastStatement();
    }

    /** Makes the blind writes that outgrow the memory from now on keep their rows in temporary files. */
    public void enableSpilling() {
        router.enableSpilling();
    }

    /** Lets further statements read those files. No blind write may follow them. */
    public void exposeSpilledWrites() {
        router.exposeSpilledWrites();
    }

    /** Declares the index after the last statement of each transaction. That statement fails if a deferred foreign key is violated. */
    public void markTransactionEnds(Supplier<List<Integer>> endIndexes) {
        if (references.hasDeferrableKeys()) {
            references.setTransactionEnds(endIndexes.get());
            restartPass();
        }
    }

    /** Returns the violation of a deferred foreign key if the statements, which have all succeeded, were one transaction. */
    public @Nullable SqlError findDeferredViolation() {
        return references.checkAllStatements(createSource(source, overlay), timestamp);
    }

    /** Declares that no statement will be added, so that nothing reads the changes of the last one. */
    public void markComplete() {
        complete = true;
        references.enableRetention();
        if (!streamedQueries.hasQueryAfter(statements.size() - 1) && !references.readsOwnChanges()) {
            router.markComplete();
        }
        if (router.isStaged() && lastReaderIndex < 0) {
            // It holds only key probes, which the validation of the stage repeats incrementally.
            workingSet.clear();
        }
    }

    /** Declares that the statements from {@code startIndex} on get a later timestamp, also if the changes are staged. */
    public void markSecondTransaction(int startIndex) {
        router.markSecondTransaction(startIndex);
    }

    /** Reads, in one round, what the statements that are not evaluated yet will certainly read. */
    public void prefetchReads() {
        new ReadPrefetcher(source, router, keys, this::hydrateIfNecessary, this::mayDeferProbe)
                .prefetchReads(statements, succeededCount, complete, catalog);
    }

    /**
     * Evaluates the remaining statements, up to the first that fails.
     *
     * @throws SqlException 40001 if the result of a streamed query does not hold at the current timestamp
     */
    public void evaluateStatements() {
        evaluateUpTo(statements.size());
        if (error == null) {
            source.finishReevaluation();
        }
        if (!streamedQueries.isCatchingUp()) {
            return;
        }
        if ((error != null && streamedQueries.hasQueryAfter(succeededCount))
                || !streamedQueries.finishCatchUp(statements, partialCatchUp, timestamp, catalog, host)) {
            throw ReceivedResult.CONFLICT.toException();
        }
    }

    /** Evaluates the remaining statements among the first {@code statementCount}, up to the first that fails. */
    public void evaluateUpTo(int statementCount) {
        while (error == null && succeededCount < statementCount) {
            LiveStatement statement = statements.get(succeededCount);
            statement.setSource(createSource(router.addSpilledRows(source, succeededCount), overlay));
            hydrateIfNecessary(statement);
            finishStatement(statement);
            checkTransactionEnd(() -> createSource(source, overlay));
        }
    }

    /** Evaluates the next statement. One that accesses few rows stays removable, however much the transaction has written. */
    public void evaluateRemovably() {
        int statementCount = succeededCount + 1;
        if (statements.get(succeededCount).isPointAccess()) {
            router.runPrefetch(() -> evaluateUpTo(statementCount));
        } else {
            evaluateUpTo(statementCount);
        }
    }

    /**
     * Evaluates the next statement, a query whose result the client receives at once, if a commit request can carry what it
     * reads. The sequencer can then validate the result by itself.
     *
     * @return the output; or null if the query fails, which {@link #getError} tells, or is too large and must be removed
     */
    public @Nullable StatementOutput tryEvaluateQuery() {
        LiveStatement query = statements.get(succeededCount);
        SizeBudget resultBudget = host.getLimits().createQueryBudget();
        query.setSource(createSource(source, overlay));
        query.enableDigest();
        ChangeListener listener = ChangeListener.createForResultRows(resultBudget::addOrThrow);
        if (!source.tryCarryingQuery(query, () -> query.hydrate(timestamp, host, listener))) {
            return null;
        }
        finishStatement(query);
        checkTransactionEnd(() -> createSource(source, overlay));
        if (error != null) {
            return null;
        }
        StatementOutput output = query.getEffect().output();
        query.markDiscarded(succeededCount - 1, null);
        query.takeRows().close();
        return output;
    }

    /** Returns whether {@link #tryEvaluateQuery} can succeed for a query that reads few rows. */
    public boolean mayCarryQuery() {
        return !hasDeferredProbes && source.hasCapacityForQuery();
    }

    /** Returns the rows that {@code opener} computes from what the statement at {@code index} sees, and validates them at the commit. */
    public UpdateCursor streamQuery(
            int index,
            @Nullable ExecutablePlan plan,
            StatementContext context,
            BiFunction<DataSource, StreamedQuery, UpdateCursor> opener) {
        StreamedQuery query = streamedQueries.add(index, plan, context);
        DataSource committed = new ValidatedSource(host.getSource(catalog), catalog, query.getReads());
        return openCursor(index, committed, source -> opener.apply(source, query));
    }

    /** Returns the rows that {@code opener} computes from {@code committed} with the changes before the statement at {@code index}. */
    public UpdateCursor openCursor(int index, DataSource committed, Function<DataSource, UpdateCursor> opener) {
        Overlay visible = index == succeededCount ? overlay : overlay.createForCursor(statements.subList(0, index));
        return visible.openCursor(committed, catalog, timestamp, opener);
    }

    /** Makes any change to {@code reads} a conflict. */
    public void requireUnchanged(ReadSet reads) {
        streamedQueries
                .add(succeededCount, null, StatementContext.EMPTY)
                .getReads()
                .addAll(reads);
    }

    /** Makes it a conflict to change what the streamed queries of {@code earlier} have read, or still read. */
    public void inheritStreamedReads(LiveTransaction earlier) {
        streamedQueries.inheritReads(earlier.streamedQueries);
    }

    /** Makes it a conflict to change a committed row among {@code reads}, which stay separate from all other reads. */
    public void requireRowsUnchanged(ReadSet reads) {
        streamedQueries.addLockedReads(reads);
    }

    /** Keeps the last statement, which has failed, only to validate its error. */
    public void discardFailedStatement() {
        LiveStatement failed = statements.get(succeededCount);
        router.retractStatements(List.of(failed));
        failed.markDiscarded(succeededCount, Objects.requireNonNull(error));
        error = null;
        lastReaderIndex = Math.max(lastReaderIndex, succeededCount);
        applyStatement(failed);
    }

    /** Adds a ROLLBACK TO SAVEPOINT that undoes the statements from {@code startIndex} on. All must have been hydrated. It does not wait. */
    public void undoStatements(int startIndex) {
        passes.discardState();
        List<LiveStatement> undone = statements.subList(startIndex, statements.size());
        router.retractStatements(undone);
        // A new pass probes keys, so it is left to the next evaluation.
        boolean needsNewPass = hasDeferredProbes || succeededCount < statements.size();
        overlay = overlay.toWritable();
        for (LiveStatement statement : undone.reversed()) {
            if (!statement.isDiscarded()) {
                if (!needsNewPass) {
                    overlay.revertChanges(statement.getChanges());
                }
                statement.markDiscarded(statements.size(), null);
            }
        }
        lastReaderIndex = statements.size();
        statements.add(LiveStatement.createRollback(statements.size()));
        if (needsNewPass) {
            restartPass();
        } else {
            evaluateUpTo(statements.size());
        }
    }

    /** Moves to {@code newTimestamp}, and returns the number of updates that the working set took. */
    public long advanceTimestamp(long newTimestamp) {
        int failedIndex = succeededCount;
        if (complete
                && router.isStaged()
                && succeededCount == statements.size()
                && !streamedQueries.isCatchingUp()
                && references.mayCatchUpPartially()
                && (router.consolidateUpdates() || partialCatchUp == null)) {
            startPartialCatchUp();
        }
        streamedQueries.beginCatchUp(statements, timestamp);
        long updateCount = source.advanceTimestamp(newTimestamp, isSmall());
        long previousTimestamp = timestamp;
        timestamp = newTimestamp;
        if (!isSmall()) {
            if (partialCatchUp == null) {
                rewindStatements();
            }
            succeededCount = 0;
            error = null;
            passes.runPass(partialCatchUp, previousTimestamp, failedIndex, complete);
        } else if (updateCount > 0) {
            source.startReevaluation();
            resetReaders();
        }
        return updateCount;
    }

    /** Checks the keys of a staged transaction against each other and against the tables at the current timestamp. */
    public void checkStagedKeys() {
        // A duplicate whose probe was deferred precedes the error of a later statement.
        if (!router.isStaged() || (error != null && !hasDeferredProbes)) {
            return;
        }
        SqlError duplicate = host.validateStage(timestamp);
        if (duplicate == null) {
            return;
        }
        // The stage does not tell which statement inserted the key.
        probeAllKeys();
        if (error != null) {
            return;
        }
        // It is one whose keys cannot be probed. The key was absent for those with a received result.
        int index = succeededCount - 1;
        while (index > 0 && !KeyChecker.mayHaveDuplicate(statements.get(index), overlay)) {
            index--;
        }
        succeededCount = Math.max(index, 0);
        error = KeyChecker.mayHaveDuplicate(statements.get(succeededCount), overlay)
                ? duplicate
                : ReceivedResult.CONFLICT;
    }

    /** Repeats the pass without deferring a probe. It finds every duplicate key except in changes that are only in the stage. */
    private void probeAllKeys() {
        lastReaderIndex = statements.size();
        restartPass();
        evaluateUpTo(statements.size());
    }

    /** Returns whether the evaluation of the staged {@code write}, which is the last that has succeeded, checked its keys. */
    public boolean hasProbedKeys(LiveStatement write) {
        return !mayDeferProbe(write) && overlay.isReadable(write);
    }

    /**
     * Checks the keys of the last statement in the stage, unless it is one of many small ones that would each wait for the log.
     *
     * @return false if its keys remain unchecked until the commit
     */
    public boolean checkKeysOfLastStatement(boolean isCopy) {
        if (error != null) {
            // Once the statement is discarded, its keys are probed before its foreign keys.
            checkStagedKeys();
        }
        if (error != null || !(isCopy || mayDeferProbe(statements.getLast()))) {
            return false;
        }
        SqlError duplicate = host.validateStage(timestamp);
        if (duplicate != null) {
            // Probing gives the error that later evaluations will give, unless the changes are only in the stage.
            probeAllKeys();
        }
        if (duplicate != null && error == null) {
            restartPass();
            evaluateUpTo(statements.size() - 1);
            error = duplicate;
        }
        return true;
    }

    /** Returns whether the statement is staged, and the workers check its keys faster than probes would. */
    private boolean mayDeferProbe(LiveStatement statement) {
        return router.isStaged()
                && (complete || statement.getRowCount() > host.getLimits().maxRowCount());
    }

    /** Moves the change sets to a stage, however small they are. */
    public void startStaging() {
        router.startStaging();
    }

    /** See {@link ChangeRouter#stageStatementChanges}. */
    public List<PublishedTable> stageStatementChanges(@Nullable Catalog next, IntFunction<ExecutablePlan> planner) {
        return router.stageStatementChanges(next, planner);
    }

    /** Removes all but the first {@code statementCount} statements. */
    public void truncateStatements(int statementCount) {
        passes.discardState();
        List<LiveStatement> removed = statements.subList(statementCount, statements.size());
        router.removeStatements(removed);
        boolean hadChanges =
                removed.stream().anyMatch(statement -> statement.getRowCount() > 0 && !statement.isQuery());
        removed.forEach(LiveStatement::close);
        removed.clear();
        if (hadChanges && !router.isStaged()) {
            router.recountUpdates();
        }
        if (statementCount < succeededCount) {
            restartPass();
        } else if (statementCount == succeededCount) {
            error = null;
        }
    }

    /**
     * Replaces the catalog by a later one in which every statement has an equivalent plan. None of them can have read a table that
     * is dropped or has other columns there, so it forgets such reads, which removed statements have left.
     */
    public void setCatalog(Catalog newCatalog) {
        source.removeReads(tableId -> !hasSameColumns(tableId, newCatalog));
        catalog = newCatalog;
    }

    /** Returns whether {@code newCatalog} still has the table {@code tableId}, with rows of the same types. */
    public boolean hasSameColumns(int tableId, Catalog newCatalog) {
        TableDefinition table = newCatalog.tables().get(tableId);
        return table != null
                && table.getColumnTypes().equals(catalog.getTable(tableId).getColumnTypes());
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

    /** Returns the only read of the first rows of a selection, if the transaction is small and has exactly one. */
    public @Nullable CarriedRead findOnlyHint() {
        return isSmall() ? workingSet.findOnlyHint() : null;
    }

    public List<CarriedRead> getCarriedReads() {
        return workingSet.toReads();
    }

    /** Adds the reads of the statements, carried or not, to {@code reads}, and returns that. */
    public ReadSet collectStatementReads(ReadSet reads) {
        return source.collectReads(reads);
    }

    /** Returns the ids of the tables that the statements have read. */
    public Set<Integer> collectReadTableIds() {
        Set<Integer> tableIds = new HashSet<>();
        source.collectTableIds(tableIds);
        return tableIds;
    }

    /** Returns the reads of the streamed queries. */
    public List<ReadSpec> listStreamedReads() {
        return streamedQueries.isEmpty()
                ? List.of()
                : streamedQueries.collectReads().toSpecs();
    }

    @Override
    public void close() {
        statements.forEach(LiveStatement::close);
        streamedQueries.close();
        passes.discardState();
        router.closeSpilledWrites();
    }

    private void hydrateIfNecessary(LiveStatement statement) {
        if (!statement.isHydrated()) {
            if (mayRunOnWorkers(statement)) {
                statement.setSource(new RowLocalSource(statement, source, router, host));
            }
            statement.hydrate(timestamp, host, router);
        }
        if (mustStaySmall && !isSmall()) {
            throw new TooLargeException();
        }
    }

    /** Workers see only committed rows, so they can evaluate only the first write. */
    private boolean mayRunOnWorkers(LiveStatement statement) {
        return RowLocalSource.supportsStatement(statement)
                && !mustStaySmall
                && statements.subList(0, succeededCount).stream().allMatch(LiveStatement::isQuery);
    }

    void finishStatement(LiveStatement statement) {
        statement.deriveCascades(timestamp, host);
        error = statement.resolveChanges(catalog);
        checkStatement(statement, statement.getChanges(), overlay);
        if (error == null) {
            applyStatement(statement);
        }
    }

    /** Makes the last statement that has succeeded fail if it ends a transaction with a deferred violation. {@code tables} include its changes. */
    void checkTransactionEnd(Supplier<DataSource> tables) {
        if (error == null && references.needsFinalCheck(succeededCount - 1)) {
            error = references.checkTransaction(succeededCount - 1, tables.get(), timestamp);
            succeededCount -= error == null ? 0 : 1;
        }
    }

    /** Checks the keys of {@code newChanges} against {@code earlier} and the tables unless {@link #error} is set, and then the received result. */
    private void checkStatement(LiveStatement statement, List<TableChanges> newChanges, Overlay earlier) {
        // The overlay lacks changes of an unreadable table, so only the workers can check its keys, in the stage.
        if (error == null && earlier.isReadable(statement)) {
            boolean defersProbe = defersProbe(succeededCount);
            hasDeferredProbes |= defersProbe && statement.insertsKeys();
            error = keys.findStatementCollision(statement, newChanges, earlier, defersProbe);
        }
        if (error == null && statement.readsOverlay()) {
            error = references.checkStatement(succeededCount, statement.getSource(), timestamp);
        }
        if (statement.getReceived() != null) {
            error = statement.givesReceivedResult(error) ? null : ReceivedResult.CONFLICT;
        }
        if (error == null && statement.readsOverlay()) {
            error = references.checkSingleStatement(succeededCount, statement.getSource(), timestamp);
        }
    }

    /** Workers check only the sum of a stage. A later statement must not see a duplicate, delete it or undo it. */
    private boolean defersProbe(int index) {
        LiveStatement statement = statements.get(index);
        return index >= lastReaderIndex && !statement.isDiscarded() && mayDeferProbe(statement);
    }

    private void applyStatement(LiveStatement statement) {
        overlay = overlay.toWritable();
        overlay.applyStatement(succeededCount++, statement, statement.getVisibleChanges());
    }

    private void probeKeysBefore(int readerIndex) {
        lastReaderIndex = readerIndex;
        if (hasDeferredProbes) {
            restartPass();
        }
    }

    private void resetReaders() {
        statements.forEach(LiveStatement::reset);
        router.recountUpdates();
        restartPass();
    }

    private void restartPass() {
        passes.discardState();
        rewindStatements();
    }

    private void rewindStatements() {
        partialCatchUp = null;
        overlay.releaseMemory();
        overlay = new Overlay(host.getDataflowLimits().memory());
        hasDeferredProbes = false;
        succeededCount = 0;
        error = null;
    }

    private void startPartialCatchUp() {
        rewindStatements();
        partialCatchUp = new PartialCatchUp(statements, timestamp, host, this::getCatalog, this::defersProbe);
        source.stopCarryingLargeReads(host.getLimits().maxRowCount());
        keys.prefetchKeysOfFailedWrites(statements);
    }

    /** Checks the next statement unless it has no {@code resolution}, because nothing has changed for it. Returns whether it succeeds. */
    boolean finishPartially(PartialCatchUp.@Nullable Resolution resolution, Overlay earlier) {
        if (resolution != null) {
            error = resolution.error();
            checkStatement(statements.get(succeededCount), resolution.changes(), earlier);
        }
        succeededCount += error == null ? 1 : 0;
        return error == null;
    }

    DataSource createSource(DataSource base, Overlay previous) {
        return new OverlaySource(base, catalog, timestamp, overlay, previous);
    }
}
