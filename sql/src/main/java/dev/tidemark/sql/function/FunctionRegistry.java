package dev.tidemark.sql.function;

import dev.tidemark.core.SqlException;
import dev.tidemark.sql.expression.Evaluator;
import dev.tidemark.sql.expression.Expression;

/** All overloads. */
public final class FunctionRegistry {
    private FunctionRegistry() {}

    public static Evaluator compileCall(Expression.Call call, Evaluator[] arguments) {
        throw SqlException.createUnsupported(call.function());
    }
}
