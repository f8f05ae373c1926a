package dev.tidemark.sql.syntax;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A query: a body with its WITH, ORDER BY, LIMIT, OFFSET and locking clauses. */
public record QueryNode(
        List<CommonTable> commonTables,
        Body body,
        List<SortItem> order,
        @Nullable ExpressionNode limit,
        @Nullable ExpressionNode offset,
        List<LockingClause> locking) {
    public static QueryNode of(Body body) {
        return new QueryNode(List.of(), body, List.of(), null, null, List.of());
    }

    /** Returns {@code SELECT columnNames FROM table}, with all columns if {@code columnNames} is empty. */
    public static QueryNode selectFrom(QualifiedName table, List<String> columnNames) {
        List<SelectItem> items = columnNames.isEmpty()
                ? List.of(new AllColumns(null))
                : columnNames.stream()
                        .<SelectItem>map(
                                name -> new SingleColumn(new ExpressionNode.ColumnReference(null, name, 0), null))
                        .toList();
        return of(new Select(false, List.of(), items, List.of(new FromNode.Table(table, null)), null, null, null));
    }

    public QueryNode withLocking(List<LockingClause> clauses) {
        return clauses.isEmpty() ? this : new QueryNode(commonTables, body, order, limit, offset, clauses);
    }

    /** Returns whether the query consists of its body alone. */
    public boolean isBodyOnly() {
        return commonTables.isEmpty() && order.isEmpty() && limit == null && offset == null && locking.isEmpty();
    }

    /** The part of a query that produces its rows. */
    public sealed interface Body {}

    /** {@code groupBy} is null without a GROUP BY clause. */
    public record Select(
            boolean distinct,
            List<ExpressionNode> distinctOn,
            List<SelectItem> items,
            List<FromNode> from,
            @Nullable ExpressionNode where,
            @Nullable List<ExpressionNode> groupBy,
            @Nullable ExpressionNode having)
            implements Body {}

    public record ValuesList(List<List<ExpressionNode>> rows) implements Body {}

    /** Only a UNION has more than two inputs. */
    public record SetOperation(SetOperator operator, boolean all, List<QueryNode> inputs) implements Body {}

    /** A write in a WITH clause, whose rows are those of its RETURNING clause. */
    public record Write(DataStatement statement, boolean returnsRows) implements Body {}

    /** A query in parentheses. */
    public record Nested(QueryNode query) implements Body {}

    /** How a set operation combines its inputs. */
    public enum SetOperator {
        UNION,
        INTERSECT,
        EXCEPT
    }

    /** An element of a select list or RETURNING list. */
    public sealed interface SelectItem {}

    public record AllColumns(@Nullable String relationName) implements SelectItem {}

    public record SingleColumn(
            ExpressionNode expression, @Nullable String alias) implements SelectItem {}

    public record SortItem(ExpressionNode expression, boolean descending, boolean nullsFirst) {}

    /** One query of a WITH clause. */
    public record CommonTable(String name, List<String> columnNames, QueryNode query) {}
}
