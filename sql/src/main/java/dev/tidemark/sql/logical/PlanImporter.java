package dev.tidemark.sql.logical;

import dev.tidemark.core.SqlType;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expression.Column;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.plan.AggregateCall;
import dev.tidemark.sql.plan.Plan;
import dev.tidemark.sql.plan.Plan.JoinKind;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Turns a stored plan, such as that of a view, back into a relation, so that it is optimized together with the statement that reads it. */
public final class PlanImporter {
    private final PlanningContext context;
    private final Catalog catalog;

    public PlanImporter(PlanningContext context, Catalog catalog) {
        this.context = context;
        this.catalog = catalog;
    }

    public Projection importPlan(Plan plan) {
        return switch (plan) {
            case Plan.Values values ->
                createSource(new Relation.Values(context.createColumns(values.types()), values.rows()));
            case Plan.Input input -> createSource(new Relation.Input(context.createColumns(input.types())));
            case Plan.SystemScan scan ->
                createSource(
                        new Relation.SystemScan(scan.name(), scan.arguments(), context.createColumns(scan.types())));
            case Plan.Scan scan -> {
                // The table may have gained columns since the plan was stored.
                Relation.Scan relation = context.createScan(catalog.getTable(scan.tableId()));
                yield importFilter(
                        new Projection(
                                relation,
                                relation.columns().subList(0, scan.types().size())),
                        scan.filter());
            }
            case Plan.ViewScan scan -> {
                context.setViewCatalog(catalog);
                yield importFilter(
                        createSource(context.createScan(
                                catalog.getFragment(scan.fragmentId()).table())),
                        scan.filter());
            }
            case Plan.Filter filter -> importFilter(importPlan(filter.input()), filter.predicate());
            case Plan.Project project -> {
                Projection input = importPlan(project.input());
                yield context.materialize(
                        input.relation(), Relations.mapAll(project.expressions(), createImporter(input.columns())));
            }
            case Plan.FlatMap flatMap -> {
                Projection input = importPlan(flatMap.input());
                List<Column> columns = context.createColumns(flatMap.types()
                        .subList(input.columns().size(), flatMap.types().size()));
                yield new Projection(
                        new Relation.FlatMap(
                                input.relation(),
                                flatMap.function(),
                                Relations.mapAll(flatMap.arguments(), createImporter(input.columns())),
                                flatMap.withOrdinality(),
                                columns),
                        Relations.concat(input.columns(), columns));
            }
            case Plan.Join join -> importJoin(join);
            case Plan.Aggregate aggregate -> importAggregate(aggregate);
            case Plan.TopK topK -> {
                Projection input = importPlan(topK.input());
                List<AggregateCall.Ordering> order = topK.order().stream()
                        .map(key -> new AggregateCall.Ordering(
                                input.columns().get(key.column()), key.descending(), key.nullsFirst()))
                        .toList();
                yield new Projection(
                        topK.isSort()
                                ? new Relation.Sort(input.relation(), order)
                                : new Relation.TopK(
                                        input.relation(),
                                        topK.groupColumns().stream()
                                                .map(input.columns()::get)
                                                .toList(),
                                        Repeatability.breakTies(order, input.columns()),
                                        topK.limit(),
                                        topK.offset()),
                        input.columns());
            }
            case Plan.Union union ->
                Projection.createUnion(
                        union.inputs().stream().map(this::importPlan).toList(), context.createColumns(union.types()));
            case Plan.Ordinal ordinal -> {
                Projection input = importPlan(ordinal.input());
                Column column = context.createColumn(SqlType.INT8);
                yield new Projection(
                        new Relation.Ordinal(
                                new RowOrders(context).sortForNumbering(input.relation()),
                                ordinal.sequenceId(),
                                column,
                                ordinal.conditionColumn() == null
                                        ? null
                                        : input.columns().get(ordinal.conditionColumn())),
                        Relations.concat(input.columns(), List.of(column)));
            }
        };
    }

    private Projection importFilter(Projection input, @Nullable Expression predicate) {
        return new Projection(
                Relations.createFilter(
                        input.relation(),
                        Relations.mapAll(Expressions.splitConjuncts(predicate), createImporter(input.columns()))),
                input.columns());
    }

    private Projection importJoin(Plan.Join join) {
        Projection left = importPlan(join.left());
        Projection right = importPlan(join.right());
        List<Column> columns = Relations.concat(left.columns(), right.columns());
        List<Expression> keys = join.keys().stream()
                .map(key -> new EquiCondition(
                                right.columns().get(key.rightColumn()),
                                left.columns().get(key.leftColumn()),
                                key.nullsMatch())
                        .toPredicate())
                .toList();
        List<Expression> conditions = Relations.concat(
                keys, Relations.mapAll(Expressions.splitConjuncts(join.residual()), createImporter(columns)));
        return new Projection(
                new Relation.Join(join.kind(), left.relation(), right.relation(), conditions),
                join.kind() == JoinKind.SEMI || join.kind() == JoinKind.ANTI ? left.columns() : columns);
    }

    private Projection importAggregate(Plan.Aggregate aggregate) {
        Projection input = importPlan(aggregate.input());
        UnaryOperator<Expression> importer = createImporter(input.columns());
        Projection keys = context.materialize(input.relation(), Relations.mapAll(aggregate.keys(), importer));
        List<Column> columns = context.createColumns(
                aggregate.aggregates().stream().map(AggregateCall::type).toList());
        List<AggregateCall> calls = aggregate.aggregates().stream()
                .map(call -> AggregateCall.mapCall(call, importer))
                .toList();
        return new Projection(
                new Relation.Aggregate(keys.relation(), Relations.removeDuplicates(keys.columns()), columns, calls),
                Relations.concat(keys.columns(), columns));
    }

    private UnaryOperator<Expression> createImporter(List<Column> inputColumns) {
        List<Expression> replacements = List.copyOf(inputColumns);
        return expression -> context.checkExpression(Expressions.substituteColumns(expression, replacements));
    }

    private static Projection createSource(Relation relation) {
        return new Projection(relation, Relations.getDefinedColumns(relation));
    }
}
