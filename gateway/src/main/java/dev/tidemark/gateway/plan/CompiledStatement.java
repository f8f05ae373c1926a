package dev.tidemark.gateway.plan;

import com.google.common.collect.ImmutableMap;
import dev.tidemark.commit.change.ExecutablePlan;
import dev.tidemark.commit.change.PlanFootprint;
import dev.tidemark.core.SqlType;
import dev.tidemark.gateway.statement.LockingClauses;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.expression.Evaluator;
import dev.tidemark.sql.function.ExpressionCompiler;
import dev.tidemark.sql.plan.Plan;
import dev.tidemark.sql.plan.Plans;
import dev.tidemark.sql.plan.StatementPlan;
import dev.tidemark.sql.statement.Action;
import dev.tidemark.sql.statement.PlannedStatement;
import dev.tidemark.sql.syntax.ParsedStatement;
import dev.tidemark.sql.syntax.StatementKind;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A statement with all the work done that does not depend on its parameters. It is immutable, so sessions may share it.
 *
 * @param declaredTypes the parameter types that it was planned with
 * @param executables the plans that the coordinator runs: several for TRUNCATE and INSERT ... AS OF, none for DDL and session commands
 * @param lockPlans the compiled {@link PlannedStatement#locks}
 * @param localQuery present if the gateway can evaluate the statement by itself
 * @param settingChanges the name, value and locality of each {@code set_config} call, by the index of its column in ascending order
 */
public record CompiledStatement(
        ParsedStatement parsed,
        List<SqlType> declaredTypes,
        PlannedStatement planned,
        long catalogVersion,
        List<ExecutablePlan> executables,
        List<LockingClauses.Plan> lockPlans,
        @Nullable LocalQuery localQuery,
        Map<Integer, Evaluator[]> settingChanges) {
    public static CompiledStatement compile(
            ParsedStatement parsed, List<SqlType> declaredTypes, PlannedStatement planned, Catalog catalog) {
        List<ExecutablePlan> executables = listPlans(planned.action()).stream()
                .map(plan -> ExecutablePlan.compile(plan, catalog))
                .toList();
        List<LockingClauses.Plan> locks = planned.locks().stream()
                .map(lock -> LockingClauses.Plan.compile(lock, catalog))
                .toList();
        if (!(planned.action() instanceof Action.Query query)) {
            return new CompiledStatement(
                    parsed, declaredTypes, planned, catalog.version(), executables, locks, null, Map.of());
        }
        Map<Integer, Evaluator[]> settingChanges = query.settingChanges().stream()
                .collect(ImmutableMap.toImmutableMap(
                        Action.SettingChange::columnIndex,
                        change ->
                                ExpressionCompiler.compileAll(List.of(change.name(), change.value(), change.local()))));
        // DDL changes a view of constants or the result of to_regclass, so a transaction must validate such a query.
        LocalQuery localQuery =
                query.asOf() == null && !planned.dependsOnCatalog() ? LocalQuery.tryCompile(query.plan()) : null;
        return new CompiledStatement(
                parsed, declaredTypes, planned, catalog.version(), executables, locks, localQuery, settingChanges);
    }

    private static List<? extends StatementPlan> listPlans(Action action) {
        return switch (action) {
            case Action.Query query -> List.of(query.plan());
            case Action.Write write ->
                write.pastSource() == null
                        ? List.of(write.plan())
                        : List.of(write.plan(), write.pastSource().plan());
            case Action.Truncate truncate -> truncate.plans();
            case Action.CopyIn copy -> List.of(copy.plan());
            case Action.CopyOut copy -> List.of(copy.plan());
            case Action.Declare declare -> List.of(declare.plan());
            case Action.Explain explain -> explain.analyze() ? listPlans(explain.action()) : List.of();
            case Action.Subscribe _, Action.Ddl _, Action.Session _ -> List.of();
        };
    }

    /** Returns whether the plan may be stale without the coordinator noticing, which checks the catalog only when it accesses a table. */
    public boolean needsCatalogCheck() {
        return planned.dependsOnCatalog()
                && switch (getKind()) {
                    case QUERY ->
                        executables.isEmpty() || !executables.getFirst().readsTables();
                    case SUBSCRIBE -> true;
                    case BLIND_WRITE, READ_DEPENDENT_WRITE, DDL, SESSION -> false;
                };
    }

    /** Returns whether it names no table or view, but looks a relation up, as {@code to_regclass} does outside a query of system views. */
    public boolean onlyLooksUpRelations() {
        return planned.dependsOnCatalog()
                && planned.namedColumns().isEmpty()
                && executables.stream()
                        .noneMatch(
                                plan -> Plans.containsNode(plan.getPlan().source(), Plan.SystemScan.class::isInstance));
    }

    /** Returns the size of the plans, in which views and {@code *} are expanded. */
    long estimateHeapBytes() {
        long byteCount = 0;
        for (ExecutablePlan executable : executables) {
            byteCount += executable.getHeapBytes();
        }
        for (LockingClauses.Plan lock : lockPlans) {
            byteCount += lock.candidates().getHeapBytes()
                    + (lock.claim() == null ? 0 : lock.claim().getHeapBytes());
        }
        if (getAction() instanceof Action.Subscribe subscribe) {
            byteCount += PlanFootprint.estimateHeapBytes(subscribe.plan());
        } else if (getAction() instanceof Action.Explain explain) {
            byteCount += explain.lines().stream().mapToLong(String::length).sum();
            for (StatementPlan plan : listPlans(explain.action())) {
                byteCount += PlanFootprint.estimateHeapBytes(plan.source());
            }
        }
        return byteCount;
    }

    public Action getAction() {
        return planned.action();
    }

    public StatementKind getKind() {
        return parsed.kind();
    }
}
