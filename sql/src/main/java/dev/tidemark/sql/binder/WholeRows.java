package dev.tidemark.sql.binder;

import dev.tidemark.core.SqlType;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expression.Column;
import dev.tidemark.sql.expression.Expression.Constant;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.syntax.ExpressionNode;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Binds the name of a relation where it stands for the relation's current row. Such a row is NULL if an outer join or a write has none. */
final class WholeRows {
    private static final Set<String> JSON_FUNCTIONS = Set.of(
            "to_json", "to_jsonb", "json_build_object", "jsonb_build_object", "json_build_array", "jsonb_build_array");

    private final ExpressionBinder binder;

    WholeRows(ExpressionBinder binder) {
        this.binder = binder;
    }

    /** Binds the arguments of {@code call}. For a JSON function a whole row is an object, and for {@code count} any value. */
    List<Expression> bindArguments(ExpressionNode.Call call) {
        String name = call.name().name();
        boolean isCount = name.equals("count") && !call.distinct();
        return call.arguments().stream()
                .map(argument -> (isCount || JSON_FUNCTIONS.contains(name))
                                && findFields(argument, !isCount) instanceof List<Scope.Field> fields
                        ? selectIfPresent(
                                fields, isCount ? Expressions.TRUE : createObject(fields, name.contains("jsonb")))
                        : binder.bind(argument))
                .toList();
    }

    /** Returns the columns of a whole row or of a row constructor, or else the single value. */
    List<Expression> bindFields(ExpressionNode node) {
        return findFields(node, true) instanceof List<Scope.Field> fields
                ? fields.stream().<Expression>map(Scope.Field::column).toList()
                : binder.bindElements(node);
    }

    private @Nullable List<Scope.Field> findFields(ExpressionNode node, boolean readsColumns) {
        List<Scope.Field> fields = binder.getScope().findWholeRow(node);
        if (fields != null && readsColumns) {
            binder.getContext().getSchemaTracker().noteWholeRow(fields);
            fields.forEach(field -> binder.getContext().noteReference(field.column()));
        }
        return fields;
    }

    private Expression createObject(List<Scope.Field> fields, boolean isJsonb) {
        List<Expression> members = fields.stream()
                .<Expression>flatMap(field -> Stream.of(new Constant(field.name(), SqlType.TEXT), field.column()))
                .toList();
        return binder.getContext()
                .getFunctions()
                .resolveFunction(isJsonb ? "jsonb_build_object" : "$json_row", members);
    }

    private static Expression selectIfPresent(List<Scope.Field> fields, Expression value) {
        return fields.getFirst().presence() instanceof Column presence
                ? new Expression.Case(
                        List.of(new Expression.IsNull(presence)), List.of(new Constant(null, value.type())), value)
                : value;
    }
}
