package dev.tidemark.sql.explain;

import com.google.common.base.Ascii;
import dev.tidemark.core.TypeKind;
import dev.tidemark.sql.expression.ComparisonOperator;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expression.AnyComparison;
import dev.tidemark.sql.expression.Expression.Column;
import dev.tidemark.sql.expression.Expression.Comparison;
import dev.tidemark.sql.expression.Expression.Constant;
import dev.tidemark.sql.expression.Expression.Parameter;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.expression.Intrinsics;
import dev.tidemark.sql.value.ValueFormats;
import java.time.ZoneOffset;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Renders an expression in a notation close to SQL. */
public final class ExpressionPrinter {
    private static final int MAX_ELEMENT_COUNT = 20;
    private static final int MAX_CONSTANT_LENGTH = 200;

    private final List<String> columnNames;

    public ExpressionPrinter(List<String> columnNames) {
        this.columnNames = columnNames;
    }

    public String formatExpression(Expression expression) {
        return switch (Expressions.stripRelabeling(expression)) {
            case Column column -> columnNames.get(column.index());
            case Constant constant -> formatConstant(constant);
            case Parameter parameter -> "$" + (parameter.index() + 1);
            case Expression.Call call -> formatCall(call);
            case Comparison comparison ->
                formatOperand(comparison.left()) + " " + getSymbol(comparison.operator()) + " "
                        + formatOperand(comparison.right());
            case AnyComparison comparison ->
                formatOperand(comparison.left()) + " " + getSymbol(comparison.operator()) + " ANY ("
                        + formatExpression(comparison.array()) + ")";
            case Expression.IsNull test -> formatOperand(test.operand()) + " IS NULL";
            case Expression.Not not ->
                not.operand() instanceof Expression.IsNull test
                        ? formatOperand(test.operand()) + " IS NOT NULL"
                        : "NOT " + formatOperand(not.operand());
            case Expression.And and -> formatConnective(and.operands(), " AND ");
            case Expression.Or or -> formatConnective(or.operands(), " OR ");
            case Expression.Case choice ->
                IntStream.range(0, choice.conditions().size())
                        .mapToObj(index ->
                                " WHEN " + formatExpression(choice.conditions().get(index)) + " THEN "
                                        + formatExpression(choice.results().get(index)))
                        .collect(Collectors.joining(
                                "", "CASE", " ELSE " + formatExpression(choice.otherwise()) + " END"));
            case Expression.Coalesce coalesce -> "COALESCE(" + formatList(coalesce.operands()) + ")";
            case Expression.Tuple tuple ->
                tuple.type().isArray()
                        ? "ARRAY[" + formatList(tuple.elements()) + "]"
                        : "ROW(" + formatList(tuple.elements()) + ")";
            case Expression.Raise raise -> "error(" + raise.error().state().getCode() + ")";
        };
    }

    String formatList(List<Expression> expressions) {
        return expressions.stream()
                .limit(MAX_ELEMENT_COUNT)
                .map(this::formatExpression)
                .collect(Collectors.joining(", ", "", expressions.size() > MAX_ELEMENT_COUNT ? ", ..." : ""));
    }

    /** Returns the name in the identifier of an overload. */
    static String getFunctionName(String identifier) {
        int end = identifier.indexOf('(');
        return end < 0 ? identifier : identifier.substring(0, end);
    }

    private String formatCall(Expression.Call call) {
        String name = getFunctionName(call.function());
        List<Expression> arguments = call.arguments().stream()
                .filter(argument -> !argument.equals(Intrinsics.TIME_ZONE))
                .toList();
        if (call.equals(Intrinsics.NOW)) {
            return "now()";
        }
        if (isOperator(call)) {
            return (arguments.size() == 1 ? name : formatOperand(arguments.getFirst()) + " " + name + " ")
                    + formatOperand(arguments.getLast());
        }
        return name.endsWith("cast")
                ? formatOperand(arguments.getFirst()) + "::" + call.type()
                : name.replace("$", "") + "(" + formatList(arguments) + ")";
    }

    private static boolean isOperator(Expression.Call call) {
        return !Character.isJavaIdentifierStart(call.function().charAt(0));
    }

    private String formatConnective(List<Expression> operands, String separator) {
        return operands.stream()
                .map(operand -> operand instanceof Expression.And || operand instanceof Expression.Or
                        ? formatOperand(operand)
                        : formatExpression(operand))
                .collect(Collectors.joining(separator));
    }

    private String formatOperand(Expression operand) {
        Expression plain = Expressions.stripRelabeling(operand);
        boolean needsParentheses =
                plain instanceof Expression.Condition || (plain instanceof Expression.Call call && isOperator(call));
        return needsParentheses ? "(" + formatExpression(plain) + ")" : formatExpression(plain);
    }

    private static String formatConstant(Constant constant) {
        return switch (constant.value()) {
            case null -> "NULL";
            case Boolean value -> value.toString();
            case Object value
            when constant.type().kind() == TypeKind.RECORD ->
                Ascii.truncate(value.toString(), MAX_CONSTANT_LENGTH, "...");
            case Object value -> {
                String text = Ascii.truncate(
                        ValueFormats.formatText(value, constant.type(), ZoneOffset.UTC), MAX_CONSTANT_LENGTH, "...");
                yield value instanceof Number
                                && text.matches("[-0-9.]+")
                                && constant.type().kind() != TypeKind.DATE
                        ? text
                        : "'" + text.replace("'", "''") + "'";
            }
        };
    }

    static String getSymbol(ComparisonOperator operator) {
        return switch (operator) {
            case EQUAL -> "=";
            case NOT_EQUAL -> "<>";
            case LESS -> "<";
            case LESS_OR_EQUAL -> "<=";
            case GREATER -> ">";
            case GREATER_OR_EQUAL -> ">=";
            case NOT_DISTINCT -> "IS NOT DISTINCT FROM";
        };
    }
}
