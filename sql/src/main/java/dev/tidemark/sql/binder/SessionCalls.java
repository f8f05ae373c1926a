package dev.tidemark.sql.binder;

import dev.tidemark.core.SqlException;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.function.SessionFunctions;
import dev.tidemark.sql.logical.Relations;
import dev.tidemark.sql.plan.AggregateCall;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Keeps the calls of {@link SessionFunctions} out of the plan of one statement. */
public final class SessionCalls {
    private boolean isEnabled;
    private int callCount;

    /** A query whose rows are the input of {@code outputs}. */
    public record Split(BoundQuery query, @Nullable List<Expression> outputs) {}

    /** Accepts such calls, which {@link #splitQuery} must then take out. */
    public void enable() {
        isEnabled = true;
    }

    void noteCall(Expression call) {
        if (SessionFunctions.isCall(call)) {
            callCount++;
            if (!isEnabled) {
                throw createMisplacedError();
            }
        }
    }

    /** Returns {@code query} without outputs of its own if it has no such call. Each call must be in its outputs, once, and nowhere else. */
    public Split splitQuery(BoundQuery query) {
        isEnabled = false;
        if (callCount == 0) {
            return new Split(query, null);
        }
        List<Expression> calls = new ArrayList<>();
        query.outputs()
                .forEach(output -> Expressions.visitNodes(output, node -> {
                    if (SessionFunctions.isCall(node)) {
                        calls.add(node);
                    }
                }));
        if (calls.size() != callCount
                || hasCall(AggregateCall.getSortKeys(query.order()))
                || Relations.containsNode(query.relation(), node -> hasCall(Relations.listOwnExpressions(node)))) {
            throw createMisplacedError();
        }
        List<Expression> inputs = new ArrayList<>();
        List<Expression> outputs = query.outputs().stream()
                .map(output -> Expressions.rewrite(output, node -> {
                    if (!(node instanceof Expression.Column)) {
                        return node;
                    }
                    inputs.add(node);
                    return new Expression.Column(inputs.size() - 1, node.type());
                }))
                .toList();
        return new Split(new BoundQuery(query.relation(), List.of(), inputs, query.order(), List.of()), outputs);
    }

    private static boolean hasCall(List<Expression> expressions) {
        return expressions.stream()
                .anyMatch(expression -> Expressions.containsNode(expression, SessionFunctions::isCall));
    }

    private static SqlException createMisplacedError() {
        return SqlException.createUnsupported(
                "an advisory lock function outside the select list of the outermost SELECT");
    }
}
