package dev.tidemark.sql.statement;

import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.SqlType;
import dev.tidemark.sql.binder.BindContext;
import dev.tidemark.sql.binder.Binder;
import dev.tidemark.sql.binder.SystemCatalog;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.SystemObject;
import dev.tidemark.sql.ddl.DdlPlanner;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.logical.Relations;
import dev.tidemark.sql.optimizer.Statistics;
import dev.tidemark.sql.plan.Probe;
import dev.tidemark.sql.syntax.DataStatement;
import dev.tidemark.sql.syntax.Definition;
import dev.tidemark.sql.syntax.ParsedStatement;
import dev.tidemark.sql.syntax.SessionCommand;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** Binds and optimizes statements. It is immutable, so any thread may call it. Equal inputs give equal plans. */
public final class Planner {

    private final SystemCatalog systemCatalog;
    private final DdlPlanner ddlPlanner;

    /** Creates a planner. {@code passwordEncoder} turns a password into the verifier that the catalog stores. */
    public Planner(List<SystemObject> systemObjects, UnaryOperator<String> passwordEncoder) {
        systemCatalog = new SystemCatalog(systemObjects);
        ddlPlanner = new DdlPlanner(systemCatalog, passwordEncoder);
    }

    /** Plans {@code statement}. The types of parameters that are unknown in or missing from {@code declaredTypes} are inferred. */
    public PlannedStatement plan(ParsedStatement statement, Catalog catalog, List<SqlType> declaredTypes) {
        return plan(statement, catalog, declaredTypes, Map.of());
    }

    /** Plans {@code statement} for an execution in which the {@link PlannedStatement#probes} of its earlier plans gave {@code probeResults}. */
    public PlannedStatement plan(
            ParsedStatement statement, Catalog catalog, List<SqlType> declaredTypes, Map<Probe, Long> probeResults) {
        List<SqlType> parameterTypes = Relations.concat(
                declaredTypes,
                Collections.nCopies(Math.max(statement.parameterCount() - declaredTypes.size(), 0), SqlType.UNKNOWN));
        BindContext context = new BindContext(catalog, systemCatalog, parameterTypes);
        return switch (statement.node()) {
            case DataStatement original -> {
                DataStatement data = DirectCallCollector.moveCallToFrom(original, systemCatalog);
                PlannedStatement planned = planData(data, context, probeResults, parameterTypes.size());
                if (context.getProtectedViews().lacksBarriers()) {
                    BindContext protecting = new BindContext(catalog, systemCatalog, parameterTypes);
                    protecting.getProtectedViews().enableBarriers();
                    planned = planData(data, protecting, probeResults, parameterTypes.size());
                }
                yield planned;
            }
            case Definition definition ->
                new PlannedStatement(
                        new Action.Ddl(ddlPlanner.planDefinition(definition)), context.getParameterTypes(), null);
            case SessionCommand command ->
                new PlannedStatement(new Action.Session(command), context.getParameterTypes(), null);
        };
    }

    private static PlannedStatement planData(
            DataStatement data, BindContext context, Map<Probe, Long> probeResults, int parameterCount) {
        new DirectCallCollector(context.getPlanning().getDirectCalls()).visitStatement(data);
        return new DataStatementPlanner(context, Statistics.create(probeResults, parameterCount)).planStatement(data);
    }

    /** Returns the arguments of EXECUTE as expressions of {@code parameterTypes} that read no columns. */
    public List<Expression> bindArguments(
            SessionCommand.Execute execute, List<SqlType> parameterTypes, Catalog catalog) {
        if (execute.arguments().size() != parameterTypes.size()) {
            throw SqlError.of(
                            SqlState.SYNTAX_ERROR,
                            "wrong number of parameters for prepared statement \"" + execute.name() + "\"")
                    .withDetail("Expected " + parameterTypes.size() + " parameters but got "
                            + execute.arguments().size() + ".")
                    .toException();
        }
        Binder binder = new Binder(new BindContext(catalog, systemCatalog, List.of()));
        return IntStream.range(0, parameterTypes.size())
                .mapToObj(index ->
                        binder.bindScalar(execute.arguments().get(index), parameterTypes.get(index), "EXECUTE"))
                .toList();
    }
}
