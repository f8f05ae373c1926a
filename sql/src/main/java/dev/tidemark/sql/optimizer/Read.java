package dev.tidemark.sql.optimizer;

import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.plan.AccessPath;
import java.util.List;

/**
 * One read of a table by {@code path}, after which it applies {@code predicates}.
 *
 * @param rowCount the estimated number of rows in {@code path}
 * @param matchCount the estimated number of those that satisfy the predicates
 * @param isOrdered whether it has its rows in the order of a LIMIT above it, and so can stop early
 */
record Read(AccessPath path, List<Expression> predicates, double rowCount, double matchCount, boolean isOrdered) {
    Read(AccessPath path, List<Expression> predicates, double rowCount) {
        this(path, predicates, rowCount, rowCount, false);
    }

    Read withRowCount(double newRowCount) {
        return new Read(path, predicates, newRowCount, newRowCount, isOrdered);
    }
}
