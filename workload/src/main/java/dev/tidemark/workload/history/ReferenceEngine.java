package dev.tidemark.workload.history;

import dev.tidemark.workload.client.ClientResult;
import dev.tidemark.workload.client.ClientSession;
import dev.tidemark.workload.client.Sql;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Properties;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeSet;
import org.sqlite.SQLiteException;

/** An in-memory SQLite database with the history schema. Confined to one thread at a time. */
final class ReferenceEngine implements AutoCloseable {
    private static final int MAX_PREPARED_STATEMENT_COUNT = 2000;
    private static final String OVERSIZED_ROW_MESSAGE = "the row exceeds 4 MiB";

    private final Connection connection;
    private final SequencedMap<String, PreparedStatement> preparedStatements = new LinkedHashMap<>();

    /**
     * The effect of a transaction.
     *
     * @param results one result per statement; that of a failed one is {@link Statements#createErrorResult}
     * @param sqlStates the errors. Execution continues after the first, because a server that defers uniqueness checks
     *     to the commit can report a later one.
     * @param hasFailed whether a statement failed that is not recoverable
     */
    record Evaluation(List<ClientResult> results, Set<String> sqlStates, boolean hasFailed) {}

    ReferenceEngine() throws SQLException {
        Properties properties = new Properties();
        properties.setProperty("jdbc.get_generated_keys", "false");
        properties.setProperty("foreign_keys", "true");
        connection = DriverManager.getConnection("jdbc:sqlite::memory:", properties);
        try (Statement statement = connection.createStatement()) {
            for (String ddl : HistorySchema.getCreateStatements("VIEW")) {
                statement.execute(ddl);
            }
            statement.execute("CREATE TRIGGER row_size BEFORE UPDATE OF payload ON history_batches"
                    + " WHEN length(NEW.payload) > 4194304 BEGIN SELECT raise(ABORT, '" + OVERSIZED_ROW_MESSAGE
                    + "'); END");
        }
        connection.setAutoCommit(false);
    }

    /** Runs a transaction, and keeps its effect if {@code commit} is set and it did not fail. */
    Evaluation evaluateTransaction(List<Sql> statements, boolean commit) throws SQLException {
        List<ClientResult> results = new ArrayList<>();
        Set<String> sqlStates = new TreeSet<>();
        boolean hasFailed = false;
        for (Sql statement : statements) {
            try {
                results.add(executeStatement(statement));
            } catch (SQLiteException e) {
                String sqlState = translateError(e, statement);
                sqlStates.add(sqlState);
                results.add(Statements.createErrorResult(sqlState));
                hasFailed |= !Statements.isRecoverable(statement);
                // The driver finalizes a statement after some errors.
                try (PreparedStatement _ = preparedStatements.remove(statement.text())) {
                    continue;
                }
            }
        }
        if (commit && !hasFailed) {
            connection.commit();
        } else {
            connection.rollback();
        }
        return new Evaluation(results, sqlStates, hasFailed);
    }

    private ClientResult executeStatement(Sql sql) throws SQLException {
        if (CopyStatements.isCopy(sql)) {
            return copyRows(CopyStatements.generateRows(sql));
        }

        if (!Statements.isQuery(sql) && !Statements.isCountedWrite(sql)) {
            try (Statement statement = connection.createStatement()) {
                statement.execute(translateStatement(sql.text()));
            }
            return ClientResult.ofRowCount(0);
        }
        PreparedStatement statement = preparedStatements.get(sql.text());
        if (statement == null) {
            if (preparedStatements.size() == MAX_PREPARED_STATEMENT_COUNT) {
                preparedStatements.pollFirstEntry().getValue().close();
            }
            statement = connection.prepareStatement(translateStatement(sql.text()));
            preparedStatements.put(sql.text(), statement);
        }
        ClientSession.bindParameters(statement, sql);
        if (!statement.execute()) {
            return ClientResult.ofRowCount(statement.getUpdateCount());
        }
        try (ResultSet resultSet = statement.getResultSet()) {
            return ClientResult.readRows(resultSet);
        }
    }

    private ClientResult copyRows(List<CopyStatements.ImportRow> rows) throws SQLException {
        for (CopyStatements.ImportRow row : rows) {
            executeStatement(Sql.of(
                    "INSERT INTO " + CopyStatements.TABLE_NAME + " VALUES (?, ?, ?)",
                    row.accountId(),
                    row.amount(),
                    row.payload()));
        }
        return ClientResult.ofRowCount(rows.size());
    }

    /** Replaces the syntax that SQLite lacks by syntax with the same meaning in a serial run. */
    private static String translateStatement(String text) {
        // A text has two statements only if the first always fails.
        return Statements.removeLockingClauses(MergeShapes.replaceMerge(text))
                .replaceFirst("; .*", "")
                .replace("TRUNCATE ", "DELETE FROM ")
                .replace(BatchTransactions.OVERSIZED_VALUE, "hex(zeroblob(2500000))")
                .replace("MATERIALIZED VIEW", "VIEW")
                .replace(" WITH (result_table)", "");
    }

    private static String translateError(SQLiteException error, Sql statement) throws SQLiteException {
        String message = String.valueOf(error.getMessage());
        if (message.contains("no such column") || message.contains("has no column named")) {
            return "42703";
        }
        if (message.contains(OVERSIZED_ROW_MESSAGE)) {
            return "54000";
        }
        return switch (error.getResultCode()) {
            case SQLITE_CONSTRAINT_PRIMARYKEY, SQLITE_CONSTRAINT_UNIQUE -> "23505";
            case SQLITE_CONSTRAINT_FOREIGNKEY -> "23503";
            case SQLITE_CONSTRAINT_NOTNULL -> "23502";
            case SQLITE_CONSTRAINT_CHECK -> "23514";
            // ALTER TABLE does not say which kind of constraint the existing rows violate.
            case SQLITE_CONSTRAINT -> statement.text().endsWith("SET NOT NULL") ? "23502" : "23514";
            default -> throw error;
        };
    }

    @Override
    public void close() throws SQLException {
        connection.close();
    }
}
