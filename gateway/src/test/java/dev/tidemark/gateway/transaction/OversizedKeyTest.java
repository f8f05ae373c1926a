package dev.tidemark.gateway.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.tidemark.commit.change.RequestLimits;
import dev.tidemark.core.SqlState;
import dev.tidemark.gateway.statement.CommitReport;
import java.lang.management.ManagementFactory;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class OversizedKeyTest {
    private static final long KEY_BYTES = 30_000_000;

    @Test
    void updateComputesOnlyTheFirstUniqueKeysOverTheLimit() {
        SimulatedPlatform platform = new SimulatedPlatform(1);
        SimulatedClient client = new SimulatedClient(
                "client",
                platform,
                new SimulatedCluster(platform, 1 << 20),
                RequestLimits.DEFAULT,
                new SimulatedHistory());
        ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
        platform.runInBackground(() -> {
            client.connect();
            client.executeDdl("CREATE TABLE labels (id int PRIMARY KEY, width int)");
            client.executeDdl("CREATE UNIQUE INDEX ON labels (rpad(id::text, width))");
            assertThat(client.executeWrite("INSERT INTO labels SELECT generate_series(1, 10000), 10")
                            .error())
                    .isNull();
            long initialBytes = threads.getTotalThreadAllocatedBytes();

            CommitReport report = client.executeWrite("UPDATE labels SET width = " + KEY_BYTES);

            assertThat(report.error().state()).isEqualTo(SqlState.PROGRAM_LIMIT_EXCEEDED);
            assertThat(threads.getTotalThreadAllocatedBytes() - initialBytes)
                    .as("allocated bytes")
                    .isBetween(KEY_BYTES, 30 * KEY_BYTES);
        });
        platform.runUntilIdle(TimeUnit.MINUTES.toNanos(1));
    }
}
