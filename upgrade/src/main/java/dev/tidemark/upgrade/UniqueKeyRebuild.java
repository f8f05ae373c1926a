package dev.tidemark.upgrade;

import dev.tidemark.sql.binder.BoundWrite;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.logical.PlanningContext;
import dev.tidemark.sql.logical.Predicates;
import dev.tidemark.sql.logical.Projection;
import dev.tidemark.sql.logical.Relation;
import dev.tidemark.sql.logical.Relations;
import dev.tidemark.sql.plan.StatementPlan;
import java.util.List;

/** Plans the two writes that replace the contents of a unique constraint's key table. */
final class UniqueKeyRebuild {
    private UniqueKeyRebuild() {}

    static StatementPlan.Write planDeletion(TableDefinition keyTable) {
        PlanningContext planning = new PlanningContext();
        Relation.Scan scan = planning.createScan(keyTable);
        return BoundWrite.create(keyTable.id(), scan, BoundWrite.createRow(scan.columns()), null)
                .createPlan(planning);
    }

    /** Inserts each key of {@code table} once, even if its rows violate {@code constraint}. */
    static StatementPlan.Write planInsertion(TableDefinition table, TableDefinition.UniqueConstraint constraint) {
        PlanningContext planning = new PlanningContext();
        Relation.Scan scan = planning.createScan(table);
        Projection values = planning.materialize(scan, constraint.listKeyValues(scan.columns()));
        List<Expression.Column> key = values.columns();
        Relation keys = Relations.createDistinct(
                new Relation.Filter(values.relation(), Relations.mapAll(key, Predicates::createIsNotNull)), key);
        return BoundWrite.create(constraint.keyTableId(), keys, null, BoundWrite.createRow(key))
                .createPlan(planning);
    }
}
