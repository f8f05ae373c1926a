package dev.tidemark.systemtests.load;

import com.google.common.util.concurrent.Uninterruptibles;
import java.sql.Connection;
import java.time.Duration;
import java.util.List;
import java.util.function.IntFunction;

/** Background load: each session repeats its statement until it fails, as it does when its node stops. */
final class RepeatedStatements {
    private RepeatedStatements() {}

    /** {@code createSql} receives the index of the session, which sleeps for {@code delay} after each statement. */
    static void startSessions(List<Connection> sessions, Duration delay, IntFunction<String> createSql) {
        for (int index = 0; index < sessions.size(); index++) {
            Connection session = sessions.get(index);
            String sql = createSql.apply(index);
            Thread.startVirtualThread(() -> repeatStatement(session, sql, delay));
        }
    }

    private static void repeatStatement(Connection session, String sql, Duration delay) {
        while (SingleNodeFixture.executeForOutcome(session, sql).equals(SingleNodeFixture.SUCCESS)) {
            Uninterruptibles.sleepUninterruptibly(delay);
        }
    }
}
