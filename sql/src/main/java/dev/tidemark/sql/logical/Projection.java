package dev.tidemark.sql.logical;

import dev.tidemark.sql.expression.Expression.Column;
import java.util.List;

/** A relation and some of its output columns, in the order that its consumer expects. */
public record Projection(Relation relation, List<Column> columns) {
    /** Returns the UNION ALL of {@code inputs}, as the new {@code columns}. */
    public static Projection createUnion(List<Projection> inputs, List<Column> columns) {
        return new Projection(
                new Relation.Union(
                        inputs.stream().map(Projection::relation).toList(),
                        inputs.stream().map(Projection::columns).toList(),
                        columns),
                columns);
    }
}
