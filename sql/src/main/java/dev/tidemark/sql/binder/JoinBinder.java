package dev.tidemark.sql.binder;

import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expression.Column;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.logical.Predicates;
import dev.tidemark.sql.logical.Projection;
import dev.tidemark.sql.logical.Relation;
import dev.tidemark.sql.logical.Relations;
import dev.tidemark.sql.plan.Plan.JoinKind;
import dev.tidemark.sql.syntax.FromNode;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;

/** Binds the condition of a join whose inputs are bound. */
final class JoinBinder {
    private final BindContext context;
    private final Scope outer;

    JoinBinder(BindContext context, Scope outer) {
        this.context = context;
        this.outer = outer;
    }

    FromBinder.Source bindJoin(FromNode.Join join, FromBinder.Source left, FromBinder.Source right) {
        List<Scope.Field> fields = Scope.combineFields(
                listFields(left, join.type() == FromNode.JoinType.RIGHT || join.type() == FromNode.JoinType.FULL),
                listFields(right, join.type() == FromNode.JoinType.LEFT || join.type() == FromNode.JoinType.FULL));
        DeferredColumns deferred = new DeferredColumns(context);
        ExpressionBinder binder = new ExpressionBinder(
                context, outer.createChild(fields), Clause.createRowClause("JOIN conditions", deferred));
        if (join.condition() != null) {
            return new FromBinder.Source(
                    createJoin(
                            join.type(),
                            left.relation(),
                            right.relation(),
                            binder.bindCondition(join.condition(), "JOIN/ON"),
                            deferred),
                    fields);
        }
        List<String> names = join.natural()
                ? getNames(left).stream().filter(getNames(right)::contains).toList()
                : join.usingColumns();
        if (new HashSet<>(names).size() < names.size()) {
            throw new SqlException(SqlState.DUPLICATE_COLUMN, "a column name appears more than once in USING clause");
        }
        List<Expression> conditions = new ArrayList<>();
        List<Expression> merged = new ArrayList<>();
        for (String name : names) {
            List<Expression> pair = context.unifyTypes(
                    "JOIN/USING", List.of(findColumn(left, name, "left"), findColumn(right, name, "right")));
            conditions.add(binder.compareRows("=", pair.subList(0, 1), pair.subList(1, 2)));
            merged.add(
                    switch (join.type()) {
                        case INNER, LEFT -> pair.getFirst();
                        case RIGHT -> pair.getLast();
                        case FULL ->
                            new Expression.Coalesce(pair, pair.getFirst().type());
                    });
        }
        Projection projection = context.getPlanning()
                .materialize(
                        createJoin(
                                join.type(),
                                left.relation(),
                                right.relation(),
                                Expressions.combineConjuncts(conditions),
                                deferred),
                        merged);
        List<Scope.Field> inputFields = fields.stream()
                .map(field -> names.contains(field.name()) ? field.toQualifiedOnly() : field)
                .toList();
        return new FromBinder.Source(
                projection.relation(),
                Relations.concat(FromBinder.createFields(null, names, projection.columns()), inputFields));
    }

    private static List<Scope.Field> listFields(FromBinder.Source source, boolean padded) {
        return padded ? source.fields().stream().map(Scope.Field::toPadded).toList() : source.fields();
    }

    private Relation createJoin(
            FromNode.JoinType type, Relation left, Relation right, Expression condition, DeferredColumns deferred) {
        if (type == FromNode.JoinType.INNER) {
            return deferred.applyFilter(context.getDecorrelator().createCrossJoin(left, right), condition);
        }
        if (type != FromNode.JoinType.LEFT && Relations.collectAllIds(right).intersects(Relations.getOutputIds(left))) {
            throw SqlError.of(SqlState.INVALID_COLUMN_REFERENCE, "invalid reference to FROM-clause entry")
                    .withDetail("The combining JOIN type must be INNER or LEFT for a LATERAL reference.")
                    .toException();
        }
        if (type == FromNode.JoinType.FULL) {
            if (deferred.isReadBy(condition)) {
                throw SqlException.createUnsupported("a subquery or volatile function in the condition of a FULL JOIN");
            }
            return new Relation.Join(JoinKind.FULL, left, right, Predicates.normalize(condition));
        }
        // As a filter of the nullable side, the condition can contain subqueries over both sides.
        return type == FromNode.JoinType.LEFT
                ? context.getDecorrelator()
                        .createJoin(JoinKind.LEFT, left, deferred.applyFilter(right, condition), List.of())
                : context.getDecorrelator()
                        .createJoin(JoinKind.LEFT, right, deferred.applyFilter(left, condition), List.of());
    }

    private static List<String> getNames(FromBinder.Source source) {
        return source.fields().stream()
                .filter(field -> !field.qualifiedOnly())
                .map(Scope.Field::name)
                .distinct()
                .toList();
    }

    private Column findColumn(FromBinder.Source source, String name, String side) {
        List<Scope.Field> matches = source.fields().stream()
                .filter(field -> !field.qualifiedOnly() && field.name().equals(name))
                .toList();
        if (matches.isEmpty()) {
            throw new SqlException(
                    SqlState.UNDEFINED_COLUMN,
                    "column \"" + name + "\" specified in USING clause does not exist in " + side + " table");
        }
        if (matches.size() > 1) {
            throw new SqlException(
                    SqlState.AMBIGUOUS_COLUMN,
                    "common column name \"" + name + "\" appears more than once in " + side + " table");
        }
        return context.noteReference(matches.getFirst().column());
    }
}
