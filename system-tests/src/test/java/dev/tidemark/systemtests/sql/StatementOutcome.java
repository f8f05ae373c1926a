package dev.tidemark.systemtests.sql;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a client observes of one statement text.
 *
 * @param lines each row count, and the column names and types and the rows of each result
 * @param sqlState null if the text succeeded
 */
record StatementOutcome(
        List<String> lines,
        @Nullable String sqlState,
        @Nullable String message) {
    /** The rows of a result are sorted unless {@code isOrdered}. */
    static StatementOutcome execute(Connection connection, String text, boolean isOrdered) {
        List<String> lines = new ArrayList<>();
        try (Statement statement = connection.createStatement()) {
            statement.setEscapeProcessing(false);
            for (boolean hasRows = statement.execute(text);
                    hasRows || statement.getUpdateCount() >= 0;
                    hasRows = statement.getMoreResults()) {
                if (hasRows) {
                    addResult(statement.getResultSet(), isOrdered, lines);
                } else {
                    lines.add("row count " + statement.getUpdateCount());
                }
            }
            return new StatementOutcome(lines, null, null);
        } catch (SQLException e) {
            return new StatementOutcome(List.of(), String.valueOf(e.getSQLState()), e.getMessage());
        }
    }

    private static void addResult(ResultSet result, boolean isOrdered, List<String> lines) throws SQLException {
        ResultSetMetaData columns = result.getMetaData();
        List<String> header = new ArrayList<>();
        for (int index = 1; index <= columns.getColumnCount(); index++) {
            header.add(columns.getColumnLabel(index) + ":" + columns.getColumnType(index));
        }
        lines.add(String.join("|", header));
        List<String> rows = readRows(result).stream().map(List::toString).toList();
        lines.addAll(isOrdered ? rows : rows.stream().sorted().toList());
    }

    static List<List<@Nullable String>> readRows(ResultSet result) throws SQLException {
        int width = result.getMetaData().getColumnCount();
        List<List<@Nullable String>> rows = new ArrayList<>();
        while (result.next()) {
            List<@Nullable String> row = new ArrayList<>();
            for (int index = 1; index <= width; index++) {
                row.add(result.getString(index));
            }
            rows.add(row);
        }
        return rows;
    }

    /** Error messages are not compared. */
    boolean agreesWith(StatementOutcome other) {
        return lines.equals(other.lines) && Objects.equals(sqlState, other.sqlState);
    }
}
