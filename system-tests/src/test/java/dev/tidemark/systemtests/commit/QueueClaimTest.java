package dev.tidemark.systemtests.commit;

import static dev.tidemark.systemtests.fixture.Queries.executeAll;
import static dev.tidemark.systemtests.fixture.Queries.listRows;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Comparators;
import dev.tidemark.systemtests.fixture.ThreeNodeFixture;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.postgresql.PGConnection;

/** Every claim takes exactly the first jobs at its commit timestamp, while other sessions insert and reorder jobs at the head. */
class QueueClaimTest extends ThreeNodeFixture {
    private static final int SESSION_COUNT = 60;
    private static final int ITERATION_COUNT = 60;
    private static final int PRIORITY_COUNT = 50;

    /** {@code rows} have a job's id and priority. */
    private record Commit(boolean isClaim, List<List<String>> rows) {}

    /** The queue stays longer than a refill; becomes shorter than one; and becomes empty. */
    @ParameterizedTest
    @CsvSource({"6000, 1", "3000, 1", "1500, 3"})
    void claimsMatchASerialReplay(int jobCount, int limit) throws Exception {
        Map<Long, Commit> commits = new ConcurrentSkipListMap<>();
        try (Connection connection = cluster.connect()) {
            executeAll(
                    connection,
                    "DROP TABLE IF EXISTS jobs",
                    "CREATE TABLE jobs (id int PRIMARY KEY, priority int NOT NULL, is_open boolean NOT NULL)",
                    "CREATE INDEX ON jobs (is_open, priority, id)",
                    "INSERT INTO jobs SELECT n, n %% %d, true FROM generate_series(1, %d) n"
                            .formatted(PRIORITY_COUNT, jobCount));
        }
        new Sessions(cluster, SESSION_COUNT, (session, index, iteration) -> {
                    if (iteration == ITERATION_COUNT) {
                        return -1;
                    }
                    long sequence = iteration * SESSION_COUNT + index;
                    SplittableRandom random = new SplittableRandom(sequence);
                    int kind = random.nextInt(12);
                    int priority = random.nextInt(PRIORITY_COUNT);
                    String sql = switch (kind) {
                        case 0 -> "INSERT INTO jobs VALUES (%d, %d, true)".formatted(jobCount + 1 + sequence, priority);
                        case 1 ->
                            "UPDATE jobs SET priority = %d WHERE id = %d AND is_open"
                                    .formatted(priority, 1 + random.nextInt(jobCount));
                        default ->
                            "UPDATE jobs SET is_open = false WHERE id IN (SELECT id FROM jobs WHERE is_open = true"
                                    + " ORDER BY priority, id LIMIT " + limit + ")";
                    };
                    Commit commit = new Commit(kind > 1, listRows(session, sql + " RETURNING id, priority"));
                    assertThat(commits.put(getCommitTimestamp(session), commit)).isNull();
                    return 1;
                })
                .awaitTotal();

        Map<Integer, Integer> priorities = new HashMap<>();
        IntStream.rangeClosed(1, jobCount).forEach(id -> priorities.put(id, id % PRIORITY_COUNT));
        assertThat(commits).hasSize(SESSION_COUNT * ITERATION_COUNT);
        commits.values().forEach(commit -> replayCommit(commit, priorities, limit));
    }

    private static void replayCommit(Commit commit, Map<Integer, Integer> priorities, int limit) {
        if (!commit.isClaim()) {
            commit.rows().forEach(row -> priorities.put(Integer.valueOf(row.get(0)), Integer.valueOf(row.get(1))));
            return;
        }
        List<Integer> expectedIds = priorities.keySet().stream()
                .collect(Comparators.least(
                        limit,
                        Comparator.<Integer, Integer>comparing(priorities::get).thenComparing(id -> id)));
        assertThat(commit.rows())
                .map(row -> Integer.valueOf(row.getFirst()))
                .containsExactlyInAnyOrderElementsOf(expectedIds);
        expectedIds.forEach(priorities::remove);
    }

    private static long getCommitTimestamp(Connection session) throws SQLException {
        return Long.parseLong(session.unwrap(PGConnection.class).getParameterStatus("tidemark.commit_timestamp"));
    }
}
