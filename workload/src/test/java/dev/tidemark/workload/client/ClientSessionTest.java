package dev.tidemark.workload.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.workload.PostgresExtension;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class ClientSessionTest {
    @RegisterExtension
    static final PostgresExtension POSTGRES = new PostgresExtension();

    /** A database stands for each host, and the initial one refuses connections until it is created. */
    @Test
    void returnsToInitialHostOnceThatAcceptsConnections() throws SQLException {
        ClusterUrl other = POSTGRES.connectToDatabase().getUrl();
        String otherUrl = other.jdbcUrls().getFirst();
        String initialUrl = otherUrl.replaceFirst("(:\\d+)/\\w+", "$1/initial_host");
        AtomicLong nowNanos = new AtomicLong();
        try (ClientSession session = new ClientSession(
                new ClusterUrl(List.of(initialUrl, otherUrl), other.credentials()),
                0,
                Duration.ofSeconds(60),
                List.of(),
                new ClientCounters(),
                new HostTimeouts(2, Duration.ZERO, nowNanos::get),
                KeepAliveSocketFactory.class)) {
            Connection otherConnection = session.connectToAnyHost();
            session.tryReturnToInitialHost();
            assertThat(session.connectToAnyHost()).isSameAs(otherConnection);

            session.execute(Sql.of("CREATE DATABASE initial_host"));
            nowNanos.addAndGet(HostTimeouts.RETURN_INTERVAL.toNanos());
            session.tryReturnToInitialHost();

            assertThat(otherConnection.isClosed()).isTrue();
            assertThat(session.execute(Sql.of("SELECT current_database()")))
                    .containsExactly(new ClientResult(1, List.of(List.of("initial_host"))));
        }
    }

    /** There are more texts than a session keeps open, so both kinds of statement run after errors and reconnections. */
    @Test
    void repeatsStatementsAfterErrorsAndFailovers() throws SQLException {
        SplittableRandom random = new SplittableRandom(1);
        try (ClientSession session = POSTGRES.connectToDatabase().openSession(Duration.ofSeconds(60), List.of())) {
            for (int step = 1; step <= 1_000; step++) {
                long dividend = 100 + random.nextInt(24);
                long divisor = random.nextInt(5);
                String text = "SELECT " + dividend + " / ?";
                if (step % 100 == 0) {
                    session.failOver();
                } else if (step % 7 == 0) {
                    assertThatThrownBy(() -> session.execute(Sql.of(text)))
                            .hasFieldOrPropertyWithValue("SQLState", "22023");
                } else if (divisor == 0) {
                    assertThatThrownBy(() -> session.execute(Sql.of(text, divisor)))
                            .hasFieldOrPropertyWithValue("SQLState", "22012");
                } else {
                    assertThat(session.execute(Sql.of(text, divisor)))
                            .containsExactly(new ClientResult(1, List.of(List.of(dividend / divisor))));
                }
            }
        }
    }
}
