package dev.tidemark.upgrade;

import com.google.common.collect.Maps;
import dev.tidemark.core.ClusterVersion;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.catalog.TableKind;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.expression.UserNames;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Releases up to 0.4.0 had no SET ROLE, and stored {@code current_user} as {@code session_user}. A default or CHECK constraint keeps no
 * text, so each such call becomes {@link UserNames#AMBIGUOUS}, which fails only where the two differ.
 */
final class AmbiguousUsers {
    private AmbiguousUsers() {}

    /** Returns whether {@code stored} may have such a call. Release 0.5.0 kept them, and recorded the creation only of its own views. */
    static boolean mayAffectCatalog(Catalog stored) {
        return !stored.hasReached(ClusterVersion.V0_5)
                || (!stored.hasReached(ClusterVersion.V0_6)
                        && (stored.views().values().stream().anyMatch(view -> view.creation() == null)
                                || RoundedDefaults.hasDefinitionOfRelease2(stored)));
    }

    static Catalog guardCalls(Catalog catalog) {
        return catalog.withDefinitions(
                catalog.nextId(),
                new TreeMap<>(Maps.transformValues(
                        catalog.tables(), table -> isAffected(table, UserNames.SESSION) ? guardTable(table) : table)),
                catalog.views());
    }

    static List<String> listWarnings(Catalog catalog) {
        return catalog.tables().values().stream()
                .filter(table -> isAffected(table, UserNames.AMBIGUOUS))
                .map(table -> ("a default or CHECK constraint of the table %s may mean current_user or session_user,"
                                + " and cannot be used after SET ROLE until it is defined again")
                        .formatted(table.name()))
                .toList();
    }

    private static boolean isAffected(TableDefinition table, Expression call) {
        return table.kind() == TableKind.BASE
                && Stream.concat(
                                table.columns().stream()
                                        .map(column ->
                                                Objects.requireNonNullElse(column.defaultValue(), Expressions.TRUE)),
                                table.checks().stream().map(TableDefinition.CheckConstraint::predicate))
                        .anyMatch(expression -> Expressions.containsNode(expression, call::equals));
    }

    private static TableDefinition guardTable(TableDefinition table) {
        return table.withColumns(table.columns().stream()
                        .map(column -> column.defaultValue() instanceof Expression value
                                ? column.withDefault(guardExpression(value), column.defaultRounding())
                                : column)
                        .toList())
                .withChecks(table.checks().stream()
                        .map(check ->
                                new TableDefinition.CheckConstraint(check.name(), guardExpression(check.predicate())))
                        .toList());
    }

    private static Expression guardExpression(Expression expression) {
        return expression.equals(UserNames.SESSION) || expression.equals(UserNames.AMBIGUOUS)
                ? UserNames.AMBIGUOUS
                : Expressions.mapChildren(expression, AmbiguousUsers::guardExpression);
    }
}
