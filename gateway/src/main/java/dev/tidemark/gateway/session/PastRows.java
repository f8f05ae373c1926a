package dev.tidemark.gateway.session;

import dev.tidemark.commit.change.ExecutablePlan;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.Update;
import dev.tidemark.dataflow.source.Cursors;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.gateway.pipeline.AdmittedExecution;
import dev.tidemark.gateway.pipeline.SessionResources;
import dev.tidemark.gateway.plan.CompiledStatement;
import dev.tidemark.gateway.plan.PlanCache;
import dev.tidemark.gateway.statement.PlanChangedException;
import dev.tidemark.gateway.statement.Statement;
import dev.tidemark.gateway.transaction.ClusterExecution;
import dev.tidemark.gateway.transaction.TransactionOptions;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.RetiredNames;
import dev.tidemark.sql.expression.StatementContext;
import dev.tidemark.sql.statement.Action;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Runs the query of {@code INSERT ... AS OF} for each evaluation of the write, under that write's admission permit. Its rows never change, so nothing validates them. */
final class PastRows implements Supplier<UpdateCursor> {
    private final SessionResources resources;
    private final PlanCache planCache;
    private final UnaryOperator<Catalog> resolver;
    private final CompiledStatement write;
    private final StatementContext context;
    private final TransactionOptions options;
    private final LongConsumer historyHolder;
    private CompiledStatement lastPlanned;

    PastRows(
            SessionResources resources,
            PlanCache planCache,
            UnaryOperator<Catalog> resolver,
            CompiledStatement write,
            StatementContext context,
            LongConsumer historyHolder) {
        this.resources = resources;
        this.planCache = planCache;
        this.resolver = resolver;
        this.write = write;
        this.context = context;
        this.historyHolder = historyHolder;
        options = AdmittedExecution.createOptions(
                resources, StatementExecutor.evaluateTimestamp(getSource(write).asOf(), context));
        lastPlanned = write;
    }

    static Action.@Nullable PastSource findSource(CompiledStatement statement) {
        Action action =
                statement.getAction() instanceof Action.Explain explain ? explain.action() : statement.getAction();
        return action instanceof Action.Write write ? write.pastSource() : null;
    }

    @Override
    public UpdateCursor get() {
        Statement query = new Statement(
                this::planQuery, () -> getSource(lastPlanned).namedColumns(), context, null, false, () -> 0);
        ClusterExecution execution = resources.coordinator().beginDirectExecution(options);
        try {
            UpdateCursor rows =
                    execution.executeQuery(query, resources.activity().getCancellation());
            return Cursors.withCloseAction(
                    Cursors.create(() -> readBatch(rows, execution.getReadTimestamp()), rows::close), execution::close);
        } catch (RuntimeException | Error failure) {
            execution.close();
            throw failure;
        }
    }

    /** {@code readTimestamp} is 0 if the query reads no table. One that is already too old must not hold the history. */
    private @Nullable List<Update> readBatch(UpdateCursor rows, long readTimestamp) {
        List<Update> batch = rows.next();
        if (readTimestamp > 0) {
            historyHolder.accept(readTimestamp);
        }
        return batch;
    }

    /** The query may find a later catalog than the write has. */
    private ExecutablePlan planQuery(Catalog shared) {
        Catalog catalog = resolver.apply(shared);
        lastPlanned = catalog.version() == write.catalogVersion()
                ? write
                : planCache.getPlan(write.parsed(), write.planned().parameterTypes(), catalog);
        if (!lastPlanned
                .executables()
                .getFirst()
                .isEquivalent(write.executables().getFirst())) {
            throw new PlanChangedException();
        }
        if (catalog.isPrivate()) {
            checkNamesUnchanged(shared, catalog);
        }
        return lastPlanned.executables().getLast();
    }

    /** The query reads committed rows with the definitions of {@code edited}, so the transaction's own DDL counts as it will after its commit. */
    private void checkNamesUnchanged(Catalog shared, Catalog edited) {
        Catalog committed = RetiredNames.recordChange(shared.withRetiredNames(Map.of()), edited, Long.MAX_VALUE, 0);
        if (!RetiredNames.isUnchangedSince(committed, getSource(lastPlanned).namedColumns(), 0)) {
            throw SqlError.of(
                            SqlState.SNAPSHOT_TOO_OLD,
                            "INSERT ... AS OF cannot read a relation or column that its own transaction has created, renamed or rewritten")
                    .withHint("Copy the rows to another table before the DDL statement.")
                    .toException();
        }
    }

    private static Action.PastSource getSource(CompiledStatement statement) {
        return Objects.requireNonNull(findSource(statement));
    }
}
