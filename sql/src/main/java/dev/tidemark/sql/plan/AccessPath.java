package dev.tidemark.sql.plan;

import dev.tidemark.core.codec.Tag;
import dev.tidemark.sql.expression.Expression;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Narrows a scan to part of the primary key or of an index. Its expressions read no column of the scan, and it covers at least the
 * rows that the scan's filter accepts.
 */
public sealed interface AccessPath {
    /** Returns the columns that the path restricts, which are the leading ones of a key. */
    default List<Integer> getColumns() {
        return this instanceof Range range ? range.columns() : getEqualityColumns();
    }

    /** Returns the columns that the path restricts to lists of values. */
    default List<Integer> getEqualityColumns() {
        return switch (this) {
            case Full _, Computed _ -> List.of();
            case Equal equal -> equal.columns();
            case Range range -> range.columns().subList(0, range.prefix().size());
        };
    }

    /** Returns whether the path selects rows by lists of values alone. */
    default boolean isEquality() {
        return this instanceof Equal || (this instanceof Computed computed && computed.keyPath() instanceof Equal);
    }

    /** Applies {@code keyPath} to the values of {@code keys}, those of a computed index. It restricts no column of the table. */
    @Tag(0x3C0E71D5)
    record Computed(List<Expression> keys, AccessPath keyPath) implements AccessPath {}

    @Tag(0x55639662)
    record Full() implements AccessPath {}

    /** Each column equals an element of its array in {@code candidates}. NULL elements match nothing. */
    @Tag(0x464CA707)
    record Equal(List<Integer> columns, List<Expression> candidates) implements AccessPath {}

    /**
     * The leading columns are not distinct from {@code prefix}, so NULL matches NULL. The next column, if there is one, lies
     * between the bounds and starts with {@code textPrefix}.
     */
    @Tag(0x880F46D7)
    record Range(
            List<Integer> columns,
            List<Expression> prefix,
            @Nullable Bound lower,
            @Nullable Bound upper,
            @Nullable Expression textPrefix)
            implements AccessPath {
        public Range(List<Integer> columns, List<Expression> prefix, @Nullable Bound lower, @Nullable Bound upper) {
            this(columns, prefix, lower, upper, null);
        }

        /** Returns whether it has no condition of its own, and only names the key whose ranges the scan's filter gives. */
        public boolean isUnbounded() {
            return prefix.isEmpty() && lower == null && upper == null && textPrefix == null;
        }
    }

    /**
     * One end of a range.
     *
     * @param next bounds the following column among the rows that equal {@code value}, as in {@code (a, b) > (1, 2)}
     */
    record Bound(
            Expression value, boolean inclusive, @Nullable Bound next) {
        public Bound(Expression value, boolean inclusive) {
            this(value, inclusive, null);
        }

        /** Returns one value for each column that this bound limits. */
        public List<Expression> listValues() {
            return Stream.iterate(this, Objects::nonNull, Bound::next)
                    .map(Bound::value)
                    .toList();
        }

        /** Returns whether a row that equals all of {@link #listValues} is within the range. */
        public boolean includesEndpoint() {
            return next == null ? inclusive : next.includesEndpoint();
        }
    }
}
