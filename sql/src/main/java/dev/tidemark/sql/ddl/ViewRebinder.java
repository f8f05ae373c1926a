package dev.tidemark.sql.ddl;

import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.sql.binder.BindContext;
import dev.tidemark.sql.binder.Binder;
import dev.tidemark.sql.binder.BoundQuery;
import dev.tidemark.sql.binder.SystemCatalog;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.ColumnDefinition;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.catalog.ViewCreation;
import dev.tidemark.sql.catalog.ViewDefinition;
import dev.tidemark.sql.parser.StatementParser;
import dev.tidemark.sql.view.MaterializedViews;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntSupplier;

/** Plans the text of a view again, as its {@link ViewCreation} says that it was meant. It infers nothing. */
public final class ViewRebinder {
    private ViewRebinder() {}

    /** {@code catalog} has the new forms of the views that {@code stored} reads, and {@code ids} supplies those of the new storage. */
    public static ViewDefinition rebindView(
            ViewDefinition stored,
            int id,
            ViewCreation creation,
            Catalog catalog,
            SystemCatalog systemCatalog,
            IntSupplier ids) {
        BindContext context = new BindContext(restoreNames(catalog, creation), systemCatalog, List.of());
        ViewDefinition bound = ViewEditor.planDefinition(
                context,
                selectColumns(stored, new Binder(context).bindQuery(StatementParser.parseQuery(stored.queryText()))),
                id,
                stored.name(),
                stored.materialized(),
                stored.queryText(),
                stored.resultTable());
        ViewDefinition view = bound.withCreation(creation)
                .withStorage(StoredLiterals.resolveLiterals(bound.plan(), creation.toContext()), null);
        return view.materialized() ? MaterializedViews.planStorage(view, catalog, ids, creation.toContext()) : view;
    }

    /** Relations that the text does not name get reserved names, because they may have taken one of its names since. */
    private static Catalog restoreNames(Catalog catalog, ViewCreation creation) {
        Map<Integer, ViewCreation.Names> names = creation.namesByRelationId();
        Map<Integer, TableDefinition> tables = new TreeMap<>(catalog.tables());
        tables.replaceAll((id, table) -> names.get(id) instanceof ViewCreation.Names former
                ? restoreColumns(table, former.columnNames()).withIdentity(former.relationName(), table.kind())
                : table.withIdentity("$" + id, table.kind()));
        Map<Integer, ViewDefinition> views = new TreeMap<>(catalog.views());
        views.replaceAll((id, view) ->
                view.withName(names.get(id) instanceof ViewCreation.Names former ? former.relationName() : "$" + id));
        return catalog.withDefinitions(catalog.nextId(), tables, views);
    }

    /** A later column must not join a {@code *}, and a dropped one still counts in a list of aliases. */
    private static TableDefinition restoreColumns(TableDefinition table, List<String> formerNames) {
        List<ColumnDefinition> columns = new ArrayList<>(table.columns());
        for (int position = 0; position < columns.size(); position++) {
            ColumnDefinition column = columns.get(position);
            if (position >= formerNames.size()) {
                columns.set(position, ColumnDefinition.createHidden("$" + position, column.type()));
            } else if (!formerNames.get(position).isEmpty()) {
                String name = formerNames.get(position);
                columns.set(
                        position, column.hidden() ? ColumnDefinition.of(name, column.type()) : column.withName(name));
            }
        }
        return table.withColumns(columns);
    }

    /** A {@code *} over a system relation may stand for more columns in this release. */
    public static BoundQuery selectColumns(ViewDefinition stored, BoundQuery bound) {
        List<String> names = stored.columnNames();
        if (bound.names().size() == names.size()) {
            return new BoundQuery(bound.relation(), names, bound.outputs(), bound.order(), bound.origins());
        }
        if (!bound.names().containsAll(names)
                || Set.copyOf(bound.names()).size() < bound.names().size()) {
            throw new SqlException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "its query has %d columns instead of %d"
                            .formatted(bound.names().size(), names.size()));
        }
        List<Integer> positions = names.stream().map(bound.names()::indexOf).toList();
        return new BoundQuery(
                bound.relation(),
                names,
                positions.stream().map(bound.outputs()::get).toList(),
                bound.order(),
                positions.stream().map(bound.origins()::get).toList());
    }
}
