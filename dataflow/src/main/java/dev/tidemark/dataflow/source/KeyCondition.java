package dev.tidemark.dataflow.source;

import com.google.common.collect.MapMaker;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.Row;
import dev.tidemark.core.codec.Tag;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.function.ComputedKeys;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * A condition on the {@link dev.tidemark.core.KeyCodec} key of some columns. It names columns and not an index: a
 * replica uses the primary key or an index that starts with those columns if it has one, and otherwise scans.
 *
 * <p>It has no default method, which would make the initializations of {@link #ALL} and {@link All} wait for each other.
 */
public sealed interface KeyCondition {
    KeyCondition ALL = new All();

    List<Integer> getColumns();

    /** Returns the same condition for rows that hold its columns at other positions. */
    KeyCondition withColumns(List<Integer> newColumns);

    boolean matches(Row row);

    /** Returns how many keys {@code condition} lists. */
    static int countKeys(KeyCondition condition) {
        return switch (condition) {
            case Equal equal -> equal.keys().size();
            case Computed computed -> countKeys(computed.keyCondition());
            case All _, Hashed _, Range _ -> 0;
        };
    }

    /** Returns {@code condition} with the range of a {@link Hashed} condition in its place. */
    static KeyCondition removeHashes(KeyCondition condition) {
        return switch (condition) {
            case Hashed hashed -> hashed.range();
            case Computed(List<Expression> keys, Hashed hashed) -> new Computed(keys, hashed.range());
            default -> condition;
        };
    }

    @Tag(0xDAA9B511)
    record All() implements KeyCondition {
        @Override
        public List<Integer> getColumns() {
            return List.of();
        }

        @Override
        public KeyCondition withColumns(List<Integer> newColumns) {
            return this;
        }

        @Override
        public boolean matches(Row row) {
            return true;
        }
    }

    /** The values of {@code keys}, those of a computed index, satisfy {@code keyCondition}. It names no column of the table. */
    @Tag(0x3C0E71D5)
    record Computed(List<Expression> keys, KeyCondition keyCondition) implements KeyCondition {
        /** By the identity of {@link #keys}. */
        private static final Map<List<Expression>, ComputedKeys> COMPILED_KEYS =
                new MapMaker().weakKeys().makeMap();

        @Override
        public List<Integer> getColumns() {
            return List.of();
        }

        @Override
        public KeyCondition withColumns(List<Integer> newColumns) {
            throw new UnsupportedOperationException("a computed condition applies only to the rows of its table");
        }

        @Override
        public boolean matches(Row row) {
            return keyCondition.matches(evaluateKeys(row));
        }

        public Row evaluateKeys(Row row) {
            return COMPILED_KEYS.computeIfAbsent(keys, ComputedKeys::new).evaluateKeys(row);
        }
    }

    /** The key is one of {@code keys}. */
    @Tag(0x464CA707)
    record Equal(List<Integer> columns, Set<Bytes> keys) implements KeyCondition {
        @Override
        public List<Integer> getColumns() {
            return columns;
        }

        @Override
        public KeyCondition withColumns(List<Integer> newColumns) {
            return new Equal(newColumns, keys);
        }

        @Override
        public boolean matches(Row row) {
            return keys.contains(KeyCodec.encodeColumns(row, columns));
        }
    }

    /**
     * The key is in {@code range}, and has one of {@code hashes}. It stands for too many keys to list, in a read set or a read of changes. It
     * is sent only from {@link dev.tidemark.core.ClusterVersion#V0_6} on.
     */
    @Tag(0x71C4E85B)
    record Hashed(Range range, KeyHashes hashes) implements KeyCondition {
        @Override
        public List<Integer> getColumns() {
            return range.columns();
        }

        @Override
        public KeyCondition withColumns(List<Integer> newColumns) {
            return new Hashed(new Range(newColumns, range.lower(), range.upper()), hashes);
        }

        @Override
        public boolean matches(Row row) {
            return matchesKey(KeyCodec.encodeColumns(row, range.columns()));
        }

        public boolean matchesKey(Bytes key) {
            return range.matchesKey(key) && hashes.mayContainKey(key);
        }
    }

    /** The key is at least {@code lower} and less than {@code upper}. */
    @Tag(0x880F46D7)
    record Range(List<Integer> columns, Bytes lower, Bytes upper) implements KeyCondition {
        @Override
        public List<Integer> getColumns() {
            return columns;
        }

        @Override
        public KeyCondition withColumns(List<Integer> newColumns) {
            return new Range(newColumns, lower, upper);
        }

        @Override
        public boolean matches(Row row) {
            return matchesKey(KeyCodec.encodeColumns(row, columns));
        }

        private boolean matchesKey(Bytes key) {
            return key.compareTo(lower) >= 0 && key.compareTo(upper) < 0;
        }
    }
}
