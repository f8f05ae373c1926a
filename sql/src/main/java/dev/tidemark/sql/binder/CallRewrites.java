package dev.tidemark.sql.binder;

import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.SqlType;
import dev.tidemark.sql.logical.Relations;
import dev.tidemark.sql.syntax.ExpressionNode;
import dev.tidemark.sql.syntax.QualifiedName;
import dev.tidemark.sql.syntax.QueryNode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Expresses the JSON and ordered-set aggregates by {@code array_agg}, and named arguments by positional ones. */
final class CallRewrites {
    private static final List<String> INTERVAL_PARAMETERS =
            List.of("years", "months", "weeks", "days", "hours", "mins", "secs");

    private CallRewrites() {}

    /** Returns the equivalent of a call of a built-in function, or null if it needs no rewriting. */
    static @Nullable ExpressionNode rewriteCall(ExpressionNode.Call call, Scope scope) {
        if (call.arguments().stream().anyMatch(argument -> getArgumentName(argument) != null)) {
            return orderNamedArguments(call);
        }
        String name = call.name().name();
        boolean hasWholeRow = call.arguments().size() == 1
                && scope.findWholeRow(call.arguments().getFirst()) != null;
        List<ExpressionNode> elements = hasWholeRow
                ? List.of(createCall(
                        call,
                        name.equals("json_agg") ? "to_json" : "to_jsonb",
                        call.arguments().getFirst()))
                : call.arguments();
        return switch (name) {
            case "row_to_json" -> hasWholeRow ? copyCall(call, "to_json", call.arguments()) : null;
            case "merge_action" ->
                new ExpressionNode.ColumnReference(
                        MergeBinder.ACTION_FIELD,
                        MergeBinder.ACTION_FIELD,
                        call.name().position());
            case "percentile_cont", "percentile_disc", "mode" ->
                throw new SqlException(
                        SqlState.WRONG_OBJECT_TYPE, "WITHIN GROUP is required for ordered-set aggregate " + name);
            case "json_object_agg" -> mergeObjects(call, "json");
            case "jsonb_agg" -> createCall(call, "to_jsonb", collectValues(call, elements));
            case "json_agg" ->
                ExpressionNode.Call.of(
                        "$json_agg",
                        List.of(
                                collectValues(call, elements),
                                new ExpressionNode.Literal(hasWholeRow, SqlType.BOOLEAN)),
                        call.name().position());
            case "jsonb_object_agg" -> mergeObjects(call, "jsonb");
            default -> null;
        };
    }

    /** Returns the equivalent of {@code call}, whose order is that of WITHIN GROUP. */
    static ExpressionNode rewriteOrderedSet(ExpressionNode.Call call, UnaryOperator<ExpressionNode> fractionTyper) {
        String name = call.name().name();
        if (!Set.of("percentile_cont", "percentile_disc", "mode").contains(name)
                || call.order().size() != 1) {
            throw SqlException.createUnsupported("WITHIN GROUP for this call of " + name);
        }
        QueryNode.SortItem order = call.order().getFirst();
        ExpressionNode value = name.equals("percentile_cont")
                ? createCall(call, "$continuous", order.expression())
                : order.expression();
        ExpressionNode sorted = new ExpressionNode.Call(
                new QualifiedName(
                        QualifiedName.CATALOG_SCHEMA, "array_agg", call.name().position()),
                List.of(value),
                false,
                false,
                List.of(new QueryNode.SortItem(value, order.descending(), order.nullsFirst())),
                call.filter());
        return ExpressionNode.Call.of(
                "$" + name,
                Relations.concat(
                        List.of(sorted),
                        call.arguments().stream().map(fractionTyper).toList()),
                call.name().position());
    }

    private static ExpressionNode mergeObjects(ExpressionNode.Call call, String type) {
        ExpressionNode member = ExpressionNode.Call.of(
                type + "_build_object", call.arguments(), call.name().position());
        return createCall(call, "$" + type + "_merge", collectValues(call, List.of(member)));
    }

    private static ExpressionNode createCall(ExpressionNode.Call original, String name, ExpressionNode argument) {
        return ExpressionNode.Call.of(name, List.of(argument), original.name().position());
    }

    private static ExpressionNode collectValues(ExpressionNode.Call call, List<ExpressionNode> arguments) {
        return copyCall(call, "array_agg", arguments);
    }

    private static ExpressionNode copyCall(ExpressionNode.Call call, String name, List<ExpressionNode> arguments) {
        return new ExpressionNode.Call(
                new QualifiedName(
                        QualifiedName.CATALOG_SCHEMA, name, call.name().position()),
                arguments,
                call.star(),
                call.distinct(),
                call.order(),
                call.filter());
    }

    private static ExpressionNode orderNamedArguments(ExpressionNode.Call call) {
        if (!call.name().name().equals("make_interval")) {
            throw SqlException.createUnsupported("a named argument of " + call.name());
        }
        Map<Integer, ExpressionNode> valuesByIndex = new HashMap<>();
        boolean hasNamedArgument = false;
        for (ExpressionNode argument : call.arguments()) {
            String name = getArgumentName(argument);
            if (name == null && hasNamedArgument) {
                throw new SqlException(SqlState.SYNTAX_ERROR, "positional argument cannot follow named argument");
            }
            hasNamedArgument |= name != null;
            int index = name == null ? valuesByIndex.size() : INTERVAL_PARAMETERS.indexOf(name);
            if (index < 0 || index >= INTERVAL_PARAMETERS.size()) {
                throw new SqlException(
                        SqlState.UNDEFINED_FUNCTION,
                        "the parameters of make_interval are " + String.join(", ", INTERVAL_PARAMETERS));
            }
            if (valuesByIndex.put(index, name == null ? argument : ((ExpressionNode.Binary) argument).right())
                    != null) {
                throw new SqlException(
                        SqlState.SYNTAX_ERROR,
                        "argument name \"" + INTERVAL_PARAMETERS.get(index) + "\" used more than once");
            }
        }
        ExpressionNode zero = new ExpressionNode.Literal(0L, SqlType.INT4);
        return ExpressionNode.Call.of(
                "make_interval",
                IntStream.range(0, INTERVAL_PARAMETERS.size())
                        .mapToObj(index -> valuesByIndex.getOrDefault(index, zero))
                        .toList(),
                call.name().position());
    }

    /** The grammar reads {@code name => value} as a binary operator. */
    private static @Nullable String getArgumentName(ExpressionNode argument) {
        return argument instanceof ExpressionNode.Binary binary
                        && binary.operator().equals("=>")
                        && binary.left() instanceof ExpressionNode.ColumnReference column
                ? column.name()
                : null;
    }
}
