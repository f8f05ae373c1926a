package dev.tidemark.sql.binder;

import dev.tidemark.sql.syntax.ExpressionNode;
import dev.tidemark.sql.syntax.QueryNode;
import org.jspecify.annotations.Nullable;

/** Derives the name of a result column that has no alias, as PostgreSQL does. */
final class ColumnNames {
    static final String ANONYMOUS = "?column?";

    private ColumnNames() {}

    static String deriveName(ExpressionNode node) {
        if (findOwnName(node) instanceof String name) {
            return name;
        }
        return switch (node) {
            case ExpressionNode.Cast cast -> cast.type().getCatalogName();
            case ExpressionNode.Collate collate -> deriveName(collate.operand());
            case ExpressionNode.Case _ -> "case";
            default -> ANONYMOUS;
        };
    }

    /** Returns a name that an enclosing cast or CASE keeps, or null. */
    private static @Nullable String findOwnName(@Nullable ExpressionNode node) {
        return switch (node) {
            case ExpressionNode.ColumnReference column -> column.name();
            case ExpressionNode.Call call -> call.name().name();
            case ExpressionNode.WindowCall window -> findOwnName(window.call());
            case ExpressionNode.OrderedSetCall ordered -> findOwnName(ordered.call());
            case ExpressionNode.Cast cast -> findOwnName(cast.operand());
            case ExpressionNode.Collate collate -> findOwnName(collate.operand());
            case ExpressionNode.Case choice -> findOwnName(choice.otherwise());
            case ExpressionNode.Subscript subscript -> findOwnName(subscript.container());
            case ExpressionNode.Slice slice -> findOwnName(slice.container());
            case ExpressionNode.Exists _ -> "exists";
            case ExpressionNode.ArraySubquery _, ExpressionNode.ArrayConstructor _ -> "array";
            case ExpressionNode.RowConstructor _ -> "row";
            case ExpressionNode.Subquery subquery -> findFirstName(subquery.query());
            case null, default -> null;
        };
    }

    private static @Nullable String findFirstName(QueryNode query) {
        return switch (query.body()) {
            case QueryNode.Select select ->
                !select.items().isEmpty() && select.items().getFirst() instanceof QueryNode.SingleColumn item
                        ? getName(item)
                        : null;
            case QueryNode.Write _ -> null;
            case QueryNode.ValuesList _ -> "column1";
            case QueryNode.SetOperation operation ->
                findFirstName(operation.inputs().getFirst());
            case QueryNode.Nested nested -> findFirstName(nested.query());
        };
    }

    static String getName(QueryNode.SingleColumn item) {
        return item.alias() != null ? item.alias() : deriveName(item.expression());
    }
}
