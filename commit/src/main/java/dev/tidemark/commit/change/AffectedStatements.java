package dev.tidemark.commit.change;

import dev.tidemark.core.Row;
import dev.tidemark.dataflow.source.Cursors;
import dev.tidemark.dataflow.source.DataSource;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.sql.catalog.TableDefinition;
import java.util.BitSet;
import java.util.List;

/**
 * Tells which statements of a transaction a catch-up must advance. Not thread-safe.
 *
 * <p>Advancing a statement over no changes leaves it as it is, and shows which reads of changes it makes. Until one of those has a change,
 * committed or by an earlier statement, every catch-up would repeat just that.
 */
final class AffectedStatements implements ChangeListener, AutoCloseable {
    private final List<LiveStatement> statements;
    private final ChangeListener listener;
    private final TransactionHost host;
    private final ChangeSubscriptions subscriptions;

    /** The indexes of the statements that have not advanced since their reads were subscribed. */
    private final BitSet subscribedIndexes = new BitSet();

    /** While it is in use, {@code statements} may only advance. {@code listener} receives what they pass to this object. */
    AffectedStatements(List<LiveStatement> statements, ChangeListener listener, TransactionHost host) {
        this.statements = statements;
        this.listener = listener;
        this.host = host;
        subscriptions = new ChangeSubscriptions(host);
    }

    /** Starts a catch-up, and returns the source of the committed changes for it. */
    DataSource startCatchUp(long previousTimestamp, long timestamp) {
        if (statements.size() == 1) {
            return host.getSource();
        }
        for (int index = subscribedIndexes.nextClearBit(0);
                index < statements.size() && statements.get(index).isHydrated();
                index = subscribedIndexes.nextClearBit(index + 1)) {
            host.getCancellation().throwIfCancelled();
            LiveStatement statement = statements.get(index);
            if (subscriptions.isIndexed(index)) {
                statement.repeatTimestamp(previousTimestamp, new SubscribingSource(index));
                subscribedIndexes.set(index);
            }
        }
        return subscriptions.fetchChanges(host.getSource(), previousTimestamp, timestamp);
    }

    /** Returns whether the statement at {@code index} may have changes to read. The statements before it must have caught up. */
    boolean isAffected(int index) {
        return !subscribedIndexes.get(index) || subscriptions.isAffected(index);
    }

    /** Notes that the statement at {@code index} advances or is checked, after which it may make other reads. */
    void markAdvanced(int index) {
        subscribedIndexes.clear(index);
    }

    @Override
    public void addUpdate(LiveStatement statement, TableUpdate update) {
        subscriptions.markSubscribers(update.tableId(), update.row());
        listener.addUpdate(statement, update);
    }

    @Override
    public void addRowUpdate(LiveStatement statement, TableDefinition table, Row oldRow, Row newRow, long diff) {
        listener.addRowUpdate(statement, table, oldRow, newRow, diff);
    }

    @Override
    public void addOwnDeletion(LiveStatement statement, TableDefinition table, Row row, long diff) {
        listener.addOwnDeletion(statement, table, row, diff);
    }

    @Override
    public void countResultRow(Row row) {
        listener.countResultRow(row);
    }

    @Override
    public void close() {
        subscriptions.close();
    }

    /** Has no changes. */
    private final class SubscribingSource implements DataSource {
        private final int statementIndex;

        SubscribingSource(int statementIndex) {
            this.statementIndex = statementIndex;
        }

        @Override
        public UpdateCursor read(ReadSpec spec, long timestamp) {
            throw new IllegalStateException(
                    "statement " + statementIndex + " reads table " + spec.tableId() + " although nothing has changed");
        }

        @Override
        public UpdateCursor readChanges(ReadSpec spec, long afterTimestamp, long timestamp) {
            subscriptions.subscribe(statementIndex, spec);
            return Cursors.EMPTY;
        }
    }
}
