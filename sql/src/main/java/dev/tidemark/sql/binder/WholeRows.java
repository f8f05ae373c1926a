package dev.tidemark.sql.binder;

import dev.tidemark.core.SqlType;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expression.Column;
import dev.tidemark.sql.expression.Expression.Constant;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.logical.Predicates;
import dev.tidemark.sql.logical.Relations;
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

    /** A whole row or a record IS NULL if all its fields are, and IS NOT NULL if none is. A nested record counts as one value. */
    Expression bindNullTest(ExpressionNode.IsNull test) {
        List<Scope.Field> fields = findFields(test.operand(), true);
        List<Expression> values = fields != null
                ? fields.stream().<Expression>map(Scope.Field::column).toList()
                : binder.bindElements(test.operand());
        if (fields == null
                && !(test.operand() instanceof ExpressionNode.RowConstructor)
                && values.getFirst().type().equals(SqlType.RECORD)) {
            Expression fieldTest = binder.getContext()
                    .getFunctions()
                    .resolveFunction(test.negated() ? "$has_no_nulls" : "$has_only_nulls", values);
            return new Expression.Coalesce(
                    List.of(fieldTest, test.negated() ? Expressions.FALSE : Expressions.TRUE), SqlType.BOOLEAN);
        }
        return Expressions.combineConjuncts(Relations.mapAll(
                values,
                value -> test.negated()
                        ? Predicates.createIsNotNull(binder.getScope().markRewrittenOperand(value))
                        : new Expression.IsNull(value)));
    }

    private @Nullable List<Scope.Field> findFields(ExpressionNode node, boolean readsColumns) {
        List<Scope.Field> fields = binder.getScope().findWholeRow(node);
        if (fields != null && node instanceof ExpressionNode.ColumnReference reference) {
            binder.getContext().getImplicitReferences().noteName(reference.name(), false);
        }
        if (fields != null && readsColumns) {
            binder.getContext().getImplicitReferences().noteColumnListUse();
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

    private Expression selectIfPresent(List<Scope.Field> fields, Expression value) {
        return fields.getFirst().presence() instanceof Column presence
                ? new Expression.Case(
                        List.of(new Expression.IsNull(binder.getContext().noteReference(presence))),
                        List.of(new Constant(null, value.type())),
                        value)
                : value;
    }
}
