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
import dev.tidemark.sql.logical.RelationProperties;
import dev.tidemark.sql.logical.Relations;
import dev.tidemark.sql.logical.RowOrders;
import dev.tidemark.sql.plan.Plan.JoinKind;
import dev.tidemark.sql.syntax.FromNode;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;

/** Binds one join whose inputs are bound. */
final class JoinBinder {
    private final BindContext context;
    private final Scope outer;
    private final DeferredColumns deferred;

    /** Holds the identities of the rows of both inputs, for the volatile calls that are evaluated for each pair. */
    private final DeferredColumns identities;

    private final Column leftIdentity;
    private final Column rightIdentity;

    JoinBinder(BindContext context, Scope outer) {
        this.context = context;
        this.outer = outer;
        deferred = new DeferredColumns(context);
        identities = new DeferredColumns(context);
        leftIdentity = identities.addRowIdentity();
        rightIdentity = identities.addRowIdentity();
    }

    FromBinder.Source bindCrossJoin(FromBinder.Source left, FromBinder.Source right) {
        return new FromBinder.Source(
                createJoin(FromNode.JoinType.INNER, left.relation(), right.relation(), Expressions.TRUE),
                Scope.combineFields(left.fields(), right.fields()));
    }

    FromBinder.Source bindJoin(FromNode.Join join, FromBinder.Source leftInput, FromBinder.Source rightInput) {
        FromBinder.Source left = join.type() == FromNode.JoinType.RIGHT || join.type() == FromNode.JoinType.FULL
                ? makeOptional(leftInput)
                : leftInput;
        FromBinder.Source right = join.type() == FromNode.JoinType.LEFT || join.type() == FromNode.JoinType.FULL
                ? makeOptional(rightInput)
                : rightInput;
        List<Scope.Field> fields = Scope.combineFields(left.fields(), right.fields());
        ExpressionBinder binder = new ExpressionBinder(
                context,
                outer.createChild(fields),
                new Clause("JOIN conditions", deferred, false, List.of(leftIdentity, rightIdentity)));
        if (join.condition() != null) {
            return new FromBinder.Source(
                    createJoin(
                            join.type(),
                            left.relation(),
                            right.relation(),
                            binder.bindCondition(join.condition(), "JOIN/ON")),
                    fields);
        }
        if (join.natural()) {
            context.getSchemaTracker().noteImplicitColumns(join);
            context.getImplicitReferences().noteColumnListUse();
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
            List<Column> columns = List.of(findColumn(left, name, "left"), findColumn(right, name, "right"));
            List<Expression> pair = context.unifyTypes("JOIN/USING", columns);
            conditions.add(binder.compareRows("=", columns.subList(0, 1), columns.subList(1, 2)));
            merged.add(
                    switch (join.type()) {
                        // As in PostgreSQL, a column that needs no conversion is preferred.
                        case INNER ->
                            pair.stream()
                                    .filter(Column.class::isInstance)
                                    .findFirst()
                                    .orElse(pair.getFirst());
                        case LEFT -> pair.getFirst();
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
                                Expressions.combineConjuncts(conditions)),
                        merged);
        List<Scope.Field> inputFields = fields.stream()
                .map(field -> names.contains(field.name()) ? field.toQualifiedOnly() : field)
                .toList();
        return new FromBinder.Source(
                projection.relation(),
                Relations.concat(FromBinder.createFields(null, names, projection.columns()), inputFields));
    }

    /** Returns {@code source} with a column that tells its rows from the padding of an outer join. */
    private FromBinder.Source makeOptional(FromBinder.Source source) {
        BitSet notNullIds = RelationProperties.findNotNullColumns(source.relation());
        Expression marker = source.fields().stream()
                .map(Scope.Field::column)
                .filter(column -> notNullIds.get(column.index()))
                .<Expression>map(column -> column)
                .findFirst()
                .orElse(Expressions.TRUE);
        Projection marked = context.getPlanning().materialize(source.relation(), List.of(marker));
        return new FromBinder.Source(
                marked.relation(),
                source.fields().stream()
                        .map(field -> field.toOptional(marked.columns().getFirst()))
                        .toList());
    }

    private Relation createJoin(FromNode.JoinType type, Relation left, Relation right, Expression condition) {
        BitSet leftIds = Relations.getOutputIds(left);
        boolean isLateral = Relations.collectAllIds(right).intersects(leftIds);
        if (isLateral && type != FromNode.JoinType.INNER && type != FromNode.JoinType.LEFT) {
            throw SqlError.of(SqlState.INVALID_COLUMN_REFERENCE, "invalid reference to FROM-clause entry")
                    .withDetail("The combining JOIN type must be INNER or LEFT for a LATERAL reference.")
                    .toException();
        }
        Relation repeated = isLateral
                ? context.getVolatileCalls()
                        .repeatCalls(BoundQuery.of(right), leftIds, () -> List.of(leftIdentity))
                        .relation()
                : right;
        BitSet readIds = Relations.collectAllIds(repeated);
        readIds.or(Expressions.collectColumns(condition));
        readIds.or(deferred.collectPendingIds());
        Relation join = joinInputs(
                type,
                attachIdentity(left, leftIdentity, readIds),
                attachIdentity(repeated, rightIdentity, readIds),
                condition);
        return isLateral ? keepLateralOrder(join, RowOrders.getKind(right)) : join;
    }

    private Relation attachIdentity(Relation input, Column identity, BitSet readIds) {
        return readIds.get(identity.index()) ? identities.attachColumns(input, List.of(identity)) : input;
    }

    /** A lateral input is evaluated for one left row after the other, so its rows keep their order. A set-returning function does that by itself. */
    private Relation keepLateralOrder(Relation join, RowOrders.Kind rightKind) {
        if (rightKind == RowOrders.Kind.UNSPECIFIED
                || (rightKind == RowOrders.Kind.STREAMED && isFunctionOutput(join))) {
            return join;
        }
        RowOrders.Ordered rows = context.getRowOrders().deriveTotalOrder(join);
        return new Relation.Sort(rows.relation(), rows.order());
    }

    private static boolean isFunctionOutput(Relation relation) {
        return relation instanceof Relation.Extend || relation instanceof Relation.Filter
                ? isFunctionOutput(Relations.getInputs(relation).getFirst())
                : relation instanceof Relation.FlatMap;
    }

    private Relation joinInputs(FromNode.JoinType type, Relation left, Relation right, Expression condition) {
        if (type == FromNode.JoinType.INNER) {
            return deferred.applyFilter(context.getDecorrelator().createCrossJoin(left, right), condition);
        }

        if (type == FromNode.JoinType.FULL) {
            if (deferred.isReadBy(condition)) {
                throw SqlException.createUnsupported("a subquery in the condition of a FULL JOIN");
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
