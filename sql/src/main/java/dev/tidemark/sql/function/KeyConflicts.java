package dev.tidemark.sql.function;

import com.google.common.collect.Iterators;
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
import java.util.BitSet;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The set-returning functions that apply ON CONFLICT to one proposed row after the other. */
public final class KeyConflicts {
    /** Takes an array of rows and the result of {@link #encodeKeys}. Returns each row that has no key in common with an earlier returned one. */
    public static final String SKIP_FUNCTION = "$skip_conflicts";

    /**
     * Takes an array of records and the result of {@link #encodeKeys} for one constraint. A record has the proposed row, the row that has its key before the statement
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
                .mapToObj(index -> new InsertedKeys(
                        rowIndex -> proposedRows[rowIndex], proposedRows.length, listKeyColumns(keys, index)))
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
        private final IntFunction<@Nullable Object> rows;
        private final List<Integer> columns;

        /** They start at 1, because the set compares each element with 0, which marks its empty slots. */
        private final IntSet rowNumbers;

        InsertedKeys(IntFunction<@Nullable Object> rows, int maxKeyCount, List<Integer> columns) {
            this.rows = rows;
            this.columns = columns;
            rowNumbers = new IntOpenCustomHashSet(maxKeyCount, this);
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
            return (Row) Objects.requireNonNull(rows.apply(rowNumber - 1));
        }
    }

    /** It keeps only row numbers and creates its results on demand, because no account counts what it adds to the array. */
    static Iterator<Row> updateConflicts(Row arguments) {
        if (!(arguments.get(0) instanceof Row array) || !(arguments.get(1) instanceof Row keys)) {
            return Collections.emptyIterator();
        }
        @Nullable Object[] elements = array.getValues();
        int count = elements.length;
        IntFunction<Row> proposals = index -> (Row) Objects.requireNonNull(elements[index]);
        // The updated version of a row has the index of its proposal plus count.
        IntFunction<@Nullable Object> rows =
                index -> index < count ? proposals.apply(index).get(0) : findUpdatedRow(proposals.apply(index - count));
        InsertedKeys writtenKeys = new InsertedKeys(rows, count, listKeyColumns(keys, 0));
        InsertedKeys releasedKeys = new InsertedKeys(rows, count, listKeyColumns(keys, 0));
        BitSet writtenIndexes = new BitSet(count);
        BitSet updatedIndexes = new BitSet(count);
        for (int index = 0; index < count; index++) {
            if (writtenKeys.hasKeyOfRow(index)) {
                throw REPEATED_KEY.toException();
            }
            if (proposals.apply(index).get(1) == null || releasedKeys.hasKeyOfRow(index)) {
                writtenKeys.addKeyOfRow(index);
                writtenIndexes.set(index);
            } else if (findUpdatedRow(proposals.apply(index)) != null) {
                releasedKeys.addKeyOfRow(index);
                writtenKeys.addKeyOfRow(index + count);
                writtenIndexes.set(index);
                updatedIndexes.set(index);
            }
        }
        return Iterators.transform(
                writtenIndexes.stream().iterator(),
                index -> createChange(proposals.apply(index), updatedIndexes.get(index)));
    }

    private static @Nullable Row findUpdatedRow(Row proposal) {
        return (Row) DeferredErrors.getValue((Row) Objects.requireNonNull(proposal.get(2)));
    }

    private static Row createChange(Row proposal, boolean isUpdate) {
        Row newRow = Objects.requireNonNull(isUpdate ? findUpdatedRow(proposal) : (Row) proposal.get(0));
        Row oldRow = isUpdate ? (Row) Objects.requireNonNull(proposal.get(1)) : Row.of(new Object[newRow.getWidth()]);
        return newRow.concat(oldRow).concat((Row) Objects.requireNonNull(proposal.get(3)));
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
