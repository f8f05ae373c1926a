package dev.tidemark.sql.expression;

import dev.tidemark.core.Bytes;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlType;
import dev.tidemark.core.codec.Codec;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Evaluates an expression before it is known whether its value is needed. A data exception is raised only when the value is read. */
public final class DeferredErrors {
    static final String FUNCTION = "$defer_errors";

    private static final String DATA_EXCEPTION_CLASS = "22";
    private static final Codec<SqlError> ERROR_CODEC = Codec.of(SqlError.class);

    private DeferredErrors() {}

    /** Returns a record with the value of {@code operand} or its encoded error, for {@link #getValue}. */
    public static Expression deferErrors(Expression operand) {
        return new Expression.Call(FUNCTION, List.of(operand), SqlType.RECORD);
    }

    /** Returns the value in {@code result}, a record of {@link #deferErrors}, or throws its error. */
    public static @Nullable Object getValue(Row result) {
        if (result.get(1) instanceof Bytes error) {
            throw ERROR_CODEC.decode(error.getArray()).toException();
        }
        return result.get(0);
    }

    static Evaluator compileCall(Evaluator operand) {
        return (row, context) -> {
            try {
                return Row.of(operand.evaluate(row, context), null);
            } catch (SqlException e) {
                if (!e.getState().getCode().startsWith(DATA_EXCEPTION_CLASS)) {
                    throw e;
                }
                return Row.of(null, Bytes.wrap(ERROR_CODEC.encode(e.getError())));
            }
        };
    }
}
