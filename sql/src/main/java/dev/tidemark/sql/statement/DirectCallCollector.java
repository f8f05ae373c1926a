package dev.tidemark.sql.statement;

import dev.tidemark.sql.binder.SystemCatalog;
import dev.tidemark.sql.syntax.DataStatement;
import dev.tidemark.sql.syntax.ExpressionNode;
import dev.tidemark.sql.syntax.FromNode;
import dev.tidemark.sql.syntax.QueryNode;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Collects the functions in FROM that no expression guards. A subquery in an expression is planned as a join input, which is read
 * whether or not the expression selects it, so it must not have side effects.
 */
final class DirectCallCollector {
    private final Set<FromNode.TableFunction> calls;

    /** The unqualified relation names in the visited FROM clauses that no WITH clause has resolved yet. */
    private Set<String> relationNames = new HashSet<>();

    DirectCallCollector(Set<FromNode.TableFunction> calls) {
        this.calls = calls;
    }

    /** Returns {@code SELECT f(...)} as {@code SELECT * FROM f(...)} if {@code f} has side effects, and any other statement as it is. */
    static DataStatement moveCallToFrom(DataStatement statement, SystemCatalog systemCatalog) {
        if (statement instanceof DataStatement.Select(QueryNode query, ExpressionNode asOf)
                && query.isBodyOnly()
                && query.body() instanceof QueryNode.Select select
                && select.items().size() == 1
                && select.items().getFirst() instanceof QueryNode.SingleColumn column
                && column.expression() instanceof ExpressionNode.Call call
                && systemCatalog.hasTableFunction(call.name())
                && select.equals(createSelect(column, List.of()))) {
            FromNode.Alias alias =
                    column.alias() == null ? null : new FromNode.Alias(column.alias(), List.of(column.alias()));
            FromNode source = new FromNode.TableFunction(call.name(), call.arguments(), false, alias);
            return new DataStatement.Select(
                    QueryNode.of(createSelect(new QueryNode.AllColumns(null), List.of(source))), asOf);
        }
        return statement;
    }

    private static QueryNode.Select createSelect(QueryNode.SelectItem item, List<FromNode> from) {
        return new QueryNode.Select(false, List.of(), List.of(item), from, null, null, null);
    }

    void visitStatement(DataStatement statement) {
        switch (statement) {
            case DataStatement.Select select -> visitQuery(select.query());
            case DataStatement.CopyOut copy -> visitQuery(copy.query());
            case DataStatement.Declare declare -> visitQuery(declare.query());
            case DataStatement.Explain explain -> visitStatement(explain.statement());
            case DataStatement.Insert insert -> {
                if (insert.source() != null) {
                    visitQuery(insert.source());
                }
                visitCommonTables(insert.target().commonTables());
            }
            case DataStatement.Update update -> {
                update.from().forEach(this::visitFromItem);
                visitCommonTables(update.target().commonTables());
            }
            case DataStatement.Delete delete -> {
                delete.using().forEach(this::visitFromItem);
                visitCommonTables(delete.target().commonTables());
            }
            case DataStatement.Merge merge -> {
                visitFromItem(merge.source());
                visitCommonTables(merge.target().commonTables());
            }
            case DataStatement.Truncate _,
                    DataStatement.SetConstraints _,
                    DataStatement.CopyIn _,
                    DataStatement.Subscribe _ -> {}
        }
    }

    private void visitQuery(QueryNode query) {
        Set<String> outerNames = relationNames;
        relationNames = new HashSet<>();
        switch (query.body()) {
            case QueryNode.Select select -> visitSelect(select);
            case QueryNode.SetOperation operation -> operation.inputs().forEach(this::visitQuery);
            case QueryNode.Write write -> visitStatement(write.statement());
            case QueryNode.Nested nested -> visitQuery(nested.query());
            case QueryNode.ValuesList _ -> {}
        }
        visitCommonTables(query.commonTables());
        relationNames.addAll(outerNames);
    }

    private void visitSelect(QueryNode.Select select) {
        select.from().forEach(this::visitFromItem);
        if (select.from().isEmpty() && select.where() == null && select.having() == null) {
            for (QueryNode.SelectItem item : select.items()) {
                if (item instanceof QueryNode.SingleColumn column
                        && column.expression() instanceof ExpressionNode.Subquery(QueryNode query)) {
                    visitQuery(query);
                }
            }
        }
    }

    /** A WITH query can refer only to earlier ones. */
    private void visitCommonTables(List<QueryNode.CommonTable> tables) {
        for (QueryNode.CommonTable table : tables.reversed()) {
            if (relationNames.remove(table.name())) {
                visitQuery(table.query());
            }
        }
    }

    private void visitFromItem(FromNode item) {
        switch (item) {
            case FromNode.TableFunction call -> calls.add(call);
            case FromNode.RecordFunction _ -> {}
            case FromNode.Derived derived -> visitQuery(derived.query());
            case FromNode.Aliased aliased -> visitFromItem(aliased.input());
            case FromNode.Join join -> {
                visitFromItem(join.left());
                visitFromItem(join.right());
            }
            case FromNode.Table table -> {
                if (table.name().schema() == null) {
                    relationNames.add(table.name().name());
                }
            }
        }
    }
}
