package dev.tidemark.worker.read;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import dev.tidemark.core.Bytes;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.optimizer.FilterRanges;
import java.util.List;
import java.util.Set;

/** Narrows the key ranges of a read's condition by its filter, as in {@code van IN (1, 2) AND tick > 5} or in a list of pairs. */
final class RangeRefiner {
    private static final int MAX_RANGE_COUNT = 1 << 16;

    private RangeRefiner() {}

    /** Returns disjoint, ascending parts of {@code ranges}, those of the condition of {@code spec}, that hold all its rows. */
    static List<KeyRange> refineRanges(List<KeyRange> ranges, ReadSpec spec, List<Integer> keyColumns) {
        Expression filter = spec.filter();
        if (filter == null || ranges.size() > MAX_RANGE_COUNT) {
            return ranges;
        }
        int fixedCount = spec.condition() instanceof KeyCondition.Equal equal
                ? equal.columns().size()
                : 0;
        if (fixedCount == keyColumns.size()
                || !Expressions.collectColumns(filter).get(keyColumns.get(fixedCount))) {
            return ranges;
        }
        RangeSet<Bytes> refined = TreeRangeSet.create();
        Set<Range<Bytes>> suffixes = fixedCount == 0
                ? Set.of()
                : FilterRanges.deriveRanges(filter, keyColumns.subList(fixedCount, keyColumns.size()))
                        .asRanges();
        for (KeyRange range : ranges) {
            if (fixedCount > 0 && (long) suffixes.size() * ranges.size() <= MAX_RANGE_COUNT) {
                suffixes.forEach(suffix -> refined.add(FilterRanges.prependKey(range.lower(), suffix)));
            } else if (!range.isEmpty()) {
                refined.add(Range.closedOpen(range.lower(), range.upper()));
            }
        }
        // Only an OR relates the columns that the condition fixes to the following ones.
        if (fixedCount == 0 || Expressions.containsNode(filter, Expression.Or.class::isInstance)) {
            refined.removeAll(FilterRanges.deriveRanges(filter, keyColumns).complement());
        }
        return refined.asRanges().stream().map(KeyRange::of).toList();
    }
}
