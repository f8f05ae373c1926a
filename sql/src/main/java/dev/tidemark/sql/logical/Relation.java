package dev.tidemark.sql.logical;

import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expression.Column;
import dev.tidemark.sql.plan.AggregateCall;
import dev.tidemark.sql.plan.Plan.JoinKind;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A relational operator. None removes columns, except {@link Aggregate} and {@link Union}; unused ones are pruned when it becomes a plan. */
public sealed interface Relation {
    /** One row of no columns. */
    Relation UNIT = new Values(List.of(), List.of(List.of()));

    record Values(List<Column> columns, List<List<Expression>> rows) implements Relation {}

    record Input(List<Column> columns) implements Relation {}

    record Scan(TableDefinition table, List<Column> columns) implements Relation {
        public List<Column> getColumns(List<Integer> positions) {
            return positions.stream().map(columns::get).toList();
        }
    }

    record SystemScan(String name, List<Expression> arguments, List<Column> columns) implements Relation {}

    /** Evaluates {@code predicates} in order. */
    record Filter(Relation input, List<Expression> predicates) implements Relation {}

    /** Appends {@code columns}, whose {@code expressions} read the input alone. */
    record Extend(Relation input, List<Column> columns, List<Expression> expressions) implements Relation {}

    record FlatMap(
            Relation input, String function, List<Expression> arguments, boolean withOrdinality, List<Column> columns)
            implements Relation {}

    /** {@code right} does not read the columns of {@code left}; see {@link Decorrelator}. */
    record Join(JoinKind kind, Relation left, Relation right, List<Expression> conditions) implements Relation {}

    /** {@code keys} are input columns and keep their ids; {@code columns} are the results of {@code calls}. */
    record Aggregate(Relation input, List<Column> keys, List<Column> columns, List<AggregateCall> calls)
            implements Relation {}

    /** Without groups, {@code limit} and {@code offset}, it sorts the rows. */
    record TopK(
            Relation input,
            List<Column> groupColumns,
            List<AggregateCall.Ordering> order,
            @Nullable Expression limit,
            @Nullable Expression offset)
            implements Relation {}

    /** Defines the order of the rows for {@link RowOrders}, and does not itself sort them. The keys of {@code order} are input columns. */
    record Sort(Relation input, List<AggregateCall.Ordering> order) implements Relation {}

    /** UNION ALL. {@code inputColumns} holds, for each input, the sources of {@code columns}. */
    record Union(List<Relation> inputs, List<List<Column>> inputColumns, List<Column> columns) implements Relation {}

    /** {@code column} is NULL in the rows in which {@code condition}, if present, is not true. */
    record Ordinal(
            Relation input,
            @Nullable Integer sequenceId,
            Column column,
            @Nullable Column condition) implements Relation {
        public Ordinal(Relation input, @Nullable Integer sequenceId, Column column) {
            this(input, sequenceId, column, null);
        }
    }
}
