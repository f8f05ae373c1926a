package dev.tidemark.sql.optimizer;

import dev.tidemark.sql.catalog.TableKind;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.logical.Relation;
import dev.tidemark.sql.plan.AccessPath;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The rows of a stored table that satisfy {@code predicates}. */
record ScanSelection(Relation.Scan scan, List<Expression> predicates) {
    /** Returns null unless the optimized {@code relation} only selects rows of a table and computes columns from them. */
    static @Nullable ScanSelection match(Relation relation) {
        return switch (relation) {
            case Relation.Extend extend -> match(extend.input());
            case Relation.Scan scan when scan.table().kind() == TableKind.BASE -> new ScanSelection(scan, List.of());
            case Relation.Filter(Relation.Scan scan, List<Expression> predicates)
            when scan.table().kind() == TableKind.BASE -> new ScanSelection(scan, predicates);
            default -> null;
        };
    }

    /** Returns the path that is best without counts, which is the same in every execution. */
    AccessPath selectAssumedPath() {
        return new AccessPathSelector(scan, new CostModel(Statistics.create(Map.of(), 0)))
                .selectRead(predicates)
                .path();
    }

    /** Returns whether it lists unique keys, and so has a known bound on its rows. */
    boolean listsUniqueKeys() {
        return selectAssumedPath() instanceof AccessPath.Equal equal
                && scan.table().isUniqueKey(equal.columns());
    }
}
