package dev.tidemark.sql.statement;

import com.google.common.collect.Maps;
import dev.tidemark.core.ClusterVersion;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.SqlType;
import dev.tidemark.sql.binder.BindContext;
import dev.tidemark.sql.binder.Binder;
import dev.tidemark.sql.binder.BoundQuery;
import dev.tidemark.sql.binder.BoundWrite;
import dev.tidemark.sql.binder.RelationNames;
import dev.tidemark.sql.binder.SessionCalls;
import dev.tidemark.sql.binder.WriteParts;
import dev.tidemark.sql.catalog.ForeignKey;
import dev.tidemark.sql.catalog.Privilege;
import dev.tidemark.sql.catalog.ResultColumn;
import dev.tidemark.sql.catalog.RetiredNames;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.catalog.UserTypes;
import dev.tidemark.sql.copy.CopyOptions;
import dev.tidemark.sql.ddl.EmptyWrites;
import dev.tidemark.sql.explain.PlanPrinter;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expression.Column;
import dev.tidemark.sql.function.TypeFunctions;
import dev.tidemark.sql.logical.Projection;
import dev.tidemark.sql.logical.Relation;
import dev.tidemark.sql.logical.Relations;
import dev.tidemark.sql.logical.Repeatability;
import dev.tidemark.sql.optimizer.Optimizer;
import dev.tidemark.sql.optimizer.Statistics;
import dev.tidemark.sql.plan.AggregateCall;
import dev.tidemark.sql.plan.ConstraintTiming;
import dev.tidemark.sql.plan.ExtremeMerger;
import dev.tidemark.sql.plan.Plan;
import dev.tidemark.sql.plan.Plans;
import dev.tidemark.sql.plan.Probe;
import dev.tidemark.sql.plan.SortKey;
import dev.tidemark.sql.plan.StatementPlan;
import dev.tidemark.sql.syntax.DataStatement;
import dev.tidemark.sql.syntax.ExpressionNode;
import dev.tidemark.sql.syntax.QualifiedName;
import dev.tidemark.sql.syntax.QueryNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Plans one statement that reads or writes rows. */
final class DataStatementPlanner {
    private static final List<ResultColumn> EXPLAIN_COLUMNS = List.of(new ResultColumn("QUERY PLAN", SqlType.TEXT));
    private static final List<ResultColumn> SUBSCRIBE_COLUMNS = List.of(
            new ResultColumn("timestamp", SqlType.INT8),
            new ResultColumn("progress", SqlType.BOOLEAN),
            new ResultColumn("diff", SqlType.INT8));

    /** A commit request can carry several groups of this size. */
    private static final int MAX_SMALL_GROUP_ROW_COUNT = 256;

    private final BindContext context;
    private final Binder binder;
    private final Statistics statistics;

    private @Nullable List<ResultColumn> columns;
    private List<LockPlan> locks = List.of();
    private boolean callsSystemFunction;

    DataStatementPlanner(BindContext context, Statistics statistics) {
        this.statistics = statistics;
        this.context = context;
        this.binder = new Binder(context);
    }

    PlannedStatement planStatement(DataStatement statement) {
        Action action = planAction(statement);
        Map<Integer, Set<Integer>> namedColumns = context.collectColumnDependencies();
        if (action instanceof Action.Subscribe subscribe) {
            // Its retractions must match rows that were sent under an earlier catalog.
            if (!subscribe.snapshot() && subscribe.dependsOnColumnLists()) {
                namedColumns.values().forEach(positions -> positions.add(RetiredNames.INITIAL_COLUMN_LIST_POSITION));
            }
            for (int tableId : context.getSchemaTracker().getReferences().wholeRowTableIds()) {
                if (namedColumns.get(tableId) instanceof Set<Integer> positions) {
                    positions.add(RetiredNames.COLUMN_LIST_POSITION);
                }
            }
        }
        return new PlannedStatement(
                action,
                context.getParameterTypes(),
                columns,
                namedColumns,
                context.dependsOnCatalog(),
                context.getSchemaTracker().looksUpNames(),
                locks,
                callsSystemFunction,
                statistics.listMissingProbes(),
                collectPrivileges(action));
    }

    private Map<Integer, Set<Privilege>> collectPrivileges(Action action) {
        locks.forEach(
                lock -> lock.targets().forEach(target -> context.requirePrivilege(target.tableId(), Privilege.UPDATE)));
        return action instanceof Action.Truncate
                ? Maps.toMap(context.collectPrivileges().keySet(), _ -> Set.of(Privilege.TRUNCATE))
                : context.collectPrivileges();
    }

    /** Binds and plans the locking clauses of a statement that only reads. */
    private BoundQuery bindRead(QueryNode node) {
        context.getLockedQueries().enableSkipping();
        BoundQuery query = binder.bindQuery(node);
        planLocks(query.relation());
        return query;
    }

    private boolean hasSmallGroups(Probe.RowsPerKey probe) {
        return context.getCatalog().getTable(probe.tableId()).hasCompleteKey(probe.columns())
                && statistics.requireCount(probe) instanceof Double rowCount
                && rowCount <= MAX_SMALL_GROUP_ROW_COUNT;
    }

    private void planLocks(Relation statement) {
        locks = new LockPlanner(statement, this::planQuery)
                .planLocks(context.getLockedQueries().listRows());
    }

    private void refuseLocks(String construct) {
        if (!locks.isEmpty()) {
            throw SqlException.createUnsupported("a locking clause with " + construct);
        }
    }

    private Action planAction(DataStatement statement) {
        if (statement instanceof DataStatement.Insert
                || statement instanceof DataStatement.Update
                || statement instanceof DataStatement.Delete
                || statement instanceof DataStatement.Merge) {
            context.getPlanning().setViewRewriter(plan -> ExtremeMerger.mergeLookups(plan, this::hasSmallGroups));
        }
        return switch (statement) {
            case DataStatement.Select select -> planSelect(select);
            case DataStatement.Insert insert -> planInsert(insert);
            case DataStatement.Update _, DataStatement.Delete _, DataStatement.Merge _ ->
                new Action.Write(planWrite(binder.bindWrite(statement)));
            case DataStatement.Truncate truncate -> new Action.Truncate(binder.planTruncate(truncate));
            case DataStatement.SetConstraints set -> planSetConstraints(set);
            case DataStatement.CopyIn copy -> planCopyIn(copy);
            case DataStatement.CopyOut copy -> {
                BoundQuery query = bindRead(GeneratedCopies.selectSource(context.getCatalog(), copy));
                yield new Action.CopyOut(
                        planQuery(query), describeColumns(query), CopyOptions.parseOptions(copy.options()));
            }
            case DataStatement.Declare declare -> {
                BoundQuery query = bindRead(declare.query());
                yield new Action.Declare(declare.name(), declare.held(), planQuery(query), describeColumns(query));
            }
            case DataStatement.Explain explain -> {
                Action action = planAction(explain.statement());
                if (explain.analyze() && action instanceof Action.Query query && query.sessionOutputs() != null) {
                    throw SqlException.createUnsupported("EXPLAIN ANALYZE of an advisory lock function");
                }
                columns = EXPLAIN_COLUMNS;
                yield new Action.Explain(
                        action,
                        PlanPrinter.formatPlan(
                                action instanceof Action.Write write ? write.plan() : ((Action.Query) action).plan(),
                                context.getCatalog()),
                        explain.analyze(),
                        explain.timing());
            }
            case DataStatement.Subscribe subscribe -> {
                context.getPlanning().enableTieBreakingByKey();
                BoundQuery query = bindRead(subscribe.query());
                refuseLocks("SUBSCRIBE");
                columns = Relations.concat(SUBSCRIBE_COLUMNS, describeColumns(query));
                // A resumed subscription must break ties as the first one did, whatever the join order is by then.
                Plan plan = createPlan(
                        new Optimizer(context.getPlanning()),
                        Repeatability.breakAllTies(context.getPlanning(), query.relation()),
                        query.outputs());
                Plans.checkIndependentOfTime(plan, "SUBSCRIBE to a query");
                TypeFunctions.checkListsNoLabels(plan);
                boolean dependsOnColumnLists = context.getSchemaTracker().dependsOnColumnLists(subscribe.query());
                Map<Integer, Set<Integer>> usedColumns = context.getNamedColumns(dependsOnColumnLists);
                if (context.getSchemaTracker().hasImplicitColumns()) {
                    usedColumns.values().forEach(positions -> positions.add(RetiredNames.INITIAL_COLUMN_LIST_POSITION));
                }
                if (context.getSchemaTracker().usesRevisedSql()) {
                    usedColumns.put(RetiredNames.REVISED_SQL_ID, Set.of());
                }
                checkMayResume(subscribe);
                yield new Action.Subscribe(
                        plan,
                        context.getCatalog(),
                        subscribe.snapshot(),
                        subscribe.progress(),
                        bindTimestamp(subscribe.asOf(), "AS OF"),
                        bindTimestamp(subscribe.upTo(), "UP TO"),
                        dependsOnColumnLists,
                        usedColumns,
                        subscribe.slotName());
            }
        };
    }

    /** A gateway of release 0.5.0 binds grouping sets differently, and may have sent the earlier rows. */
    private void checkMayResume(DataStatement.Subscribe subscribe) {
        if (!subscribe.snapshot()
                && subscribe.asOf() != null
                && context.getSchemaTracker().hasGroupingSets()
                && !context.getCatalog().hasReached(ClusterVersion.V0_6)) {
            throw new SqlException(
                    SqlState.SNAPSHOT_TOO_OLD,
                    "cannot resume a query with grouping sets without a snapshot until the cluster version is raised");
        }
    }

    private Action planSetConstraints(DataStatement.SetConstraints set) {
        for (QualifiedName name : set.names()) {
            List<ForeignKey> keys = context.getCatalog().tables().values().stream()
                    .flatMap(table -> table.foreignKeys().stream())
                    .filter(key -> name.canResolveIn(QualifiedName.PUBLIC_SCHEMA)
                            && key.name().equals(name.name()))
                    .toList();
            if (keys.isEmpty()) {
                throw new SqlException(
                        SqlState.UNDEFINED_OBJECT, "foreign key constraint \"" + name + "\" does not exist");
            }
            if (set.deferred() && !keys.stream().allMatch(ForeignKey::isDeferrable)) {
                throw new SqlException(SqlState.WRONG_OBJECT_TYPE, "constraint \"" + name + "\" is not deferrable");
            }
        }
        return new Action.Write(EmptyWrites.createWrite(new ConstraintTiming(
                set.names().stream().map(QualifiedName::name).toList(), set.deferred(), false, null)));
    }

    private Action planInsert(DataStatement.Insert insert) {
        if (insert.asOf() == null) {
            return new Action.Write(planWrite(binder.bindWrite(insert)));
        }
        Binder.PastInsert bound = binder.bindPastInsert(insert);
        if (!context.getWriteParts().listParts().isEmpty()) {
            throw SqlException.createUnsupported("AS OF with a write in WITH");
        }
        if (!context.getLockedQueries().listRows().isEmpty()) {
            throw SqlException.createUnsupported("a locking clause with AS OF");
        }
        return new Action.Write(
                planWrite(bound.write()),
                new Action.PastSource(
                        planQuery(bound.source()),
                        binder.bindScalar(insert.asOf(), SqlType.INT8, "AS OF"),
                        bound.sourceColumns()));
    }

    private Action planSelect(DataStatement.Select select) {
        if (select.query().commonTables().stream()
                .anyMatch(table -> table.query().body() instanceof QueryNode.Write)) {
            return planWritingSelect(select);
        }
        List<Action.SettingChange> changes = new ArrayList<>();
        QueryNode node = extractSettingChanges(select.query(), changes);
        context.getSessionCalls().enable();
        BoundQuery query = bindRead(node);
        SessionCalls.Split split = context.getSessionCalls().splitQuery(query);
        if (split.outputs() != null && !changes.isEmpty()) {
            throw SqlException.createUnsupported(
                    "set_config beside a function with an effect on sessions or sequences");
        }
        callsSystemFunction |= split.outputs() != null;
        if (select.asOf() != null) {
            refuseLocks("AS OF");
        }
        columns = describeColumns(query);
        locks = new LockPlanner(split.query().relation(), this::planQuery).addClaim(locks, split.query());
        return new Action.Query(
                planQuery(split.query()), bindTimestamp(select.asOf(), "AS OF"), changes, split.outputs());
    }

    /** The rows of the query are the RETURNING rows of a main statement that changes nothing. */
    private Action planWritingSelect(DataStatement.Select select) {
        if (select.asOf() != null) {
            throw SqlException.createUnsupported("AS OF with a write in WITH");
        }
        BoundQuery query = binder.bindQuery(select.query());
        context.getWriteParts().checkDisjoint(null);
        List<Expression> outputs = new ArrayList<>(query.outputs());
        List<SortKey> order = addSortKeys(query.order(), outputs);
        Expression noRow = new Expression.Constant(null, SqlType.RECORD);
        return new Action.Write(planParts(new BoundWrite(
                context.getWriteParts().listParts().getFirst().write().tableId(),
                query.relation(),
                List.of(noRow, noRow, BoundWrite.createRow(outputs)),
                describeColumns(query),
                order)));
    }

    /** In a SELECT without clauses, replaces each column that is a {@code set_config} call by its value, and adds the call to {@code changes}. */
    private QueryNode extractSettingChanges(QueryNode query, List<Action.SettingChange> changes) {
        if (!query.isBodyOnly()
                || !(query.body() instanceof QueryNode.Select select)
                || !select.equals(createSelect(select.items()))) {
            return query;
        }
        List<QueryNode.SelectItem> items = new ArrayList<>();
        for (QueryNode.SelectItem item : select.items()) {
            if (item instanceof QueryNode.SingleColumn column
                    && column.expression() instanceof ExpressionNode.Call call
                    && call.name().name().equals("set_config")
                    && call.arguments().size() == 3) {
                List<ExpressionNode> arguments = call.arguments();
                changes.add(new Action.SettingChange(
                        items.size(),
                        binder.bindScalar(arguments.get(0), SqlType.TEXT, "set_config"),
                        binder.bindRepeatableText(arguments.get(1), "set_config"),
                        binder.bindScalar(arguments.get(2), SqlType.BOOLEAN, "set_config")));

                items.add(new QueryNode.SingleColumn(
                        new ExpressionNode.Cast(arguments.get(1), SqlType.TEXT),
                        Objects.requireNonNullElse(column.alias(), "set_config")));
            } else {
                items.add(item);
            }
        }
        return QueryNode.of(createSelect(items));
    }

    private static QueryNode.Select createSelect(List<QueryNode.SelectItem> items) {
        return new QueryNode.Select(false, List.of(), items, List.of(), null, null, null);
    }

    private StatementPlan.Query planQuery(BoundQuery query) {
        List<Expression> outputs = new ArrayList<>(query.outputs());
        List<SortKey> order = addSortKeys(query.order(), outputs);
        return new StatementPlan.Query(
                createPlan(new Optimizer(context.getPlanning(), statistics, null), query.relation(), outputs),
                order,
                query.outputs().size());
    }

    /** Appends those keys of {@code orderings} to {@code outputs} that it lacks, and returns the positions of all. */
    private static List<SortKey> addSortKeys(List<AggregateCall.Ordering> orderings, List<Expression> outputs) {
        List<SortKey> order = new ArrayList<>();
        for (AggregateCall.Ordering ordering : orderings) {
            if (!outputs.contains(ordering.key())) {
                outputs.add(ordering.key());
            }
            order.add(new SortKey(outputs.indexOf(ordering.key()), ordering.descending(), ordering.nullsFirst()));
        }
        return order;
    }

    private StatementPlan.Write planParts(BoundWrite main) {
        if (!context.getLockedQueries().listRows().isEmpty()) {
            throw SqlException.createUnsupported("a locking clause with a write in WITH");
        }
        columns = main.returning();
        List<WriteParts.BoundPart> parts = context.getWriteParts().listParts();
        List<Plan> inputs = new ArrayList<>();
        for (int index = 0; index <= parts.size(); index++) {
            BoundWrite write = index < parts.size() ? parts.get(index).write() : main;
            Expression partIndex =
                    new Expression.Constant(index < parts.size() ? Long.valueOf(index) : null, SqlType.INT4);
            inputs.add(createPlan(
                    new Optimizer(context.getPlanning(), statistics, write.tableId()),
                    write.relation(),
                    Relations.concat(write.outputs(), List.of(partIndex))));
        }
        Plan source = new Plan.Union(inputs);
        IntPredicate isScanned = tableId ->
                Plans.containsNode(source, node -> node instanceof Plan.Scan scan && scan.tableId() == tableId);
        return new StatementPlan.Write(
                source,
                main.tableId(),
                main.listReturningTypes(),
                main.returningOrder(),
                List.of(),
                null,
                parts.stream()
                        .map(WriteParts.BoundPart::part)
                        .map(part -> isScanned.test(part.returnedTableId())
                                ? part
                                : new StatementPlan.Part(part.tableId(), 0, List.of()))
                        .toList());
    }

    private StatementPlan.Write planWrite(BoundWrite write) {
        if (!context.getWriteParts().listParts().isEmpty()) {
            context.getWriteParts().checkDisjoint(write);
            return planParts(write);
        }
        columns = write.returning();
        planLocks(write.relation());
        return new StatementPlan.Write(
                createPlan(
                        new Optimizer(context.getPlanning(), statistics, write.tableId()),
                        write.relation(),
                        write.outputs()),
                write.tableId(),
                write.listReturningTypes(),
                write.returningOrder());
    }

    private Action planCopyIn(DataStatement.CopyIn copy) {
        TableDefinition table = RelationNames.getTable(context.getCatalog(), copy.table());
        List<Integer> positions = GeneratedCopies.listColumns(table, copy.columnNames());
        List<ResultColumn> inputColumns = positions.stream()
                .map(table.columns()::get)
                .map(column -> new ResultColumn(column.name(), column.type()))
                .toList();
        List<Column> input = context.getPlanning()
                .createColumns(inputColumns.stream().map(ResultColumn::type).toList());
        return new Action.CopyIn(
                planWrite(binder.bindRows(copy.table(), new Projection(new Relation.Input(input), input), positions)),
                table.name(),
                inputColumns.stream()
                        .map(column -> new ResultColumn(
                                column.name(), UserTypes.toInputType(context.getCatalog(), column.type())))
                        .toList(),
                CopyOptions.parseOptions(copy.options()));
    }

    private Plan createPlan(Optimizer optimizer, Relation relation, List<Expression> outputs) {
        context.getProtectedViews().checkStatement(relation);
        Plan plan = optimizer.createPlan(relation, outputs);
        callsSystemFunction |= !context.getPlanning().getDirectCalls().isEmpty()
                && Plans.containsNode(
                        plan,
                        node -> node instanceof Plan.SystemScan scan
                                && !scan.arguments().isEmpty());
        return plan;
    }

    private @Nullable Expression bindTimestamp(@Nullable ExpressionNode node, String construct) {
        return node == null ? null : binder.bindScalar(node, SqlType.INT8, construct);
    }

    private static List<ResultColumn> describeColumns(BoundQuery query) {
        return Binder.describeColumns(query.names(), query.outputs(), query.origins());
    }
}
