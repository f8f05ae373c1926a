package dev.tidemark.gateway.session;

import com.google.common.base.Ascii;
import dev.tidemark.commit.change.ExecutablePlan;
import dev.tidemark.core.Row;
import dev.tidemark.gateway.plan.CompiledStatement;
import dev.tidemark.gateway.settings.SessionSettings;
import dev.tidemark.gateway.settings.Setting;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.expression.Intrinsics;
import dev.tidemark.sql.expression.StatementContext;
import dev.tidemark.sql.function.SessionFunctions;
import dev.tidemark.sql.statement.Action;
import java.util.List;
import java.util.function.Predicate;

/** Recognizes the queries whose values the session computes by itself, and would compute differently for a resubmission. */
final class UnrepeatableQueries {
    private UnrepeatableQueries() {}

    static boolean isUnrepeatable(SessionSettings settings, Portal portal, StatementContext context) {
        CompiledStatement statement = portal.getPlan();
        if (settings.peekRequestId() == null
                || !(statement.getAction() instanceof Action.Query)
                || assignsRequestId(statement, context)) {
            return false;
        }
        ExecutablePlan input = statement.executables().getFirst();
        boolean setsValue = SessionFunctionCalls.changesCatalog(statement);
        return portal.hasVaryingParameters()
                || (statement.localQuery() != null && input.variesBySubmission())
                || (setsValue && (input.readsTables() || !input.isDeterministic()))
                || hasSessionOutput(statement, Intrinsics::variesBySubmission)
                || hasSessionOutput(
                        statement, output -> Expressions.containsNode(output, SessionFunctions::hasVaryingResult));
    }

    /** Such a query is not part of the request whose id it replaces. */
    private static boolean assignsRequestId(CompiledStatement statement, StatementContext context) {
        return statement.settingChanges().values().stream()
                .anyMatch(change -> change[0].evaluate(Row.EMPTY, context) instanceof String name
                        && Ascii.equalsIgnoreCase(name, Setting.REQUEST_ID.getKey()));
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
