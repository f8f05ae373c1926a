package dev.tidemark.upgrade.view;

import com.google.common.collect.Lists;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.plan.AccessPath;
import dev.tidemark.sql.plan.Plan;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reverses the optimizer's split of a scan with an OR into a union of scans, which depends on the indexes. In place of the OR, each of those
 * scans has one conjunct for each earlier disjunct, which excludes it, and then the conjuncts of its own disjunct.
 */
final class SplitScans {
    private SplitScans() {}

    /** Returns the single scan from which {@code union} was split, or null if it is another kind of union. */
    static Plan.@Nullable Scan mergeScans(Plan.Union union) {
        if (union.inputs().size() < 2
                || !(union.inputs().getFirst() instanceof Plan.Scan first)
                || !union.inputs().stream()
                        .allMatch(input -> input instanceof Plan.Scan scan && scan.tableId() == first.tableId())) {
            return null;
        }
        List<List<Expression>> filters = List.copyOf(
                Lists.transform(union.inputs(), input -> Expressions.splitConjuncts(((Plan.Scan) input).filter())));
        List<Expression> conjuncts = filters.getFirst();
        List<Expression> second = filters.get(1);
        int startIndex = 0;
        while (startIndex < Math.min(conjuncts.size(), second.size())
                && conjuncts.get(startIndex).equals(second.get(startIndex))) {
            startIndex++;
        }
        for (int endIndex = conjuncts.size(); endIndex > startIndex && startIndex < second.size(); endIndex--) {
            Expression disjunct = Expressions.combineConjuncts(conjuncts.subList(startIndex, endIndex));
            if (Expressions.containsNode(second.get(startIndex), disjunct::equals)) {
                Expression filter = restoreFilter(filters, startIndex, conjuncts.size() - endIndex);
                return filter == null
                        ? null
                        : new Plan.Scan(first.tableId(), new AccessPath.Full(), filter, first.types());
            }
        }
        return null;
    }

    /** All {@code filters} share {@code prefixLength} conjuncts before the OR and {@code suffixLength} after it. */
    private static @Nullable Expression restoreFilter(
            List<List<Expression>> filters, int prefixLength, int suffixLength) {
        List<Expression> disjuncts = new ArrayList<>();
        for (List<Expression> filter : filters) {
            int startIndex = prefixLength + disjuncts.size();
            if (startIndex >= filter.size() - suffixLength) {
                return null;
            }
            disjuncts.add(Expressions.combineConjuncts(filter.subList(startIndex, filter.size() - suffixLength)));
        }
        List<Expression> conjuncts = new ArrayList<>(filters.getFirst());
        conjuncts.subList(prefixLength, conjuncts.size() - suffixLength).clear();
        conjuncts.add(prefixLength, new Expression.Or(List.copyOf(disjuncts)));
        return Expressions.combineConjuncts(conjuncts);
    }
}
