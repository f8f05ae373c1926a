package dev.tidemark.sql.expression;

import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlType;
import dev.tidemark.core.codec.Tag;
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

    @Tag(0x5D2A8184)
    record Column(int index, SqlType type) implements Expression {}

    @Tag(0x422F437F)
    record Constant(@Nullable Object value, SqlType type) implements Expression {}

    /** The statement parameter with the 0-based {@code index}. */
    @Tag(0x8679CE53)
    record Parameter(int index, SqlType type) implements Expression {}

    /** A function, operator or cast. {@code function} is the stable identifier of one overload, and is stored in the catalog. */
    @Tag(0x1B61294B)
    record Call(String function, List<Expression> arguments, SqlType type) implements Expression {}

    @Tag(0xC902B347)
    record Comparison(ComparisonOperator operator, Expression left, Expression right) implements Condition {}

    /** {@code left operator ANY (array)}, which also represents IN lists. */
    @Tag(0x5BF47079)
    record AnyComparison(ComparisonOperator operator, Expression left, Expression array) implements Condition {}

    @Tag(0x5D22A26A)
    record IsNull(Expression operand) implements Condition {}

    @Tag(0xB062F9E0)
    record Not(Expression operand) implements Condition {}

    @Tag(0x8DB4CEA0)
    record And(List<Expression> operands) implements Condition {}

    @Tag(0x5585657A)
    record Or(List<Expression> operands) implements Condition {}

    /** Evaluates only the result of the first true condition, or else {@code otherwise}. */
    @Tag(0x242AE403)
    record Case(List<Expression> conditions, List<Expression> results, Expression otherwise) implements Expression {
        @Override
        public SqlType type() {
            return otherwise.type();
        }
    }

    @Tag(0x93AC36FB)
    record Coalesce(List<Expression> operands, SqlType type) implements Expression {}

    /** Builds a {@link Row}: an array or a record, according to {@code type}. */
    @Tag(0x67859162)
    record Tuple(List<Expression> elements, SqlType type) implements Expression {}

    /** Throws {@code error} when evaluated, with the text of {@code detail} if present. */
    @Tag(0x8B2EC8FA)
    record Raise(SqlError error, @Nullable Expression detail, SqlType type) implements Expression {}
}
