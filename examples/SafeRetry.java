import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.UUID;

/** Applies an UPDATE exactly once, even if its acknowledgment is lost. Usage: {@code java SafeRetry.java JDBC_URL}. */
public class SafeRetry {
    private static final int MAX_ATTEMPTS = 10;
    private static final long RETRY_DELAY_MILLIS = 500;

    public static void main(String[] arguments) throws SQLException, InterruptedException {
        String url = arguments[0];
        try (Connection connection = DriverManager.getConnection(url);
                Statement statement = connection.createStatement()) {
            statement.execute("CREATE TABLE IF NOT EXISTS example_accounts (id bigint PRIMARY KEY, balance bigint)");
            statement.execute("INSERT INTO example_accounts VALUES (1, 0) ON CONFLICT DO NOTHING");
        }
        String requestId = "timed:" + System.currentTimeMillis() + ":" + UUID.randomUUID();
        System.out.println("updated rows: " + depositAmount(url, requestId, 100));
        // Sending the same request id again returns the first outcome and changes nothing.
        System.out.println("updated rows: " + depositAmount(url, requestId, 100));
    }

    /**
     * Every attempt carries the same request id, so at most one of them commits. The id is local to a transaction
     * block, so this form also works with a connection pool or PgBouncer, and wherever the driver splits the request.
     */
    static int depositAmount(String url, String requestId, long amount) throws SQLException, InterruptedException {
        for (int attempt = 1; ; attempt++) {
            try (Connection connection = DriverManager.getConnection(url);
                    PreparedStatement update = connection.prepareStatement(
                            "SELECT set_config('tidemark.request_id', ?, true);"
                                    + " SET LOCAL tidemark.pipeline_mode = 'atomic';"
                                    + " UPDATE example_accounts SET balance = balance + ? WHERE id = 1")) {
                connection.setAutoCommit(false);
                update.setString(1, requestId);
                update.setLong(2, amount);
                update.execute();
                update.getMoreResults();
                update.getMoreResults();
                int rowCount = update.getUpdateCount();
                connection.commit();
                return rowCount;
            } catch (SQLException e) {
                // An earlier attempt has committed, but its result rows are no longer available.
                if ("TM001".equals(e.getSQLState())) {
                    return readRowCount(url, requestId);
                }
                // After the last attempt, SELECT status FROM tidemark.outcome(requestId) settles the outcome.
                if (attempt == MAX_ATTEMPTS || !isTransient(e.getSQLState())) {
                    throw e;
                }
                Thread.sleep(RETRY_DELAY_MILLIS);
            }
        }
    }

    static int readRowCount(String url, String requestId) throws SQLException {
        try (Connection connection = DriverManager.getConnection(url);
                PreparedStatement lookUp = connection.prepareStatement("SELECT row_count FROM tidemark.outcome(?)")) {
            lookUp.setString(1, requestId);
            ResultSet outcome = lookUp.executeQuery();
            outcome.next();
            return outcome.getInt(1);
        }
    }

    /** A lost connection (08), a conflict or unknown outcome (40), overload (53000, 53300), or a node that is stopping or starting (57P). */
    static boolean isTransient(String sqlState) {
        return sqlState != null && sqlState.matches("(08|40|53000|53300|57P).*");
    }
}
