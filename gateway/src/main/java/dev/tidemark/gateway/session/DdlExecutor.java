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
import dev.tidemark.gateway.wire.ConnectionClosedException;
import dev.tidemark.gateway.wire.MessageWriter;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.ddl.DdlPlan;
import dev.tidemark.sql.ddl.DdlStep;
import dev.tidemark.sql.expression.StatementContext;
import dev.tidemark.sql.plan.StatementPlan;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;

/** Runs the steps of a DDL statement. Each is a compare-and-set on the catalog version, repeated if other DDL wins. */
final class DdlExecutor {
    private static final long UNDO_TIMEOUT_MILLIS = 10_000;

    private final SessionResources resources;
    private final UserDirectory users;
    private final DdlPlan ddl;
    private final StatementContext context;
    private final Consumer<Catalog> accessCheck;
    private final long digest;
    private long rowCount;

    /** {@code accessCheck} throws unless the session's user may run the statement under a catalog. */
    DdlExecutor(
            SessionResources resources,
            UserDirectory users,
            DdlPlan ddl,
            StatementContext context,
            long digest,
            Consumer<Catalog> accessCheck) {
        this.accessCheck = accessCheck;
        this.resources = resources;
        this.users = users;
        this.ddl = ddl;
        this.context = context;
        this.digest = digest;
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
                    runUndo(
                            ddl.undo(),
                            committer,
                            detail -> e.getError().withDetail(detail).toException());
                }
                throw e;
            } catch (ConnectionClosedException e) {
                // The access check ends the session of a dropped user.
                if (index > 0 && ddl.undo() != null) {
                    runUndo(ddl.undo(), committer, _ -> e);
                }
                throw e;
            }
        }
    }

    /** {@code failureFactory} returns the statement's exception, given the detail of a failure of {@code undo}. */
    private void runUndo(DdlStep undo, DdlCommitter committer, Function<String, RuntimeException> failureFactory) {
        Cancellation cancellation = new Cancellation();
        CompletableFuture.delayedExecutor(UNDO_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
                .execute(() -> cancellation.cancel(SqlError.of(SqlState.QUERY_CANCELED, "timeout")));
        try {
            runStep(undo, false, committer, cancellation);
        } catch (SqlException e) {
            throw failureFactory.apply("Undoing the earlier steps of the statement failed too: " + e.getMessage());
        }
    }

    /** Returns false if the later steps must be skipped. */
    private boolean runStep(DdlStep step, boolean last, DdlCommitter committer, Cancellation cancellation) {
        while (true) {
            Catalog catalog = resources.coordinator().refreshCatalog(cancellation);
            boolean isUndo = step == ddl.undo();
            if (!isUndo) {
                accessCheck.accept(catalog);
            }
            // This read follows that of the catalog, so the step never meets the changes of another submission.
            if (!isUndo && committer.replayIfCommitted(digest, cancellation) instanceof Long recordedCount) {
                rowCount = recordedCount;
                return false;
            }
            DdlStep.Result result =
                    step.apply(ddl.administrative() ? users.includeInitialUser(catalog) : catalog, context);
            boolean recordsNoChange = result.catalog() == null && !isUndo && committer.hasRequestId();
            Catalog changed = recordsNoChange ? catalog.withNextVersion() : result.catalog();
            if (changed != null) {
                if (ddl.administrative() && !recordsNoChange) {
                    users.checkAdministratorCanLogIn(changed);
                }
                Long writtenCount = committer.commitCatalog(
                        changed,
                        result.writes().stream()
                                .map(write -> createWrite(write, changed))
                                .toList(),
                        digest,
                        last || recordsNoChange,
                        cancellation);
                if (writtenCount == null) {
                    continue;
                }
                rowCount += writtenCount;
            }
            result.notices().forEach(notice -> resources.sendNotice(MessageWriter.Severity.NOTICE, notice));
            return result.catalog() != null;
        }
    }

    private Statement createWrite(StatementPlan.Write write, Catalog catalog) {
        ExecutablePlan executable = ExecutablePlan.compile(write, catalog);
        return new Statement(_ -> executable, context, null);
    }
}
