package dev.tidemark.sql.logical;

import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.plan.AggregateCall;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Makes sure that two copies of a relation have the same rows, although each is optimized and evaluated by itself. */
public final class Repeatability {
    private Repeatability() {}

    /** Appends {@code columns} to {@code order}, so that a LIMIT keeps the same rows whichever columns its reader uses. */
    public static List<AggregateCall.Ordering> breakTies(
            List<AggregateCall.Ordering> order, List<? extends Expression> columns) {
        Set<Expression> keys = new HashSet<>(Relations.getSortKeys(order));
        return Relations.concat(
                order,
                columns.stream()
                        .filter(keys::add)
                        .map(column -> new AggregateCall.Ordering(column, false, false))
                        .toList());
    }

    /** Gives every LIMIT in the tree a total order. */
    public static Relation breakAllTies(Relation relation) {
        Relation mapped = Relations.mapInputs(relation, Repeatability::breakAllTies);
        return mapped instanceof Relation.TopK topK
                ? new Relation.TopK(
                        topK.input(),
                        topK.groupColumns(),
                        breakTies(topK.order(), Relations.getOutputs(topK.input())),
                        topK.limit(),
                        topK.offset())
                : mapped;
    }

    /** Returns whether the tree takes values from a sequence, or numbers rows that arrive in no fixed order. */
    public static boolean hasUnrepeatableNumbers(Relation relation) {
        return Relations.containsNode(
                relation,
                node -> node instanceof Relation.Ordinal ordinal
                        && (ordinal.sequenceId() != null
                                || Relations.containsNode(ordinal, Relation.Scan.class::isInstance)));
    }
}
