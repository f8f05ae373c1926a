package dev.tidemark.systemtests.load;

import com.google.common.util.concurrent.Uninterruptibles;
import java.sql.Connection;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;

/** Background load: each session repeats its statement until it fails or {@link #stopSessions} is called. */
final class RepeatedStatements {
    private final AtomicLong successCount = new AtomicLong();
    private volatile boolean running = true;

    private RepeatedStatements() {}

    /** {@code createSql} receives the index of the session, which sleeps for {@code delay} after each statement. */
    static RepeatedStatements startSessions(List<Connection> sessions, Duration delay, IntFunction<String> createSql) {
        RepeatedStatements load = new RepeatedStatements();
        for (int index = 0; index < sessions.size(); index++) {
            Connection session = sessions.get(index);
            String sql = createSql.apply(index);
            Thread.startVirtualThread(() -> load.repeatStatement(session, sql, delay));
        }
        return load;
    }

    private void repeatStatement(Connection session, String sql, Duration delay) {
        while (running && SingleNodeFixture.executeForOutcome(session, sql).equals(SingleNodeFixture.SUCCESS)) {
            successCount.incrementAndGet();
            Uninterruptibles.sleepUninterruptibly(delay);
        }
    }

    /** Returns the number of statements that succeed in the next {@code duration}. */
    long countSuccesses(Duration duration) throws InterruptedException {
        long initialCount = successCount.get();
        Thread.sleep(duration);
        return successCount.get() - initialCount;
    }

    /** Does not wait for the statements in flight. */
    void stopSessions() {
        running = false;
    }
}
