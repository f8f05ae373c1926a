package dev.tidemark.sql.plan;

import dev.tidemark.core.ClusterVersion;
import dev.tidemark.core.SqlType;
import dev.tidemark.core.codec.Since;
import dev.tidemark.core.codec.Tag;
import dev.tidemark.sql.expression.Expression;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A relational operator tree over multisets of rows. Rows have no order, except that operators keep the order of constant inputs. */
public sealed interface Plan {
    /** Returns the types of the output columns. */
    List<SqlType> types();

    @Tag(0x3C8D7E6B)
    record Values(List<List<Expression>> rows, List<SqlType> types) implements Plan {}

    /** The rows that the caller streams in once, such as those of COPY. */
    @Tag(0xA109A2DF)
    record Input(List<SqlType> types) implements Plan {}

    /** All columns of the rows of a stored table that satisfy {@code filter}. */
    @Tag(0x1AE5B491)
    record Scan(int tableId, AccessPath access, @Nullable Expression filter, List<SqlType> types) implements Plan {}

    /**
     * The output rows of a fragment of a materialized view that satisfy {@code filter}.
     *
     * @param rows the fragment's input rows, narrowed by the filter, from which the output can be computed instead
     * @param groupWidth the number of leading output columns that are also the leading columns of {@code rows}
     */
    @Tag(0x6D56E290)
    record ViewScan(
            int fragmentId,
            AccessPath access,
            @Nullable Expression filter,
            Plan rows,
            int groupWidth,
            List<SqlType> types)
            implements Plan {}

    /** A relation that the gateway computes, such as a catalog table. {@code arguments} read no columns. */
    @Tag(0xDCBBA219)
    record SystemScan(String name, List<Expression> arguments, List<SqlType> types) implements Plan {}

    @Tag(0xEDC709C6)
    record Filter(Plan input, Expression predicate) implements Plan {
        @Override
        public List<SqlType> types() {
            return input.types();
        }
    }

    @Tag(0x601B6CA4)
    record Project(Plan input, List<Expression> expressions) implements Plan {
        @Override
        public List<SqlType> types() {
            return expressions.stream().map(Expression::type).toList();
        }
    }

    /** Appends to each input row every row of a set-returning function, and its 1-based position if {@code withOrdinality}. */
    @Tag(0xAE95DA2D)
    record FlatMap(Plan input, String function, List<Expression> arguments, boolean withOrdinality, List<SqlType> types)
            implements Plan {}

    /**
     * Joins on equal keys and on {@code residual}, which reads the left columns followed by the right ones. The left input
     * is evaluated first, and its keys narrow the right input, so the planner puts the more selective input on the left.
     */
    @Tag(0xF1094F68)
    record Join(
            JoinKind kind,
            Plan left,
            Plan right,
            List<JoinKey> keys,
            @Nullable Expression residual) implements Plan {
        @Override
        public List<SqlType> types() {
            return switch (kind) {
                case SEMI, ANTI -> left.types();
                case INNER, LEFT, FULL ->
                    Stream.concat(left.types().stream(), right.types().stream()).toList();
            };
        }
    }

    /** Outputs the group keys followed by the aggregates. Without keys it outputs exactly one row. DISTINCT has no aggregates. */
    @Tag(0x3CD2723C)
    record Aggregate(Plan input, List<Expression> keys, List<AggregateCall> aggregates) implements Plan {
        @Override
        public List<SqlType> types() {
            return Stream.concat(
                            keys.stream().map(Expression::type),
                            aggregates.stream().map(AggregateCall::type))
                    .toList();
        }
    }

    /** Keeps {@code limit} rows after {@code offset} in each group. The remaining columns break ties, so the result is repeatable. */
    @Tag(0xE82337D7)
    record TopK(
            Plan input,
            List<Integer> groupColumns,
            List<SortKey> order,
            @Nullable Expression limit,
            @Nullable Expression offset)
            implements Plan {
        /** Returns whether it keeps all rows, and only yields those of its first evaluation in order. */
        public boolean isSort() {
            return groupColumns.isEmpty() && limit == null && offset == null;
        }

        @Override
        public List<SqlType> types() {
            return input.types();
        }
    }

    /** UNION ALL. */
    @Tag(0xB489FC1C)
    record Union(List<Plan> inputs) implements Plan {
        @Override
        public List<SqlType> types() {
            return inputs.getFirst().types();
        }
    }

    /**
     * Appends a bigint that is unique for each occurrence of a row and is retracted with it. It is the next value of the
     * sequence {@code sequenceId}, or else arbitrary; over a constant input it counts from 1. Row ids and identities use it.
     *
     * @param conditionColumn if present, a row in which this column is not true gets NULL, and takes no value
     */
    @Tag(0x75D2C64D)
    record Ordinal(
            Plan input,
            @Nullable Integer sequenceId,
            @Since(ClusterVersion.V0_6) @Nullable Integer conditionColumn) implements Plan {
        public Ordinal(Plan input, @Nullable Integer sequenceId) {
            this(input, sequenceId, null);
        }

        @Override
        public List<SqlType> types() {
            return Stream.concat(input.types().stream(), Stream.of(SqlType.INT8))
                    .toList();
        }
    }

    /**
     * A column of the left input and one of the right input that must be equal.
     *
     * @param hasLargeGroups whether so many right rows share a key that each left row should read only its range of them
     */
    record JoinKey(
            int leftColumn,
            int rightColumn,
            boolean nullsMatch,
            @Since(ClusterVersion.V0_5) boolean hasLargeGroups) {
        public JoinKey(int leftColumn, int rightColumn, boolean nullsMatch) {
            this(leftColumn, rightColumn, nullsMatch, false);
        }
    }

    /** Which rows a join outputs. */
    enum JoinKind {
        INNER,
        LEFT,
        FULL,
        SEMI,
        ANTI
    }
}
