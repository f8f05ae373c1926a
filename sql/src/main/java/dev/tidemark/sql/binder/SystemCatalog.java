package dev.tidemark.sql.binder;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.SystemObject;
import dev.tidemark.sql.parser.StatementParser;
import dev.tidemark.sql.syntax.ExpressionNode;
import dev.tidemark.sql.syntax.QualifiedName;
import dev.tidemark.sql.syntax.QueryNode;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The system objects by name. Their definitions are parsed on first use. Any thread may call it. */
public final class SystemCatalog {
    private final List<SystemObject> objects;
    private final Map<String, List<SystemObject>> objectsByName;
    private final Map<String, QueryNode> parsedQueries = new ConcurrentHashMap<>();

    public SystemCatalog(List<SystemObject> objects) {
        this.objects = objects;
        objectsByName = objects.stream().collect(Collectors.groupingBy(SystemObject::getQualifiedName));
    }

    /** Returns the name and columns of each table and view. It binds every view, so callers keep the result. */
    public List<SystemObject.Table> describeRelations() {
        return objects.stream()
                .flatMap(object -> switch (object) {
                    case SystemObject.Table table -> Stream.of(table);
                    case SystemObject.View view -> Stream.of(describeView(view));
                    case SystemObject.TableFunction _, SystemObject.Macro _ -> Stream.of();
                })
                .toList();
    }

    /** Returns the relations that a plan scans. It holds the definition of a system view instead. */
    public List<SystemObject.Table> listTables() {
        return ImmutableList.copyOf(Iterables.filter(objects, SystemObject.Table.class));
    }

    private SystemObject.Table describeView(SystemObject.View view) {
        BoundQuery query = new Binder(new BindContext(Catalog.INITIAL, this, List.of())).bindQuery(getQuery(view));
        return new SystemObject.Table(
                view.schema(), view.name(), Binder.describeColumns(query.names(), query.outputs(), query.origins()));
    }

    /** Returns the objects of class {@code type} that {@code name} refers to; only functions can have several. */
    <T extends SystemObject> List<T> findObjects(QualifiedName name, Class<T> type) {
        String schema = Objects.requireNonNullElse(name.schema(), QualifiedName.CATALOG_SCHEMA);
        return objectsByName.getOrDefault(schema + "." + name.name(), List.of()).stream()
                .filter(type::isInstance)
                .map(type::cast)
                .toList();
    }

    public boolean hasTableFunction(QualifiedName name) {
        return !findObjects(name, SystemObject.TableFunction.class).isEmpty();
    }

    boolean hasRelation(QualifiedName name) {
        return !findObjects(name, SystemObject.Table.class).isEmpty()
                || !findObjects(name, SystemObject.View.class).isEmpty();
    }

    QueryNode getQuery(SystemObject.View view) {
        return parsedQueries.computeIfAbsent(view.queryText(), StatementParser::parseQuery);
    }

    ExpressionNode getExpression(SystemObject.Macro macro) {
        QueryNode query =
                parsedQueries.computeIfAbsent("SELECT " + macro.expressionText(), StatementParser::parseQuery);
        return ((QueryNode.SingleColumn)
                        ((QueryNode.Select) query.body()).items().getFirst())
                .expression();
    }
}
