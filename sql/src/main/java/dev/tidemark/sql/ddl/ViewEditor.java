package dev.tidemark.sql.ddl;

import com.google.common.collect.Sets;
import dev.tidemark.core.ClusterVersion;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.SqlType;
import dev.tidemark.core.TypeKind;
import dev.tidemark.sql.binder.BindContext;
import dev.tidemark.sql.binder.Binder;
import dev.tidemark.sql.binder.BoundQuery;
import dev.tidemark.sql.binder.RelationNames;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.SchemaReferences;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.catalog.ViewCreation;
import dev.tidemark.sql.catalog.ViewDefinition;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.expression.Intrinsics;
import dev.tidemark.sql.expression.StatementContext;
import dev.tidemark.sql.logical.Relations;
import dev.tidemark.sql.plan.Plan;
import dev.tidemark.sql.plan.Plans;
import dev.tidemark.sql.syntax.Definition;
import dev.tidemark.sql.syntax.ExpressionNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Creates views and their indexes. */
public final class ViewEditor {
    private ViewEditor() {}

    static void createView(
            CatalogEditor editor, BindContext context, Definition.CreateView create, StatementContext execution) {
        ViewDefinition replaced = create.orReplace() && !create.materialized()
                ? RelationNames.findView(context.getCatalog(), create.name())
                : null;
        if (create.orReplace() && RelationNames.findTable(context.getCatalog(), create.name()) != null) {
            throw new SqlException(SqlState.WRONG_OBJECT_TYPE, "\"" + create.name() + "\" is not a view");
        }
        if (replaced == null && !editor.checkNewName(create.name(), create.ifNotExists())) {
            return;
        }
        int id = replaced == null ? editor.allocateId() : replaced.id();
        ViewDefinition view = planDefinition(
                context,
                new Binder(context).bindDefinitionQuery(create.query(), create.columnNames()),
                id,
                create.name().name(),
                create.materialized(),
                create.queryText(),
                create.resultTable());
        if (!context.getLockedQueries().listRows().isEmpty()) {
            // A reader of the view would not lock them.
            throw SqlException.createUnsupported("FOR UPDATE or FOR SHARE in the definition of a view");
        }
        if (replaced != null) {
            checkReplacement(editor, replaced, view);
        }
        // A plain view fixes only its literals, and reads other settings from the session of its reader.
        StatementContext usedContext = execution.retainSettings(
                view.materialized()
                        ? Plans.collectSettings(view.plan())
                        : Expressions.collectSettings(Intrinsics.TIME_ZONE));
        editor.getViews()
                .put(
                        id,
                        view.withCreation(
                                ViewCreation.capture(context.getCatalog(), view.dependencyIds(), usedContext)));
    }

    /** Returns the view over {@code query}, which was bound in {@code context}, without its storage. */
    public static ViewDefinition planDefinition(
            BindContext context,
            BoundQuery query,
            int id,
            String name,
            boolean materialized,
            String queryText,
            boolean resultTable) {
        Plan plan = new Binder(context).planView(query, materialized);
        if (!context.getCatalog().hasReached(ClusterVersion.V0_6)) {
            plan = useTablesOfRelease5(plan);
        }
        SchemaReferences references = context.getSchemaTracker().getReferences();
        if (context.getSchemaTracker().looksUpNames()) {
            // It would not know the relations that are created, renamed or dropped later.
            throw SqlException.createUnsupported("a view that casts anything but a literal to regclass");
        }
        Catalog catalog = context.getCatalog();
        if (!Sets.union(catalog.tables().keySet(), catalog.views().keySet()).containsAll(references.regclassIds())) {
            throw SqlException.createUnsupported(
                    "a view with a regclass literal that names neither a table nor a view");
        }
        Set<Integer> dependencyIds = new TreeSet<>(Sets.union(context.getDependencyIds(), references.regclassIds()));
        return new ViewDefinition(id, name, materialized, query.names(), queryText, plan, dependencyIds, resultTable)
                .withReferences(context.getNamedColumns(), references)
                .withPlannerVersion(ViewDefinition.getPlannerVersion(catalog));
    }

    /** Gateways of release 0.5.0 run the stored plan too, and have the timestamp of the feed only beside its position. */
    private static Plan useTablesOfRelease5(Plan plan) {
        return plan instanceof Plan.SystemScan scan && scan.name().equals("tidemark.feed_timestamp")
                ? new Plan.Project(
                        new Plan.SystemScan(
                                "tidemark.feed_position",
                                List.of(),
                                List.of(SqlType.of(TypeKind.PG_LSN), SqlType.INT8)),
                        List.of(new Expression.Column(1, SqlType.INT8)))
                : Plans.mapNode(plan, ViewEditor::useTablesOfRelease5, expression -> expression);
    }

    private static void checkReplacement(CatalogEditor editor, ViewDefinition replaced, ViewDefinition view) {
        if (replaced.materialized()) {
            throw new SqlException(SqlState.WRONG_OBJECT_TYPE, "\"" + view.name() + "\" is not a view");
        }
        if (view.dependencyIds().contains(view.id())
                || !editor.findDependents(view.id()).isEmpty()) {
            throw SqlException.createUnsupported("replacing a view that a view reads");
        }
        int width = replaced.columnNames().size();
        if (view.columnNames().size() < width
                || !view.columnNames().subList(0, width).equals(replaced.columnNames())
                || !view.plan().types().subList(0, width).equals(replaced.plan().types())) {
            throw new SqlException(
                    SqlState.INVALID_TABLE_DEFINITION,
                    "cannot drop, rename or change the type of a column of view \"" + view.name() + "\"");
        }
    }

    static void createIndex(CatalogEditor editor, ViewDefinition view, Definition.CreateIndex create) {
        List<String> keyNames = new ArrayList<>();
        for (Definition.IndexKey key : create.keys()) {
            if (!(key.value() instanceof ExpressionNode.ColumnReference column)) {
                throw SqlException.createUnsupported("an index on an expression of a materialized view");
            }
            keyNames.add(column.name());
        }
        List<String> columnNames = Relations.concat(keyNames, create.includedNames());
        for (String columnName : columnNames) {
            if (!view.columnNames().contains(columnName)) {
                throw new SqlException(SqlState.UNDEFINED_COLUMN, "column \"" + columnName + "\" does not exist");
            }
        }
        if (create.name() == null || editor.checkNewName(create.name(), create.ifNotExists())) {
            String name = editor.chooseIndexName(create.name(), view.name(), columnNames, "idx");
            TableDefinition.Index index = new TableDefinition.Index(
                    editor.allocateId(),
                    name,
                    keyNames.stream()
                            .distinct()
                            .map(view.columnNames()::indexOf)
                            .toList());
            editor.getViews().put(view.id(), view.withIndexes(Relations.concat(view.indexes(), List.of(index))));
        }
    }
}
