package dev.tidemark.upgrade.view;

import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.expression.Intrinsics;
import dev.tidemark.sql.plan.Plan;
import dev.tidemark.sql.plan.Plans;

/** Gives the current time in a new plan the form that it has in the plans of earlier releases. */
final class StoredTimes {
    private StoredTimes() {}

    /** Releases up to 0.2.0 evaluate {@code 'now'} and {@code 'today'} at each read. */
    static Plan deferTimeLiterals(Plan plan) {
        return Plans.mapNode(
                plan,
                StoredTimes::deferTimeLiterals,
                expression -> Expressions.rewrite(
                        expression,
                        node -> Intrinsics.isLiteral(node) && readsTime(node)
                                ? Expressions.getChildren(node).getFirst()
                                : node));
    }

    /** The stored plan has one expression for all current-time functions. */
    static Plan restoreSingleTime(Plan plan) {
        return Plans.mapNode(
                plan,
                StoredTimes::restoreSingleTime,
                expression -> Expressions.rewrite(
                        expression, node -> node.equals(Intrinsics.STATEMENT_START) ? Intrinsics.NOW : node));
    }

    static boolean readsTime(Expression expression) {
        return Expressions.containsNode(expression, Intrinsics.NOW::equals);
    }
}
