package dev.tidemark.systemtests.commit;

import static dev.tidemark.systemtests.fixture.Queries.executeAll;
import static dev.tidemark.systemtests.fixture.Queries.readLong;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tidemark.systemtests.fixture.ThreeNodeFixture;
import java.sql.Connection;
import java.sql.Statement;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;

/** A write outside BEGIN starts over with another plan if the index that it scans is dropped. */
class DroppedIndexTest extends ThreeNodeFixture {
    private static final String UPDATE =
            "UPDATE pallets SET label = md5(repeat(label, 3000)), move_count = move_count + 1 WHERE aisle = 3";
    private static final String COUNT_SCANNING =
            "SELECT count(*) FROM tidemark.statements WHERE statement LIKE 'UPDATE pallets%' AND rows_scanned > 0";

    @Test
    void updateOutlastsTheIndexThatItScans() throws Exception {
        try (Connection writer = cluster.connect(1);
                Connection other = cluster.connect(1);
                Statement statement = writer.createStatement();
                ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            executeAll(
                    other,
                    "CREATE TABLE pallets (id int PRIMARY KEY, aisle int, move_count int, label text)",
                    "CREATE INDEX pallets_aisle ON pallets (aisle)",
                    "INSERT INTO pallets SELECT n, n % 10, 0, md5(n::text) FROM generate_series(1, 100000) n");
            Future<Integer> update = threads.submit(() -> statement.executeUpdate(UPDATE));
            await().atMost(Duration.ofMinutes(2)).until(() -> update.isDone() || readLong(other, COUNT_SCANNING) > 0);

            executeAll(other, "DROP INDEX pallets_aisle");

            assertThat(update.get()).isEqualTo(10_000);
            assertThat(readLong(other, "SELECT sum(move_count) FROM pallets")).isEqualTo(10_000);
        }
    }
}
