package dev.tidemark.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import dev.tidemark.core.ByteWriter;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class ResponseBudgetTest {
    private static final long CAPACITY_BYTES = 1 << 20;
    private static final int RESPONSE_BYTE = 42;

    @Test
    void fullBudgetAllowsOnlySmallResponsesUntilOneIsSent() throws Exception {
        ResponseBudget<Long> budget = new ResponseBudget<>(CAPACITY_BYTES, Duration.ofDays(1), size -> size);
        Consumer<ByteWriter> encoder = budget.trackResponse(CAPACITY_BYTES, writer -> writer.writeByte(RESPONSE_BYTE));
        assertThat(budget.allowsResponse(CAPACITY_BYTES)).isFalse();
        assertThat(budget.allowsResponse(100L)).isTrue();

        Thread producer =
                Thread.ofPlatform().start(() -> assertThatNoException().isThrownBy(budget::awaitCapacity));
        assertThat(encodeResponse(encoder)).containsExactly(RESPONSE_BYTE);
        producer.join();
        assertThat(budget.allowsResponse(CAPACITY_BYTES)).isTrue();
    }

    @Test
    void oldestResponseIsDiscardedAfterTimeoutIfItsMemoryIsNeeded() throws Exception {
        ResponseBudget<Long> budget = new ResponseBudget<>(CAPACITY_BYTES, Duration.ZERO, size -> size);
        Consumer<ByteWriter> oldest =
                budget.trackResponse(CAPACITY_BYTES / 2, writer -> writer.writeByte(RESPONSE_BYTE));
        Consumer<ByteWriter> newest =
                budget.trackResponse(CAPACITY_BYTES / 2, writer -> writer.writeByte(RESPONSE_BYTE));
        budget.awaitCapacity();

        assertThat(new String(encodeResponse(oldest), StandardCharsets.UTF_8)).contains("discarded");
        assertThat(encodeResponse(newest)).containsExactly(RESPONSE_BYTE);
    }

    private static byte[] encodeResponse(Consumer<ByteWriter> encoder) {
        ByteWriter writer = new ByteWriter(0);
        encoder.accept(writer);
        return writer.toByteArray();
    }
}
