package dev.tidemark.systemtests.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** {@code pg_sleep} sleeps for the rows that were committed before its statement, which therefore reaches its timeout. */
class SleepTest extends ProtocolFixture {
    private static final String TIMEOUT_SETTING = "SET LOCAL statement_timeout = 200;";

    @Test
    void writeSleepsForTheRowThatAnotherGatewayHasJustCommitted() {
        for (int id = 1; id <= 10; id++) {
            assertThat(observer.runQuery("INSERT INTO t VALUES (%d, 0)".formatted(id)))
                    .isEqualTo("C(INSERT 0 1) Z(I)");
            assertThat(client.runQuery(
                            TIMEOUT_SETTING + "UPDATE t SET v = length(pg_sleep(600)::text) WHERE id = " + id))
                    .endsWith("E(57014) Z(I)");
        }
    }

    @Test
    void aggregateOfOneTableSleeps() {
        assertThat(client.queryRow("SELECT count(*) FROM t WHERE pg_sleep(v)::text = ''"))
                .isEqualTo("1");
        assertThat(client.runQuery(TIMEOUT_SETTING + "SELECT count(*) FROM t WHERE pg_sleep(600 + v)::text = ''"))
                .endsWith("E(57014) Z(I)");
    }
}
