package dev.tidemark.sql.physical;

import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.optimizer.ComputedIndex;
import dev.tidemark.sql.plan.AccessPath;
import dev.tidemark.sql.plan.LinearPlan;
import dev.tidemark.sql.plan.Plan;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Plans the look-ups of a join in an index on expressions. */
final class ComputedLookups {
    private ComputedLookups() {}

    /** Returns null unless {@code plan} selects rows of a table whose best index for {@code joinColumns} is a computed one. */
    static PhysicalPlan.@Nullable JoinSide planJoinSide(Plan plan, List<Integer> joinColumns, Catalog catalog) {
        if (!(PhysicalPlanner.findSource(plan) instanceof Plan.Scan scan)
                || catalog.getTable(scan.tableId()).indexes().stream().noneMatch(TableDefinition.Index::isComputed)) {
            return null;
        }
        LinearPlan rows = LinearPlan.collapse(plan);
        TableDefinition table = catalog.getTable(scan.tableId()).selectIndexes(rows.conjuncts());
        List<Expression> joinKeys =
                joinColumns.stream().map(rows.outputs()::get).toList();
        List<Integer> plainPrefix = TableRead.findIndexPrefix(
                table,
                scan.access(),
                joinKeys.stream().map(Expressions::findColumn).toList());
        if (TableRead.isPrimaryKeyAccess(table, scan.access()) || table.isUniqueKey(plainPrefix)) {
            return null;
        }
        PhysicalPlan.JoinSide best = null;
        int bestLength = plainPrefix.size();
        for (TableDefinition.Index definition : table.listComputedIndexes()) {
            ComputedIndex index = new ComputedIndex(definition, LinearPlan.createColumns(table.getColumnTypes()));
            List<Integer> positions =
                    joinKeys.stream().map(index::findKeyPosition).toList();
            AccessPath path = index.matchEqualities(rows.conjuncts());
            List<Integer> prefix = TableRead.findIndexPrefix(index.getKeyTable(), path, positions);
            if (prefix.size() > bestLength) {
                List<Integer> keyColumns =
                        prefix.stream().filter(positions::contains).toList();
                List<Expression> keys = definition.listComputedKeys();
                int width = scan.types().size();
                PhysicalPlan lookup = new PhysicalPlan.ComputedLookup(
                        new TableRead(table, scan.access(), rows.getFilter(), List.of(), width),
                        keys,
                        new TableRead(index.getKeyTable(), path, null, keyColumns, keys.size()));
                best = new PhysicalPlan.JoinSide(
                        new PhysicalPlan.Project(lookup, rows.outputs(), width),
                        keyColumns.stream().map(positions::indexOf).toList(),
                        true,
                        true,
                        true);
                bestLength = prefix.size();
            }
        }
        return best;
    }
}
