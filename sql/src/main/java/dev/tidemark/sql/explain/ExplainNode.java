package dev.tidemark.sql.explain;

import com.google.common.base.Ascii;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.function.ExpressionPrinter;
import dev.tidemark.sql.logical.Relations;
import java.util.List;
import java.util.stream.Collectors;

/** One operator of EXPLAIN: its first line, its further lines, its inputs and the names of its output columns. {@code work} is empty without ANALYZE. */
record ExplainNode(
        String title, List<String> details, List<ExplainNode> inputs, List<String> columnNames, String work) {
    private static final int MAX_EXPRESSION_LENGTH = 500;

    ExplainNode(String title, List<String> details, List<ExplainNode> inputs, List<String> columnNames) {
        this(title, details, inputs, columnNames, "");
    }

    /** Returns an operator that has the columns of its {@code input}. */
    static ExplainNode of(String title, ExplainNode input) {
        return new ExplainNode(title, List.of(), List.of(input), input.columnNames());
    }

    ExplainNode withDetail(String detail) {
        return new ExplainNode(title, Relations.concat(details, List.of(detail)), inputs, columnNames, work);
    }

    ExplainNode withColumnNames(List<String> names) {
        return new ExplainNode(title, details, inputs, names, work);
    }

    ExplainNode withWork(String newWork) {
        return new ExplainNode(title, details, inputs, columnNames, newWork);
    }

    void addLines(String titlePrefix, String indentation, List<String> lines) {
        lines.add(titlePrefix + title + (work.isEmpty() ? "" : "  " + work));
        details.forEach(detail -> lines.add(indentation + "  " + detail));
        inputs.forEach(input -> input.addLines(indentation + "  -> ", indentation + "     ", lines));
    }

    static String formatExpression(List<String> columnNames, Expression expression) {
        return Ascii.truncate(
                ExpressionPrinter.printExpression(expression, columnNames::get), MAX_EXPRESSION_LENGTH, "...");
    }

    static String formatList(List<String> columnNames, List<Expression> expressions) {
        return expressions.stream()
                .map(expression -> formatExpression(columnNames, expression))
                .collect(Collectors.joining(", "));
    }
}
