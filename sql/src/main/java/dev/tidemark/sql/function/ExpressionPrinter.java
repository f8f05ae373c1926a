package dev.tidemark.sql.function;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import dev.tidemark.core.SqlType;
import dev.tidemark.core.TypeKind;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.expression.Intrinsics;
import dev.tidemark.sql.expression.UserNames;
import dev.tidemark.sql.value.Texts;
import dev.tidemark.sql.value.TypeNames;
import dev.tidemark.sql.value.ValueFormats;
import java.time.ZoneOffset;
import java.util.List;
import java.util.function.IntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Prints a bound expression as SQL, for people to read. Hidden arguments and casts that the user did not write are omitted. */
public final class ExpressionPrinter {
    private static final Pattern QUANTIFIED_OPERATOR = Pattern.compile("(any|all)(\\W+)");

    private final IntFunction<String> columnNames;
    private final boolean castsNumbers;

    private ExpressionPrinter(IntFunction<String> columnNames, boolean castsNumbers) {
        this.columnNames = columnNames;
        this.castsNumbers = castsNumbers;
    }

    /** {@code columnNames} returns the SQL text of the input column with a given index. */
    public static String printExpression(Expression expression, IntFunction<String> columnNames) {
        return new ExpressionPrinter(columnNames, false).printNode(expression);
    }

    /** As {@link #printExpression}, with a cast of each number to its type. */
    public static String printWithTypedNumbers(Expression expression, IntFunction<String> columnNames) {
        return new ExpressionPrinter(columnNames, true).printNode(expression);
    }

    /** As {@link #printExpression}, with the parentheses that CREATE INDEX requires around a key other than a column or a call. */
    public static String printIndexKey(Expression key, IntFunction<String> columnNames) {
        String text = printExpression(key, columnNames);
        boolean isBare = key instanceof Expression.Column
                || key instanceof Expression.Coalesce
                || (key instanceof Expression.Call call
                        && !isOperator(call)
                        && !isImplicitCast(call)
                        && !Casts.isCast(call));
        return isBare ? text : "(" + text + ")";
    }

    private String printNode(Expression node) {
        return switch (node) {
            case Expression.Column column -> columnNames.apply(column.index());
            case Expression.Constant constant -> printConstant(constant);
            case Expression.Parameter parameter -> "$" + (parameter.index() + 1);
            case Expression.Call call when call.equals(UserNames.CURRENT) -> "CURRENT_USER";
            case Expression.Call call when call.equals(UserNames.SESSION) -> "SESSION_USER";
            case Expression.Case choice when choice.equals(UserNames.AMBIGUOUS) -> "SESSION_USER";
            case Expression.Call call -> printCall(call);
            case Expression.Comparison comparison ->
                joinOperands(OperatorResolver.getSymbol(comparison.operator()), Expressions.getChildren(node));
            case Expression.AnyComparison comparison ->
                printOperand(comparison.left()) + " " + OperatorResolver.getSymbol(comparison.operator()) + " ANY ("
                        + printNode(comparison.array()) + ")";
            case Expression.IsNull test -> printOperand(test.operand()) + " IS NULL";
            case Expression.Not(Expression.IsNull test) -> printOperand(test.operand()) + " IS NOT NULL";
            case Expression.Not not -> "NOT " + printOperand(not.operand());
            case Expression.And and -> joinConditions(" AND ", and.operands());
            case Expression.Or or -> joinConditions(" OR ", or.operands());
            case Expression.Case choice ->
                IntStream.range(0, choice.conditions().size())
                        .mapToObj(index ->
                                " WHEN " + printNode(choice.conditions().get(index)) + " THEN "
                                        + printNode(choice.results().get(index)))
                        .collect(Collectors.joining("", "CASE", " ELSE " + printNode(choice.otherwise()) + " END"));
            case Expression.Coalesce coalesce -> "COALESCE(" + printList(coalesce.operands()) + ")";
            case Expression.Tuple tuple ->
                tuple.type().isArray()
                        ? "ARRAY[" + printList(tuple.elements()) + "]"
                        : "ROW(" + printList(tuple.elements()) + ")";
            case Expression.Raise raise ->
                "error(" + Texts.quoteLiteral(raise.error().message()) + ")";
            default -> node.toString();
        };
    }

    private String printConstant(Expression.Constant constant) {
        Object value = constant.value();
        if (value == null) {
            return "NULL";
        }
        SqlType type = constant.type().withoutModifiers();
        if (value instanceof Boolean || type.kind() == TypeKind.RECORD) {
            return value.toString();
        }
        String text = ValueFormats.formatText(value, type, ZoneOffset.UTC);
        // Without a length, the type character would mean character(1).
        String typeName =
                type.kind() == TypeKind.BPCHAR ? "bpchar" + (type.isArray() ? "[]" : "") : TypeNames.quoteType(type);
        return !castsNumbers
                        && value instanceof Number number
                        && Double.isFinite(number.doubleValue())
                        && TypeCategory.getCategory(type) == TypeCategory.NUMBER
                ? text
                : Texts.quoteLiteral(text) + "::" + typeName;
    }

    private String printCall(Expression.Call call) {
        if (call.equals(Intrinsics.NOW)) {
            return "now()";
        }
        if (call.equals(Intrinsics.STATEMENT_START)) {
            return "statement_timestamp()";
        }
        if (isImplicitCast(call)) {
            return printNode(call.arguments().getFirst());
        }
        if (Casts.isCast(call)) {
            return printOperand(call.arguments().getFirst()) + "::" + TypeNames.quoteType(call.type());
        }
        String function = call.function();
        int nameLength = function.contains("(") ? function.indexOf('(') : function.length();
        List<Expression> arguments = call.arguments()
                .subList(0, call.arguments().size() - CharMatcher.is('$').countIn(function.substring(nameLength)));
        String name = CharMatcher.is('$').trimLeadingFrom(function.substring(0, nameLength));
        if (isOperator(call)) {
            return arguments.size() == 1
                    ? name + " " + printOperand(arguments.getFirst())
                    : joinOperands(name, arguments);
        }
        if (QUANTIFIED_OPERATOR.matcher(name) instanceof Matcher quantified && quantified.matches()) {
            return "%s %s %s (%s)"
                    .formatted(
                            printOperand(arguments.getFirst()),
                            quantified.group(2),
                            Ascii.toUpperCase(quantified.group(1)),
                            printNode(arguments.getLast()));
        }
        return switch (name) {
            case "greatest", "least" ->
                Ascii.toUpperCase(name) + "("
                        + printList(
                                arguments.getFirst() instanceof Expression.Tuple tuple ? tuple.elements() : arguments)
                        + ")";
            case "subscript" -> printContainer(arguments.getFirst()) + "[" + printNode(arguments.get(1)) + "]";
            case "slice" ->
                printContainer(arguments.getFirst()) + "[" + printNode(arguments.get(1)) + ":"
                        + printNode(arguments.get(2)) + "]";
            case "position" ->
                "POSITION(" + printOperand(arguments.getLast()) + " IN " + printOperand(arguments.getFirst()) + ")";
            case "extract" ->
                arguments.getFirst() instanceof Expression.Constant(String field, SqlType _)
                        ? "EXTRACT(" + Texts.quoteLiteral(field) + " FROM " + printNode(arguments.get(1)) + ")"
                        : "pg_catalog.extract(" + printList(arguments) + ")";
            case "overlaps" ->
                "((" + printList(arguments.subList(0, 2)) + ") OVERLAPS (" + printList(arguments.subList(2, 4)) + "))";
            default -> name + "(" + printList(arguments) + ")";
        };
    }

    private String printContainer(Expression array) {
        return array instanceof Expression.Column ? printNode(array) : "(" + printNode(array) + ")";
    }

    private static boolean isImplicitCast(Expression.Call call) {
        return call.function().equals(Intrinsics.RELABEL) || Intrinsics.isLiteral(call) || Casts.isImplicitCast(call);
    }

    private static boolean isOperator(Expression.Call call) {
        return !Character.isJavaIdentifierStart(call.function().charAt(0));
    }

    private String printOperand(Expression operand) {
        if (operand instanceof Expression.Call call && isImplicitCast(call)) {
            return printOperand(call.arguments().getFirst());
        }
        boolean needsParentheses = operand instanceof Expression.Condition
                || (operand instanceof Expression.Call call && isOperator(call));
        return needsParentheses ? "(" + printNode(operand) + ")" : printNode(operand);
    }

    private String joinOperands(String operator, List<Expression> operands) {
        return operands.stream().map(this::printOperand).collect(Collectors.joining(" " + operator + " "));
    }

    private String joinConditions(String connective, List<Expression> operands) {
        return operands.stream()
                .map(operand -> operand instanceof Expression.Or ? printOperand(operand) : printNode(operand))
                .collect(Collectors.joining(connective));
    }

    private String printList(List<Expression> elements) {
        return elements.stream().map(this::printNode).collect(Collectors.joining(", "));
    }
}
