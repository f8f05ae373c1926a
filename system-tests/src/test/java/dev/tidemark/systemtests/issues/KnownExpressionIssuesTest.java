package dev.tidemark.systemtests.issues;

import static dev.tidemark.systemtests.fixture.ExpectedFailure.allowFailure;
import static dev.tidemark.systemtests.fixture.Queries.executeAll;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.tidemark.systemtests.fixture.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Open bugs of failing and costly evaluations. Each test has its own node, because it may leave that busy. */
class KnownExpressionIssuesTest {
    private TestCluster cluster;
    private Connection client;

    @BeforeEach
    void startNode() throws Exception {
        cluster = TestCluster.start(1);
        client = cluster.connect();
        executeAll(client, "SET tidemark.pipeline_mode = 'atomic'");
    }

    @AfterEach
    void stopNode() throws Exception {
        client.close();
        cluster.close();
    }

    @Test
    void largeTransactionCommitsBesideAWriterAndUnrelatedDdl() throws Exception {
        executeAll(
                client,
                "CREATE TABLE stock (id int PRIMARY KEY, amount int, code int UNIQUE, visits int DEFAULT 0)",
                "INSERT INTO stock SELECT n, 0, n FROM generate_series(1, 10000) n",
                "BEGIN",
                "SAVEPOINT attempt",
                "INSERT INTO stock SELECT n, 1, -n FROM generate_series(1, 8200) n ON CONFLICT (id) DO UPDATE SET amount = stock.amount + 1",
                "SELECT sum(amount) FROM stock");
        assertThatCode(() -> executeAll(
                        client, "INSERT INTO stock SELECT n, 1, n % 45000 + 1 FROM generate_series(20001, 45000) n"))
                .hasFieldOrPropertyWithValue("SQLState", "23505");
        executeAll(
                client, "ROLLBACK TO attempt", "INSERT INTO stock VALUES (0, 0, 0)", "SET statement_timeout = '12s'");
        AtomicBoolean isDone = new AtomicBoolean();
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            Future<?> writes = executor.submit(
                    () -> repeatStatement("UPDATE stock SET visits = visits + 1 WHERE id = 7", 10, isDone));
            Future<?> changes = executor.submit(
                    () -> repeatStatement("CREATE TABLE unrelated (id int); DROP TABLE unrelated", 100, isDone));
            Thread.sleep(Duration.ofSeconds(1));
            SQLException failure = catchThrowableOfType(SQLException.class, () -> executeAll(client, "COMMIT"));
            isDone.set(true);
            writes.get();
            changes.get();

            allowFailure("K95", () -> assertThat((Throwable) failure).isNull());
        }
    }

    /** Returns the number of executions. */
    private int repeatStatement(String sql, int intervalMillis, AtomicBoolean isDone) throws Exception {
        int executionCount = 0;
        try (Connection session = cluster.connect()) {
            for (; !isDone.get(); executionCount++) {
                executeAll(session, sql);
                Thread.sleep(intervalMillis);
            }
        }
        return executionCount;
    }
}
