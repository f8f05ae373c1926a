package dev.tidemark.workload.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.workload.PostgresExtension;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class ClientSessionTest {
    @RegisterExtension
    static final PostgresExtension POSTGRES = new PostgresExtension();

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
