package dev.tidemark.sql.binder;

import dev.tidemark.sql.catalog.Privilege;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.logical.ColumnSets;
import dev.tidemark.sql.logical.Predicates;
import dev.tidemark.sql.logical.Projection;
import dev.tidemark.sql.logical.Relation;
import dev.tidemark.sql.logical.RelationProperties;
import dev.tidemark.sql.logical.Relations;
import dev.tidemark.sql.plan.Plan.JoinKind;
import dev.tidemark.sql.syntax.DataStatement;
import dev.tidemark.sql.syntax.ExpressionNode;
import dev.tidemark.sql.syntax.FromNode;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Binds UPDATE and DELETE, which both change the existing rows that a join and a predicate select. */
final class UpdateBinder {
    private final WriteTarget target;
    private final Relation.Scan scan;
    private final FromBinder.Source others;
    private final List<Scope.Field> fields;
    private final Relation matches;

    UpdateBinder(
            BindContext context,
            DataStatement.Target node,
            List<FromNode> from,
            @Nullable ExpressionNode where,
            Scope outer) {
        target = new WriteTarget(context, node, outer);
        scan = context.getPlanning().createScan(target.getTable());
        others = new FromBinder(context, outer).bindFromList(from);
        fields = Scope.combineFields(target.createFields(scan.columns()), others.fields());
        Expression predicate = where == null
                ? Expressions.TRUE
                : target.createBinder("WHERE", fields, from.isEmpty() ? getRowIdentity() : null)
                        .bindCondition(where, "WHERE");
        Relation product = new Relation.Join(JoinKind.INNER, scan, others.relation(), List.of());
        BitSet productIds = Relations.getOutputIds(product);
        List<Expression> plainConjuncts = Predicates.normalize(predicate).stream()
                .filter(conjunct -> ColumnSets.readsOnly(conjunct, productIds))
                .toList();
        boolean joinsOnce = RelationProperties.isUniqueOn(
                others.relation(), RelationProperties.findEquatedColumns(others.relation(), plainConjuncts));
        Relation joined = target.getDeferred().applyFilter(product, predicate);
        // A row that joins several times changes once.
        matches = joinsOnce
                ? joined
                : Relations.keepFirstRow(joined, scan.getColumns(scan.table().primaryKey()), List.of());
    }

    BoundWrite bindUpdate(List<DataStatement.Assignment> assignments) {
        target.requirePrivilege(Privilege.UPDATE);
        target.inferReturningTypes(scan.columns(), others.fields());
        Map<Integer, Expression> assigned = target.addGeneratedValues(
                target.bindAssignments(assignments, target.createBinder("UPDATE", fields, getRowIdentity())),
                scan.columns());
        Projection newRow = target.computeRow(
                matches,
                IntStream.range(0, scan.columns().size())
                        .mapToObj(position ->
                                assigned.getOrDefault(position, scan.columns().get(position)))
                        .toList());
        WriteTarget.RowVersion checked = target.checkUpdatedRow(newRow.columns(), assigned.keySet());
        return target.finishWrite(
                newRow.relation(), WriteTarget.RowVersion.of(scan.columns()), checked, others.fields());
    }

    /** With the primary key in place of a row number, a row keeps its random values when the statement catches up, and the plan stays row-local. */
    private List<Expression> getRowIdentity() {
        return List.copyOf(scan.getColumns(scan.table().primaryKey()));
    }

    BoundWrite bindDelete() {
        target.requirePrivilege(Privilege.DELETE);
        return target.finishWrite(matches, WriteTarget.RowVersion.of(scan.columns()), null, others.fields());
    }
}
