package dev.tidemark.commit.change;

import com.google.common.collect.Range;
import dev.tidemark.commit.format.RowRange;
import dev.tidemark.core.Bytes;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expressions;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Describes the rows of a read without its filter's expression. An access path only promises to cover the rows that the filter accepts. */
final class ExactRanges {
    /** Reads test the filters on each old row, and manifests store them. */
    private static final int MAX_FILTER_BOUND_COUNT = 64;

    private ExactRanges() {}

    /** Returns exactly the rows of {@code spec}, or null unless each conjunct of its filter compares one column with constants. */
    static @Nullable RowRange findRange(ReadSpec spec) {
        RowRange range = spec.reduction() == null ? RowRange.fromCondition(spec.condition()) : null;
        if (range == null) {
            return null;
        }
        List<ColumnTruth> conjuncts = new ArrayList<>();
        for (Expression conjunct : Expressions.splitConjuncts(spec.filter())) {
            ColumnTruth truth = ColumnTruth.match(conjunct);
            if (truth == null || truth.trueKeys().isEmpty() || conjuncts.size() == MAX_FILTER_BOUND_COUNT) {
                return null;
            }
            conjuncts.add(truth);
        }
        List<RowRange.ColumnFilter> filters = conjuncts.stream()
                .filter(conjunct -> !holdsInRange(conjunct, range, conjuncts))
                .map(ColumnTruth::toFilter)
                .toList();
        List<Bytes> bounds =
                filters.stream().flatMap(filter -> filter.bounds().stream()).toList();
        return bounds.size() <= MAX_FILTER_BOUND_COUNT
                        && bounds.stream().mapToInt(Bytes::getLength).sum() <= RowRange.MAX_BOUND_BYTES
                ? range.withFilters(filters)
                : null;
    }

    /** The columns before that of {@code conjunct} must have one value each, which one of {@code conjuncts} names. */
    private static boolean holdsInRange(ColumnTruth conjunct, RowRange range, List<ColumnTruth> conjuncts) {
        Bytes prefix = Bytes.EMPTY;
        for (int column : range.columns()) {
            if (column == conjunct.column()) {
                for (Range<Bytes> keys : conjunct.trueKeys().asRanges()) {
                    if (range.lower().compareTo(concatenate(prefix, keys.lowerEndpoint())) >= 0
                            && range.upper().compareTo(concatenate(prefix, keys.upperEndpoint())) <= 0) {
                        return true;
                    }
                }
                return false;
            }
            Bytes key = conjuncts.stream()
                    .filter(other -> other.column() == column)
                    .map(ColumnTruth::findOnlyKey)
                    .filter(Objects::nonNull)
                    .findFirst()
                    .orElse(null);
            if (key == null) {
                return false;
            }
            prefix = concatenate(prefix, key);
        }
        return false;
    }

    private static Bytes concatenate(Bytes prefix, Bytes suffix) {
        return Bytes.wrap(com.google.common.primitives.Bytes.concat(prefix.getArray(), suffix.getArray()));
    }
}
