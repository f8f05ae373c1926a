package dev.tidemark.sql.syntax;

import dev.tidemark.core.SqlType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A scalar expression. */
public sealed interface ExpressionNode {
    /** A number or boolean, or else a string or NULL of type unknown. */
    record Literal(@Nullable Object value, SqlType type) implements ExpressionNode {}

    /** The parameter with the 0-based {@code index}. */
    record ParameterReference(int index) implements ExpressionNode {}

    record ColumnReference(@Nullable String relationName, String name, int position) implements ExpressionNode {
        /** The name in {@code relation.*} as a value. No identifier is empty. */
        public static final String WHOLE_ROW = "";
    }

    /** The keyword DEFAULT in place of a value. */
    record Default() implements ExpressionNode {}

    record Prefix(String operator, ExpressionNode operand, int position) implements ExpressionNode {}

    /** A binary operator, comparisons and LIKE included, by its PostgreSQL name. */
    record Binary(String operator, ExpressionNode left, ExpressionNode right, int position) implements ExpressionNode {}

    /** {@code isInfix} is whether it is part of the syntax of {@code operand}, as in {@code NOT IN} or {@code IS DISTINCT FROM}. */
    record Not(ExpressionNode operand, boolean isInfix) implements ExpressionNode {}

    /** AND if {@code isConjunction}, else OR. */
    record Connective(boolean isConjunction, List<ExpressionNode> operands) implements ExpressionNode {}

    record IsNull(ExpressionNode operand, boolean negated) implements ExpressionNode {}

    /** IS TRUE, IS FALSE, or IS UNKNOWN if {@code value} is null. */
    record IsTruthValue(ExpressionNode operand, @Nullable Boolean value) implements ExpressionNode {}

    record NotDistinct(ExpressionNode left, ExpressionNode right) implements ExpressionNode {}

    record Between(ExpressionNode operand, ExpressionNode lower, ExpressionNode upper, boolean symmetric)
            implements ExpressionNode {}

    record InList(ExpressionNode operand, List<ExpressionNode> elements) implements ExpressionNode {}

    /** {@code left operator ANY | ALL (right)}, where {@code right} is an array or a {@link Subquery}. It also represents IN with a subquery. */
    record Quantified(String operator, ExpressionNode left, ExpressionNode right, boolean isAll)
            implements ExpressionNode {}

    record Subquery(QueryNode query) implements ExpressionNode {}

    record Exists(QueryNode query) implements ExpressionNode {}

    record ArraySubquery(QueryNode query) implements ExpressionNode {}

    record ArrayConstructor(List<ExpressionNode> elements) implements ExpressionNode {}

    record RowConstructor(List<ExpressionNode> elements) implements ExpressionNode {}

    record Subscript(ExpressionNode container, ExpressionNode index) implements ExpressionNode {}

    /** A null bound is the start or end of the array. */
    record Slice(
            ExpressionNode container,
            @Nullable ExpressionNode lower,
            @Nullable ExpressionNode upper) implements ExpressionNode {}

    record Cast(ExpressionNode operand, SqlType type) implements ExpressionNode {}

    /** A COLLATE clause. It changes no value, but makes a name or number in a sort or group key an expression over the input. */
    record Collate(ExpressionNode operand) implements ExpressionNode {}

    record Case(
            @Nullable ExpressionNode subject,
            List<ExpressionNode> conditions,
            List<ExpressionNode> results,
            @Nullable ExpressionNode otherwise)
            implements ExpressionNode {}

    /** A function or aggregate. {@code star} marks the argument list {@code (*)}. */
    record Call(
            QualifiedName name,
            List<ExpressionNode> arguments,
            boolean star,
            boolean distinct,
            List<QueryNode.SortItem> order,
            @Nullable ExpressionNode filter)
            implements ExpressionNode {
        /** The name under which GROUPING SETS is a call, as ROLLUP and CUBE are. */
        public static final String GROUPING_SETS = "$grouping_sets";

        /** Creates a call of a built-in scalar function. */
        public static Call of(String name, List<ExpressionNode> arguments, int position) {
            return new Call(
                    new QualifiedName(QualifiedName.CATALOG_SCHEMA, name, position),
                    arguments,
                    false,
                    false,
                    List.of(),
                    null);
        }
    }

    /** {@code call OVER (PARTITION BY partitionKeys ORDER BY order frame)}. {@code offsets} are those of the edges that have one. */
    record WindowCall(
            Call call,
            List<ExpressionNode> partitionKeys,
            List<QueryNode.SortItem> order,
            WindowFrame frame,
            List<ExpressionNode> offsets)
            implements ExpressionNode {}

    /** A call whose {@link Call#order} is that of a WITHIN GROUP clause. */
    record OrderedSetCall(Call call) implements ExpressionNode {}
}
