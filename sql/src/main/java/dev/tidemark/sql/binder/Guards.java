package dev.tidemark.sql.binder;

import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlState;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expressions;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** Builds expressions that raise an error for some rows. */
public final class Guards {
    private Guards() {}

    /** Returns {@code value}, unless {@code condition} is true. */
    public static Expression raiseIf(Expression condition, SqlError error, Expression value) {
        return new Expression.Case(List.of(condition), List.of(new Expression.Raise(error, null, value.type())), value);
    }

    /** Returns {@code value}, unless {@code row} violates a CHECK constraint of {@code table} or a NOT NULL constraint at one of {@code positions}. */
    public static Expression checkConstraints(
            TableDefinition table, List<? extends Expression> row, IntStream positions, Expression value) {
        List<Expression> violations = new ArrayList<>();
        List<Expression> errors = new ArrayList<>();
        positions
                .filter(position -> table.columns().get(position).notNull()
                        && !table.columns().get(position).hidden())
                .forEach(position -> {
                    violations.add(new Expression.IsNull(row.get(position)));
                    errors.add(new Expression.Raise(
                            SqlError.of(
                                            SqlState.NOT_NULL_VIOLATION,
                                            "null value in column \""
                                                    + table.columns()
                                                            .get(position)
                                                            .name() + "\" of relation \"" + table.name()
                                                    + "\" violates not-null constraint")
                                    .withTableName(table.name())
                                    .withColumnName(
                                            table.columns().get(position).name()),
                            null,
                            value.type()));
                });
        table.checks().stream()
                .sorted(Comparator.comparing(TableDefinition.CheckConstraint::name))
                .forEach(check -> {
                    violations.add(
                            new Expression.Not(Expressions.substituteColumns(check.predicate(), List.copyOf(row))));
                    errors.add(new Expression.Raise(
                            SqlError.of(
                                            SqlState.CHECK_VIOLATION,
                                            "new row for relation \"" + table.name() + "\" violates check constraint \""
                                                    + check.name() + "\"")
                                    .withTableName(table.name())
                                    .withConstraintName(check.name()),
                            null,
                            value.type()));
                });
        return violations.isEmpty() ? value : new Expression.Case(violations, errors, value);
    }
}
