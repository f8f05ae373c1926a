package dev.tidemark.sql.parser;

import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.sql.syntax.ExpressionNode;
import dev.tidemark.sql.syntax.WindowFrame;
import dev.tidemark.sql.syntax.WindowFrame.Edge;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** Builds OVER clauses, and resolves the names of the WINDOW clause that is in scope. */
final class WindowBuilder {
    private final QueryBuilder queries;
    private Map<String, SqlParser.WindowContext> namedWindows = Map.of();

    WindowBuilder(QueryBuilder queries) {
        this.queries = queries;
    }

    /** Runs {@code building} with the named windows of {@code term}, which has none unless it is a SELECT. */
    <T> T buildWithWindows(SqlParser.QueryTermContext term, Supplier<T> building) {
        Map<String, SqlParser.WindowContext> outer = namedWindows;
        Map<String, SqlParser.WindowContext> windows = new HashMap<>();
        for (SqlParser.NamedWindowContext named : term.getRuleContexts(SqlParser.NamedWindowContext.class)) {
            // Only an earlier window may be extended, so no definition is circular.
            if (named.window().name != null) {
                getWindow(windows, named.window().name);
            }
            String name = Tokens.getName(named.identifier());
            if (windows.put(name, named.window()) != null) {
                throw createError("window \"" + name + "\" is already defined");
            }
        }
        namedWindows = windows;
        T result = building.get();
        namedWindows = outer;
        return result;
    }

    ExpressionNode buildCall(ExpressionNode.Call call, SqlParser.CallContext context) {
        SqlParser.WindowContext window =
                context.window() != null ? context.window() : getWindow(namedWindows, context.windowName);
        SqlParser.WindowContext root = window;
        SqlParser.OrderByContext order = window.orderBy();
        while (root.name != null) {
            SqlParser.WindowContext base = getWindow(namedWindows, root.name);
            if (root.PARTITION() != null || base.frame() != null || (order != null && base.orderBy() != null)) {
                throw createError("cannot override the PARTITION BY, ORDER BY or frame clause of window \""
                        + Tokens.getName(root.name) + "\"");
            }
            order = order != null ? order : base.orderBy();
            root = base;
        }
        // The expressions of a window can name none, which also ends one that would contain itself.
        Map<String, SqlParser.WindowContext> outer = namedWindows;
        namedWindows = Map.of();
        ExpressionBuilder expressions = queries.getExpressions();
        List<SqlParser.FrameEdgeContext> edges =
                window.frame() == null ? List.of() : window.frame().frameEdge();
        ExpressionNode result = new ExpressionNode.WindowCall(
                call,
                expressions.buildList(root.expressionList()),
                queries.buildOrder(order),
                edges.isEmpty() ? WindowFrame.DEFAULT : buildFrame(window.frame()),
                edges.stream()
                        .filter(edge -> edge.operand() != null)
                        .map(edge -> expressions.buildOperand(edge.operand()))
                        .toList());
        namedWindows = outer;
        return result;
    }

    private static WindowFrame buildFrame(SqlParser.FrameContext context) {
        Edge start = buildEdge(context.frameEdge(0));
        Edge end = context.BETWEEN() == null ? Edge.CURRENT_ROW : buildEdge(context.frameEdge(1));
        if (start == Edge.UNBOUNDED_FOLLOWING || end == Edge.UNBOUNDED_PRECEDING || start.compareTo(end) > 0) {
            throw createError("a frame cannot run from " + start + " to " + end);
        }
        return new WindowFrame(
                WindowFrame.Unit.valueOf(SqlLexer.VOCABULARY.getSymbolicName(context.unit.getType())), start, end);
    }

    private static Edge buildEdge(SqlParser.FrameEdgeContext context) {
        if (context.CURRENT() != null) {
            return Edge.CURRENT_ROW;
        }
        if (context.UNBOUNDED() != null) {
            return context.PRECEDING() != null ? Edge.UNBOUNDED_PRECEDING : Edge.UNBOUNDED_FOLLOWING;
        }
        return context.PRECEDING() != null ? Edge.PRECEDING : Edge.FOLLOWING;
    }

    private static SqlParser.WindowContext getWindow(
            Map<String, SqlParser.WindowContext> windows, SqlParser.IdentifierContext name) {
        SqlParser.WindowContext window = windows.get(Tokens.getName(name));
        if (window == null) {
            throw new SqlException(SqlState.UNDEFINED_OBJECT, "window \"" + Tokens.getName(name) + "\" does not exist");
        }
        return window;
    }

    private static SqlException createError(String message) {
        return new SqlException(SqlState.WINDOWING_ERROR, message);
    }
}
