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
import it.unimi.dsi.fastutil.ints.IntHash;
import it.unimi.dsi.fastutil.ints.IntOpenCustomHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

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
        @Nullable Object[] proposedRows = rows.getValues();
        List<InsertedKeys> constraints = IntStream.range(0, keys.getWidth())
                .mapToObj(index -> new InsertedKeys(proposedRows, listKeyColumns(keys, index)))
                .toList();
        List<Row> inserted = new ArrayList<>();
        IntStream.range(0, proposedRows.length).forEach(rowIndex -> {
            if (constraints.stream().noneMatch(constraint -> constraint.hasKeyOfRow(rowIndex))) {
                constraints.forEach(constraint -> constraint.addKeyOfRow(rowIndex));
                inserted.add((Row) Objects.requireNonNull(proposedRows[rowIndex]));
            }
        });
        return inserted.iterator();
    }

    /** The keys of one constraint. It stores row numbers, because encoded keys would take several times the memory that the rows count. */
    private static final class InsertedKeys implements IntHash.Strategy {
        private final @Nullable Object[] rows;
        private final List<Integer> columns;

        /** They start at 1, because the set compares each element with 0, which marks its empty slots. */
        private final IntSet rowNumbers;

        InsertedKeys(@Nullable Object[] rows, List<Integer> columns) {
            this.rows = rows;
            this.columns = columns;
            rowNumbers = new IntOpenCustomHashSet(rows.length, this);
        }

        boolean hasKeyOfRow(int rowIndex) {
            return rowNumbers.contains(rowIndex + 1);
        }

        void addKeyOfRow(int rowIndex) {
            if (hasNoNull(getRow(rowIndex + 1), columns)) {
                rowNumbers.add(rowIndex + 1);
            }
        }

        @Override
        public int hashCode(int rowNumber) {
            return encodeKey(rowNumber).hashCode();
        }

        @Override
        public boolean equals(int left, int right) {
            return left == right || (left != 0 && right != 0 && encodeKey(left).equals(encodeKey(right)));
        }

        private Bytes encodeKey(int rowNumber) {
            return KeyCodec.encodeColumns(getRow(rowNumber), columns);
        }

        private Row getRow(int rowNumber) {
            return (Row) Objects.requireNonNull(rows[rowNumber - 1]);
        }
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

    /** {@code keys} is the value of {@link #encodeKeys}. Each returned key starts with the index of its constraint. A key that contains NULL is omitted, because it conflicts with none. */
    public static List<Bytes> encodeRowKeys(Row row, Row keys) {
        List<Bytes> encoded = new ArrayList<>();
        for (int index = 0; index < keys.getWidth(); index++) {
            List<Integer> columns = listKeyColumns(keys, index);
            if (hasNoNull(row, columns)) {
                encoded.add(KeyCodec.encode(Row.of((long) index, KeyCodec.encodeColumns(row, columns))));
            }
        }
        return encoded;
    }

    private static List<Integer> listKeyColumns(Row keys, int constraintIndex) {
        Row positions = (Row) Objects.requireNonNull(keys.get(constraintIndex));
        return IntStream.range(0, positions.getWidth())
                .mapToObj(offset -> (int) positions.getLong(offset))
                .toList();
    }

    private static boolean hasNoNull(Row row, List<Integer> columns) {
        return columns.stream().allMatch(column -> row.get(column) != null);
    }
}
