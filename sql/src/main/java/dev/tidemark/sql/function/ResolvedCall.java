package dev.tidemark.sql.function;

import dev.tidemark.core.SqlType;
import dev.tidemark.sql.expression.Expression;
import java.util.List;

/**
 * The chosen overload of an aggregate or set-returning function.
 *
 * @param function the name of an aggregate, or the identifier for {@link SetFunctions#getFunction}
 * @param arguments the arguments, cast to the parameter types
 * @param types the types of the result columns; an aggregate has one
 * @param columnNames the default names of the result columns
 */
public record ResolvedCall(
        String function, List<Expression> arguments, List<SqlType> types, List<String> columnNames) {}
