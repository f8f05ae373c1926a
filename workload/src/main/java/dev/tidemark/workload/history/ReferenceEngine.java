package dev.tidemark.workload.history;

import static java.util.Objects.requireNonNull;

import dev.tidemark.workload.client.Session;
import dev.tidemark.workload.client.Sql;
import dev.tidemark.workload.client.StatementResult;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.TreeSet;
import org.sqlite.SQLiteException;

/** An in-memory SQLite database with the history schema. Confined to one thread at a time. */
final class ReferenceEngine implements AutoCloseable {
    private final Connection connection;
    private final Map<String, PreparedStatement> preparedStatements = new HashMap<>();

    /**
     * The effect of a transaction.
     *
     * @param results one result per statement, if none failed
     * @param sqlStates the constraint violations. Execution continues after the first, because a server that defers
     *     uniqueness checks to the commit can report a later one.
     */
    record Evaluation(List<StatementResult> results, Set<String> sqlStates) {}

    ReferenceEngine() throws SQLException {
        Properties properties = new Properties();
        properties.setProperty("jdbc.get_generated_keys", "false");
        connection = DriverManager.getConnection("jdbc:sqlite::memory:", properties);
        try (Statement statement = connection.createStatement()) {
            for (String ddl : HistorySchema.getCreateStatements("VIEW")) {
                statement.execute(ddl);
            }
            for (HistorySchema.Relation view : HistorySchema.TRANSIENT_VIEWS) {
                statement.execute(view.formatCreateView("VIEW"));
            }
        }
        connection.setAutoCommit(false);
    }

    /** Runs a transaction, and keeps its effect if {@code commit} is set and no statement failed. */
    Evaluation evaluateTransaction(List<Sql> statements, boolean commit) throws SQLException {
        Evaluation evaluation = new Evaluation(new ArrayList<>(), new TreeSet<>());
        for (Sql statement : statements) {
            try {
                evaluation.results.add(executeStatement(statement));
            } catch (SQLiteException e) {
                evaluation.sqlStates.add(translateError(e));
                // The driver finalizes a statement after some errors.
                requireNonNull(preparedStatements.remove(statement.text())).close();
            }
        }
        if (commit && evaluation.sqlStates.isEmpty()) {
            connection.commit();
        } else {
            connection.rollback();
        }
        return evaluation;
    }

    private StatementResult executeStatement(Sql sql) throws SQLException {
        PreparedStatement statement = preparedStatements.get(sql.text());
        if (statement == null) {
            statement = connection.prepareStatement(sql.text());
            preparedStatements.put(sql.text(), statement);
        }
        Session.bindParameters(statement, sql);
        if (!statement.execute()) {
            return StatementResult.ofRowCount(statement.getUpdateCount());
        }
        try (ResultSet resultSet = statement.getResultSet()) {
            return StatementResult.readRows(resultSet);
        }
    }

    private static String translateError(SQLiteException error) throws SQLiteException {
        return switch (error.getResultCode()) {
            case SQLITE_CONSTRAINT_PRIMARYKEY, SQLITE_CONSTRAINT_UNIQUE -> "23505";
            case SQLITE_CONSTRAINT_NOTNULL -> "23502";
            case SQLITE_CONSTRAINT_CHECK -> "23514";
            default -> throw error;
        };
    }

    @Override
    public void close() throws SQLException {
        connection.close();
    }
}
