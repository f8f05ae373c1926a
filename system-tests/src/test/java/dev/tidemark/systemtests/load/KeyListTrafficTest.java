package dev.tidemark.systemtests.load;

import static dev.tidemark.systemtests.fixture.Queries.executeAll;
import static dev.tidemark.systemtests.views.ViewMetrics.sumCounter;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.commit.format.Topology.Role;
import dev.tidemark.systemtests.fixture.TestCluster;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A worker decodes the keys of a request for each page, so the size of the requests determines the cost of a long list. */
class KeyListTrafficTest {
    private static final int KEY_COUNT = 200_000;
    private static final String SENT_BYTES_COUNTER = "tidemark_rpc_sent_bytes_total";
    private static final String READ_COUNTER = "tidemark_worker_reads_total";
    private static final String SCAN_COUNTER = "tidemark_worker_rows_scanned_total";

    /** The gateway has a node of its own, so that its requests are encoded. A busy machine has more pages, but no larger ones. */
    @Test
    void readsOfAnUpdateByALongListCarryOnlyPartsOfIt() throws Exception {
        List<Set<Role>> layout = List.of(Set.of(Role.LOG, Role.WORKER), Set.of(Role.GATEWAY));
        try (TestCluster cluster = TestCluster.start(layout, false);
                Connection client = cluster.connect();
                PreparedStatement update = client.prepareStatement("UPDATE lots SET mass = 1 WHERE code = ANY (?)")) {
            executeAll(
                    client,
                    "CREATE TABLE lots (id int PRIMARY KEY, code int, mass int)",
                    "CREATE INDEX ON lots (code)",
                    "INSERT INTO lots SELECT n, 10 * n FROM generate_series(1, 40000) n");
            update.setObject(1, IntStream.rangeClosed(1, KEY_COUNT).toArray());
            double initialBytes = sumCounter(cluster, SENT_BYTES_COUNTER);
            double initialReadCount = sumCounter(cluster, READ_COUNTER);
            double initialRowCount = sumCounter(cluster, SCAN_COUNTER);

            assertThat(update.executeUpdate()).isEqualTo(KEY_COUNT / 10);

            double readCount = sumCounter(cluster, READ_COUNTER) - initialReadCount;
            assertThat((sumCounter(cluster, SENT_BYTES_COUNTER) - initialBytes) / readCount)
                    .as("bytes between the nodes for each of %s reads", readCount)
                    .isLessThan(KEY_COUNT / 2.0);
            assertThat(sumCounter(cluster, SCAN_COUNTER) - initialRowCount)
                    .as("scanned rows, which are the table for each of 25 parts")
                    .isLessThan(30 * 40_000);
        }
    }
}
