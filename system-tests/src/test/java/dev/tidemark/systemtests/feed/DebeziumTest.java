package dev.tidemark.systemtests.feed;

import static dev.tidemark.systemtests.fixture.Queries.executeAll;
import static dev.tidemark.systemtests.fixture.Queries.listRows;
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
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs Debezium's PostgreSQL connector with {@code examples/debezium-source.properties}, in a process that the test kills. */
class DebeziumTest extends ThreeNodeFixture {
    private static final int SNAPSHOT_ROW_COUNT = 1_000;
    private static final int SWEEP_ROW_COUNT = 120_000;

    private final Map<String, String> rowsByKey = new HashMap<>();
    /** The key of each streamed change. */
    private final NavigableMap<Long, String> keysByPosition = new TreeMap<>();

    @TempDir
    private Path directory;

    private int repeatedCount;

    @Test
    @Timeout(value = 5, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void deliversEveryChangeAfterAKillInTheMiddleOfASweep() throws Exception {
        try (Connection connection = cluster.connect(3)) {
            executeAll(
                    connection,
                    "CREATE USER debezium READ WRITE REPLICATION",
                    "CREATE TABLE holds (id bigint PRIMARY KEY, reason text NOT NULL)",
                    "INSERT INTO holds SELECT -n, 'copied' FROM generate_series(1, " + SNAPSHOT_ROW_COUNT + ") n");
            try (DebeziumConnector connector = new DebeziumConnector(cluster, 1, directory, this::applyEvent)) {
                connector.applyEventsUntil(() -> !rowsByKey.isEmpty());
                executeAll(
                        connection,
                        "UPDATE holds SET reason = 'updated' WHERE id >= -10",
                        "INSERT INTO holds SELECT n, 'swept' FROM generate_series(1, " + SWEEP_ROW_COUNT + ") n",
                        "DELETE FROM holds WHERE id > 0");
                connector.applyEventsUntil(() -> keysByPosition.size() >= SWEEP_ROW_COUNT * 3 / 2);
            }
            assertThat(rowsByKey.size()).as("rows at the kill").isBetween(SWEEP_ROW_COUNT / 4, SWEEP_ROW_COUNT * 3 / 4);

            cluster.killNodes(1);
            executeAll(
                    connection,
                    "ALTER TABLE holds ADD COLUMN weight int",
                    "UPDATE holds SET weight = -id",
                    "INSERT INTO holds VALUES (0, 'last', 0)");
            try (DebeziumConnector connector = new DebeziumConnector(cluster, 2, directory, this::applyEvent)) {
                connector.applyEventsUntil(() -> rowsByKey.containsKey("0"));
            }
            assertThat(rowsByKey)
                    .isEqualTo(listRows(connection, "SELECT * FROM holds").stream()
                            .collect(Collectors.toMap(List::getFirst, row -> String.join(",", row))));
            assertThat(keysByPosition).hasSize(10 + 2 * SWEEP_ROW_COUNT + SNAPSHOT_ROW_COUNT + 1);
            assertThat(repeatedCount).as("changes that were delivered twice").isLessThan(SWEEP_ROW_COUNT / 4);
        }
    }

    private void applyEvent(List<String> fields) {
        String operation = fields.get(0);
        String key = fields.get(2);
        if (!operation.equals("r")
                && keysByPosition.put(Long.parseLong(fields.get(1)), key) instanceof String earlierKey) {
            assertThat(key).as("the key at position %s", fields.get(1)).isEqualTo(earlierKey);
            repeatedCount++;
        }
        rowsByKey.compute(key, (_, _) -> operation.equals("d") ? null : fields.get(3));
    }
}
