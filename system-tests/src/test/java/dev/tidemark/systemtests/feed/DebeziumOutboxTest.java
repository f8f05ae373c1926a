package dev.tidemark.systemtests.feed;

import static dev.tidemark.systemtests.fixture.Queries.executeAll;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.systemtests.fixture.ThreeNodeFixture;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Debezium's outbox pattern, in which the transaction that inserts an event also deletes it. */
class DebeziumOutboxTest extends ThreeNodeFixture {
    private final NavigableMap<Long, String> insertedRowsByPosition = new TreeMap<>();
    private final Map<String, String> rowsByKey = new HashMap<>();

    @TempDir
    private Path directory;

    @Test
    @Timeout(value = 5, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void deliversTheEventsOfAnOutboxAcrossARestartAndARewrite() throws Exception {
        String publishEvent =
                "BEGIN; SET LOCAL tidemark.pipeline_mode = 'atomic'; INSERT INTO outbox VALUES (%s); DELETE FROM outbox; COMMIT";
        try (Connection connection = cluster.connect(3)) {
            executeAll(
                    connection,
                    "CREATE USER debezium READ WRITE REPLICATION",
                    "CREATE TABLE outbox (id bigint PRIMARY KEY, payload text NOT NULL)",
                    "INSERT INTO outbox VALUES (0, '0')");
            try (DebeziumConnector connector = new DebeziumConnector(cluster, 2, directory, this::applyEvent)) {
                connector.applyEventsUntil(() -> !rowsByKey.isEmpty());
                executeAll(connection, publishEvent.formatted("1, '1'"), publishEvent.formatted("2, '2'"));
                connector.applyEventsUntil(() -> insertedRowsByPosition.size() == 2);
            }
            executeAll(
                    connection,
                    publishEvent.formatted("3, '3'"),
                    "INSERT INTO outbox VALUES (4, '4')",
                    "ALTER TABLE outbox ALTER payload TYPE int USING payload::int",
                    publishEvent.formatted("5, '05'"),
                    "INSERT INTO outbox VALUES (6, 6)");
            try (DebeziumConnector connector = new DebeziumConnector(cluster, 3, directory, this::applyEvent)) {
                connector.applyEventsUntil(() -> rowsByKey.containsKey("6"));
            }
            assertThat(insertedRowsByPosition.values()).containsExactly("1,1", "2,2", "3,3", "4,4", "5,5", "6,6");
            assertThat(rowsByKey).containsOnlyKeys("6");
        }
    }

    private void applyEvent(List<String> fields) {
        String operation = fields.getFirst();
        if (operation.equals("c")) {
            insertedRowsByPosition.put(Long.parseLong(fields.get(1)), fields.get(3));
        }
        rowsByKey.compute(fields.get(2), (_, _) -> operation.equals("d") ? null : fields.get(3));
    }
}
