package dev.tidemark.sql.function;

import dev.tidemark.core.Bytes;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlType;
import dev.tidemark.core.codec.KeyCodec;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expression.Constant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;

/** The set-returning function behind ON CONFLICT DO NOTHING with several constraints. */
public final class KeyConflicts {
    /** Takes an array of rows and the result of {@link #encodeKeys}. Returns each row that has no key in common with an earlier returned one. */
    public static final String FUNCTION = "$skip_conflicts";

    private KeyConflicts() {}

    /** {@code keys} holds the column positions of each constraint. */
    public static Expression encodeKeys(List<List<Integer>> keys) {
        return new Constant(
                Row.of(keys.stream()
                        .map(key -> Row.of(key.stream().map(Integer::longValue).toArray()))
                        .toArray()),
                SqlType.RECORD);
    }

    static Iterator<Row> skipConflicts(Row arguments) {
        if (!(arguments.get(0) instanceof Row rows) || !(arguments.get(1) instanceof Row keys)) {
            return Collections.emptyIterator();
        }
        Set<Bytes> insertedKeys = new HashSet<>();
        List<Row> inserted = new ArrayList<>();
        for (Object element : rows.getValues()) {
            Row row = (Row) Objects.requireNonNull(element);
            List<Bytes> rowKeys = encodeRowKeys(row, keys);
            if (rowKeys.stream().noneMatch(insertedKeys::contains)) {
                insertedKeys.addAll(rowKeys);
                inserted.add(row);
            }
        }
        return inserted.iterator();
    }

    /** Each key starts with the index of its constraint. A key that contains NULL is omitted, because it conflicts with none. */
    private static List<Bytes> encodeRowKeys(Row row, Row keys) {
        List<Bytes> encoded = new ArrayList<>();
        for (int index = 0; index < keys.getWidth(); index++) {
            Row positions = (Row) Objects.requireNonNull(keys.get(index));
            List<Integer> columns = IntStream.range(0, positions.getWidth())
                    .mapToObj(offset -> (int) positions.getLong(offset))
                    .toList();
            if (columns.stream().allMatch(column -> row.get(column) != null)) {
                encoded.add(KeyCodec.encode(Row.of((long) index, KeyCodec.encodeColumns(row, columns))));
            }
        }
        return encoded;
    }
}
