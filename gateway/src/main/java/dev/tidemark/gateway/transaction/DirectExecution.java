package dev.tidemark.gateway.transaction;

import com.google.common.collect.Iterables;
import dev.tidemark.commit.change.ExecutablePlan;
import dev.tidemark.commit.change.KeyQuery;
import dev.tidemark.commit.outcome.OutcomeSignature.UndoneWrite;
import dev.tidemark.core.Cancellation;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.Update;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.gateway.cluster.ClusterSnapshot;
import dev.tidemark.gateway.read.ReplanningCursor;
import dev.tidemark.gateway.statement.CommitReport;
import dev.tidemark.gateway.statement.PendingTransaction;
import dev.tidemark.gateway.statement.Progress;
import dev.tidemark.gateway.statement.Statement;
import dev.tidemark.sql.catalog.Catalog;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One query, or one commit of statements that have not been answered. Neither has a result to validate, so it needs no {@link Transaction}. */
public record DirectExecution(TransactionState state) implements ClusterExecution {
    @Override
    public UpdateCursor executeQuery(Statement statement, Cancellation cancellation) {
        state.setCancellation(cancellation);
        return ReplanningCursor.open(state.getCluster().snapshots(), statement, cancellation, isRestart -> {
            if (isRestart) {
                // Its names may have other meanings now, and no other statement shares the snapshot.
                state.releaseSnapshot();
            }
            return openQuery(statement);
        });
    }

    private UpdateCursor openQuery(Statement statement) {
        ClusterSnapshot known = state.getLatestSnapshot();
        Catalog knownCatalog = known.catalog();
        ExecutablePlan knownPlan = statement.planner().apply(knownCatalog);
        ReadSpec keyRead = knownPlan.readsTables() ? findKeyRead(knownPlan, statement) : null;
        if (keyRead != null
                && state.getOptions().asOfTimestamp() == null
                && state.getOptions().replicaIndex() == null) {
            state.setCatalog(knownCatalog);
            state.getSource().watchTables();
            state.getSource().startSpeculativeRead(keyRead, known.timestamp());
        }
        Catalog catalog = knownPlan.readsTables() ? state.takeSnapshot().catalog() : knownCatalog;
        ExecutablePlan plan =
                catalog == knownCatalog ? knownPlan : statement.planner().apply(catalog);
        if (state.getOptions().asOfTimestamp() != null) {
            state.checkNames(statement, catalog);
        }
        state.setCatalog(catalog);
        if (keyRead != null
                && plan.equals(knownPlan)
                && plan.findKeyQuery() instanceof KeyQuery query
                && query.tryEvaluate(
                                state.getSource(),
                                keyRead,
                                statement.context(),
                                statement.selectReadTimestamp(getReadTimestamp()))
                        instanceof List<Update> rows) {
            return UpdateCursor.of(rows);
        }
        Supplier<UpdateCursor> opener = () -> state.openCursor(plan, statement, state.getSource(), null);
        // A reader of one replica must see that replica's own rows.
        return !plan.readsTables() || state.getOptions().replicaIndex() != null
                ? opener.get()
                : state.getServices()
                        .workers()
                        .caches()
                        .queries()
                        .openQuery(
                                plan,
                                statement.context().parameters(),
                                getReadTimestamp(),
                                state.getCancellation(),
                                opener);
    }

    /** Returns the first read of a query by primary key, or null. */
    private static @Nullable ReadSpec findKeyRead(ExecutablePlan plan, Statement statement) {
        if (!plan.isPointAccess() || !plan.isDeterministic()) {
            return null;
        }
        try {
            return Iterables.getFirst(plan.getDataflow().getInitialReads(statement.context()), null);
        } catch (SqlException _) {
            // The evaluation reports the error, if it reaches that read.
            return null;
        }
    }

    @Override
    public CommitReport commit(
            List<PendingTransaction> transactions, List<UndoneWrite> unorderedWrites, Cancellation cancellation) {
        state.setCancellation(cancellation);
        try {
            return new PipelineCommit(state, transactions, unorderedWrites).commitTransactions(null);
        } finally {
            state.releaseLocks();
        }
    }

    @Override
    public Progress getProgress() {
        return state.getProgress();
    }

    @Override
    public long getReadTimestamp() {
        return state.getReadTimestamp();
    }

    @Override
    public void close() {
        state.close();
    }
}
