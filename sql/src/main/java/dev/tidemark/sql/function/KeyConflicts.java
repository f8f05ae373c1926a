package dev.tidemark.sql.function;

import dev.tidemark.core.Bytes;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.SqlType;
import dev.tidemark.sql.expression.DeferredErrors;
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

/** The set-returning functions that apply ON CONFLICT to one proposed row after the other. */
public final class KeyConflicts {
    /** Takes an array of rows and the result of {@link #encodeKeys}. Returns each row that has no key in common with an earlier returned one. */
    public static final String SKIP_FUNCTION = "$skip_conflicts";

    /**
     * Takes an array of records and the result of {@link #encodeKeys}. A record has the proposed row, the row that has its key before the statement
     * or NULL, and the updated version of that row, or NULL if it is not to be updated, wrapped by {@link DeferredErrors#deferErrors}, and a record of sort keys.
     * Returns each new row, followed by the old one or by NULLs, and then by its sort keys.
     */
    public static final String UPDATE_FUNCTION = "$update_conflicts";

    public static final SqlError REPEATED_KEY = SqlError.of(
                    SqlState.CARDINALITY_VIOLATION, "ON CONFLICT DO UPDATE command cannot affect row a second time")
            .withHint(
                    "Ensure that no rows proposed for insertion within the same command have duplicate constrained values.");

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

    static Iterator<Row> updateConflicts(Row arguments) {
        if (!(arguments.get(0) instanceof Row proposals) || !(arguments.get(1) instanceof Row keys)) {
            return Collections.emptyIterator();
        }
        Set<Bytes> writtenKeys = new HashSet<>();
        Set<Bytes> releasedKeys = new HashSet<>();
        List<Row> changes = new ArrayList<>();
        for (Object element : proposals.getValues()) {
            Row proposal = (Row) Objects.requireNonNull(element);
            Row proposed = (Row) Objects.requireNonNull(proposal.get(0));
            Row sortKeys = (Row) Objects.requireNonNull(proposal.get(3));
            List<Bytes> key = encodeRowKeys(proposed, keys);
            if (key.stream().anyMatch(writtenKeys::contains)) {
                throw REPEATED_KEY.toException();
            }
            if (!(proposal.get(1) instanceof Row existing) || releasedKeys.containsAll(key)) {
                writtenKeys.addAll(key);
                changes.add(
                        proposed.concat(Row.of(new Object[proposed.getWidth()])).concat(sortKeys));
            } else if (DeferredErrors.getValue((Row) Objects.requireNonNull(proposal.get(2))) instanceof Row updated) {
                releasedKeys.addAll(key);
                writtenKeys.addAll(encodeRowKeys(updated, keys));
                changes.add(updated.concat(existing).concat(sortKeys));
            }
        }
        return changes.iterator();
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
