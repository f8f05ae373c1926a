package dev.tidemark.sql.binder;

import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlType;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.function.CastContext;
import dev.tidemark.sql.function.Functions;
import dev.tidemark.sql.plan.AggregateCall;
import java.util.List;
import java.util.function.Function;

/** Expresses the variance and the standard deviation by counts and sums, which replicas and views maintain like any other. */
final class DerivedAggregates {
    private DerivedAggregates() {}

    /** Returns the value of {@code call}. {@code adder} returns that of a primitive aggregate over the same rows. */
    static Expression expandCall(AggregateCall call, Functions functions, Function<AggregateCall, Expression> adder) {
        if (!call.function().startsWith("var_") && !call.function().startsWith("stddev_")) {
            return adder.apply(call);
        }
        if (call.distinct()) {
            throw SqlException.createUnsupported(call.function() + " with DISTINCT");
        }
        Expression argument = call.arguments().getFirst();
        boolean isFloat = call.type().equals(SqlType.FLOAT8);
        Expression value = isFloat
                ? functions.resolveFunction("$exact", List.of(argument))
                : functions.castExpression(argument, SqlType.NUMERIC, CastContext.IMPLICIT);
        return functions.resolveFunction(
                isFloat ? "$float_variance" : "$variance",
                List.of(
                        adder.apply(replaceFunction(call, "count", argument, SqlType.INT8)),
                        adder.apply(replaceFunction(call, "count", isFloat ? value : argument, SqlType.INT8)),
                        adder.apply(replaceFunction(call, "sum", value, SqlType.NUMERIC)),
                        adder.apply(replaceFunction(
                                call, "sum", functions.resolveOperator("*", value, value), SqlType.NUMERIC)),
                        new Expression.Constant(call.function().endsWith("_samp"), SqlType.BOOLEAN),
                        new Expression.Constant(call.function().startsWith("stddev_"), SqlType.BOOLEAN)));
    }

    /** Returns another aggregate with the filter of {@code call}. */
    static AggregateCall replaceFunction(AggregateCall call, String function, Expression argument, SqlType type) {
        return new AggregateCall(function, List.of(argument), false, call.filter(), type);
    }
}
