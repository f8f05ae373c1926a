package dev.tidemark.gateway.pipeline;

import dev.tidemark.commit.change.ExecutablePlan;
import dev.tidemark.core.SqlError;
import dev.tidemark.gateway.statement.Statement;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.ddl.DdlPlan;
import dev.tidemark.sql.ddl.DdlStep;
import dev.tidemark.sql.ddl.DraftTables;
import dev.tidemark.sql.ddl.EmptyWrites;
import dev.tidemark.sql.expression.StatementContext;
import dev.tidemark.sql.plan.StatementPlan;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One execution of DDL that commits with the rest of its transaction.
 *
 * @param accessCheck throws unless the session's user may run it under a shared catalog
 * @param derivesRows whether it is a read-dependent write, whose command tag has a row count
 */
public record DdlStatement(
        DdlPlan plan,
        StatementContext context,
        Statement.Digest digest,
        Consumer<Catalog> accessCheck,
        boolean derivesRows) {

    /**
     * The effect of all steps on one catalog.
     *
     * @param catalog is {@linkplain Catalog#isPrivate private}, or null if nothing changes
     * @param newTables those that need a {@linkplain DraftTables draft}
     * @param nextId the first id that the statement leaves unused
     * @param violationCounts those of the last step, each of which stands for one of the last {@code writes}
     */
    record Effect(
            @Nullable Catalog catalog,
            List<ExecutablePlan> writes,
            List<SqlError> notices,
            List<TableDefinition> newTables,
            int nextId,
            List<DdlStep.ViolationCount> violationCounts) {}

    /** Applies the steps to {@code original}. New objects get their ids from {@code firstId} on. */
    Effect applySteps(Catalog original, int firstId) {
        Catalog catalog = original.withDefinitions(firstId, original.tables(), original.views());
        boolean hasChanged = false;
        Catalog writeCatalog = null;
        List<StatementPlan.Write> writes = new ArrayList<>();
        List<DdlStep.ViolationCount> violationCounts = List.of();
        List<SqlError> notices = new ArrayList<>();
        for (DdlStep step : plan.steps()) {
            DdlStep.Result result = step.apply(catalog, context);
            notices.addAll(result.notices());
            if (result.catalog() == null) {
                break;
            }
            catalog = result.catalog();
            hasChanged = true;
            writes.addAll(result.writes());
            writeCatalog = result.writeCatalog();
            violationCounts = result.violationCounts();
        }
        if (!hasChanged) {
            return new Effect(null, List.of(), notices, List.of(), firstId, List.of());
        }
        Catalog changed = catalog.withRetiredNames(original.retiredNames()).toPrivate();
        Catalog planned = writeCatalog == null ? changed : writeCatalog.toPrivate();
        return new Effect(
                changed,
                Stream.concat(
                                Stream.ofNullable(EmptyWrites.planFinalChecks(original, changed))
                                        .map(write -> ExecutablePlan.compile(write, original)),
                                writes.stream().map(write -> ExecutablePlan.compile(write, planned)))
                        .toList(),
                notices,
                DraftTables.listNewTables(original, changed),
                changed.nextId(),
                violationCounts);
    }

    /** Returns this statement for its parts beyond {@link DdlPlan#maxWriteCount}. Their own digest lets a resubmission count them. */
    DdlStatement toExtraPart() {
        return new DdlStatement(plan, context, () -> ~digest.getAsLong(), accessCheck, derivesRows);
    }

    /** Returns the part of this statement that {@code planner} plans. */
    Statement createPart(Function<Catalog, ExecutablePlan> planner) {
        return new Statement(
                shared -> {
                    accessCheck.accept(shared);
                    return planner.apply(shared);
                },
                Map::of,
                context,
                null,
                !derivesRows,
                digest);
    }
}
