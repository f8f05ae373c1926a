package dev.tidemark.sql.optimizer;

import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.plan.AccessPath;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Narrows the look-ups of a join by the filter of the scan. With an index on {@code (a, b)}, the condition {@code b = 3} gives
 * the scan no access path, but completes the key once the join supplies {@code a}.
 */
public final class LookupPaths {
    private LookupPaths() {}

    /**
     * Returns the equalities that complete the keys of a look-up by {@code keyColumns}: those of {@code path}, and those of {@code
     * filter} if they make the index prefix longer. The result is not an access path for the whole scan.
     */
    public static AccessPath addFilterEqualities(
            TableDefinition table, AccessPath path, @Nullable Expression filter, List<Integer> keyColumns) {
        List<Integer> prefix = table.findKeyPrefix(path.getEqualityColumns(), keyColumns);
        if (path instanceof AccessPath.Range || prefix.isEmpty()) {
            return path;
        }
        List<Integer> columns = new ArrayList<>(path.getEqualityColumns());
        List<Expression> candidates =
                new ArrayList<>(path instanceof AccessPath.Equal equal ? equal.candidates() : List.of());
        for (Expression conjunct : Expressions.splitConjuncts(filter)) {
            if (Restriction.match(conjunct) instanceof Restriction.OneOf equality
                    && isSingleSafeValue(equality.values())
                    && !columns.contains(equality.column().index())) {
                columns.add(equality.column().index());
                candidates.add(KeyMatcher.createCandidates(equality));
            }
        }
        // Another index could leave out one of the key columns.
        List<Integer> longerPrefix = table.findKeyPrefix(columns, keyColumns);
        return longerPrefix.size() > prefix.size() && Collections.indexOfSubList(longerPrefix, prefix) == 0
                ? new AccessPath.Equal(columns, candidates)
                : path;
    }

    /** A call could fail, and must then do so only for the rows that reach the filter. */
    private static boolean isSingleSafeValue(List<Expression> values) {
        Expression value = values.size() == 1 ? Expressions.stripRelabeling(values.getFirst()) : null;
        return value instanceof Expression.Constant || value instanceof Expression.Parameter;
    }
}
