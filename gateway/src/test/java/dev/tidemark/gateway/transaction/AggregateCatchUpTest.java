package dev.tidemark.gateway.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.commit.change.RequestLimits;
import dev.tidemark.gateway.statement.CommitReport;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** A sweep looks up an aggregate for each batch of its rows. Its reservation must last through the reads of one catch-up. */
class AggregateCatchUpTest {
    private static final int ROW_COUNT = 10_000;

    @Test
    void catchUpDoesNotSendTheKeysOfAllRows() {
        SimulatedPlatform platform = new SimulatedPlatform(1);
        SimulatedCluster cluster = new SimulatedCluster(platform, 1 << 20);
        SimulatedClient sweeper = createClient("sweeper", platform, cluster);
        SimulatedClient writer = createClient("writer", platform, cluster);
        platform.runInBackground(() -> {
            writer.executeDdl("CREATE TABLE parcels (id int PRIMARY KEY, weight int)");
            writer.executeDdl("CREATE TABLE scans (id int PRIMARY KEY, parcel_id int, weight int)");
            writer.executeDdl("CREATE INDEX ON scans (parcel_id)");
            writer.executeDdl(
                    "CREATE MATERIALIZED VIEW heaviest AS SELECT parcel_id, max(weight) AS weight FROM scans GROUP BY 1");
            writer.executeWrite("INSERT INTO parcels SELECT n, 0 FROM generate_series(1, %d) n".formatted(ROW_COUNT));
            writer.executeWrite("INSERT INTO scans SELECT n, n, 1 FROM generate_series(1, 100) n");
            sweeper.connect();
            Transaction sweep = sweeper.runInteractively(
                    "UPDATE parcels p SET weight = coalesce((SELECT weight FROM heaviest WHERE parcel_id = p.id), -1)");
            writer.executeWrite("INSERT INTO scans VALUES (1000, 7, 9), (1001, 9000, 9)");
            int startKeyCount = cluster.getChangeKeyCount();

            CommitReport report = sweeper.commitInteractively(sweep);

            assertThat(report.error()).isNull();
            assertThat(cluster.getChangeKeyCount() - startKeyCount).isLessThan(ROW_COUNT / 5);
            assertThat(writer.executeWrite("DELETE FROM parcels WHERE weight = 9")
                            .results()
                            .getFirst()
                            .rowCount())
                    .isEqualTo(2);
        });
        platform.runUntilIdle(TimeUnit.MINUTES.toNanos(1));
    }

    private static SimulatedClient createClient(String name, SimulatedPlatform platform, SimulatedCluster cluster) {
        return new SimulatedClient(name, platform, cluster, RequestLimits.DEFAULT, new SimulatedHistory());
    }
}
