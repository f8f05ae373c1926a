package dev.tidemark.sql.ddl;

import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.catalog.ViewDefinition;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.expression.Intrinsics;
import dev.tidemark.sql.expression.StatementContext;
import dev.tidemark.sql.function.ConstantFolder;
import dev.tidemark.sql.plan.Plan;
import dev.tidemark.sql.plan.Plans;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;

/**
 * Resolves the literals that depend on the time or its zone, such as {@code timestamptz '2027-01-01'} and {@code 'now'}, when a definition is stored. Otherwise a
 * default, constraint or view would mean something else in each session.
 */
public final class StoredLiterals {
    private final StatementContext context;

    private StoredLiterals(StatementContext context) {
        this.context = context;
    }

    /** Returns {@code changed} with the literals resolved in the tables and views that {@code original} does not have in that form. */
    static Catalog resolveLiterals(Catalog original, Catalog changed, StatementContext context) {
        StoredLiterals resolver = new StoredLiterals(context);
        Map<Integer, TableDefinition> tables = new TreeMap<>(changed.tables());
        tables.replaceAll((id, table) ->
                table.equals(original.tables().get(id)) ? table : mapExpressions(table, resolver::resolveExpression));
        Map<Integer, ViewDefinition> views = new TreeMap<>(changed.views());
        views.replaceAll((id, view) -> view.equals(original.views().get(id))
                ? view
                : view.withStorage(resolver.resolvePlan(view.plan()), view.fragments()));
        return changed.withDefinitions(changed.nextId(), tables, views);
    }

    public static Plan resolveLiterals(Plan plan, StatementContext context) {
        return new StoredLiterals(context).resolvePlan(plan);
    }

    static Expression resolveLiterals(Expression expression, StatementContext context) {
        return new StoredLiterals(context).resolveExpression(expression);
    }

    /** Returns {@code table} with each of its stored expressions replaced. */
    static TableDefinition mapExpressions(TableDefinition table, UnaryOperator<Expression> mapper) {
        return table.withColumns(table.columns().stream()
                        .map(column -> column.defaultValue() == null
                                ? column
                                : column.withDefault(mapper.apply(column.defaultValue()), column.defaultRounding()))
                        .toList())
                .withIndexes(table.indexes().stream()
                        .map(index -> index.mapKeys(mapper))
                        .map(index -> index.predicate() == null
                                ? index
                                : index.withPredicate(ConstantFolder.foldConstants(mapper.apply(index.predicate()))))
                        .toList())
                .withChecks(table.checks().stream()
                        .map(check ->
                                new TableDefinition.CheckConstraint(check.name(), mapper.apply(check.predicate())))
                        .toList());
    }

    private Plan resolvePlan(Plan plan) {
        return Plans.mapNode(plan, this::resolvePlan, this::resolveExpression);
    }

    private Expression resolveExpression(Expression expression) {
        return Expressions.rewrite(
                expression, node -> Intrinsics.isLiteral(node) ? ConstantFolder.bindContext(node, context) : node);
    }
}
