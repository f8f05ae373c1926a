package dev.tidemark.systemtests.views;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Runs SQL and returns each row as the text of its columns. */
final class Queries {
    private Queries() {}

    static void executeAll(Connection connection, String... statements) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            for (String sql : statements) {
                statement.execute(sql);
            }
        }
    }

    static List<List<String>> listRows(Connection connection, String sql) throws SQLException {
        List<List<String>> rows = new ArrayList<>();
        try (Statement statement = connection.createStatement();
                ResultSet result = statement.executeQuery(sql)) {
            while (result.next()) {
                List<String> row = new ArrayList<>();
                for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
                    row.add(result.getString(column));
                }
                rows.add(row);
            }
        }
        return rows;
    }

    static Map<List<String>, Long> countRows(Connection connection, String sql) throws SQLException {
        return listRows(connection, sql).stream().collect(Collectors.groupingBy(row -> row, Collectors.counting()));
    }

    /** Returns the latest timestamp, which a subscription to a constant reports and then ends. */
    static long readLatestTimestamp(Connection connection) throws SQLException {
        return Long.parseLong(
                listRows(connection, "SUBSCRIBE (SELECT 1)").getFirst().getFirst());
    }
}
