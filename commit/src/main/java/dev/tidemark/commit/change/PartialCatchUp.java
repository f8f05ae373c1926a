package dev.tidemark.commit.change;

import com.google.common.collect.Iterables;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.memory.MemoryContext;
import dev.tidemark.dataflow.source.DataSource;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.catalog.TableKind;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What the {@link PartialPass}es of a staged transaction share. No statement may be added or undone. Not thread-safe. */
final class PartialCatchUp {
    private final UpdateLog log = new UpdateLog();
    /** Covers the inserted keys that the gateway checks itself. Their updates are counted, and are far larger. */
    private final ReadSet probedKeys = new ReadSet(MemoryContext.UNTRACKED);

    private final List<LiveStatement> statements;
    private final TransactionHost host;
    private final Supplier<Catalog> catalog;
    private final IntPredicate defersProbe;

    /** The error of a statement, not counting collisions, and those of its changes whose keys must be checked again. */
    record Resolution(@Nullable SqlError error, List<TableChanges> changes) {}

    /** All {@code statements} must have succeeded at {@code timestamp}. {@code defersProbe} tests the index of one. */
    PartialCatchUp(
            List<LiveStatement> statements,
            long timestamp,
            TransactionHost host,
            Supplier<Catalog> catalog,
            IntPredicate defersProbe) {
        this.statements = statements;
        this.host = host;
        this.catalog = catalog;
        this.defersProbe = defersProbe;
        IntStream.range(0, statements.size())
                .forEach(index ->
                        visitUpdates(index, 0, update -> log.addEntry(new UpdateLog.Entry(index, timestamp, update))));
    }

    PartialPass startPass(long previousTimestamp, long timestamp) {
        return new PartialPass(
                log,
                statements,
                catalog.get(),
                previousTimestamp,
                timestamp,
                host.getDataflowLimits().memory());
    }

    boolean hasCorrectionsAfter(long timestamp) {
        return !log.listEntriesAfter(timestamp).isEmpty();
    }

    /** Makes {@code pass} check the inserted keys again that other transactions have written between its timestamps. */
    void markCommittedKeys(PartialPass pass, long previousTimestamp, long timestamp) {
        for (ReadSpec spec : probedKeys.toSpecs()) {
            TableDefinition table = catalog.get().getTable(spec.tableId());
            host.getSource()
                    .readChanges(spec, previousTimestamp, timestamp)
                    .drain(update -> pass.markCommittedKey(table.id(), table.encodePrimaryKey(update.row())));
        }
    }

    /** Catches up the statement at {@code index}, which is the next one of {@code pass}. */
    Resolution advanceStatement(
            PartialPass pass, int index, DataSource committed, long timestamp, ChangeListener listener) {
        host.getCancellation().throwIfCancelled();
        LiveStatement statement = statements.get(index);
        int knownCount = statement.getUpdates().size();
        statement.setSource(pass.createSource(committed));
        statement.advanceTimestamp(pass.getPreviousTimestamp(), timestamp, listener);
        statement.deriveCascades(timestamp, host);
        visitUpdates(index, knownCount, pass::addCorrection);
        if (statement.hasReceivedError()) {
            // Any of its keys may be the one that must still collide.
            statement.getUpdates().forEach(update -> pass.loadKey(update.tableId(), update.key()));
            SqlError error = statement.resolveChanges(catalog.get());
            return new Resolution(error, statement.getChanges());
        }
        SqlError error = statement.findEvaluationError();
        try {
            return new Resolution(
                    error, error == null && !statement.isOnlyStaged() ? pass.resolveChangedKeys() : List.of());
        } catch (SqlException e) {
            return new Resolution(e.getError(), List.of());
        }
    }

    /** No statement reads or collides with the changes of an accumulation, so it skips those. */
    private void visitUpdates(int index, int skippedCount, Consumer<TableUpdate> visitor) {
        for (TableUpdate update : Iterables.skip(statements.get(index).getUpdates(), skippedCount)) {
            TableDefinition table = catalog.get().getTable(update.tableId());
            if (update.isNewKey() && !defersProbe.test(index)) {
                probedKeys.addKey(table, update.key());
            }
            if (table.kind() != TableKind.ACCUMULATION) {
                visitor.accept(update);
            }
        }
    }
}
