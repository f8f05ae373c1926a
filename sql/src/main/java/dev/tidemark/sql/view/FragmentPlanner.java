package dev.tidemark.sql.view;

import com.google.common.collect.Iterables;
import dev.tidemark.core.ClusterVersion;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlType;
import dev.tidemark.core.TypeKind;
import dev.tidemark.core.Values;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.catalog.ViewDefinition;
import dev.tidemark.sql.catalog.ViewFragment;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.expression.Intrinsics;
import dev.tidemark.sql.expression.StatementContext;
import dev.tidemark.sql.function.CastContext;
import dev.tidemark.sql.function.ConstantFolder;
import dev.tidemark.sql.function.Functions;
import dev.tidemark.sql.logical.Relations;
import dev.tidemark.sql.optimizer.Optimizer;
import dev.tidemark.sql.plan.AccessPath;
import dev.tidemark.sql.plan.AggregateLayout;
import dev.tidemark.sql.plan.ExtremeLookups;
import dev.tidemark.sql.plan.LinearPlan;
import dev.tidemark.sql.plan.Plan;
import dev.tidemark.sql.plan.Plans;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Splits the plan of one materialized view into fragments and the plan that finishes them at read time. */
final class FragmentPlanner {
    private final Catalog catalog;
    private final ViewDefinition view;
    private final IntSupplier ids;
    private final List<ViewFragment> fragments = new ArrayList<>();

    /** Full joins and correlated subqueries copy their inputs, so a nested view has many equal parts. From cluster version 6, they share one fragment. */
    private final Map<Contents, Integer> idsByContents = new HashMap<>();

    private record Contents(
            Plan rows,
            int groupWidth,
            int keyWidth,
            @Nullable AggregateLayout layout,
            List<SqlType> types,
            boolean isLocal) {}

    FragmentPlanner(Catalog catalog, ViewDefinition view, IntSupplier ids) {
        this.catalog = catalog;
        this.view = view;
        this.ids = ids;
    }

    List<ViewFragment> getFragments() {
        return List.copyOf(fragments);
    }

    /** Returns the finishing plan of the view. The settings of {@code context}, such as the time zone, become fixed. */
    Plan planView(StatementContext context) {
        Plans.checkIndependentOfTime(view.plan(), "a materialized view");
        Plan definition = bindSettings(view.plan(), context);
        return !view.resultTable() && KeyJoins.isKeyJoin(definition, catalog) ? definition : splitOutput(definition);
    }

    /** Returns {@code plan}, a part of the view's stored plan, over new fragments. See {@link MaterializedViews#replaceStorage}. */
    Plan replaceFragments(Plan plan, Map<Integer, Integer> newFragmentIds) {
        if (!(plan instanceof Plan.ViewScan scan)) {
            return Plans.mapInputs(plan, input -> replaceFragments(input, newFragmentIds));
        }
        if (newFragmentIds.get(scan.fragmentId()) instanceof Integer newId) {
            return Optimizer.createViewScan(catalog.getFragment(newId), scan.filter(), catalog);
        }
        ViewFragment stored = Iterables.find(
                view.listFragments(), fragment -> fragment.table().id() == scan.fragmentId());
        Plan.Project rows = (Plan.Project) stored.rows();
        return addFragment(
                replaceFragments(rows.input(), newFragmentIds),
                stored.layout() == null
                        ? rows.expressions().subList(0, scan.groupWidth())
                        : stored.layout().keys(),
                stored.layout(),
                scan.types(),
                !stored.local());
    }

    private Plan bindSettings(Plan plan, StatementContext context) {
        if (plan instanceof Plan.SystemScan || plan instanceof Plan.Ordinal) {
            throw SqlException.createUnsupported("a materialized view of a system relation or a volatile function");
        }
        return Plans.mapNode(
                plan,
                input -> bindSettings(input, context),
                expression -> ConstantFolder.bindContext(expression, context));
    }

    /** Stores the rows of {@code plan}, unless computing them from its stored inputs costs no more than reading them would. */
    private Plan splitOutput(Plan plan) {
        if (!Plans.readsTables(plan)) {
            return plan;
        }
        LinearPlan linear = LinearPlan.collapse(plan);
        return switch (linear.source()) {
            case Plan.Scan _ -> linear.conjuncts().isEmpty() ? plan : storeRows(plan);
            case Plan.Join _, Plan.FlatMap _ -> storeRows(plan);
            case Plan.ViewScan _ -> plan;
            default -> splitSource(plan);
        };
    }

    private Plan splitSource(Plan plan) {
        return switch (plan) {
            case Plan.Aggregate aggregate -> storeAggregate(aggregate, view.resultTable());
            // An index on the sort columns serves the first rows of a table.
            case Plan.TopK topK when LinearPlan.collapse(topK.input()).source() instanceof Plan.Scan -> plan;
            case Plan.TopK _, Plan.Union _ -> Plans.mapInputs(plan, this::splitOutput);
            default -> Plans.mapInputs(plan, this::splitSource);
        };
    }

    /** Stores the aggregates below a fragment, and replaces other views' rows by their definitions. */
    private Plan splitInput(Plan plan) {
        if (plan instanceof Plan.Aggregate aggregate && Plans.readsTables(plan)) {
            return storeAggregate(aggregate, false);
        }
        if (!(plan instanceof Plan.ViewScan scan)) {
            return Plans.mapInputs(plan, this::splitInput);
        }
        if (catalog.getFragment(scan.fragmentId()).layout() != null) {
            return scan;
        }
        Plan rows = new Plan.Project(splitInput(scan.rows()), LinearPlan.createColumns(scan.types()));
        return scan.filter() == null ? rows : new Plan.Filter(rows, scan.filter());
    }

    private Plan storeRows(Plan plan) {
        return addFragment(
                splitInput(plan), LinearPlan.createColumns(plan.types()), null, plan.types(), view.resultTable());
    }

    private Plan storeAggregate(Plan.Aggregate aggregate, boolean requiresTable) {
        Plan parts = requiresTable ? null : LeftJoinAggregates.split(aggregate, part -> storeAggregate(part, false));
        if (parts != null) {
            return parts;
        }
        Plan.Aggregate split =
                new Plan.Aggregate(splitInput(aggregate.input()), aggregate.keys(), aggregate.aggregates());
        return ExtremeLookups.listExtremes(split).isEmpty()
                ? storeGroups(split, requiresTable)
                : ExtremeLookups.replaceExtremes(split, groups -> storeGroups(groups, requiresTable));
    }

    private Plan storeGroups(Plan.Aggregate aggregate, boolean requiresTable) {
        AggregateLayout layout = AggregateLayout.of(aggregate);
        return addFragment(aggregate.input(), layout.keys(), layout, aggregate.types(), requiresTable);
    }

    private Plan addFragment(
            Plan input,
            List<Expression> keys,
            @Nullable AggregateLayout layout,
            List<SqlType> types,
            boolean requiresTable) {
        List<Expression> columns = new ArrayList<>(keys);
        keys.forEach(key -> addDiscriminators(key, columns));
        if (columns.isEmpty()) {
            columns.add(Expressions.TRUE);
        }
        int keyWidth = columns.size();
        columns.addAll(layout == null ? List.of() : layout.sums());
        Plan rows = new Plan.Project(input, columns);
        int groupWidth = layout == null ? keys.size() : layout.groupWidth();
        boolean isLocal = !requiresTable && LinearPlan.collapse(rows).source() instanceof Plan.Scan;
        Contents contents = new Contents(rows, groupWidth, keyWidth, layout, types, isLocal);
        int id = catalog.hasReached(ClusterVersion.V0_6)
                ? idsByContents.computeIfAbsent(contents, this::createFragment)
                : createFragment(contents);
        return new Plan.ViewScan(id, new AccessPath.Full(), null, rows, groupWidth, types);
    }

    /** Returns the id of the new fragment. */
    private int createFragment(Contents contents) {
        int id = ids.getAsInt();
        TableDefinition.Index copy = new TableDefinition.Index(
                ids.getAsInt(),
                view.name(),
                IntStream.range(0, contents.groupWidth()).boxed().toList());
        fragments.add(new ViewFragment(
                ViewFragment.createTable(id, view.name(), contents.types(), List.of(), List.of(copy)),
                contents.rows(),
                contents.keyWidth(),
                contents.layout(),
                contents.isLocal()));
        return id;
    }

    /** Stored keys compare by SQL equality, so the text of a value keeps {@code 1.0} and {@code 1.00} in separate rows. */
    private static void addDiscriminators(Expression key, List<Expression> columns) {
        if (key instanceof Expression.Tuple tuple) {
            tuple.elements().forEach(element -> addDiscriminators(element, columns));
        } else if (key instanceof Expression.Case choice && key.type().kind() == TypeKind.RECORD) {
            addGuardedDiscriminators(choice, columns);
        } else if (key.type().equals(SqlType.of(TypeKind.BPCHAR))) {
            // A cast to text would drop the trailing spaces.
            columns.add(Intrinsics.createRepresentation(key));
        } else if (key.type().kind() != TypeKind.RECORD && Values.canDiffer(key.type())) {
            Expression text = Functions.BUILT_IN.castExpression(key, SqlType.TEXT, CastContext.EXPLICIT);
            columns.add(ConstantFolder.bindContext(text, StatementContext.EMPTY));
        }
    }

    /** A result of {@code choice}, such as the argument of an aggregate with FILTER, may fail for the rows that do not select it. */
    private static void addGuardedDiscriminators(Expression.Case choice, List<Expression> columns) {
        List<Expression> results = Relations.concat(choice.results(), List.of(choice.otherwise()));
        for (int index = 0; index < results.size(); index++) {
            List<Expression> discriminators = new ArrayList<>();
            addDiscriminators(results.get(index), discriminators);
            for (Expression discriminator : discriminators) {
                List<Expression> guarded = new ArrayList<>(
                        Collections.nCopies(results.size(), new Expression.Constant(null, discriminator.type())));
                guarded.set(index, discriminator);
                Expression otherwise = guarded.removeLast();
                columns.add(new Expression.Case(choice.conditions(), List.copyOf(guarded), otherwise));
            }
        }
    }
}
