package dev.tidemark.sql.binder;

import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.logical.Projection;
import dev.tidemark.sql.logical.Relation;
import dev.tidemark.sql.logical.Relations;
import dev.tidemark.sql.plan.AggregateCall;
import java.util.List;

/** A query whose {@code outputs} and {@code order} are expressions over {@code relation}. An output may still be of type unknown, for its consumer to resolve. */
public record BoundQuery(
        Relation relation, List<String> names, List<Expression> outputs, List<AggregateCall.Ordering> order) {
    static BoundQuery of(Projection projection, List<String> names) {
        return new BoundQuery(projection.relation(), names, List.copyOf(projection.columns()), List.of());
    }

    /** Returns the relation with a column for each output. */
    public Projection materialize(BindContext context) {
        return context.getPlanning().materialize(relation, Relations.mapAll(outputs, context::resolveUnknown));
    }
}
