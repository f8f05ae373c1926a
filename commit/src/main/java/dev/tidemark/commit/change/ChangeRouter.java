package dev.tidemark.commit.change;

import dev.tidemark.commit.slot.PublishedTable;
import dev.tidemark.core.Limits;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.Update;
import dev.tidemark.core.memory.MemoryContext;
import dev.tidemark.dataflow.source.DataSource;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.TableDefinition;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides where the change sets of a transaction live. They start in memory and travel in the commit request. Once they
 * outgrow it, all of them go to a stage, and a copy stays in memory only while a later statement may read it.
 *
 * <p>The stage holds exactly the updates of the statements that are neither discarded nor removed, also after an exception: every
 * method passes all of its updates to the stage before it waits for anything.
 */
final class ChangeRouter implements ChangeListener {
    /** An update, its key, and its entries in the change set, the overlay and the working set. */
    private static final int UPDATE_BYTES = 160;

    private final List<LiveStatement> statements;
    private final TransactionHost host;
    private final boolean mustStaySmall;
    private final StagedStatementChanges statementChanges;
    private final StatementOperations operations;
    private final SizeBudget retentionBudget =
            new SizeBudget(Limits.MAX_READABLE_WRITE_ROWS, Limits.MAX_READABLE_WRITE_BYTES);

    /** Counts the updates that the statements keep in memory. */
    private final MemoryContext memory;

    /** The part of {@link #memory} that belongs to removed statements, whose retractions are not sent yet. */
    private long retractedBytes;

    private SizeBudget requestBudget;
    private SizeBudget copyBudget;
    private @Nullable SpilledWrites spilledWrites;
    private boolean exposesSpilledWrites;
    private boolean prefetching;
    private boolean staged;
    private boolean complete;
    private boolean hasSecondTransaction;
    /** The read-dependent write that follows blind ones in a split pipeline. TRUNCATE has several statements. */
    private List<LiveStatement> secondTransaction = List.of();

    ChangeRouter(
            List<LiveStatement> statements, TransactionHost host, Supplier<Catalog> catalog, boolean mustStaySmall) {
        this.statements = statements;
        this.host = host;
        this.mustStaySmall = mustStaySmall;
        memory = host.getDataflowLimits().memory().createChild();
        operations = new StatementOperations(
                statements, catalog, host.getDataflowLimits().memory());
        statementChanges = new StagedStatementChanges(
                statements, catalog, operations, host.getDataflowLimits().memory());
        requestBudget = host.getLimits().createBudget();
        copyBudget = host.getLimits().createCopyBudget();
    }

    boolean isStaged() {
        return staged;
    }

    void enableSpilling() {
        if (spilledWrites == null) {
            spilledWrites = new SpilledWrites(host);
        }
    }

    void exposeSpilledWrites() {
        exposesSpilledWrites = true;
    }

    /** Returns {@code committed} with the spilled rows that the statement at {@code index} sees. */
    DataSource addSpilledRows(DataSource committed, int index) {
        return exposesSpilledWrites
                        && spilledWrites != null
                        && statements.get(index).readsOverlay()
                ? spilledWrites.createSource(committed, statements.subList(0, index))
                : committed;
    }

    void closeSpilledWrites() {
        if (spilledWrites != null) {
            spilledWrites.close();
        }
    }

    /** Notes that no statement will be added. */
    void markComplete() {
        complete = !statementChanges.needsLastUpdates();
    }

    void markSecondTransaction(int startIndex) {
        hasSecondTransaction = true;
        secondTransaction = List.copyOf(statements.subList(startIndex, statements.size()));
    }

    /** Returns whether a statement that is hydrated now can still keep its updates in memory. */
    boolean retainsUpdates() {
        return !retentionBudget.isExceeded();
    }

    /** Runs {@code hydration} for a statement that may yet be skipped, which therefore keeps its updates past the limit on those. */
    void runPrefetch(Runnable hydration) {
        prefetching = true;
        try {
            hydration.run();
        } finally {
            prefetching = false;
        }
    }

    /** Counts again after statements were reset or removed. */
    void recountUpdates() {
        requestBudget = host.getLimits().createBudget();
        copyBudget = host.getLimits().createCopyBudget();
        memory.addBytes(-memory.getUsedBytes());
        statements.forEach(statement -> statement.getUpdates().forEach(update -> {
            selectBudget(statement, update.row()).add(update.row());
            memory.addBytes(estimateBytes(update));
        }));
    }

    /** Frees the updates that corrections have cancelled, where those are many. Returns whether any list of updates was replaced. */
    boolean consolidateUpdates() {
        boolean isReplaced = false;
        for (LiveStatement statement : statements) {
            List<TableUpdate> previous = statement.getUpdates();
            if (statement.consolidateUpdates()) {
                isReplaced = true;
                previous.forEach(update -> memory.addBytes(-estimateBytes(update)));
                forEachUpdate(List.of(statement), update -> memory.addBytes(estimateBytes(update)));
            }
        }
        return isReplaced;
    }

    void startStaging() {
        if (mustStaySmall) {
            throw new TooLargeException();
        }
        if (!staged) {
            staged = true;
            removeDiscarded(statements)
                    .forEach(statement -> forEachUpdate(List.of(statement), update -> stageUpdate(statement, update)));
            sendUpdates();
        }
    }

    /**
     * Stages what the change feed needs besides the net changes, unless the sequencer derives it. All statements have succeeded.
     *
     * @param newCatalog the catalog that commits with them, if any
     * @param planner plans the statement at an index again
     * @return the versions of the written tables for the change of the catalog
     */
    List<PublishedTable> stageStatementChanges(@Nullable Catalog newCatalog, IntFunction<ExecutablePlan> planner) {
        if (statementChanges.mayCascadeInsertions() || operations.mayReinsertKeys()) {
            startStaging();
        }
        if (!staged && newCatalog == null) {
            return List.of();
        }
        List<LiveStatement> transaction = hasSecondTransaction ? secondTransaction : statements;
        StagedStatementChanges.Result result = statementChanges.deriveChanges(transaction, newCatalog, planner);
        if (result.needsStage()) {
            startStaging();
        }
        if (staged) {
            statementChanges.replaceChanges(result, update -> stageUpdate(transaction.getLast(), update));
        }
        return result.writtenTables();
    }

    /** Returns whether the stage can consist of a range that {@code statement} deletes. Only queries may precede it. */
    boolean mayStageRange(LiveStatement statement) {
        return complete
                && !staged
                && !hasSecondTransaction
                && statement == statements.getLast()
                && statement.getReceived() == null;
    }

    /** Notes that the host has staged the {@code rowCount} rows of {@code statement} as a range. */
    void recordStagedRange(LiveStatement statement, long rowCount) {
        staged = true;
        statement.releaseUpdates();
        statement.addEncodedChanges(new EncodedChanges(List.of(), null, Map.of(), Map.of(), rowCount, List.of()));
    }

    /** Cancels the staged updates of {@code removed}, which leave the transaction, and stops counting them. */
    void removeStatements(List<LiveStatement> removed) {
        retractStatements(removed);
        if (staged) {
            forEachUpdate(removed, update -> {
                retentionBudget.add(-1, -update.row().getEncoded().length);
                retractedBytes += estimateBytes(update);
            });
        }
    }

    /** Cancels the staged updates of those of {@code candidates} that are not discarded yet. It does not wait. */
    void retractStatements(List<LiveStatement> candidates) {
        if (!staged) {
            return;
        }
        List<LiveStatement> removed = removeDiscarded(candidates);
        if (removed.stream().anyMatch(LiveStatement::isOnlyStaged)) {
            throw new SqlException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "cannot roll back part of a transaction that has written more than "
                            + Limits.MAX_READABLE_WRITE_ROWS + " rows or " + Limits.MAX_READABLE_WRITE_BYTES
                            + " bytes");
        }
        forEachUpdate(removed, update -> host.stageUpdate(update.withDiff(-update.diff())));
    }

    @Override
    public void addUpdate(LiveStatement statement, TableUpdate update) {
        int rowBytes = update.row().getEncoded().length;
        if (!statement.isOnlyStaged()) {
            memory.addBytes(estimateBytes(update));
        }
        if (!staged) {
            countRow(selectBudget(statement, update.row()), update.row());
            memory.awaitCapacity();
            return;
        }
        if (statement.isDiscarded()) {
            return;
        }
        stageUpdate(statement, update);
        if (statement.isOnlyStaged()) {
            releaseUpdate(statement, update);
            sendUpdates();
            return;
        }
        statementChanges.observeUpdate(update);
        // The corrections of a catch-up are the result of concurrent writes, so only the memory limits them.
        if (!statement.isCatchingUp()) {
            retentionBudget.add(1, rowBytes);
        }
        sendUpdates();
        if ((retentionBudget.isExceeded() && !prefetching && !statement.isCatchingUp())
                || memory.getRoot().getUsedBytes() > host.getDataflowLimits().maxStatementBytes()
                || (complete && statement == statements.getLast())) {
            forEachUpdate(List.of(statement), released -> {
                memory.addBytes(-estimateBytes(released));
                releaseUpdate(statement, released);
            });
            statement.releaseUpdates();
            sendUpdates();
        }
        memory.awaitCapacity();
    }

    @Override
    public void addRowUpdate(LiveStatement statement, TableDefinition table, Row oldRow, Row newRow, long diff) {
        if (operations.observeRowUpdate(statement, table, oldRow, newRow, diff)) {
            startStaging();
            operations.dropUnpublishedMoves(statement, table).forEach(half -> stageHalf(statement, half));
        }
    }

    @Override
    public void addOwnDeletion(LiveStatement statement, TableDefinition table, Row row, long diff) {
        if (operations.observeOwnDeletion(statement, table, row, diff)) {
            startStaging();
        }
    }

    /** Returns whether workers may evaluate the remaining rows of {@code statement}, whose updates this router then does not see. */
    boolean mayEvaluateOnWorkers(LiveStatement statement) {
        return statement.isOnlyStaged() && !operations.needsAllUpdates(statement);
    }

    private void releaseUpdate(LiveStatement statement, TableUpdate update) {
        statementChanges.observeReleasedUpdate(statement, update);
        if (operations.findHalf(statement, update, complete, spilledWrites != null) instanceof Update half) {
            stageHalf(statement, half);
        }
        if (spilledWrites != null && !complete) {
            spilledWrites.addUpdate(statement, update);
        }
    }

    private void stageHalf(LiveStatement statement, Update half) {
        stageUpdate(statement, StagedStatementChanges.createUpdate(half.row(), half.diff()));
    }

    private void sendUpdates() {
        host.sendStagedUpdates();
        memory.addBytes(-retractedBytes);
        retractedBytes = 0;
    }

    @Override
    public void countResultRow(Row row) {
        if (!staged) {
            countRow(requestBudget, row);
        }
        memory.awaitCapacity();
    }

    /** The row must have been encoded, so that every call returns the same size. */
    static long estimateBytes(TableUpdate update) {
        return UPDATE_BYTES + update.key().getLength() + update.row().estimateHeapBytes();
    }

    /** A stage can free the rows of a COPY, so those get no further budget while memory is short. */
    private SizeBudget selectBudget(LiveStatement statement, Row row) {
        return statement.isCopy() && copyBudget.hasCapacityFor(1, row.getEncoded().length) && !memory.isUnderPressure()
                ? copyBudget
                : requestBudget;
    }

    private void countRow(SizeBudget budget, Row row) {
        budget.add(row);
        if (requestBudget.isExceeded()) {
            startStaging();
        }
    }

    /** The first transaction is blind, so it has no updates after those of the second have begun. */
    private void stageUpdate(LiveStatement statement, TableUpdate update) {
        if (secondTransaction.contains(statement)) {
            host.beginSecondTransaction();
        }
        host.stageUpdate(update);
    }

    private static List<LiveStatement> removeDiscarded(List<LiveStatement> statements) {
        return statements.stream().filter(statement -> !statement.isDiscarded()).toList();
    }

    private static void forEachUpdate(List<LiveStatement> statements, Consumer<TableUpdate> consumer) {
        statements.forEach(statement -> statement.getUpdates().forEach(consumer));
    }
}
