package dev.tidemark.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;

class CancellationTest {
    private static final SqlError ERROR = SqlError.of(SqlState.QUERY_CANCELED, "canceled");

    @Test
    void cancellationThatIsStillWakingWaitersSparesTheNextStatement() {
        Cancellation cancellation = new Cancellation();
        try (ExecutorService executor = Executors.newSingleThreadExecutor()) {
            for (int index = 0; index < 5_000; index++) {
                CompletableFuture<Boolean> cancelCall = CompletableFuture.supplyAsync(
                        () -> {
                            cancellation.cancel(ERROR);
                            return true;
                        },
                        executor);
                assertThatThrownBy(() -> cancellation.await(new CompletableFuture<>()))
                        .isInstanceOf(SqlException.class);
                cancellation.reset();

                assertThat(cancellation.await(cancelCall)).isTrue();
            }
        }
    }
}
