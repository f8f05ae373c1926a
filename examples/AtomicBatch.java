import java.sql.BatchUpdateException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;

/** Commits two UPDATEs as one unit or not at all. Usage: {@code java AtomicBatch.java JDBC_URL}. */
public class AtomicBatch {
    private static final String CHECK_VIOLATION = "23514";

    public static void main(String[] arguments) throws SQLException {
        try (Connection connection = DriverManager.getConnection(arguments[0]);
                Statement statement = connection.createStatement()) {
            statement.execute("DROP TABLE IF EXISTS example_stock");
            statement.execute("CREATE TABLE example_stock (depot text PRIMARY KEY, pallets int CHECK (pallets >= 0))");
            statement.execute("INSERT INTO example_stock VALUES ('north', 10), ('south', 0)");
            statement.execute("SET tidemark.pipeline_mode = 'atomic'");

            movePallets(connection, "north", "south", 4);
            try {
                movePallets(connection, "north", "south", 7);
            } catch (BatchUpdateException e) {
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

    /** Leave autocommit on, and keep a batch below 255 statements: pgJDBC splits a longer one into several transactions. */
    static void movePallets(Connection connection, String source, String target, int count) throws SQLException {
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
