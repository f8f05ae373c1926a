package dev.tidemark.sql.binder;

import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.SqlType;
import dev.tidemark.sql.catalog.ColumnDefinition;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.catalog.TypeDefinition;
import dev.tidemark.sql.expression.ComparisonOperator;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expression.Column;
import dev.tidemark.sql.expression.Expression.Comparison;
import dev.tidemark.sql.expression.Expression.Constant;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.logical.ColumnSets;
import dev.tidemark.sql.logical.PlanningContext;
import dev.tidemark.sql.logical.Projection;
import dev.tidemark.sql.logical.Relation;
import dev.tidemark.sql.logical.Relations;
import dev.tidemark.sql.plan.AggregateCall;
import dev.tidemark.sql.plan.LinearPlan;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Builds expressions that raise an error for some rows. */
public final class Guards {
    private Guards() {}

    /** A {@code condition} under which a row fails with {@code error}. Without one, it is never true, but can fail by itself. */
    public record Violation(Expression condition, @Nullable SqlError error) {}

    /** Returns {@code value}, unless {@code condition} is true. */
    public static Expression raiseIf(Expression condition, SqlError error, Expression value) {
        return new Expression.Case(List.of(condition), List.of(new Expression.Raise(error, null, value.type())), value);
    }

    /** Returns the {@code columns} of the rows of {@code groups}, or fails with {@code error} if two have the same values in its columns. */
    static Projection refuseRepeatedKeys(
            PlanningContext planning, Projection groups, List<Column> columns, SqlError error) {
        List<Column> others = Relations.removeDuplicates(columns).stream()
                .filter(column -> !groups.columns().contains(column))
                .toList();
        List<AggregateCall> calls = Relations.concat(
                others.stream().map(AggregateCall::createAnyValue).toList(), List.of(AggregateCall.COUNT_ROWS));
        List<Column> results =
                planning.createColumns(calls.stream().map(AggregateCall::type).toList());
        Expression predicate = raiseIf(
                new Comparison(ComparisonOperator.GREATER, results.getLast(), new Constant(1L, SqlType.INT8)),
                error,
                Expressions.TRUE);
        Relation grouped =
                new Relation.Aggregate(groups.relation(), Relations.removeDuplicates(groups.columns()), results, calls);
        Map<Integer, Column> renaming = ColumnSets.mapById(others, results);
        return new Projection(
                new Relation.Filter(grouped, List.of(predicate)),
                Relations.mapColumns(columns, column -> ColumnSets.substituteColumns(column, renaming)));
    }

    /** Returns {@code value}, unless {@code row} violates a CHECK constraint of {@code table}, or a domain or NOT NULL constraint at one of {@code positions}, or an expression of an index fails for it. */
    public static Expression checkConstraints(
            TableDefinition table, List<? extends Expression> row, IntStream positions, Expression value) {
        List<Violation> violations = new ArrayList<>();
        List<Violation> nullViolations = new ArrayList<>();
        positions.forEach(position -> {
            ColumnDefinition column = table.columns().get(position);
            violations.addAll(listViolations(column.domain(), row.get(position)));
            if (column.notNull() && !column.hidden()) {
                nullViolations.add(new Violation(
                        new Expression.IsNull(row.get(position)),
                        SqlError.of(
                                        SqlState.NOT_NULL_VIOLATION,
                                        "null value in column \"" + column.name() + "\" of relation \"" + table.name()
                                                + "\" violates not-null constraint")
                                .withTableName(table.name())
                                .withColumnName(column.name())));
            }
        });
        violations.addAll(nullViolations);
        table.checks().stream()
                .sorted(Comparator.comparing(TableDefinition.CheckConstraint::name))
                .forEach(check -> violations.add(new Violation(
                        new Expression.Not(Expressions.substituteColumns(check.predicate(), List.copyOf(row))),
                        SqlError.of(
                                        SqlState.CHECK_VIOLATION,
                                        "new row for relation \"" + table.name() + "\" violates check constraint \""
                                                + check.name() + "\"")
                                .withTableName(table.name())
                                .withConstraintName(check.name()))));
        for (TableDefinition.Index index : table.listEvaluatedIndexes()) {
            Expression test = evaluateIndex(index);
            if (LinearPlan.canFailForAnyRow(test)) {
                violations.add(new Violation(Expressions.substituteColumns(test, List.copyOf(row)), null));
            }
        }
        return raiseIfAny(violations, value);
    }

    /** Returns the ways in which {@code value} can violate {@code domain}. */
    public static List<Violation> listViolations(TypeDefinition.@Nullable Domain domain, Expression value) {
        if (domain == null) {
            return List.of();
        }
        List<Violation> violations = new ArrayList<>();
        if (domain.listLevels().stream().anyMatch(level -> level.notNullName() != null)) {
            violations.add(new Violation(
                    new Expression.IsNull(value),
                    SqlError.of(
                            SqlState.NOT_NULL_VIOLATION, "domain " + domain.name() + " does not allow null values")));
        }
        for (TableDefinition.CheckConstraint check : domain.listAllChecks()) {
            violations.add(new Violation(
                    new Expression.Not(Expressions.substituteColumns(check.predicate(), List.of(value))),
                    SqlError.of(
                                    SqlState.CHECK_VIOLATION,
                                    "value for domain " + domain.name() + " violates check constraint \"" + check.name()
                                            + "\"")
                            .withConstraintName(check.name())));
        }
        return violations;
    }

    /** Returns {@code value}, or raises the error of the first of {@code violations} whose condition is true. */
    static Expression raiseIfAny(List<Violation> violations, Expression value) {
        return violations.isEmpty()
                ? value
                : new Expression.Case(
                        violations.stream().map(Violation::condition).toList(),
                        violations.stream()
                                .<Expression>map(violation -> violation.error() instanceof SqlError error
                                        ? new Expression.Raise(error, null, value.type())
                                        : new Constant(null, value.type()))
                                .toList(),
                        value);
    }

    /** Returns a condition that is never true, and fails for the rows whose entry in {@code index} cannot be computed. */
    public static Expression evaluateIndex(TableDefinition.Index index) {
        Expression keys = index.isComputed()
                ? new Expression.IsNull(BoundWrite.createRow(index.listComputedKeys()))
                : Expressions.FALSE;
        return index.predicate() == null
                ? keys
                : new Expression.Case(List.of(index.predicate()), List.of(keys), Expressions.FALSE);
    }
}
