package dev.tidemark.sql.binder;

import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.SqlType;
import dev.tidemark.sql.catalog.Privilege;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expression.Column;
import dev.tidemark.sql.expression.Expression.Constant;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.logical.PlanningContext;
import dev.tidemark.sql.logical.Predicates;
import dev.tidemark.sql.logical.Projection;
import dev.tidemark.sql.logical.Relation;
import dev.tidemark.sql.logical.RelationProperties;
import dev.tidemark.sql.logical.Relations;
import dev.tidemark.sql.syntax.DataStatement;
import dev.tidemark.sql.syntax.DataStatement.MergeAction;
import dev.tidemark.sql.syntax.DataStatement.MergeMatch;
import dev.tidemark.sql.syntax.ExpressionNode;
import dev.tidemark.sql.syntax.FromNode;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Binds MERGE as one join of the source with the target, in which each row gets the index of the WHEN clause that applies to it. */
final class MergeBinder {
    /** The field that {@code merge_action()} stands for. */
    static final String ACTION_FIELD = "$merge_action";

    private static final Expression NO_ROW = new Constant(null, SqlType.RECORD);
    private static final SqlError REPEATED_TARGET = SqlError.of(
                    SqlState.CARDINALITY_VIOLATION, "MERGE command cannot affect row a second time")
            .withHint("Ensure that not more than one source row matches any one target row.");

    private final BindContext context;
    private final PlanningContext planning;
    private final WriteTarget target;
    private final TableDefinition table;
    private final List<DataStatement.MergeClause> clauses;
    private final Relation.Scan scan;
    private final List<Scope.Field> targetFields;
    private final List<Scope.Field> sourceFields;
    private final Expression lacksTarget;
    private final Expression lacksSource;
    private final Relation joined;
    private final boolean joinsOnce;

    MergeBinder(BindContext context, DataStatement.Merge merge, Scope outer) {
        this.context = context;
        planning = context.getPlanning();
        target = new WriteTarget(context, merge.target(), outer);
        target.requirePrivilege(Privilege.SELECT);
        for (DataStatement.MergeClause clause : merge.clauses()) {
            if (clause.action() != MergeAction.NOTHING) {
                target.requirePrivilege(Privilege.valueOf(clause.action().name()));
            }
        }
        table = target.getTable();
        clauses = merge.clauses();
        scan = planning.createScan(table);
        FromBinder.Source source = new FromBinder(context, outer).bindFromList(List.of(merge.source()));
        Projection marked = planning.materialize(source.relation(), List.of(Expressions.TRUE));
        FromNode.JoinType type = chooseJoinType();
        FromBinder.Source join = new JoinBinder(context, outer)
                .bindJoin(
                        new FromNode.Join(type, merge.source(), merge.source(), merge.condition(), List.of(), false),
                        new FromBinder.Source(marked.relation(), source.fields()),
                        new FromBinder.Source(scan, target.createFields(scan.columns())));
        joined = join.relation();
        sourceFields = join.fields().subList(0, source.fields().size());
        targetFields = join.fields().subList(sourceFields.size(), join.fields().size());
        lacksTarget = hasClause(MergeMatch.NOT_MATCHED_BY_TARGET)
                ? new Expression.IsNull(getKeyColumns().getFirst())
                : Expressions.FALSE;
        lacksSource = hasClause(MergeMatch.NOT_MATCHED_BY_SOURCE)
                ? new Expression.IsNull(marked.columns().getFirst())
                : Expressions.FALSE;
        joinsOnce = !hasClause(MergeMatch.MATCHED)
                || (joined instanceof Relation.Join plain
                        && RelationProperties.isUniqueOn(
                                marked.relation(),
                                RelationProperties.findEquatedColumns(marked.relation(), plain.conditions())));
    }

    private FromNode.JoinType chooseJoinType() {
        if (hasClause(MergeMatch.NOT_MATCHED_BY_SOURCE)) {
            return hasClause(MergeMatch.NOT_MATCHED_BY_TARGET) ? FromNode.JoinType.FULL : FromNode.JoinType.RIGHT;
        }
        return hasClause(MergeMatch.NOT_MATCHED_BY_TARGET) ? FromNode.JoinType.LEFT : FromNode.JoinType.INNER;
    }

    private boolean hasClause(MergeMatch match) {
        return clauses.stream().anyMatch(clause -> clause.match() == match);
    }

    private List<Column> getKeyColumns() {
        return scan.getColumns(table.primaryKey());
    }

    BoundWrite bindMerge() {
        Projection chosen = target.computeRow(joined, List.of(bindChoice()));
        Column choice = chosen.columns().getFirst();
        Relation applied = new Relation.Filter(chosen.relation(), List.of(Predicates.createIsNotNull(choice)));
        List<Map<Integer, Expression>> assignments =
                clauses.stream().map(this::bindAssignments).toList();
        List<Expression> values = new ArrayList<>();
        for (int position = 0; position < scan.columns().size(); position++) {
            int column = position;
            values.add(selectByChoice(
                    choice,
                    index -> assignments.get(index).get(column),
                    scan.columns().get(position)));
        }
        Projection row = target.computeRow(applied, values);
        List<Column> columns = row.columns();
        Expression isDeleted = selectByChoice(
                choice,
                index -> clauses.get(index).action() == MergeAction.DELETE ? Expressions.TRUE : null,
                Expressions.FALSE);
        List<Expression> returned = new ArrayList<>();
        columns.forEach(column -> returned.add(unless(isDeleted, column)));
        returned.add(selectByChoice(
                choice,
                index -> new Constant(clauses.get(index).action().name(), SqlType.TEXT),
                new Constant(null, SqlType.TEXT)));
        Projection versions =
                planning.materialize(joinsOnce ? row.relation() : refuseRepeatedTargets(row.relation()), returned);
        return target.finishMerge(
                versions.relation(),
                columns,
                new WriteTarget.RowVersion(scan.columns(), unless(lacksTarget, BoundWrite.createRow(scan.columns()))),
                new WriteTarget.RowVersion(
                        versions.columns().subList(0, columns.size()),
                        unless(isDeleted, target.checkNewRow(columns, BoundWrite.createRow(columns)))),
                Relations.concat(
                        sourceFields,
                        List.of(new Scope.Field(
                                ACTION_FIELD, ACTION_FIELD, versions.columns().getLast(), true))));
    }

    /** Returns the index of the first clause that applies to a row, or NULL if none changes it. */
    private Expression bindChoice() {
        List<Expression> conditions = new ArrayList<>();
        List<Expression> results = new ArrayList<>();
        Set<MergeMatch> exhaustedMatches = EnumSet.noneOf(MergeMatch.class);
        Expression none = new Constant(null, SqlType.INT4);
        for (DataStatement.MergeClause clause : clauses) {
            if (exhaustedMatches.contains(clause.match())) {
                throw new SqlException(
                        SqlState.SYNTAX_ERROR, "unreachable WHEN clause specified after unconditional WHEN clause");
            }
            Expression matches = switch (clause.match()) {
                case MATCHED -> new Expression.Not(Predicates.combineDisjuncts(List.of(lacksTarget, lacksSource)));
                case NOT_MATCHED_BY_TARGET -> lacksTarget;
                case NOT_MATCHED_BY_SOURCE -> lacksSource;
            };
            if (clause.condition() == null) {
                exhaustedMatches.add(clause.match());
            } else {
                Expression condition = deferErrors(
                        createBinder(clause, "MERGE WHEN conditions").bindCondition(clause.condition(), "WHEN"));
                matches = new Expression.Case(List.of(matches), List.of(condition), Expressions.FALSE);
            }
            conditions.add(matches);
            results.add(
                    clause.action() == MergeAction.NOTHING ? none : new Constant((long) results.size(), SqlType.INT4));
        }
        return new Expression.Case(conditions, results, none);
    }

    /** Returns the value that {@code clause} gives each column that it sets, by position. */
    private Map<Integer, Expression> bindAssignments(DataStatement.MergeClause clause) {
        ExpressionBinder binder = createBinder(clause, "MERGE");
        Map<Integer, Expression> values = clause.action() == MergeAction.INSERT
                ? bindInsertedValues(clause, binder)
                : target.bindAssignments(clause.assignments(), binder);
        values.replaceAll((_, value) -> deferErrors(value));
        return target.addGeneratedValues(values, scan.columns());
    }

    private Map<Integer, Expression> bindInsertedValues(DataStatement.MergeClause clause, ExpressionBinder binder) {
        DataStatement.MergeInsert insert = Objects.requireNonNull(clause.insert());
        List<Integer> positions = RelationNames.getColumns(table, insert.columnNames());
        InsertBinder.checkWidth(insert.columnNames(), insert.values().size(), positions);
        Map<Integer, Expression> values = new TreeMap<>();
        for (int index = 0; index < insert.values().size(); index++) {
            ExpressionNode node = insert.values().get(index);
            if (!(node instanceof ExpressionNode.Default)) {
                values.put(
                        positions.get(index),
                        target.expandSequenceCalls(target.convertInsertedValue(
                                positions.get(index), binder.bind(node), insert.overridingSystemValue())));
            }
        }
        IntStream.range(0, table.columns().size())
                .forEach(position -> values.computeIfAbsent(position, _ -> target.createDefault(position, binder)));
        return values;
    }

    private ExpressionBinder createBinder(DataStatement.MergeClause clause, String name) {
        return target.createBinder(
                name,
                switch (clause.match()) {
                    case MATCHED -> Relations.concat(sourceFields, targetFields);
                    case NOT_MATCHED_BY_TARGET -> sourceFields;
                    case NOT_MATCHED_BY_SOURCE -> targetFields;
                });
    }

    /** A subquery of one clause must not fail for the rows of another. */
    private Expression deferErrors(Expression value) {
        return target.getDeferred().createErrorDeferral(Expressions.TRUE).apply(value);
    }

    /** Returns the value that {@code values} has for the index of the chosen clause, and {@code otherwise} where that is null. */
    private Expression selectByChoice(Column choice, IntFunction<@Nullable Expression> values, Expression otherwise) {
        List<Expression> conditions = new ArrayList<>();
        List<Expression> results = new ArrayList<>();
        for (int index = 0; index < clauses.size(); index++) {
            if (values.apply(index) instanceof Expression value) {
                conditions.add(
                        context.getFunctions().resolveOperator("=", choice, new Constant((long) index, SqlType.INT4)));
                results.add(value);
            }
        }
        return conditions.isEmpty() ? otherwise : new Expression.Case(conditions, results, otherwise);
    }

    private static Expression unless(Expression isAbsent, Expression value) {
        return isAbsent.equals(Expressions.FALSE)
                ? value
                : new Expression.Case(
                        List.of(isAbsent),
                        List.of(value.type().equals(SqlType.RECORD) ? NO_ROW : new Constant(null, value.type())),
                        value);
    }

    /** Returns {@code rows} with the same column ids. It fails if two of them have the same target row. */
    private Relation refuseRepeatedTargets(Relation rows) {
        Column number = planning.createColumn(SqlType.INT8);
        List<Column> outputs = Relations.getOutputs(rows);
        List<Expression> keys = new ArrayList<>(getKeyColumns());
        if (!lacksTarget.equals(Expressions.FALSE)) {
            keys.add(unless(new Expression.Not(lacksTarget), number));
        }
        Projection groups = planning.materialize(
                lacksTarget.equals(Expressions.FALSE) ? rows : new Relation.Ordinal(rows, null, number), keys);
        Projection single =
                planning.renumberColumns(Guards.refuseRepeatedKeys(planning, groups, outputs, REPEATED_TARGET));
        return new Relation.Extend(single.relation(), outputs, List.copyOf(single.columns()));
    }
}
