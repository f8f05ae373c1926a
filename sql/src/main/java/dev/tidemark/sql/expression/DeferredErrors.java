package dev.tidemark.sql.expression;

import dev.tidemark.core.Bytes;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlType;
import dev.tidemark.core.codec.Codec;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Evaluates an expression or a subquery before it is known whether its value is needed. An error is raised only when the value is read. */
public final class DeferredErrors {
    /**
     * The set-returning function that turns an error row of its input into an ordinary row. It takes a record of key columns and a record of
     * values, and returns the values and NULL, or NULLs and the encoded error. An error row whose key columns are unknown stays one.
     */
    public static final String CATCH_FUNCTION = "$catch_errors";

    static final String DEFER_FUNCTION = "$defer_errors";
    static final String RAISE_FUNCTION = "$raise_error";

    private static final Codec<SqlError> ERROR_CODEC = Codec.of(SqlError.class);

    private DeferredErrors() {}

    /** Returns a record with the value of {@code operand} or its encoded error, for {@link #getValue}. */
    public static Expression deferErrors(Expression operand) {
        return new Expression.Call(DEFER_FUNCTION, List.of(operand), SqlType.RECORD);
    }

    public static boolean isDeferral(Expression node) {
        return node instanceof Expression.Call call && call.function().equals(DEFER_FUNCTION);
    }

    /** Returns the value in {@code result}, a record of {@link #deferErrors}, or throws its error. */
    public static @Nullable Object getValue(Row result) {
        if (result.get(1) instanceof Bytes error) {
            throw decodeError(error).toException();
        }
        return result.get(0);
    }

    /** Returns an expression that yields {@code value} if {@code encodedError} is NULL, and raises that error otherwise. */
    public static Expression checkError(Expression encodedError, Expression value) {
        return new Expression.Case(
                List.of(new Expression.IsNull(encodedError)),
                List.of(value),
                new Expression.Call(RAISE_FUNCTION, List.of(encodedError), value.type()));
    }

    /** Returns the value that {@code node} checks if it is a result of {@link #checkError}, and otherwise null. */
    public static @Nullable Expression findCheckedValue(Expression node) {
        return node instanceof Expression.Case choice
                        && choice.otherwise() instanceof Expression.Call call
                        && call.function().equals(RAISE_FUNCTION)
                ? choice.results().getFirst()
                : null;
    }

    public static Bytes encodeError(SqlError error) {
        return Bytes.wrap(ERROR_CODEC.encode(error));
    }

    public static SqlError decodeError(@Nullable Object encodedError) {
        return ERROR_CODEC.decode(((Bytes) Objects.requireNonNull(encodedError)).getArray());
    }

    static Evaluator compileDefer(Evaluator operand) {
        return (row, context) -> {
            try {
                return Row.of(operand.evaluate(row, context), null);
            } catch (SqlException e) {
                e.throwIfAbort();
                return Row.of(null, encodeError(e.getError()));
            }
        };
    }

    /** The result is NULL for a NULL {@code encodedError}, which constant folding evaluates in a branch that no row takes. */
    static Evaluator compileRaise(Evaluator encodedError) {
        return (row, context) -> {
            if (encodedError.evaluate(row, context) instanceof Bytes error) {
                throw decodeError(error).toException();
            }
            return null;
        };
    }
}
