package dev.tidemark.sql.function;

import dev.tidemark.core.Row;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlType;
import dev.tidemark.core.WorkBudget;
import dev.tidemark.sql.expression.Evaluator;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.expression.Intrinsics;
import dev.tidemark.sql.expression.StatementContext;
import dev.tidemark.sql.value.ValueFormats;
import dev.tidemark.sql.value.ValueMeter;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Compiles expressions to trees of closures. Compilation costs about one allocation per node. */
public final class ExpressionCompiler {
    private ExpressionCompiler() {}

    /** An evaluator that is compiled under a {@link WorkBudget} charges the one that is active when it runs. */
    public static Evaluator compile(Expression expression) {
        Evaluator evaluator = compileNode(expression);
        if (WorkBudget.isActive()) {
            return EvaluationCosts.meterNode(evaluator);
        }
        if (!handlesLargeValues(expression)) {
            return evaluator;
        }
        BiFunction<Row, StatementContext, @Nullable Object> function = evaluator::evaluate;
        return (row, context) -> ValueMeter.evaluate(function, row, context);
    }

    /** Returns whether {@code expression} may allocate in proportion to a value of variable length, or holds such a result. */
    private static boolean handlesLargeValues(Expression expression) {
        return computesLargeValue(expression)
                || switch (expression) {
                    case Expression.Call call ->
                        Expressions.stripRelabeling(call) instanceof Expression.Call
                                && call.arguments().stream().anyMatch(EvaluationCosts::hasVariableLength);
                    case Expression.Column _, Expression.Constant _, Expression.Parameter _ -> false;
                    default ->
                        Expressions.getChildren(expression).stream().anyMatch(ExpressionCompiler::computesLargeValue);
                };
    }

    private static boolean computesLargeValue(Expression expression) {
        return switch (Expressions.stripRelabeling(expression)) {
            case Expression.Call call -> EvaluationCosts.hasVariableLength(call);
            case Expression.Tuple tuple -> tuple.elements().stream().anyMatch(ExpressionCompiler::computesLargeValue);
            case Expression.Coalesce coalesce ->
                coalesce.operands().stream().anyMatch(ExpressionCompiler::computesLargeValue);
            case Expression.Case choice ->
                computesLargeValue(choice.otherwise())
                        || choice.results().stream().anyMatch(ExpressionCompiler::computesLargeValue);
            default -> false;
        };
    }

    private static Evaluator compileNode(Expression expression) {
        return switch (expression) {
            case Expression.Column(int index, SqlType _) -> (row, _) -> row.get(index);
            case Expression.Constant constant -> {
                Object value = constant.value();
                yield (_, _) -> value;
            }
            case Expression.Parameter(int index, SqlType _) ->
                (_, context) -> context.parameters().get(index);
            case Expression.Call call -> compileCall(call);
            case Expression.Comparison comparison -> ComparisonCompiler.compileComparison(comparison);
            case Expression.AnyComparison comparison -> ComparisonCompiler.compileAnyComparison(comparison);
            case Expression.IsNull test -> {
                Evaluator operand = compile(test.operand());
                yield (row, context) -> operand.evaluate(row, context) == null;
            }
            case Expression.Not not -> {
                Evaluator operand = compile(not.operand());
                yield (row, context) -> operand.evaluate(row, context) instanceof Boolean value ? !value : null;
            }
            case Expression.And and -> compileConnective(compileAll(and.operands()), false);
            case Expression.Or or -> compileConnective(compileAll(or.operands()), true);
            case Expression.Case choice -> compileCase(choice);
            case Expression.Coalesce coalesce -> compileCoalesce(compileAll(coalesce.operands()));
            case Expression.Tuple tuple -> compileTuple(tuple.elements());
            case Expression.Raise raise -> compileRaise(raise);
        };
    }

    public static Evaluator[] compileAll(List<Expression> expressions) {
        Evaluator[] evaluators = new Evaluator[expressions.size()];
        Arrays.setAll(evaluators, index -> compile(expressions.get(index)));
        return evaluators;
    }

    /** Returns the value of each of {@code evaluators} in a new array. */
    public static @Nullable Object[] evaluateAll(Evaluator[] evaluators, Row row, StatementContext context) {
        @Nullable Object[] values = new Object[evaluators.length];
        for (int index = 0; index < values.length; index++) {
            values[index] = evaluators[index].evaluate(row, context);
        }
        return values;
    }

    private static Evaluator compileCall(Expression.Call call) {
        Evaluator[] arguments = compileAll(call.arguments());
        if (WorkBudget.isActive()) {
            EvaluationCosts.meterArguments(call, arguments);
        } else if (handlesLargeValues(call)) {
            Arrays.setAll(arguments, index -> announceCopy(call.arguments().get(index), arguments[index]));
        }
        Evaluator intrinsic = Intrinsics.compileCall(call, arguments);
        return intrinsic != null ? intrinsic : FunctionRegistry.compileCall(call, arguments);
    }

    /** A function may copy its argument. A computed argument has room for that already, unlike a column or a parameter. */
    private static Evaluator announceCopy(Expression argument, Evaluator evaluator) {
        if (!EvaluationCosts.hasVariableLength(argument)
                || argument instanceof Expression.Constant
                || computesLargeValue(argument)) {
            return evaluator;
        }
        return (row, context) -> {
            Object value = evaluator.evaluate(row, context);
            if (!(value instanceof Row)) {
                ValueMeter.reserveBytes(Row.estimateValueBytes(value));
            }
            return value;
        };
    }

    /** {@code absorbing} is the operand value that decides the result: false for AND, true for OR. */
    private static Evaluator compileConnective(Evaluator[] operands, boolean absorbing) {
        return (row, context) -> {
            Boolean result = !absorbing;
            for (Evaluator operand : operands) {
                if (!(operand.evaluate(row, context) instanceof Boolean value)) {
                    result = null;
                } else if (value == absorbing) {
                    return value;
                }
            }
            return result;
        };
    }

    private static Evaluator compileCase(Expression.Case choice) {
        Evaluator[] conditions = compileAll(choice.conditions());
        Evaluator[] results = compileAll(choice.results());
        Evaluator otherwise = compile(choice.otherwise());
        return (row, context) -> {
            for (int index = 0; index < conditions.length; index++) {
                if (conditions[index].isTrue(row, context)) {
                    return results[index].evaluate(row, context);
                }
            }
            return otherwise.evaluate(row, context);
        };
    }

    private static Evaluator compileCoalesce(Evaluator[] operands) {
        return (row, context) -> {
            for (Evaluator operand : operands) {
                Object value = operand.evaluate(row, context);
                if (value != null) {
                    return value;
                }
            }
            return null;
        };
    }

    /** A tuple of exactly the input's columns returns the input row, which keeps its encoding. */
    private static Evaluator compileTuple(List<Expression> elements) {
        int[] columns = elements.stream().mapToInt(Expressions::findColumn).toArray();
        int width = columns.length;
        if (!IntStream.range(0, width).allMatch(index -> columns[index] == index)) {
            return compileElements(elements, columns);
        }
        return (row, _) -> row.getWidth() == width ? row : row.slice(0, width);
    }

    /** Copies the elements that have an index in {@code columns} from the input row. Only the tuple as a whole is metered for those. */
    private static Evaluator compileElements(List<Expression> elements, int[] columns) {
        Evaluator[] evaluators = new Evaluator[columns.length];
        for (int index = 0; index < columns.length; index++) {
            if (columns[index] < 0) {
                evaluators[index] = compile(elements.get(index));
            }
        }
        return (row, context) -> {
            @Nullable Object[] values = new Object[columns.length];
            for (int index = 0; index < values.length; index++) {
                values[index] = columns[index] < 0 ? evaluators[index].evaluate(row, context) : row.get(columns[index]);
            }
            return Row.of(values);
        };
    }

    private static Evaluator compileRaise(Expression.Raise raise) {
        Expression detail = raise.detail() == null ? new Expression.Constant(null, SqlType.TEXT) : raise.detail();
        Evaluator evaluator = compile(detail);
        return (row, context) -> {
            Object value = evaluator.evaluate(row, context);
            SqlError error = raise.error();
            throw (value == null
                            ? error
                            : error.withDetail(ValueFormats.formatText(value, detail.type(), ZoneOffset.UTC)))
                    .toException();
        };
    }
}
