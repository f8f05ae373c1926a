package dev.tidemark.sql.syntax;

import dev.tidemark.core.SqlType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An item of a FROM clause. */
public sealed interface FromNode {
    record Table(QualifiedName name, @Nullable Alias alias) implements FromNode {}

    record Derived(
            QueryNode query, boolean lateral, @Nullable Alias alias) implements FromNode {}

    record TableFunction(
            QualifiedName name,
            List<ExpressionNode> arguments,
            boolean withOrdinality,
            @Nullable Alias alias) implements FromNode {}

    /** A call of {@code jsonb_to_recordset} or a sibling, whose {@code call} has an alias with a name for each of {@code columnTypes}. */
    record RecordFunction(TableFunction call, List<SqlType> columnTypes) implements FromNode {}

    /** A cross join is an inner join with no condition. */
    record Join(
            JoinType type,
            FromNode left,
            FromNode right,
            @Nullable ExpressionNode condition,
            List<String> usingColumns,
            boolean natural)
            implements FromNode {}

    /** A parenthesized join with an alias. */
    record Aliased(FromNode input, Alias alias) implements FromNode {}

    record Alias(String name, List<String> columnNames) {}

    /** Which input keeps its unmatched rows. */
    enum JoinType {
        INNER,
        LEFT,
        RIGHT,
        FULL
    }
}
