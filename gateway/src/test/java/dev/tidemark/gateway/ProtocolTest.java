package dev.tidemark.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import dev.tidemark.core.Limits;
import dev.tidemark.sql.catalog.Catalog;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ProtocolTest extends GatewayFixture {
    @Test
    void answersEmptyQuery() {
        assertThat(client.runQuery(" ; ")).isEqualTo("I Z(I)");
        assertThat(client.addParse("", "")
                        .addBind("", "")
                        .addMessage('D', 'P', "")
                        .addExecute("", 0)
                        .sync())
                .isEqualTo("1 2 n I Z(I)");
    }

    @Test
    void describesStatementAtFlush() {
        client.addParse("s", "SELECT id FROM t WHERE id <= $1")
                .addMessage('D', 'S', "s")
                .addMessage('H');
        assertThat(client.readUntil('T')).isEqualTo("1 t T");
        assertThat(client.addBind("", "s", 2).addExecute("", 0).sync()).isEqualTo("2 D(1) D(2) C(SELECT 2) Z(I)");
    }

    @Test
    void resumesNamedPortalAcrossSyncsInTransaction() {
        client.addStatements("BEGIN")
                .addParse("", formatSelect(3))
                .addBind("p", "")
                .addExecute("p", 2);
        assertThat(client.sync()).endsWith("D(1) D(2) s Z(T)");
        assertThat(client.addExecute("p", 2).addExecute("p", 2).sync()).isEqualTo("D(3) C(SELECT 1) C(SELECT 0) Z(T)");
        client.runQuery("COMMIT");
        assertThat(client.addExecute("p", 2).sync()).isEqualTo("E(34000) Z(I)");
    }

    @Test
    void runsWriteOnceWhateverItsRowLimit() {
        client.addParse("", formatUpdate(5)).addBind("", "").addExecute("", 1).addExecute("", 1);
        assertThat(client.sync()).isEqualTo("1 2 C(UPDATE 1) E(55000) Z(I)");
        assertThat(coordinator.commits).containsExactly("[5]");
    }

    @Test
    void sendsReturningRowsInProtocolOrder() {
        assertThat(client.runQuery(formatUpdate(5) + " RETURNING v;" + formatUpdate(6) + " RETURNING v"))
                .isEqualTo("T D(5) D(5) C(UPDATE 1) T D(6) D(6) C(UPDATE 1) Z(I)");
    }

    @Test
    void refusesMisuseOfNames() {
        assertThat(client.addParse("s", "SELECT 1").addParse("s", "SELECT 1").sync())
                .isEqualTo("1 E(42P05) Z(I)");
        assertThat(client.addBind("", "missing").sync()).isEqualTo("E(26000) Z(I)");
        assertThat(client.addBind("p", "s").addBind("p", "s").sync()).isEqualTo("2 E(42P03) Z(I)");
        assertThat(client.addBind("", "s", 1).sync()).isEqualTo("E(08P01) Z(I)");
        assertThat(client.addParse("", "SELECT 1; SELECT 2").sync()).isEqualTo("E(42601) Z(I)");
        assertThat(client.runQuery("SELECT $1")).isEqualTo("E(42P02) Z(I)");
    }

    @Test
    void runsSqlPreparedStatements() {
        assertThat(client.runQuery(
                        "PREPARE s (bigint) AS UPDATE t SET v = $1; EXECUTE s(2 + 3); DEALLOCATE ALL; EXECUTE s(1)"))
                .isEqualTo("C(PREPARE) C(UPDATE 1) C(DEALLOCATE ALL) E(26000) Z(I)");
        assertThat(coordinator.commits).containsExactly("[5]");
    }

    @Test
    void sharesPlanBetweenSessionsAndLiterals() {
        client.runQuery(formatUpdate(1));
        double missCount = getPlanCacheMissCount();
        connect().runQuery(formatUpdate(2));
        client.runPipeline(formatUpdate(3));
        assertThat(getPlanCacheMissCount()).isEqualTo(missCount);
        assertThat(coordinator.commits).containsExactly("[1]", "[2]", "[3]");
    }

    private double getPlanCacheMissCount() {
        return meters.get("cache.gets").tag("result", "miss").functionCounter().count();
    }

    @Test
    void replansAfterDdlUnlessResultTypeChanges() {
        client.addParse("all", "SELECT * FROM t")
                .addMessage('D', 'S', "all")
                .addParse("one", "SELECT id FROM t")
                .addMessage('D', 'S', "one")
                .sync();
        client.runQuery("ALTER TABLE t ADD COLUMN w bigint");
        assertThat(client.addBind("", "one").addExecute("", 0).sync()).isEqualTo("2 D(1) C(SELECT 1) Z(I)");
        assertThat(client.addBind("", "all").addExecute("", 0).sync()).isEqualTo("E(0A000) Z(I)");
        assertThat(client.getDiagnosticFields('R')).containsExactly("RevalidateCachedQuery");
    }

    @Test
    void seesDdlOfOtherGateway() {
        Catalog staleCatalog = coordinator.cachedCatalog;
        client.runQuery("ALTER TABLE t ADD COLUMN w bigint");
        for (String sql : List.of("SELECT * FROM t", "SELECT id, v, w FROM t")) {
            coordinator.cachedCatalog = staleCatalog;
            assertThat(client.queryRow(sql)).isEqualTo("1,1,1");
            coordinator.cachedCatalog = staleCatalog;
            assertThat(client.addParse("", sql)
                            .addBind("", "")
                            .addMessage('D', 'P', "")
                            .addExecute("", 0)
                            .sync())
                    .isEqualTo("1 2 T D(1,1,1) C(SELECT 1) Z(I)");
        }
    }

    @Test
    void reassemblesMessagesFromSingleBytes() {
        byte[] bytes = client.addStatements(formatInsert(1), formatUpdate(2), "SELECT 'é'")
                .addMessage('S')
                .takePendingBytes();
        for (byte value : bytes) {
            client.addBytes(new byte[] {value}).send();
        }
        assertThat(client.readUntilReady())
                .isEqualTo("1 2 C(INSERT 0 1) 1 2 N(01000) C(UPDATE 1) 1 2 D(é) C(SELECT 1) Z(I)");
    }

    @Test
    void survivesMalformedAndOversizedMessages() {
        assertThat(client.addMessage('Q', (Object) new byte[] {(byte) 0xff, 0}).readUntilReady())
                .isEqualTo("E(22021) Z(I)");
        assertThat(client.addMessage('B', "", "").sync()).isEqualTo("E(08P01) Z(I)");
        assertThat(client.addMessage('F', 1).readUntilReady()).isEqualTo("E(0A000) Z(I)");
        client.addBytes(new byte[] {'Q'}).addBytes(Ints.toByteArray(Limits.MAX_MESSAGE_BYTES + 4));
        assertThat(client.readUntilReady()).isEqualTo("E(54000) Z(I)");
        assertThat(client.addBytes(new byte[Limits.MAX_MESSAGE_BYTES]).queryRow("SELECT 1"))
                .isEqualTo("1");
        assertThat(client.addMessage('?').readUntilReady()).isEqualTo("E(08P01) EOF");
    }

    @Test
    void copiesRowsInWithOneRound() {
        assertThat(client.addMessage('Q', "COPY t FROM STDIN").readUntil('G')).isEqualTo("G");
        assertThat(client.addCopyData("1\t2\n3")
                        .addCopyData("\t4\n")
                        .addMessage('c')
                        .readUntilReady())
                .isEqualTo("C(COPY 2) Z(I)");
        assertThat(coordinator.commits).containsExactly("[2]");
        assertThat(coordinator.bufferCount).hasValue(0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void streamsLargeCopy(boolean extended) {
        (extended
                        ? client.addStatements("COPY t FROM STDIN").addMessage('S')
                        : client.addMessage('Q', "COPY t FROM STDIN"))
                .readUntil('G');
        for (int index = 0; index < 100; index++) {
            client.addCopyData("1000000000\t2000000000\n".repeat(3_000)).send();
        }
        client.addMessage('c');
        assertThat(extended ? client.sync() : client.readUntilReady()).isEqualTo("C(COPY 300000) Z(I)");
        assertThat(coordinator.commits).containsExactly("[300000]");
    }

    @Test
    void failsWholeCopyOnBadRowOrCopyFail() {
        client.addMessage('Q', "COPY t FROM STDIN").addCopyData("1\t2\n3\tx\n").addMessage('c');
        assertThat(client.readUntilReady()).isEqualTo("G E(22P02) Z(I)");
        assertThat(client.getDiagnosticFields('W').getLast()).contains("line 2", "column v");
        client.addMessage('Q', "COPY t FROM STDIN")
                .addCopyData("1\t2\n")
                .addMessage('f', "no")
                .addCopyData("3\t4\n");
        assertThat(client.readUntilReady()).isEqualTo("G E(57014) Z(I)");
        assertThat(client.queryRow("SELECT 1")).isEqualTo("1");
        assertThat(coordinator.commits).isEmpty();
    }

    @Test
    void copiesRowsOut() {
        assertThat(client.runQuery("COPY t TO STDOUT (FORMAT csv, HEADER)"))
                .isEqualTo("H d(id,v) d(1,1) c C(COPY 1) Z(I)");
    }

    @Test
    void negotiatesEncryptionAndVersion() throws IOException {
        WireClient newer = openSocket(gateway);
        assertThat(newer.addPacket(80877104).readByte()).isEqualTo('N');
        assertThat(newer.addPacket(80877103).readByte()).isEqualTo('N');
        assertThat(newer.addPacket(WireClient.PROTOCOL_VERSION + 2, "user", "tidemark", "_pq_.x", "1", "")
                        .readUntilReady())
                .isEqualTo("v R K Z(I)");
        assertThat(newer.getParameter("tidemark.session_id"))
                .isNotEmpty()
                .isNotEqualTo(client.getParameter("tidemark.session_id"));
        assertThat(openSocket(gateway).addPacket(2 << 16, "").readUntilReady()).isEqualTo("E(0A000) EOF");
    }

    @Test
    void refusesSessionsUntilClusterIsReady() {
        coordinator.ready = false;
        assertThat(openSocket(gateway).addStartup().readUntilReady()).isEqualTo("E(57P03) EOF");
    }
}
