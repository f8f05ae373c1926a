package dev.tidemark.upgrade;

import com.google.common.collect.Maps;
import dev.tidemark.core.SqlType;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.catalog.TableDefinition.CheckConstraint;
import dev.tidemark.sql.catalog.TypeDefinition;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.expression.Intrinsics;
import java.util.List;
import java.util.TreeMap;

/**
 * Below cluster version 6, {@code now()} is the start of the statement, and {@code statement_timestamp()} and {@code clock_timestamp()}
 * are stored as it. A CHECK constraint keeps no text, so from then on it accepts a row that satisfies either meaning.
 */
final class AmbiguousTimes {
    private AmbiguousTimes() {}

    static Catalog widenChecks(Catalog catalog) {
        return catalog.withDefinitions(
                        catalog.nextId(),
                        new TreeMap<>(Maps.transformValues(catalog.tables(), AmbiguousTimes::widenTable)),
                        catalog.views())
                .withTypes(new TreeMap<>(Maps.transformValues(
                        catalog.types(),
                        type -> type instanceof TypeDefinition.Domain domain ? widenDomain(domain) : type)));
    }

    private static TableDefinition widenTable(TableDefinition table) {
        return table.withColumns(table.columns().stream()
                        .map(column -> column.domain() instanceof TypeDefinition.Domain domain
                                ? column.withDomain(widenDomain(domain))
                                : column)
                        .toList())
                .withChecks(
                        table.checks().stream().map(AmbiguousTimes::widenCheck).toList());
    }

    private static TypeDefinition.Domain widenDomain(TypeDefinition.Domain domain) {
        return new TypeDefinition.Domain(
                domain.id(),
                domain.name(),
                domain.valueType(),
                domain.parent() == null ? null : widenDomain(domain.parent()),
                domain.notNullName(),
                domain.defaultValue(),
                domain.checks().stream().map(AmbiguousTimes::widenCheck).toList());
    }

    private static CheckConstraint widenCheck(CheckConstraint check) {
        Expression earlierMeaning = useStatementStart(check.predicate());
        return earlierMeaning.equals(check.predicate())
                ? check
                : new CheckConstraint(check.name(), new Expression.Or(List.of(check.predicate(), earlierMeaning)));
    }

    /** A conversion to a date is taken for {@code current_date}. */
    private static Expression useStatementStart(Expression expression) {
        if (expression.equals(Intrinsics.NOW)) {
            return Intrinsics.STATEMENT_START;
        }
        return expression.type().equals(SqlType.DATE)
                        && Expressions.getChildren(expression).contains(Intrinsics.NOW)
                ? expression
                : Expressions.mapChildren(expression, AmbiguousTimes::useStatementStart);
    }
}
