package dev.tidemark.systemtests.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.systemtests.fixture.Queries;
import dev.tidemark.systemtests.fixture.ThreeNodeFixture;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An INSERT ... SELECT numbers and returns its rows in their order, also those that it gets while it catches up. */
class OrderedInsertTest extends ThreeNodeFixture {
    private static final String ORDER_BY = "SELECT rank FROM ordered_source ORDER BY rank";

    private static final String CONSTANT_UPSERT =
            "INSERT INTO ordered_source AS s SELECT generate_series(1, 9000), 0 ON CONFLICT (id) DO UPDATE SET rank = s.rank + 1";

    private static final List<String> CONFLICT_CLAUSES = List.of(
            "",
            " ON CONFLICT DO NOTHING",
            " ON CONFLICT (id) DO UPDATE SET rank = 0",
            " ON CONFLICT (id) DO UPDATE SET rank = 0 WHERE excluded.rank > 0");

    /** The sizes give a change set that the sequencer evaluates again, and one that is staged. */
    @ParameterizedTest
    @ValueSource(ints = {20, 9_000})
    void numbersFollowTheOrderUnderSteadyWrites(int rowCount) throws Exception {
        AtomicBoolean isDone = new AtomicBoolean();
        try (Connection reader = cluster.connect(1);
                Connection writer = cluster.connect(2);
                ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            createTables(reader, rowCount);
            Future<?> writes = executor.submit(() -> {
                SplittableRandom random = new SplittableRandom(rowCount);
                for (int id = rowCount + 1; !isDone.get(); id++) {
                    Queries.executeAll(
                            writer,
                            "INSERT INTO ordered_source VALUES (%d, %d)".formatted(id, random.nextInt(rowCount * 10)),
                            "UPDATE ordered_source SET rank = %d WHERE id = %d".formatted(-id, id - 1),
                            "DELETE FROM ordered_source WHERE id = " + (id - rowCount));
                }
                return null;
            });
            try {
                for (int round = 0; round < Math.max(CONFLICT_CLAUSES.size(), 300 / rowCount); round++) {
                    Queries.executeAll(reader, "TRUNCATE ordered_target");
                    List<List<String>> returned = Queries.listRows(
                            reader,
                            createInsert(ORDER_BY) + CONFLICT_CLAUSES.get(round % CONFLICT_CLAUSES.size())
                                    + " RETURNING rank, id");

                    assertThat(returned).hasSizeBetween(rowCount, rowCount + 1);
                    assertThat(listColumn(returned, 0)).isSorted();
                    assertThat(listColumn(returned, 1)).isSorted();
                    assertThat(Queries.listRows(reader, "SELECT rank, id FROM ordered_target ORDER BY id"))
                            .isEqualTo(returned);
                    assertThat(listColumn(
                                    Queries.listRows(reader, "SELECT rank FROM ordered_target ORDER BY token"), 0))
                            .isSorted();
                }
            } finally {
                isDone.set(true);
            }
            writes.get();
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                ORDER_BY,
                "SELECT rank FROM ordered_source WHERE rank < 15 UNION ALL SELECT 20",
                "SELECT rank FROM generate_series(0, 50) n JOIN ordered_source ON rank = n",
                "SELECT rank FROM (" + ORDER_BY + " LIMIT 4) first_rows"
            })
    void aRowThatIsReplacedBeforeCommitIsNumberedInOrder(String query) throws Exception {
        try (Connection reader = cluster.connect(1);
                Connection writer = cluster.connect(2)) {
            createTables(reader, 5);
            Queries.executeAll(reader, "SET tidemark.pipeline_mode = 'atomic'", "BEGIN", createInsert(query));
            Queries.executeAll(
                    writer, "UPDATE ordered_source SET rank = 5 WHERE id = " + (query.contains("UNION") ? 1 : 3));
            Queries.executeAll(reader, "COMMIT");

            for (String column : List.of("id", "second_id", "token")) {
                assertThat(listColumn(
                                Queries.listRows(writer, "SELECT rank FROM ordered_target ORDER BY " + column), 0))
                        .startsWith(5L)
                        .isSorted();
            }
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                CONSTANT_UPSERT + " RETURNING id, rank",
                CONSTANT_UPSERT + " WHERE excluded.rank = 0 RETURNING id, rank",
                "INSERT INTO ordered_target AS t (rank) SELECT generate_series(1, 9000) RETURNING rank, (SELECT rank FROM ordered_source WHERE id = t.rank)"
            })
    void constantRowsAreReturnedInOrderWhileOneOfThemChanges(String insert) throws Exception {
        AtomicBoolean isDone = new AtomicBoolean();
        try (Connection reader = cluster.connect(1);
                Connection writer = cluster.connect(2);
                ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            createTables(reader, 9_000);
            Future<?> writes = executor.submit(() -> {
                while (!isDone.get()) {
                    Queries.executeAll(writer, "UPDATE ordered_source SET rank = rank + 1 WHERE id = 3");
                }
                return null;
            });
            try {
                for (int round = 0; round < 3; round++) {
                    List<List<String>> returned = Queries.listRows(reader, insert);

                    assertThat(listColumn(returned, 0)).hasSize(9_000).isSorted();
                }
            } finally {
                isDone.set(true);
            }
            writes.get();
        }
    }

    private static void createTables(Connection connection, int rowCount) throws SQLException {
        Queries.executeAll(
                connection,
                "DROP TABLE IF EXISTS ordered_source, ordered_target",
                "CREATE TABLE ordered_source (id int PRIMARY KEY, rank int)",
                "CREATE TABLE ordered_target (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, second_id serial,"
                        + " token uuid DEFAULT uuidv7(), rank int)",
                "INSERT INTO ordered_source SELECT n, n * 10 FROM generate_series(1, " + rowCount + ") n");
    }

    private static String createInsert(String query) {
        return "INSERT INTO ordered_target (rank) " + query;
    }

    private static List<Long> listColumn(List<List<String>> rows, int index) {
        return rows.stream().map(row -> Long.parseLong(row.get(index))).toList();
    }
}
