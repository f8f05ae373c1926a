package dev.tidemark.sql.optimizer;

import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expression.Column;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.logical.Relation;
import dev.tidemark.sql.logical.Relations;
import dev.tidemark.sql.plan.AccessPath;
import dev.tidemark.sql.plan.AggregateCall;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Completes the order of a LIMIT from the catalog alone, so that all plans of a statement keep the same rows. */
final class LimitOrders {
    private LimitOrders() {}

    /** Returns the order of {@code topK}, whose input is optimized. */
    static List<AggregateCall.Ordering> completeOrder(Relation.TopK topK) {
        ScanSelection selection = ScanSelection.match(topK.input());
        List<AggregateCall.Ordering> order =
                topK.order().isEmpty() && topK.groupColumns().isEmpty() && selection != null
                        ? Relations.createOrder(listIndexOrder(selection))
                        : topK.order();
        // The operators break the ties of a single scan by its primary key, but an OR may become several scans.
        if (selection != null && selection.predicates().stream().noneMatch(Expression.Or.class::isInstance)) {
            return order;
        }
        List<AggregateCall.Ordering> varyingOrder = order.stream()
                .filter(ordering -> !topK.groupColumns().contains(ordering.key()))
                .toList();
        List<Expression> keys =
                Relations.mapAll(AggregateCall.getSortKeys(varyingOrder), key -> resolveAlias(topK.input(), key));
        Relation.Scan scan =
                selection != null ? selection.scan() : keys.isEmpty() ? null : findScan(topK.input(), keys.getFirst());
        if (scan == null || !scan.columns().containsAll(keys)) {
            return order;
        }
        List<Column> primaryKey = scan.getColumns(scan.table().primaryKey());
        boolean descending =
                !varyingOrder.isEmpty() && varyingOrder.stream().allMatch(AggregateCall.Ordering::descending);
        return !Relations.getOutputs(topK.input()).containsAll(primaryKey)
                ? order
                : AggregateCall.appendOrder(
                        order,
                        primaryKey.stream()
                                .filter(column -> !keys.contains(column))
                                .map(column -> new AggregateCall.Ordering(column, descending, descending))
                                .toList());
    }

    /** Returns the order in which the path of {@code selection} has its rows, or none if it is that of the primary key. */
    private static List<Column> listIndexOrder(ScanSelection selection) {
        AccessPath path = selection.selectAssumedPath();
        TableDefinition table = selection.scan().table();
        List<List<Integer>> orders = table.listKeyOrders().stream()
                .filter(key -> Collections.indexOfSubList(key, path.getColumns()) == 0)
                .map(key -> key.subList(path.getEqualityColumns().size(), key.size()))
                .toList();
        return orders.isEmpty() || orders.contains(table.primaryKey()) || table.isUniqueKey(path.getEqualityColumns())
                ? List.of()
                : Relations.removeDuplicates(selection.scan().getColumns(orders.getFirst()));
    }

    /** Returns the column that {@code key} copies, through the computed columns at the top of {@code relation}, or else {@code key}. */
    static Expression resolveAlias(Relation relation, Expression key) {
        Expression stripped = Expressions.stripRelabeling(key);
        if (!(relation instanceof Relation.Extend extend)) {
            return stripped;
        }
        int index = extend.columns().indexOf(stripped);
        return resolveAlias(
                extend.input(), index < 0 ? stripped : extend.expressions().get(index));
    }

    /** Returns the scan in {@code relation} that defines {@code column}, or null. */
    static Relation.@Nullable Scan findScan(Relation relation, Expression column) {
        if (relation instanceof Relation.Scan scan) {
            return scan.columns().contains(column) ? scan : null;
        }
        return Relations.getInputs(relation).stream()
                .map(input -> findScan(input, column))
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
    }
}
