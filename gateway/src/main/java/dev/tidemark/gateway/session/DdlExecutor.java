package dev.tidemark.gateway.session;

import dev.tidemark.commit.change.ExecutablePlan;
import dev.tidemark.core.Cancellation;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.gateway.auth.UserDirectory;
import dev.tidemark.gateway.coordinator.Statement;
import dev.tidemark.gateway.settings.Setting;
import dev.tidemark.gateway.transaction.DdlCommitter;
import dev.tidemark.gateway.transaction.SessionResources;
import dev.tidemark.gateway.wire.MessageWriter;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.expression.StatementContext;
import dev.tidemark.sql.plan.StatementPlan;
import dev.tidemark.sql.statement.Action;
import dev.tidemark.sql.statement.DdlStep;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Runs the steps of a DDL statement. Each is a compare-and-set on the catalog version, repeated if other DDL wins. */
final class DdlExecutor {
    private static final long UNDO_TIMEOUT_MILLIS = 10_000;

    private final SessionResources resources;
    private final UserDirectory users;
    private final Action.Ddl ddl;
    private final StatementContext context;
    private final Consumer<Catalog> accessCheck;
    private long rowCount;

    /** {@code accessCheck} throws unless the session's user may run the statement under a catalog. */
    DdlExecutor(
            SessionResources resources,
            UserDirectory users,
            Action.Ddl ddl,
            StatementContext context,
            Consumer<Catalog> accessCheck) {
        this.accessCheck = accessCheck;
        this.resources = resources;
        this.users = users;
        this.ddl = ddl;
        this.context = context;
        ddl.settings().forEach(Setting::checkDefault);
    }

    /** Returns the number of rows that the steps wrote. */
    long getRowCount() {
        return rowCount;
    }

    void runSteps(DdlCommitter committer) {
        Cancellation cancellation = resources.activity().getCancellation();
        for (int index = 0; index < ddl.steps().size(); index++) {
            try {
                if (!runStep(ddl.steps().get(index), index == ddl.steps().size() - 1, committer, cancellation)) {
                    return;
                }
            } catch (SqlException e) {
                // After an unknown outcome the statement may be complete, and must then stay so.
                if (index > 0 && ddl.undo() != null && e.getState() != SqlState.STATEMENT_COMPLETION_UNKNOWN) {
                    runUndo(ddl.undo(), committer, e);
                }
                throw e;
            }
        }
    }

    private void runUndo(DdlStep undo, DdlCommitter committer, SqlException failure) {
        Cancellation cancellation = new Cancellation();
        CompletableFuture.delayedExecutor(UNDO_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
                .execute(() -> cancellation.cancel(SqlError.of(SqlState.QUERY_CANCELED, "timeout")));
        try {
            runStep(undo, false, committer, cancellation);
        } catch (SqlException e) {
            throw failure.getError()
                    .withDetail("Undoing the earlier steps of the statement failed too: " + e.getMessage())
                    .toException();
        }
    }

    /** Returns false if the step has nothing to change. */
    private boolean runStep(DdlStep step, boolean last, DdlCommitter committer, Cancellation cancellation) {
        while (true) {
            Catalog catalog = resources.coordinator().refreshCatalog(cancellation);
            if (step == ddl.steps().getFirst()) {
                // Later steps only complete or undo what the user was allowed to start.
                accessCheck.accept(catalog);
            }
            DdlStep.Result result =
                    step.apply(ddl.administrative() ? users.includeInitialUser(catalog) : catalog, context);
            Catalog changed = result.catalog();
            if (changed != null) {
                if (ddl.administrative()) {
                    users.checkAdministratorCanLogIn(changed);
                }
                Long writtenCount = committer.commitCatalog(
                        changed,
                        result.writes().stream()
                                .map(write -> createWrite(write, changed))
                                .toList(),
                        last,
                        cancellation);
                if (writtenCount == null) {
                    continue;
                }
                rowCount += writtenCount;
            }
            result.notices().forEach(notice -> resources.sendNotice(MessageWriter.Severity.NOTICE, notice));
            return changed != null;
        }
    }

    private Statement createWrite(StatementPlan.Write write, Catalog catalog) {
        ExecutablePlan executable = ExecutablePlan.compile(write, catalog);
        return new Statement(_ -> executable, context, null);
    }
}
