package dev.tidemark.gateway.session;

import dev.tidemark.commit.change.ExecutablePlan;
import dev.tidemark.core.Cancellation;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.gateway.auth.UserDirectory;
import dev.tidemark.gateway.pipeline.DdlCommitter;
import dev.tidemark.gateway.pipeline.SessionResources;
import dev.tidemark.gateway.pipeline.ViolationCounter;
import dev.tidemark.gateway.settings.Setting;
import dev.tidemark.gateway.statement.Statement;
import dev.tidemark.gateway.wire.ConnectionClosedException;
import dev.tidemark.gateway.wire.MessageWriter;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.ddl.DdlPlan;
import dev.tidemark.sql.ddl.DdlStep;
import dev.tidemark.sql.ddl.SequenceBounds;
import dev.tidemark.sql.expression.StatementContext;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Runs the steps of a DDL statement. Each is a compare-and-set on the catalog version, repeated if other DDL wins. Its writes are evaluated again only if that DDL changes their plans. */
final class DdlExecutor {

    private final SessionResources resources;
    private final UserDirectory users;
    private final DdlPlan ddl;
    private final StatementContext context;
    private final Consumer<Catalog> accessCheck;
    private final long digest;
    private long rowCount;

    /** Undoes the last step that has committed. */
    private @Nullable DdlStep undo;

    /** The same for the running step. A rebase replaces it, because the id of a pending table depends on the catalog. */
    private @Nullable DdlStep nextUndo;

    /** The {@code result} of a step, with the {@code plans} of its writes. {@code catalog} is the one to commit, if any. */
    private record PlannedStep(
            DdlStep.Result result, @Nullable Catalog catalog, List<ExecutablePlan> plans) {
        /** Returns whether the evaluated writes and the notices of this step are also those of {@code other}. */
        boolean isEquivalent(PlannedStep other) {
            return (result.catalog() == null) == (other.result.catalog() == null)
                    && result.notices().equals(other.result.notices())
                    && plans.size() == other.plans.size()
                    && IntStream.range(0, plans.size())
                            .allMatch(index -> plans.get(index).isEquivalent(other.plans.get(index)));
        }
    }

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

    /** Returns the plan with the rules for users applied to each step, for a transaction that runs the steps by itself. */
    DdlPlan getCheckedPlan() {
        return new DdlPlan(
                ddl.steps().stream()
                        .<DdlStep>map(step -> (catalog, _) -> applyStep(step, catalog))
                        .toList(),
                ddl.settings(),
                ddl.administrative(),
                ddl.maxWriteCount());
    }

    private DdlStep.Result applyStep(DdlStep step, Catalog catalog) {
        DdlStep.Result result = step.apply(ddl.administrative() ? users.includeInitialUser(catalog) : catalog, context);
        if (ddl.administrative() && result.catalog() instanceof Catalog changed) {
            users.checkAdministratorCanLogIn(changed);
        }
        if (result.catalog() instanceof Catalog changed) {
            SequenceBounds.checkCurrentValues(
                    catalog,
                    changed,
                    counterId -> resources
                            .coordinator()
                            .getSequences()
                            .fetchUsedCount(counterId, resources.activity().getCancellation()));
        }
        return result;
    }

    /** Returns the number of rows that the steps wrote. */
    long getRowCount() {
        return rowCount;
    }

    void runSteps(DdlCommitter committer) {
        Cancellation cancellation = resources.activity().getCancellation();
        int index = 0;
        while (index < ddl.steps().size()) {
            try {
                if (!runStep(ddl.steps().get(index), index == ddl.steps().size() - 1, committer, cancellation)) {
                    return;
                }
                index++;
            } catch (DdlStep.MissingPendingTableException e) {
                runUndo(
                        committer,
                        detail -> SqlError.of(
                                        SqlState.SERIALIZATION_FAILURE,
                                        "could not serialize access due to a concurrent change of the catalog")
                                .withDetail(detail)
                                .toException());
                index = 0;
            } catch (SqlException e) {
                // After an unknown outcome the statement may be complete, and must then stay so.
                if (e.getState() != SqlState.STATEMENT_COMPLETION_UNKNOWN) {
                    runUndo(committer, detail -> e.getError().withDetail(detail).toException());
                }
                throw e;
            } catch (ConnectionClosedException e) {
                // The access check ends the session of a dropped user.
                runUndo(committer, _ -> e);
                throw e;
            }
        }
    }

    /** {@code failureFactory} returns the statement's exception, given the detail of a failure of {@link #undo}. */
    private void runUndo(DdlCommitter committer, Function<String, RuntimeException> failureFactory) {
        DdlStep step = undo;
        if (step == null) {
            return;
        }
        try {
            runStep(step, false, committer, DdlCommitter.startUndoTimeout());
        } catch (SqlException e) {
            throw failureFactory.apply("Undoing the earlier steps of the statement failed too: " + e.getMessage());
        }
    }

    /** Returns false if the later steps must be skipped. */
    private boolean runStep(DdlStep step, boolean last, DdlCommitter committer, Cancellation cancellation) {
        boolean hasCountedViolations = false;
        while (true) {
            Catalog catalog = resources.coordinator().refreshCatalog(cancellation);
            boolean isUndo = step == undo;
            if (!isUndo) {
                accessCheck.accept(catalog);
            }
            // This read follows that of the catalog, so the step never meets the changes of another submission.
            if (!isUndo && committer.replayIfCommitted(digest, cancellation) instanceof Long recordedCount) {
                rowCount = recordedCount;
                return false;
            }
            PlannedStep planned = planStep(step, catalog, committer);
            nextUndo = planned.result().undo();
            if (!last && !isUndo && nextUndo == null && planned.result().catalog() != null) {
                return true;
            }
            if (planned.catalog() instanceof Catalog changed) {
                boolean omitsWrites = !hasCountedViolations
                        && ViolationCounter.areAllZero(
                                planned.result().violationCounts(),
                                catalog,
                                context,
                                resources.coordinator(),
                                cancellation);
                hasCountedViolations = true;
                Long writtenCount = committer.commitCatalog(
                        changed,
                        omitsWrites
                                ? List.of()
                                : planned.plans().stream()
                                        .map(plan -> new Statement(_ -> plan, context, null))
                                        .toList(),
                        digest,
                        // Other DDL may have dropped a constraint and added it again, so the writes must then run after
                        // all.
                        latest -> omitsWrites ? Optional.empty() : rebaseStep(step, planned, latest, committer),
                        last || planned.result().catalog() == null,
                        cancellation);
                if (writtenCount == null) {
                    continue;
                }
                rowCount += writtenCount;
            }
            undo = nextUndo;
            planned.result().notices().forEach(notice -> resources.sendNotice(MessageWriter.Severity.NOTICE, notice));
            return planned.result().catalog() != null;
        }
    }

    private PlannedStep planStep(DdlStep step, Catalog catalog, DdlCommitter committer) {
        DdlStep.Result result = applyStep(step, catalog);
        if (!(result.catalog() instanceof Catalog changed)) {
            boolean recordsNoChange = step != undo && committer.hasRequestId();
            return new PlannedStep(result, recordsNoChange ? catalog.withNextVersion() : null, List.of());
        }
        return new PlannedStep(
                result,
                changed,
                result.writes().stream()
                        .map(write -> ExecutablePlan.compile(
                                write, Objects.requireNonNullElse(result.writeCatalog(), changed)))
                        .toList());
    }

    /** Returns the catalog that {@code step} makes of {@code latest}, if it is equivalent to {@code planned} there. */
    private Optional<Catalog> rebaseStep(DdlStep step, PlannedStep planned, Catalog latest, DdlCommitter committer) {
        try {
            if (step != undo) {
                accessCheck.accept(latest);
            }
            PlannedStep rebased = planStep(step, latest, committer);
            nextUndo = rebased.result().undo();
            return planned.isEquivalent(rebased) ? Optional.ofNullable(rebased.catalog()) : Optional.empty();
        } catch (SqlException | ConnectionClosedException | DdlStep.MissingPendingTableException _) {
            // The repeated step throws it again, unless another submission of its request has caused it.
            return Optional.empty();
        }
    }
}
