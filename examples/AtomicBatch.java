import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;

/**
 * Commits a batch as one unit or not at all, with BEGIN and COMMIT in atomic mode.
 * Usage: {@code java AtomicBatch.java JDBC_URL}.
 */
public class AtomicBatch {
    private static final String CHECK_VIOLATION = "23514";
    private static final String SERIALIZATION_FAILURE = "40001";
    private static final int MAX_ATTEMPT_COUNT = 10;

    public static void main(String[] arguments) throws SQLException {
        try (Connection connection = DriverManager.getConnection(arguments[0]);
                Statement statement = connection.createStatement()) {
            statement.execute("DROP TABLE IF EXISTS example_stock");
            statement.execute("CREATE TABLE example_stock (depot text PRIMARY KEY, pallets int CHECK (pallets >= 0))");
            statement.execute("INSERT INTO example_stock VALUES ('north', 10), ('south', 0)");
            // In production, set it once: ALTER USER dispatch SET tidemark.pipeline_mode = 'atomic'.
            statement.execute("SET tidemark.pipeline_mode = 'atomic'");

            movePallets(connection, "north", "south", 4);
            try {
                movePallets(connection, "north", "south", 7);
            } catch (SQLException e) {
                if (!CHECK_VIOLATION.equals(e.getSQLState())) {
                    throw e;
                }
                System.out.println("the second move was refused");
            }
            ResultSet rows = statement.executeQuery("SELECT depot, pallets FROM example_stock ORDER BY depot");
            while (rows.next()) {
                System.out.println(rows.getString(1) + ": " + rows.getInt(2));
            }
        }
    }

    /** With autocommit off, pgJDBC sends BEGIN, so the batch is one transaction whatever its size. */
    static void movePallets(Connection connection, String source, String target, int count) throws SQLException {
        connection.setAutoCommit(false);
        for (int attempt = 1; ; attempt++) {
            try {
                sendUpdates(connection, source, target, count);
                connection.commit();
                return;
            } catch (SQLException e) {
                connection.rollback();
                // After 40001 nothing is written. After a lost connection the outcome is unknown: see SafeRetry.java.
                if (!SERIALIZATION_FAILURE.equals(e.getSQLState()) || attempt == MAX_ATTEMPT_COUNT) {
                    throw e;
                }
            }
        }
    }

    static void sendUpdates(Connection connection, String source, String target, int count) throws SQLException {
        try (PreparedStatement update =
                connection.prepareStatement("UPDATE example_stock SET pallets = pallets + ? WHERE depot = ?")) {
            update.setInt(1, count);
            update.setString(2, target);
            update.addBatch();
            update.setInt(1, -count);
            update.setString(2, source);
            update.addBatch();
            update.executeBatch();
        }
    }
}
