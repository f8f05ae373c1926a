package dev.tidemark.workload.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Throwables;
import dev.tidemark.workload.PostgresExtension;
import dev.tidemark.workload.load.TaskGroup;
import java.net.SocketTimeoutException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ThreadFactory;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class ClientLoopTest {
    @RegisterExtension
    static final PostgresExtension POSTGRES = new PostgresExtension();

    /** The largest values exceed the sockets' buffers in both directions. The same connections move between loops and platform threads. */
    @Test
    void echoesValuesOfAnySizeOnAnyThread() throws SQLException {
        Database database = POSTGRES.connectToDatabase();
        List<RetryingClient> clients = Stream.generate(
                        () -> database.openClient(Duration.ofSeconds(60), false, LoopSocket.Factory.class))
                .limit(4)
                .toList();
        SplittableRandom seeds = new SplittableRandom(1);
        try (ClientLoop first = new ClientLoop();
                ClientLoop second = new ClientLoop()) {
            for (ThreadFactory threads : List.of(first, second, TaskGroup.PLATFORM_THREADS, first)) {
                TaskGroup tasks = new TaskGroup();
                for (RetryingClient client : clients) {
                    SplittableRandom random = seeds.split();
                    tasks.startTask(threads, () -> {
                        for (int request = 0; request < 20; request++) {
                            String value = (random.nextLong() + ",").repeat(1 << random.nextInt(20));
                            assertThat(client.read(Sql.of("SELECT ?::text", value))
                                            .rows())
                                    .isEqualTo(List.of(List.of(value)));
                        }
                    });
                }
                tasks.awaitTasks();
            }
        }
        clients.forEach(RetryingClient::close);
        assertThat(database.getCounters().takeSnapshot().reconnects()).isZero();
    }

    @Test
    void timesOutAndReconnectsOnLoop() throws SQLException {
        try (ClientLoop loop = new ClientLoop();
                RetryingClient client = POSTGRES.connectToDatabase()
                        .openClient(Duration.ofSeconds(1), false, LoopSocket.Factory.class)) {
            TaskGroup tasks = new TaskGroup();
            tasks.startTask(loop, () -> {
                assertThatThrownBy(() -> client.sendWithoutRequestId(Sql.of("SELECT pg_sleep(20)"), true))
                        .satisfies(error ->
                                assertThat(Throwables.getRootCause(error)).isInstanceOf(SocketTimeoutException.class));
                assertThat(client.read(Sql.of("SELECT 7")).getLong(0)).isEqualTo(7);
            });
            tasks.awaitTasks();
        }
    }
}
