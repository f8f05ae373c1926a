package dev.tidemark.systemtests.sql;

import static dev.tidemark.systemtests.fixture.Queries.executeAll;
import static dev.tidemark.systemtests.fixture.Queries.listRows;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.systemtests.fixture.ThreeNodeFixture;
import java.sql.SQLException;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Pages far into a table, whose earlier rows the replicas only count. */
class LongOffsetTest extends ThreeNodeFixture {
    private static final int ROW_COUNT = 120_000;
    private static final int QUERY_COUNT = 80;
    private static final String[] SCHEMA = {
        "CREATE TABLE stops (id int PRIMARY KEY, depot int, rank int, weight numeric, label text)",
        "CREATE INDEX ON stops (depot, rank)",
        "CREATE INDEX ON stops (weight)",
        "CREATE INDEX ON stops (label) WHERE rank > 10",
        "INSERT INTO stops SELECT n, nullif(n % 5, 4), nullif(n * 7919 % 100, 7), nullif(round(n % 3000 / 7.0, 1 + n % 2), 1),"
                + " CASE WHEN n % 100 = 0 THEN repeat('x', 1500) ELSE '' END || n % 9000 FROM generate_series(1, "
                + ROW_COUNT + ") n"
    };
    private static final List<String> CONDITIONS = List.of(
            "true", "true", "depot = 1", "depot IN (0, 2)", "rank > 10", "id < 3000", "weight > 200", "id % 3 = 0");
    private static final List<String> ORDERS =
            List.of("id", "depot, rank", "rank", "weight", "label", "depot DESC, rank");
    private static final List<String> DIRECTIONS = List.of("", " DESC", " DESC NULLS LAST", " NULLS FIRST");

    @Test
    void pagesAgreeWithPostgres() throws SQLException {
        Random random = new Random(1);
        try (DatabasePair pair = new DatabasePair(cluster, true)) {
            executeAll(pair.getTidemark(), SCHEMA);
            executeAll(pair.getPostgres(), SCHEMA);
            for (int step = 0; step < QUERY_COUNT; step++) {
                String query =
                        "SELECT id, weight, length(label) FROM stops WHERE %s ORDER BY %s%s, id%s LIMIT %d OFFSET %d"
                                .formatted(
                                        CONDITIONS.get(random.nextInt(CONDITIONS.size())),
                                        ORDERS.get(random.nextInt(ORDERS.size())),
                                        DIRECTIONS.get(random.nextInt(DIRECTIONS.size())),
                                        DIRECTIONS.get(random.nextInt(2)),
                                        1 + random.nextInt(30),
                                        random.nextInt(random.nextInt(4) == 0 ? ROW_COUNT : 6000));
                assertThat(listRows(pair.getTidemark(), query))
                        .as(query)
                        .isEqualTo(listRows(pair.getPostgres(), query));
            }
        }
    }
}
