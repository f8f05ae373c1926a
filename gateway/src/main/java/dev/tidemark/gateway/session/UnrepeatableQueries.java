package dev.tidemark.gateway.session;

import dev.tidemark.commit.change.ExecutablePlan;
import dev.tidemark.gateway.plan.CompiledStatement;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.expression.Intrinsics;
import dev.tidemark.sql.function.SessionFunctions;
import dev.tidemark.sql.statement.Action;
import java.util.List;
import java.util.function.Predicate;

/** Recognizes the queries whose values the session computes by itself, and would compute differently for a resubmission. */
final class UnrepeatableQueries {
    private UnrepeatableQueries() {}

    static boolean isUnrepeatable(CompiledStatement statement) {
        if (!(statement.getAction() instanceof Action.Query)
                || !statement.settingChanges().isEmpty()) {
            return false;
        }
        ExecutablePlan input = statement.executables().getFirst();
        boolean setsValue = SessionFunctionCalls.changesCatalog(statement);
        return (statement.localQuery() != null && input.variesBySubmission())
                || (setsValue && (input.readsTables() || !input.isDeterministic()))
                || hasSessionOutput(statement, Intrinsics::variesBySubmission)
                || hasSessionOutput(
                        statement, output -> Expressions.containsNode(output, SessionFunctions::hasVaryingResult));
    }

    /** Returns whether {@code statement} has no effect that later transactions rely on. A value of a sequence is none. */
    static boolean maySkip(CompiledStatement statement) {
        return !hasSessionOutput(
                statement,
                output -> Expressions.containsNode(
                        output,
                        node -> SessionFunctions.isCall(node)
                                && !((Expression.Call) node).function().startsWith("nextval(")));
    }

    private static boolean hasSessionOutput(CompiledStatement statement, Predicate<Expression> predicate) {
        return statement.getAction() instanceof Action.Query query
                && query.sessionOutputs() instanceof List<Expression> outputs
                && outputs.stream().anyMatch(predicate);
    }
}
