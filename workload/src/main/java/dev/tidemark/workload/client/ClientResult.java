package dev.tidemark.workload.client;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import java.math.BigDecimal;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The result of one statement.
 *
 * @param rowCount rows changed by a write, or rows returned
 * @param rows the rows of a SELECT or RETURNING clause; every integral value is a {@code Long}
 */
public record ClientResult(long rowCount, List<List<@Nullable Object>> rows) {
    private static final int MAX_REPORTED_ROWS = 5;

    /** Creates the result of a statement that returns no rows. */
    public static ClientResult ofRowCount(long rowCount) {
        return new ClientResult(rowCount, List.of());
    }

    /** Reads all remaining rows of a result set. */
    public static ClientResult readRows(ResultSet resultSet) throws SQLException {
        List<List<@Nullable Object>> rows = new ArrayList<>();
        while (resultSet.next()) {
            rows.add(readRow(resultSet, 0));
        }
        return new ClientResult(rows.size(), rows);
    }

    /** Reads the current row of a result set, without its first {@code skippedCount} columns. */
    public static List<@Nullable Object> readRow(ResultSet resultSet, int skippedCount) throws SQLException {
        int columnCount = resultSet.getMetaData().getColumnCount();
        List<@Nullable Object> row = new ArrayList<>(columnCount);
        for (int column = skippedCount + 1; column <= columnCount; column++) {
            row.add(normalizeValue(resultSet.getObject(column)));
        }
        return row;
    }

    /** Returns an integer column of the first row, or 0 if it is NULL, as an aggregate over no rows is. */
    public long getLong(int columnIndex) {
        return rows.getFirst().get(columnIndex) instanceof Long value ? value : 0;
    }

    /** Compares the row count and the multiset of rows with {@code actual}, taking this result as the expected one. */
    public Optional<String> describeDifference(ClientResult actual) {
        if (equals(actual)) {
            return Optional.empty();
        }
        Multiset<List<@Nullable Object>> expectedRows = HashMultiset.create(rows);
        Multiset<List<@Nullable Object>> actualRows = HashMultiset.create(actual.rows);
        if (rowCount == actual.rowCount && expectedRows.equals(actualRows)) {
            return Optional.empty();
        }
        return Optional.of("row count %d, expected %d; missing rows %s; unexpected rows %s"
                .formatted(
                        actual.rowCount,
                        rowCount,
                        Iterables.limit(Multisets.difference(expectedRows, actualRows), MAX_REPORTED_ROWS),
                        Iterables.limit(Multisets.difference(actualRows, expectedRows), MAX_REPORTED_ROWS)));
    }

    private static @Nullable Object normalizeValue(@Nullable Object value) {
        return switch (value) {
            case null -> null;
            case Integer number -> number.longValue();
            case BigDecimal number -> number.longValueExact();
            default -> value;
        };
    }
}
