package dev.tidemark.sql.binder;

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

/** The system objects by name. Their definitions are parsed on first use. Any thread may call it. */
public final class SystemCatalog {
    private final Map<String, List<SystemObject>> objectsByName;
    private final Map<String, QueryNode> parsedQueries = new ConcurrentHashMap<>();

    public SystemCatalog(List<SystemObject> objects) {
        objectsByName = objects.stream().collect(Collectors.groupingBy(SystemObject::getQualifiedName));
    }

    /** Returns the objects of class {@code type} that {@code name} refers to; only functions can have several. */
    <T extends SystemObject> List<T> findObjects(QualifiedName name, Class<T> type) {
        String schema = Objects.requireNonNullElse(name.schema(), QualifiedName.CATALOG_SCHEMA);
        return objectsByName.getOrDefault(schema + "." + name.name(), List.of()).stream()
                .filter(type::isInstance)
                .map(type::cast)
                .toList();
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
