package dev.tidemark.sql.parser;

import dev.tidemark.core.Limits;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.SqlType;
import dev.tidemark.sql.parser.SqlParser.AliasContext;
import dev.tidemark.sql.parser.SqlParser.CommonTableContext;
import dev.tidemark.sql.parser.SqlParser.FromItemContext;
import dev.tidemark.sql.parser.SqlParser.FromListContext;
import dev.tidemark.sql.parser.SqlParser.FromPrimaryContext;
import dev.tidemark.sql.parser.SqlParser.FunctionSourceContext;
import dev.tidemark.sql.parser.SqlParser.JoinContext;
import dev.tidemark.sql.parser.SqlParser.LimitContext;
import dev.tidemark.sql.parser.SqlParser.LockingContext;
import dev.tidemark.sql.parser.SqlParser.NestedQueryContext;
import dev.tidemark.sql.parser.SqlParser.NestedSourceContext;
import dev.tidemark.sql.parser.SqlParser.OrderByContext;
import dev.tidemark.sql.parser.SqlParser.QualifiedNameContext;
import dev.tidemark.sql.parser.SqlParser.QueryContext;
import dev.tidemark.sql.parser.SqlParser.QuerySourceContext;
import dev.tidemark.sql.parser.SqlParser.QueryTailContext;
import dev.tidemark.sql.parser.SqlParser.QueryTermContext;
import dev.tidemark.sql.parser.SqlParser.SelectContext;
import dev.tidemark.sql.parser.SqlParser.SelectItemContext;
import dev.tidemark.sql.parser.SqlParser.SelectListContext;
import dev.tidemark.sql.parser.SqlParser.SetOperatorContext;
import dev.tidemark.sql.parser.SqlParser.TableQueryContext;
import dev.tidemark.sql.parser.SqlParser.TableSourceContext;
import dev.tidemark.sql.parser.SqlParser.ValuesContext;
import dev.tidemark.sql.parser.SqlParser.WithContext;
import dev.tidemark.sql.syntax.ExpressionNode;
import dev.tidemark.sql.syntax.FromNode;
import dev.tidemark.sql.syntax.LockingClause;
import dev.tidemark.sql.syntax.QualifiedName;
import dev.tidemark.sql.syntax.QueryNode;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Builds the syntax trees of queries, and notes whether they name a table or view. One instance serves one statement. */
final class QueryBuilder {
    private final ExpressionBuilder expressions = new ExpressionBuilder(this);
    private final WindowBuilder windows = new WindowBuilder(this);
    private final List<String> visibleCommonTables = new ArrayList<>();
    private boolean readsRelation;

    /** The joins and set operations so far. Their chains are flat in the text, but nest in the tree. */
    private int chainedOperatorCount;

    ExpressionBuilder getExpressions() {
        return expressions;
    }

    WindowBuilder getWindows() {
        return windows;
    }

    boolean readsRelation() {
        return readsRelation;
    }

    QueryNode buildQuery(QueryContext context) {
        int outerCount = visibleCommonTables.size();
        QueryNode query = buildQueryTail(
                buildWith(context.with(), _ -> {
                    throw new SqlException(
                            SqlState.FEATURE_NOT_SUPPORTED,
                            "WITH clause containing a data-modifying statement must be at the top level");
                }),
                context.queryTail());
        visibleCommonTables.subList(outerCount, visibleCommonTables.size()).clear();
        return query;
    }

    /** The names stay visible to what is built next. */
    List<QueryNode.CommonTable> buildWith(
            @Nullable WithContext context, Function<SqlParser.WriteContext, QueryNode> writeBuilder) {
        if (context == null) {
            return List.of();
        }
        Map<String, QueryNode.CommonTable> tables = new LinkedHashMap<>();
        for (CommonTableContext table : context.commonTable()) {
            countChainedOperator();
            String name = Tokens.getName(table.identifier());
            if (tables.put(
                            name,
                            new QueryNode.CommonTable(
                                    name,
                                    Tokens.getNames(table.nameList()),
                                    table.write() != null
                                            ? writeBuilder.apply(table.write())
                                            : buildQuery(table.subquery().query())))
                    != null) {
                throw new SqlException(
                        SqlState.DUPLICATE_ALIAS, "WITH query name \"" + name + "\" specified more than once");
            }
            visibleCommonTables.add(name);
        }
        return List.copyOf(tables.values());
    }

    QueryNode buildQueryTail(List<QueryNode.CommonTable> commonTables, QueryTailContext context) {
        QueryNode.Body body = buildSetOperations(context.queryTerm(), context.setOperator());
        if (context.limit().size() > 1 || context.offset().size() > 1) {
            throw new SqlException(SqlState.SYNTAX_ERROR, "multiple LIMIT or OFFSET clauses not allowed");
        }
        ExpressionNode offset = context.offset().isEmpty()
                ? null
                : expressions.buildExpression(context.offset(0).expression());
        return new QueryNode(
                commonTables,
                body,
                windows.buildWithWindows(context.queryTerm(0), () -> buildOrder(context.orderBy())),
                buildLimit(context.limit(0)),
                offset,
                context.locking().stream().map(QueryBuilder::buildLockingClause).toList());
    }

    private @Nullable ExpressionNode buildLimit(@Nullable LimitContext context) {
        if (context == null) {
            return null;
        }
        return context.FETCH() != null && context.expression() == null
                ? new ExpressionNode.Literal(1L, SqlType.INT4)
                : expressions.buildOptional(context.expression());
    }

    private static LockingClause buildLockingClause(LockingContext context) {
        boolean hasKey = context.KEY() != null;
        LockingClause.Mode mode = context.UPDATE() != null
                ? (hasKey ? LockingClause.Mode.NO_KEY_UPDATE : LockingClause.Mode.UPDATE)
                : (hasKey ? LockingClause.Mode.KEY_SHARE : LockingClause.Mode.SHARE);
        LockingClause.WaitPolicy waitPolicy = context.NOWAIT() != null
                ? LockingClause.WaitPolicy.NOWAIT
                : context.LOCKED() != null ? LockingClause.WaitPolicy.SKIP_LOCKED : LockingClause.WaitPolicy.WAIT;
        return new LockingClause(
                mode,
                waitPolicy,
                context.identifier().stream().map(Tokens::getName).toList());
    }

    /** INTERSECT binds more tightly than UNION and EXCEPT. */
    private QueryNode.Body buildSetOperations(List<QueryTermContext> terms, List<SetOperatorContext> operators) {
        List<QueryNode.Body> operands = new ArrayList<>(List.of(buildTerm(terms.getFirst())));
        List<SetOperatorContext> remainingOperators = new ArrayList<>();
        for (int index = 0; index < operators.size(); index++) {
            QueryNode.Body right = buildTerm(terms.get(index + 1));
            if (operators.get(index).INTERSECT() != null) {
                operands.add(combineBodies(operands.removeLast(), operators.get(index), right));
            } else {
                operands.add(right);
                remainingOperators.add(operators.get(index));
            }
        }
        QueryNode.Body result = operands.getFirst();
        for (int index = 0; index < remainingOperators.size(); index++) {
            result = combineBodies(result, remainingOperators.get(index), operands.get(index + 1));
        }
        return result;
    }

    private QueryNode.Body combineBodies(QueryNode.Body left, SetOperatorContext context, QueryNode.Body right) {
        QueryNode.SetOperator operator =
                QueryNode.SetOperator.valueOf(SqlLexer.VOCABULARY.getSymbolicName(context.kind.getType()));
        boolean all = context.ALL() != null;
        if (operator == QueryNode.SetOperator.UNION
                && left instanceof QueryNode.SetOperation union
                && union.operator() == operator
                && union.all() == all) {
            union.inputs().add(QueryNode.of(right));
            return union;
        }
        countChainedOperator();
        return new QueryNode.SetOperation(
                operator, all, new ArrayList<>(List.of(QueryNode.of(left), QueryNode.of(right))));
    }

    private QueryNode.Body buildTerm(QueryTermContext context) {
        return switch (context) {
            case SelectContext select ->
                windows.buildWithWindows(
                        select,
                        () -> new QueryNode.Select(
                                select.DISTINCT() != null && select.distinctOn == null,
                                expressions.buildList(select.distinctOn),
                                buildSelectList(select.selectList()),
                                buildFromList(select.fromList()),
                                expressions.buildOptional(select.where()),
                                select.GROUP() == null ? null : buildGroupingItems(select.groupingItem()),
                                expressions.buildOptional(select.having)));
            case ValuesContext values ->
                new QueryNode.ValuesList(values.expressionList().stream()
                        .map(expressions::buildList)
                        .toList());
            case TableQueryContext table ->
                QueryNode.selectFrom(noteRelation(table.qualifiedName()), List.of())
                        .body();
            default -> {
                QueryNode query = buildQuery(((NestedQueryContext) context).query());
                yield query.isBodyOnly() ? query.body() : new QueryNode.Nested(query);
            }
        };
    }

    private List<ExpressionNode> buildGroupingItems(List<SqlParser.GroupingItemContext> items) {
        return items.stream()
                .map(item -> {
                    if (item.SETS() != null) {
                        QualifiedName name = new QualifiedName(
                                null, ExpressionNode.Call.GROUPING_SETS, Tokens.getPosition(item.getStart()));
                        return new ExpressionNode.Call(
                                name, buildGroupingItems(item.groupingItem()), false, false, List.of(), null);
                    }
                    return item.expression() == null
                            ? new ExpressionNode.RowConstructor(List.of())
                            : expressions.buildExpression(item.expression());
                })
                .toList();
    }

    List<QueryNode.SelectItem> buildSelectList(@Nullable SelectListContext context) {
        return context == null
                ? List.of()
                : context.selectItem().stream().map(this::buildSelectItem).toList();
    }

    private QueryNode.SelectItem buildSelectItem(SelectItemContext item) {
        if (item.star != null) {
            return new QueryNode.AllColumns(
                    item.qualifiedName() == null
                            ? null
                            : Tokens.getQualifiedName(item.qualifiedName()).name());
        }
        return new QueryNode.SingleColumn(
                expressions.buildExpression(item.expression()),
                Tokens.findName(item.AS() != null ? item.label() : item.identifier()));
    }

    List<QueryNode.SortItem> buildOrder(@Nullable OrderByContext context) {
        if (context == null) {
            return List.of();
        }
        return context.sortItem().stream()
                .map(item -> new QueryNode.SortItem(
                        expressions.buildExpression(item.expression()),
                        item.DESC() != null,
                        item.NULLS() != null ? item.FIRST() != null : item.DESC() != null))
                .toList();
    }

    List<FromNode> buildFromList(@Nullable FromListContext context) {
        return context == null
                ? List.of()
                : context.fromItem().stream().map(this::buildFromItem).toList();
    }

    FromNode buildFromItem(FromItemContext context) {
        FromNode result = buildFromPrimary(context.fromPrimary());
        for (JoinContext join : context.join()) {
            countChainedOperator();
            FromNode right =
                    join.fromItem() != null ? buildFromItem(join.fromItem()) : buildFromPrimary(join.fromPrimary());
            FromNode.JoinType type = join.joinKind() == null
                    ? FromNode.JoinType.INNER
                    : FromNode.JoinType.valueOf(SqlLexer.VOCABULARY.getSymbolicName(
                            join.joinKind().getStart().getType()));
            result = new FromNode.Join(
                    type,
                    result,
                    right,
                    expressions.buildOptional(join.expression()),
                    Tokens.getNames(join.nameList()),
                    join.NATURAL() != null);
        }
        return result;
    }

    private FromNode buildFromPrimary(FromPrimaryContext context) {
        AliasContext aliasContext = context.getRuleContext(AliasContext.class, 0);
        FromNode.Alias alias = aliasContext == null
                ? null
                : new FromNode.Alias(
                        Tokens.getName(aliasContext.identifier()), Tokens.getNames(aliasContext.nameList()));
        return switch (context) {
            case TableSourceContext table -> new FromNode.Table(noteRelation(table.qualifiedName()), alias);
            case QuerySourceContext query ->
                new FromNode.Derived(buildQuery(query.subquery().query()), query.LATERAL() != null, alias);
            case FunctionSourceContext call when call.columnDefinitionList() != null -> buildRecordFunction(call);
            case FunctionSourceContext call -> buildTableFunction(call, alias);
            default -> {
                FromNode input = buildFromItem(((NestedSourceContext) context).fromItem());
                yield alias == null ? input : new FromNode.Aliased(input, alias);
            }
        };
    }

    private FromNode.TableFunction buildTableFunction(FunctionSourceContext call, FromNode.@Nullable Alias alias) {
        return new FromNode.TableFunction(
                Tokens.getFunctionName(call.functionName()),
                expressions.buildList(call.expressionList()),
                call.ORDINALITY() != null,
                alias);
    }

    private FromNode buildRecordFunction(FunctionSourceContext call) {
        QualifiedName name = Tokens.getFunctionName(call.functionName());
        if (!name.canResolveIn(QualifiedName.CATALOG_SCHEMA) || !name.name().matches("jsonb?_to_record(set)?")) {
            throw SqlException.createUnsupported("a column definition list for " + name);
        }
        SqlParser.ColumnDefinitionListContext columns = call.columnDefinitionList();
        FromNode.Alias alias = new FromNode.Alias(
                columns.relation == null ? name.name() : Tokens.getName(columns.relation),
                columns.names.stream().map(Tokens::getName).toList());
        return new FromNode.RecordFunction(
                buildTableFunction(call, alias),
                columns.typeName().stream().map(TypeBuilder::buildType).toList());
    }

    private QualifiedName noteRelation(QualifiedNameContext context) {
        QualifiedName name = Tokens.getQualifiedName(context);
        readsRelation |= name.schema() != null || !visibleCommonTables.contains(name.name());
        return name;
    }

    private void countChainedOperator() {
        if (++chainedOperatorCount > Limits.MAX_NESTING_DEPTH) {
            throw new SqlException(
                    SqlState.STATEMENT_TOO_COMPLEX,
                    "statement has more than " + Limits.MAX_NESTING_DEPTH + " joins, WITH queries and set operations");
        }
    }
}
