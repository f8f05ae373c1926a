package dev.tidemark.systemtests.commit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.gateway.WireClient;
import dev.tidemark.systemtests.fixture.TestCluster;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What request ids and sessions can rely on once {@code outcome-retention-seconds} has passed. */
class OutcomeRetentionTest {
    private static final String INCREMENT = "UPDATE counters SET total = total + 1";

    @Test
    void requestIsNeverRepeatedOrDeniedAfterTheRetention() throws Exception {
        try (TestCluster cluster = TestCluster.start(1, "outcome-retention-seconds=10");
                WireClient client = WireClient.connect(cluster.getSqlPort(1));
                WireClient oldSession = WireClient.connect(cluster.getSqlPort(1))) {
            client.runQuery("CREATE TABLE counters (total int); INSERT INTO counters VALUES (0)");
            String prefix = "timed:" + System.currentTimeMillis() + ":";
            assertThat(submit(client, prefix + "committed", INCREMENT)).endsWith("C(UPDATE 1) Z(I)");
            assertThat(lookUp(client, prefix + "fenced")).isEqualTo("not_committed");
            submit(client, "permanent", INCREMENT);
            assertThat(lookUp(client, "permanent-fenced")).isEqualTo("not_committed");
            oldSession.runQuery(INCREMENT);
            long lastTimestamp = oldSession.getCommitTimestamp();
            try (WireClient openBlock = WireClient.connect(cluster.getSqlPort(1))) {
                assertThat(submit(openBlock, prefix + "delayed", "BEGIN; INSERT INTO counters VALUES (100)"))
                        .endsWith("Z(T)");

                TestCluster.waitUntil(
                        "the horizon has passed the commits",
                        () -> lastTimestamp
                                < Long.parseLong(client.queryRow(
                                        "SELECT retained_since FROM tidemark.outcome('" + prefix + "probe')")));

                assertThat(openBlock.runQuery("COMMIT")).isEqualTo("E(TM003) Z(I)");
            }
            assertThat(lookUp(client, prefix + "committed")).isEqualTo("unknown");
            assertThat(lookUp(client, prefix + "unused")).isEqualTo("unknown");
            assertThat(submit(client, prefix + "unused", INCREMENT)).endsWith("E(TM003) Z(I)");
            assertThat(submit(client, prefix + "unused", "DROP TABLE counters")).endsWith("E(TM003) Z(I)");
            assertThat(submit(client, prefix + "committed", INCREMENT))
                    .matches(".*(C\\(UPDATE 1\\)|E\\(TM003\\)) Z\\(I\\)");
            assertThat(submit(client, prefix + "fenced", INCREMENT)).matches(".*E\\((55000|TM003)\\) Z\\(I\\)");
            assertThat(client.queryRow("SELECT sequence, status FROM tidemark.session_outcomes('"
                            + oldSession.getParameter("tidemark.session_id") + "')"))
                    .isEqualTo("null,unknown");

            assertThat(lookUp(client, "permanent")).isEqualTo("committed");
            assertThat(submit(client, "permanent", INCREMENT)).endsWith("C(UPDATE 1) Z(I)");
            assertThat(submit(client, "permanent-fenced", INCREMENT)).endsWith("E(55000) Z(I)");
            assertThat(client.queryRow("SELECT sum(total) FROM counters")).isEqualTo("3");

            verifyPurge(cluster, client);
        }
    }

    private static void verifyPurge(TestCluster cluster, WireClient client) {
        submit(client, "pipeline", INCREMENT + ";" + INCREMENT);
        submit(client, "many", (INCREMENT + ";").repeat(2_500));
        submit(client, "shipment", (INCREMENT + ";").repeat(65));
        long lastPurgedTimestamp = client.getCommitTimestamp();
        String time = client.queryRow("SELECT now()");
        String purgeTimestamp =
                client.queryRow("SELECT (extract(epoch FROM timestamptz '" + time + "') * 1000000)::bigint");
        submit(client, "recent", INCREMENT);
        String purge = "SELECT retained_since FROM tidemark.purge_outcomes('" + time + "')";
        client.runQuery("RESET tidemark.request_id; CREATE USER billing READ WRITE");
        try (WireClient writer = WireClient.connect(cluster.getSqlPort(1), "user", "billing")) {
            assertThat(writer.runQuery(purge)).endsWith("E(42501) Z(I)");
        }
        assertThat(client.runQuery("SELECT * FROM tidemark.purge_outcomes(now() + interval '1 day')"))
                .endsWith("E(22023) Z(I)");
        assertThat(lookUp(client, "permanent")).isEqualTo("committed");

        for (int purgeCount = 0; purgeCount < 2; purgeCount++) {
            assertThat(client.queryRow(purge)).isEqualTo(purgeTimestamp);

            assertThat(client.queryRow("SELECT status, retained_since FROM tidemark.outcome('recent')"))
                    .isEqualTo("committed,0");
            for (String purged : List.of("permanent", "permanent-fenced", "pipeline", "pipeline/2", "many/2500")) {
                assertThat(lookUp(client, purged)).as(purged).isEqualTo("unknown");
                assertThat(Long.parseLong(
                                client.queryRow("SELECT retained_since FROM tidemark.outcome('" + purged + "')")))
                        .as("retained_since of %s", purged)
                        .isGreaterThan(lastPurgedTimestamp);
                for (String sql :
                        List.of(INCREMENT, "INSERT INTO counters VALUES (1); SELECT 1", "DROP TABLE counters")) {
                    assertThat(submit(client, purged, sql))
                            .as(purged)
                            .endsWith(purged.contains("/") ? "E(22023) Z(I)" : "E(TM003) Z(I)");
                }
            }
            assertThat(lookUp(client, "unused" + purgeCount)).isEqualTo("not_committed");
        }
        assertThat(submit(client, "new", INCREMENT + " RETURNING total")).contains("D(2572)");

        // These ids are unused, but each is in a block of 64 numbers whose first id is purged.
        for (String unused : List.of("shipment/66", "shipment/128", "many/2501")) {
            assertThat(lookUp(client, unused)).as(unused).isEqualTo("not_committed");
        }
        assertThat(lookUp(client, "shipment/65")).isEqualTo("unknown");
    }

    private static String submit(WireClient client, String requestId, String sql) {
        return client.runQuery("SET LOCAL tidemark.request_id = '" + requestId + "'; " + sql);
    }

    private static String lookUp(WireClient client, String requestId) {
        return client.queryRow("SELECT status FROM tidemark.outcome('" + requestId + "')");
    }
}
