package dev.tidemark.workload.load;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.tidemark.workload.client.Database;
import dev.tidemark.workload.client.Dialect;
import dev.tidemark.workload.client.RetryingClient;
import dev.tidemark.workload.client.Sql;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;

/** The last check of every workload: no replica has applied a change that does not match its stored row. */
public final class StaleCommitCheck {
    /** Covers the second after a staged commit that workers check in the background, and their next heartbeat. */
    private static final Duration REPORT_DELAY = Duration.ofMillis(1_500);

    private static final String UNDEFINED_TABLE = "42P01";

    private StaleCommitCheck() {}

    /** Reports each table in {@code tidemark.stale_commits}. PostgreSQL and releases before 0.5.0 have no such relation. */
    public static void checkCluster(Database database, Violations violations) throws SQLException {
        if (database.getDialect() != Dialect.TIDEMARK) {
            return;
        }
        Uninterruptibles.sleepUninterruptibly(REPORT_DELAY);
        try (RetryingClient client = database.openBulkClient()) {
            for (List<?> row : client.read(
                            Sql.of("SELECT table_name, min(commit_timestamp) FROM tidemark.stale_commits GROUP BY 1"))
                    .rows()) {
                violations.report(
                        "stale_commit",
                        "the commit at timestamp %s does not match the stored rows of table %s",
                        row.getLast(),
                        row.getFirst());
            }
        } catch (SQLException e) {
            if (!UNDEFINED_TABLE.equals(e.getSQLState())) {
                throw e;
            }
        }
    }
}
