package dev.tidemark.sql.binder;

import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.SqlType;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.ColumnDefinition;
import dev.tidemark.sql.catalog.ResultColumn;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.catalog.TypeDefinition;
import dev.tidemark.sql.catalog.UserTypes;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expression.Column;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.expression.Intrinsics;
import dev.tidemark.sql.function.CastContext;
import dev.tidemark.sql.function.Casts;
import dev.tidemark.sql.function.ComputedKeys;
import dev.tidemark.sql.function.ConstantFolder;
import dev.tidemark.sql.logical.Projection;
import dev.tidemark.sql.logical.Relation;
import dev.tidemark.sql.logical.Relations;
import dev.tidemark.sql.logical.Repeatability;
import dev.tidemark.sql.logical.RowOrders;
import dev.tidemark.sql.optimizer.Optimizer;
import dev.tidemark.sql.plan.Plan;
import dev.tidemark.sql.plan.StatementPlan;
import dev.tidemark.sql.syntax.DataStatement;
import dev.tidemark.sql.syntax.ExpressionNode;
import dev.tidemark.sql.syntax.QualifiedName;
import dev.tidemark.sql.syntax.QueryNode;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;

/** The entry point of binding, for one statement. */
public final class Binder {
    private final BindContext context;

    public Binder(BindContext context) {
        this.context = context;
    }

    public static List<ResultColumn> describeColumns(
            List<String> names, List<? extends Expression> values, List<ResultColumn.Origin> origins) {
        return IntStream.range(0, names.size())
                .mapToObj(index ->
                        new ResultColumn(names.get(index), values.get(index).type(), origins.get(index)))
                .toList();
    }

    /** Binds a top-level query. No output is of type unknown. */
    public BoundQuery bindQuery(QueryNode node) {
        BoundQuery query = new QueryBinder(context).bindQuery(node, Scope.EMPTY);
        if (RowOrders.getKind(query.relation()) == RowOrders.Kind.SORTED) {
            query = query.withInputOrder(context);
        }
        return new BoundQuery(
                query.relation(),
                query.names(),
                Relations.mapAll(query.outputs(), context::resolveUnknown),
                query.order(),
                query.origins());
    }

    /** Binds the query of a new view or table, whose first columns are named {@code columnNames}. */
    public BoundQuery bindDefinitionQuery(QueryNode node, List<String> columnNames) {
        BoundQuery query = bindQuery(node);
        if (columnNames.size() > query.names().size()) {
            throw new SqlException(SqlState.SYNTAX_ERROR, "too many column names were specified");
        }
        List<String> names = FromBinder.renameColumns(query.names(), columnNames);
        RelationNames.checkDistinctColumns(names);
        return new BoundQuery(query.relation(), names, query.outputs(), query.order(), query.origins());
    }

    /** Returns the plan to store for a view over {@code query}. That of a plain view ends in a sort if the query has an order, for its readers to follow. */
    public Plan planView(BoundQuery query, boolean isMaterialized) {
        Relation relation = isMaterialized
                ? query.relation()
                : context.getRowOrders()
                        .sortRows(query.moveOrderToRelation(context).relation());
        return new Optimizer(context.getPlanning())
                .createPlan(Repeatability.orderLimits(context.getPlanning(), relation), query.outputs());
    }

    /** Binds an INSERT without AS OF, an UPDATE, a DELETE or a MERGE. */
    public BoundWrite bindWrite(DataStatement statement) {
        return bindWrite(statement, Scope.EMPTY);
    }

    BoundWrite bindWrite(DataStatement statement, Scope outer) {
        return switch (statement) {
            case DataStatement.Insert insert
            when insert.asOf() == null ->
                bindInScope(
                        insert.target(),
                        outer,
                        scope -> new InsertBinder(context, insert.target(), scope).bindInsert(insert));
            case DataStatement.Update update ->
                bindInScope(
                        update.target(),
                        outer,
                        scope -> new UpdateBinder(context, update.target(), update.from(), update.where(), scope)
                                .bindUpdate(update.assignments()));
            case DataStatement.Delete delete ->
                bindInScope(
                        delete.target(),
                        outer,
                        scope -> new UpdateBinder(context, delete.target(), delete.using(), delete.where(), scope)
                                .bindDelete());
            case DataStatement.Merge merge ->
                bindInScope(merge.target(), outer, scope -> new MergeBinder(context, merge, scope).bindMerge());
            default -> throw SqlException.createUnsupported("AS OF in a WITH clause");
        };
    }

    /**
     * {@code INSERT ... AS OF}.
     *
     * @param source yields the rows of the {@code Input} of {@code write}
     * @param sourceColumns what the source names. The target is not among them, because it may be newer than the timestamp.
     */
    public record PastInsert(BoundWrite write, BoundQuery source, Map<Integer, Set<Integer>> sourceColumns) {}

    public PastInsert bindPastInsert(DataStatement.Insert insert) {
        return bindInScope(insert.target(), Scope.EMPTY, scope -> {
            BoundQuery source = new QueryBinder(context).bindQuery(Objects.requireNonNull(insert.source()), scope);
            Map<Integer, Set<Integer>> sourceColumns = context.collectColumnDependencies();
            return new InsertBinder(context, insert.target(), scope).bindPastInsert(insert, source, sourceColumns);
        });
    }

    /** Returns one DELETE for each table that {@code truncate} empties. */
    public List<StatementPlan.Write> planTruncate(DataStatement.Truncate truncate) {
        List<TableDefinition> tables =
                Truncations.listTables(context.getCatalog(), truncate.tables(), truncate.cascade());
        List<Integer> tableIds = tables.stream().map(TableDefinition::id).toList();
        return tables.stream()
                .map(table -> DataStatement.Target.of(new QualifiedName(null, table.name(), 0)))
                .map(target -> bindWrite(new DataStatement.Delete(target, List.of(), null))
                        .createPlan(context.getPlanning()))
                .map(write -> new StatementPlan.Write(
                        write.source(), write.tableId(), List.of(), List.of(), tableIds, null, List.of()))
                .toList();
    }

    /** Binds the insertion of {@code rows}, whose columns have the types of those at {@code positions} of the table {@code name}. */
    public BoundWrite bindRows(QualifiedName name, Projection rows, List<Integer> positions) {
        return new InsertBinder(context, DataStatement.Target.of(name), Scope.EMPTY).bindRows(rows, positions);
    }

    /** Binds an expression of {@code type} that reads no columns. {@code construct} names its place, for errors. */
    public Expression bindScalar(ExpressionNode node, SqlType type, String construct) {
        ExpressionBinder binder = new ExpressionBinder(context, Scope.EMPTY, Clause.createScalarClause(construct));
        return Expressions.seedVolatileCalls(
                binder.coerceArgument(binder.bind(node), type, construct),
                context.getVolatileCalls()::allocateCallSite,
                List.of());
    }

    /** Binds a text that the statement evaluates twice, and that therefore must not be volatile. */
    public Expression bindRepeatableText(ExpressionNode node, String construct) {
        ExpressionBinder binder = new ExpressionBinder(context, Scope.EMPTY, Clause.createScalarClause(construct));
        Expression value = binder.coerceArgument(binder.bind(node), SqlType.TEXT, construct);
        if (Expressions.isVolatile(value)) {
            throw SqlException.createUnsupported("a volatile function in " + construct);
        }
        return value;
    }

    /** Returns a column without constraints whose type, which may be a domain, a statement gives as {@code declared}. */
    public ColumnDefinition resolveColumn(String name, SqlType declared) {
        Catalog catalog = context.getCatalog();
        return ColumnDefinition.of(name, UserTypes.resolveType(catalog, declared))
                .withDomain(
                        UserTypes.isReference(declared)
                                        && UserTypes.getDefinition(catalog, declared)
                                                instanceof TypeDefinition.Domain domain
                                ? domain
                                : null);
    }

    /** Binds the default of {@code column}, for the catalog. Its volatile calls are not seeded yet. */
    public Expression bindDefault(ExpressionNode node, ColumnDefinition column) {
        int castCount = context.getSchemaTracker().getCastCount();
        context.getSessionCalls().enable();
        try {
            Expression value = new ExpressionBinder(
                            context, Scope.EMPTY, Clause.createScalarClause("DEFAULT expressions"))
                    .bind(node);
            Expression converted =
                    context.castForColumn(value, column.withType(column.type().withoutModifiers()));
            checkReadsNoNames(
                    castCount + context.getSessionCalls().acceptStoredCalls(value, context.getCatalog()),
                    "a DEFAULT expression");
            // A literal takes the type of the column; another value keeps its own until it is assigned.
            boolean keepsType = !value.type().equals(SqlType.UNKNOWN)
                    && Casts.isAllowed(value.type(), column.type(), CastContext.ASSIGNMENT);
            return Casts.createStoredAssignment(
                    ConstantFolder.foldConstants(keepsType ? value : converted), column.type());
        } catch (SqlException e) {
            throw e.getState() == SqlState.UNDEFINED_COLUMN
                    ? SqlException.createUnsupported("a column reference in a DEFAULT expression")
                    : e;
        }
    }

    /** Binds a CHECK constraint, for the catalog. Its columns are positions in {@code table}. */
    public Expression bindCheck(ExpressionNode node, TableDefinition table) {
        int castCount = context.getSchemaTracker().getCastCount();
        Expression predicate = createRowBinder(table, "check constraints").bindCondition(node, "CHECK");
        if (Expressions.isVolatile(predicate)) {
            throw SqlException.createUnsupported("a volatile function in a check constraint");
        }
        checkReadsNoNames(castCount, "a check constraint");
        return ConstantFolder.foldConstants(predicate);
    }

    /** Binds the WHERE clause of an index of {@code table}, for the catalog. Its columns are positions. */
    public Expression bindIndexPredicate(ExpressionNode node, TableDefinition table) {
        return ConstantFolder.foldConstants(
                ComputedKeys.removeSessionZone(bindCheck(node, table), ComputedKeys::isFixedZone));
    }

    /** Binds the expression of the generated {@code column} of {@code table}, for the catalog. Its columns are positions. */
    public Expression bindGeneration(ExpressionNode node, TableDefinition table, ColumnDefinition column) {
        int castCount = context.getSchemaTracker().getCastCount();
        // The stored value must not depend on the session, so an abbreviation has the meaning that it has in UTC.
        Expression value = ComputedKeys.removeSessionZone(
                context.castForColumn(
                        createRowBinder(table, "generation expressions").bind(node), column),
                _ -> true);
        checkReadsNoNames(castCount, "a generation expression");
        if (Expressions.isVolatile(value) || Expressions.containsNode(value, Intrinsics::readsContext)) {
            throw new SqlException(SqlState.INVALID_OBJECT_DEFINITION, "generation expression is not immutable");
        }
        return ConstantFolder.foldConstants(value);
    }

    /** Binds a key of an index of {@code table}, for the catalog. Its columns are positions. */
    public Expression bindIndexKey(ExpressionNode node, TableDefinition table) {
        int castCount = context.getSchemaTracker().getCastCount();
        Expression value = ComputedKeys.removeSessionZone(
                context.resolveUnknown(
                        createRowBinder(table, "index expressions").bind(node)),
                ComputedKeys::isFixedZone);
        checkReadsNoNames(castCount, "an index expression");
        return ConstantFolder.foldConstants(
                Expressions.findColumn(value) >= 0 ? Expressions.stripRelabeling(value) : value);
    }

    /** Returns the name that the key {@code node} contributes to the generated name of its index. */
    public static String deriveIndexKeyName(ExpressionNode node) {
        String name = ColumnNames.deriveName(node);
        return name.equals(ColumnNames.ANONYMOUS) ? "expr" : name;
    }

    /** Returns the type of the USING clause {@code node} of a column of {@code table}, and throws unless it depends on one row alone. */
    public SqlType inferConversionType(ExpressionNode node, TableDefinition table) {
        return createRowBinder(table, "transform expressions").bind(node).type();
    }

    private ExpressionBinder createRowBinder(TableDefinition table, String clauseName) {
        List<Column> columns = IntStream.range(0, table.columns().size())
                .mapToObj(position ->
                        new Column(position, table.columns().get(position).type()))
                .toList();
        return new ExpressionBinder(
                context,
                Scope.EMPTY.createChild(Scope.createFields(table.name(), table, columns)),
                Clause.createScalarClause(clauseName));
    }

    /** A stored expression would not follow later changes of the catalog. */
    private void checkReadsNoNames(int maxCastCount, String construct) {
        if (context.getSchemaTracker().getCastCount() > maxCastCount) {
            throw SqlException.createUnsupported("a cast to regclass in " + construct);
        }
    }

    private <T> T bindInScope(DataStatement.Target target, Scope outer, Function<Scope, T> binding) {
        return context.getSessionCalls()
                .bindWrite(() -> new QueryBinder(context).bindWithCommonTables(target.commonTables(), outer, binding));
    }
}
