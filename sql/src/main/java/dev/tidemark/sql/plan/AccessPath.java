package dev.tidemark.sql.plan;

import dev.tidemark.sql.expression.Expression;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Narrows a scan to part of the primary key or of an index. Its expressions read no columns, and it covers at least the
 * rows that the scan's filter accepts.
 */
public sealed interface AccessPath {
    record Full() implements AccessPath {}

    /** Each column equals an element of its array in {@code candidates}. NULL elements match nothing. */
    record Equal(List<Integer> columns, List<Expression> candidates) implements AccessPath {}

    /** The leading columns equal {@code prefix}, and the last column lies between the bounds. */
    record Range(
            List<Integer> columns,
            List<Expression> prefix,
            @Nullable Bound lower,
            @Nullable Bound upper) implements AccessPath {}

    /** One end of a range. */
    record Bound(Expression value, boolean inclusive) {}
}
