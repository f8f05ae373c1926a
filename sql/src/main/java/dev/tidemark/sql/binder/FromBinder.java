package dev.tidemark.sql.binder;

import com.google.common.collect.Iterables;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.sql.catalog.Privilege;
import dev.tidemark.sql.catalog.ResultColumn;
import dev.tidemark.sql.catalog.SystemObject;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.catalog.ViewDefinition;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expression.Column;
import dev.tidemark.sql.logical.PlanImporter;
import dev.tidemark.sql.logical.PlanningContext;
import dev.tidemark.sql.logical.Projection;
import dev.tidemark.sql.logical.Relation;
import dev.tidemark.sql.logical.Relations;
import dev.tidemark.sql.plan.Plan;
import dev.tidemark.sql.plan.Plans;
import dev.tidemark.sql.syntax.FromNode;
import dev.tidemark.sql.syntax.QualifiedName;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Binds the tables, views, subqueries and joins of a FROM clause. */
final class FromBinder {
    private final BindContext context;
    private final Scope outer;

    /** Bound FROM items. */
    record Source(Relation relation, List<Scope.Field> fields) {}

    FromBinder(BindContext context, Scope outer) {
        this.context = context;
        this.outer = outer;
    }

    static List<Scope.Field> createFields(@Nullable String relationName, List<String> names, List<Column> columns) {
        return IntStream.range(0, names.size())
                .mapToObj(index -> new Scope.Field(relationName, names.get(index), columns.get(index), false))
                .toList();
    }

    Source bindFromList(List<FromNode> nodes) {
        Source result = nodes.isEmpty() ? new Source(Relation.UNIT, List.of()) : bindItem(nodes.getFirst(), List.of());
        for (int index = 1; index < nodes.size(); index++) {
            Source right = bindItem(nodes.get(index), result.fields());
            result = new JoinBinder(context, outer).bindCrossJoin(result, right);
        }
        return result;
    }

    /** {@code lateralFields} are those of the preceding items. */
    private Source bindItem(FromNode node, List<Scope.Field> lateralFields) {
        Source item = bindUnnotedItem(node, lateralFields);
        if (!(node instanceof FromNode.Join)) {
            context.getLockedQueries()
                    .noteFromItem(
                            item.fields().isEmpty()
                                    ? null
                                    : item.fields().getFirst().relationName(),
                            item.relation());
        }
        return item;
    }

    private Source bindUnnotedItem(FromNode node, List<Scope.Field> lateralFields) {
        return context.getPlanning().runNested(() -> switch (node) {
            case FromNode.Table table -> {
                if (table.alias() != null && !table.alias().columnNames().isEmpty()) {
                    context.getSchemaTracker().noteImplicitColumns(table);
                    context.getImplicitReferences().noteColumnListUse();
                }
                yield applyAlias(bindRelation(table.name()), table.alias());
            }
            case FromNode.Derived derived ->
                applyAlias(
                        createSource(
                                null,
                                new QueryBinder(context)
                                        .bindQuery(
                                                derived.query(),
                                                derived.lateral() ? outer.createChild(lateralFields) : outer)),
                        derived.alias());
            case FromNode.TableFunction function ->
                applyAlias(
                        new TableFunctionBinder(context, outer.createChild(lateralFields)).bindFunction(function),
                        function.alias());
            case FromNode.RecordFunction function ->
                applyAlias(
                        new TableFunctionBinder(context, outer.createChild(lateralFields)).bindRecordFunction(function),
                        function.call().alias());
            case FromNode.Aliased aliased -> {
                if (!aliased.alias().columnNames().isEmpty()) {
                    context.getImplicitReferences().noteColumnListUse();
                }
                yield applyAlias(bindItem(aliased.input(), lateralFields), aliased.alias());
            }
            case FromNode.Join join -> {
                Source left = bindItem(join.left(), lateralFields);
                yield new JoinBinder(context, outer)
                        .bindJoin(join, left, bindItem(join.right(), Relations.concat(lateralFields, left.fields())));
            }
        });
    }

    private Source bindRelation(QualifiedName name) {
        if (name.schema() == null && outer.findCommonTable(name.name()) instanceof CommonTable table) {
            Source reference = table.bindReference();
            context.getLockedQueries().noteIndependentQuery(reference.relation());
            return reference;
        }
        PlanningContext planning = context.getPlanning();
        SystemCatalog system = context.getSystemCatalog();
        if (Iterables.getFirst(system.findObjects(name, SystemObject.Table.class), null)
                instanceof SystemObject.Table table) {
            return createSystemScan(planning, table, List.of(), table.columns());
        }
        if (Iterables.getFirst(system.findObjects(name, SystemObject.View.class), null)
                instanceof SystemObject.View view) {
            return createSource(name.name(), new QueryBinder(context).bindQuery(system.getQuery(view), Scope.EMPTY));
        }
        if (RelationNames.findView(context.getCatalog(), name) instanceof ViewDefinition view) {
            view.checkReadable();
            // Release 0.3.0 stored such views.
            if (Plans.containsNode(
                    view.plan(),
                    node -> node instanceof Plan.SystemScan call
                            && !call.arguments().isEmpty())) {
                throw SqlException.createUnsupported(
                        "reading the view " + view.name() + ", which calls a function with side effects,");
            }
            context.getDependencyIds().add(view.id());
            context.requirePrivilege(view.id(), Privilege.SELECT);
            Projection projection =
                    new PlanImporter(planning, context.getCatalog()).importPlan(planning.rewriteView(view));
            Relation rows = context.getVolatileCalls().renumberCalls(planning.checkRelation(projection.relation()));
            return new Source(
                    context.getProtectedViews().protectView(context.getCatalog(), view, planning, rows),
                    Scope.addOrigins(
                            createFields(name.name(), view.columnNames(), projection.columns()),
                            index -> new ResultColumn.Origin(view.id(), index + 1)));
        }
        TableDefinition table = RelationNames.getTable(context.getCatalog(), name);
        Relation.Scan scan = planning.createScan(table);
        context.noteScan(scan);
        context.requirePrivilege(table.id(), Privilege.SELECT);
        List<Scope.Field> fields = Scope.createFields(name.name(), table, scan.columns());
        context.getSchemaTracker().noteTable(table.id(), fields);
        return new Source(scan, fields);
    }

    static Source createSystemScan(
            PlanningContext planning,
            SystemObject object,
            List<Expression> arguments,
            List<ResultColumn> resultColumns) {
        List<Column> columns = planning.createColumns(
                resultColumns.stream().map(ResultColumn::type).toList());
        return new Source(
                new Relation.SystemScan(object.getQualifiedName(), arguments, columns),
                createFields(
                        object.name(),
                        resultColumns.stream().map(ResultColumn::name).toList(),
                        columns));
    }

    Source createSource(@Nullable String relationName, BoundQuery query) {
        Projection projection = query.moveOrderToRelation(context).materialize(context);
        List<Scope.Field> fields = createFields(relationName, query.names(), projection.columns());
        context.getSchemaTracker().noteSubquery(fields);
        return new Source(projection.relation(), Scope.addOrigins(fields, query.origins()::get));
    }

    Source applyAlias(Source source, FromNode.@Nullable Alias alias) {
        if (alias == null) {
            return source;
        }
        List<Scope.Field> fields =
                source.fields().stream().filter(field -> !field.qualifiedOnly()).toList();
        if (!alias.columnNames().isEmpty()) {
            context.notePositionalUse(fields.stream().map(Scope.Field::column).toList());
        }
        List<String> names =
                renameColumns(fields.stream().map(Scope.Field::name).toList(), alias.columnNames());
        if (names.size() > fields.size()) {
            throw new SqlException(
                    SqlState.INVALID_COLUMN_REFERENCE,
                    "table \"" + alias.name() + "\" has " + fields.size() + " columns available but " + names.size()
                            + " columns specified");
        }
        List<Scope.Field> renamed = Scope.addOrigins(
                createFields(
                        alias.name(),
                        names,
                        fields.stream().map(Scope.Field::column).toList()),
                index -> fields.get(index).origin());
        return new Source(
                source.relation(),
                fields.size() == 1 && fields.getFirst().isWholeRow()
                        ? List.of(renamed.getFirst().toWholeRow())
                        : renamed);
    }

    /** Returns {@code newNames}, followed by the elements of {@code names} that they do not replace. */
    static List<String> renameColumns(List<String> names, List<String> newNames) {
        return Relations.concat(newNames, names.subList(Math.min(newNames.size(), names.size()), names.size()));
    }
}
