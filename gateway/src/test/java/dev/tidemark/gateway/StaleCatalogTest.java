package dev.tidemark.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.sql.catalog.Catalog;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Statements that start after DDL which their gateway's cached catalog lacks. */
class StaleCatalogTest extends GatewayFixture {
    private static final String CHANGE_TO_TEXT = "ALTER TABLE t DROP COLUMN v, ADD COLUMN v text";

    private void runUncachedDdl(String sql) {
        Catalog cached = coordinator.cachedCatalog;
        assertThat(client.runQuery(sql)).doesNotContain("E(");
        coordinator.cachedCatalog = cached;
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"INSERT INTO t (id, v) VALUES (1, $1)", "UPDATE t SET v = $1", "SELECT id FROM t WHERE v = $1"})
    void infersParameterTypesFromTheLatestCatalog(String sql) {
        runUncachedDdl(CHANGE_TO_TEXT);
        assertThat(client.addParse("named", sql)
                        .addBind("", "named", "not a number")
                        .sync())
                .isEqualTo("1 2 Z(I)");
    }

    @Test
    void describesTheLatestColumns() throws SQLException {
        try (PreparedStatement query = connectJdbc(gateway, "user=tidemark").prepareStatement("SELECT v FROM t")) {
            runUncachedDdl(CHANGE_TO_TEXT);
            assertThat(query.getMetaData().getColumnTypeName(1)).isEqualTo("text");
        }
    }

    @Test
    void copiesIntoTheLatestColumns() {
        runUncachedDdl(CHANGE_TO_TEXT);
        client.addMessage('Q', "COPY t FROM STDIN").readUntil('G');
        assertThat(client.addCopyData("1\tnot a number\n").addMessage('c').readUntilReady())
                .isEqualTo("C(COPY 1) Z(I)");
    }

    @Test
    void describesAPortalWithTheLatestColumns() {
        runUncachedDdl("ALTER TABLE t DROP COLUMN v");
        client.addParse("", "SELECT * FROM t")
                .addBind("", "")
                .addMessage('D', 'P', "")
                .addMessage('H')
                .readUntil('T');
        assertThat(client.addExecute("", 0).sync()).endsWith("C(SELECT 1) Z(I)");
    }

    @Test
    void runsAnUndescribedPortalWithTheLatestColumns() {
        runUncachedDdl("ALTER TABLE t DROP COLUMN v");
        assertThat(client.runPipeline("SELECT * FROM t")).endsWith("C(SELECT 1) Z(I)");
    }
}
