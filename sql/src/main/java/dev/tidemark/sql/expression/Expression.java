package dev.tidemark.sql.expression;

import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A bound, typed scalar expression over one input row. Casts are explicit, so operands already have matching representations. */
public sealed interface Expression {
    SqlType type();

    /** An expression of type boolean. */
    sealed interface Condition extends Expression {
        @Override
        default SqlType type() {
            return SqlType.BOOLEAN;
        }
    }

    record Column(int index, SqlType type) implements Expression {}

    record Constant(@Nullable Object value, SqlType type) implements Expression {}

    /** The statement parameter with the 0-based {@code index}. */
    record Parameter(int index, SqlType type) implements Expression {}

    /** A function, operator or cast. {@code function} is the stable identifier of one overload, and is stored in the catalog. */
    record Call(String function, List<Expression> arguments, SqlType type) implements Expression {}

    record Comparison(ComparisonOperator operator, Expression left, Expression right) implements Condition {}

    /** {@code left operator ANY (array)}, which also represents IN lists. */
    record AnyComparison(ComparisonOperator operator, Expression left, Expression array) implements Condition {}

    record IsNull(Expression operand) implements Condition {}

    record Not(Expression operand) implements Condition {}

    record And(List<Expression> operands) implements Condition {}

    record Or(List<Expression> operands) implements Condition {}

    /** Evaluates only the result of the first true condition, or else {@code otherwise}. */
    record Case(List<Expression> conditions, List<Expression> results, Expression otherwise) implements Expression {
        @Override
        public SqlType type() {
            return otherwise.type();
        }
    }

    record Coalesce(List<Expression> operands, SqlType type) implements Expression {}

    /** Builds a {@link Row}: an array or a record, according to {@code type}. */
    record Tuple(List<Expression> elements, SqlType type) implements Expression {}

    /** Throws {@code error} when evaluated, with the text of {@code detail} if present. */
    record Raise(SqlError error, @Nullable Expression detail, SqlType type) implements Expression {}
}
