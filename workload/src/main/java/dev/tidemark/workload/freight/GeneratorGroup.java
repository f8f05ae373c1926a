package dev.tidemark.workload.freight;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.tidemark.workload.client.Backoff;
import dev.tidemark.workload.client.Database;
import dev.tidemark.workload.client.RetryingClient;
import dev.tidemark.workload.client.Sql;
import dev.tidemark.workload.load.SnakeCaseJson;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Passes values between the generators of one run, through a table. A sole generator sends nothing. Thread-safe. */
final class GeneratorGroup implements AutoCloseable {
    static final String CREATE_TABLE = "CREATE TABLE freight_messages (run_name text, step text, sequence int,"
            + " message text NOT NULL, PRIMARY KEY (run_name, step, sequence))";

    private static final Duration TIMEOUT = Duration.ofMinutes(30);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(25);
    private static final String PHASE_STEP = "phase";

    private final RetryingClient client;
    private final GeneratorShare share;
    private final String runName;
    private int phaseCount;

    GeneratorGroup(Database database, GeneratorShare share, String runName) {
        client = database.openBulkClient();
        this.share = share;
        this.runName = runName;
    }

    /** Waits until every generator has reached {@code step}, and returns the {@code value} of each. */
    <T> List<T> exchangeValues(String step, T value, Class<T> type) throws SQLException, IOException {
        if (share.count() == 1) {
            return List.of(value);
        }
        writeMessage(step, share.index(), SnakeCaseJson.MAPPER.writeValueAsString(value));
        Backoff backoff = new Backoff(TIMEOUT);
        List<String> messages = readMessages(step, 0);
        while (messages.size() < share.count()) {
            checkState(
                    backoff.awaitNextAttempt(),
                    "only %s of %s generators reached the step %s",
                    messages.size(),
                    share.count(),
                    step);
            messages = readMessages(step, 0);
        }
        List<T> values = new ArrayList<>();
        for (String message : messages) {
            values.add(SnakeCaseJson.MAPPER.readValue(message, type));
        }
        return values;
    }

    /** Tells the other generators that the first one has started {@code phase}. */
    synchronized void announcePhase(Phase phase) throws SQLException {
        if (share.count() > 1) {
            writeMessage(PHASE_STEP, phaseCount++, phase.name());
        }
    }

    /** Passes each phase that the first generator announces to {@code listener}, and returns at {@link Phase#DRAIN}. */
    void followPhases(Consumer<Phase> listener) throws SQLException {
        for (int sequence = 0; true; Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL)) {
            for (String message : readMessages(PHASE_STEP, sequence)) {
                if (Phase.valueOf(message) == Phase.DRAIN) {
                    return;
                }
                listener.accept(Phase.valueOf(message));
                sequence++;
            }
        }
    }

    private synchronized void writeMessage(String step, int sequence, String message) throws SQLException {
        client.write(Sql.of("INSERT INTO freight_messages VALUES (?, ?, ?, ?)", runName, step, sequence, message));
    }

    private synchronized List<String> readMessages(String step, int firstSequence) throws SQLException {
        Sql query = Sql.of(
                "SELECT message FROM freight_messages WHERE run_name = ? AND step = ? AND sequence >= ? ORDER BY sequence",
                runName,
                step,
                firstSequence);
        return client.read(query).rows().stream()
                .map((List<@Nullable Object> row) -> String.valueOf(row.getFirst()))
                .toList();
    }

    @Override
    public void close() {
        client.close();
    }
}
