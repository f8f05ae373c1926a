package dev.tidemark.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The access mode and the cursors of a transaction block. */
class BlockStateTest extends GatewayFixture {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "BEGIN READ ONLY; RESET ALL",
                "SET TRANSACTION READ ONLY; RESET ALL; BEGIN",
                "SET default_transaction_read_only = on; BEGIN; RESET ALL",
                "SET default_transaction_read_only = on; BEGIN; SET default_transaction_read_only = off",
                "SET default_transaction_read_only = on; BEGIN; SET SESSION CHARACTERISTICS AS TRANSACTION READ WRITE"
            })
    void staysReadOnly(String opening) {
        assertThat(client.runQuery(opening)).doesNotContain("E(");
        assertThat(client.runQuery(formatInsert(1))).isEqualTo("E(25006) Z(E)");
    }

    @Test
    void appliesNewDefaultToNextTransaction() {
        assertThat(client.runQuery("BEGIN; SET default_transaction_read_only = on;" + formatInsert(1) + "; COMMIT"))
                .doesNotContain("E(");
        assertThat(client.runQuery(formatInsert(2))).isEqualTo("E(25006) Z(I)");
    }

    @Test
    void becomesWritableOnlyBeforeFirstQuery() {
        assertThat(client.runQuery("BEGIN READ ONLY; SET TRANSACTION READ WRITE;" + formatInsert(1) + "; COMMIT"))
                .doesNotContain("E(");
        assertThat(client.runQuery("BEGIN READ ONLY;" + formatSelect(1) + "; SET TRANSACTION READ WRITE"))
                .endsWith("E(25001) Z(E)");
    }

    @Test
    void becomesWritableOnlyOutsideSavepoints() {
        assertThat(client.runQuery("BEGIN READ ONLY; SAVEPOINT a; SET TRANSACTION READ WRITE"))
                .endsWith("E(25001) Z(E)");
        assertThat(client.runQuery("ROLLBACK TO a; RELEASE a; SET TRANSACTION READ WRITE"))
                .endsWith("C(SET) Z(T)");
    }

    @Test
    void closesCursorsAndPortalsOfUndoneSavepoint() {
        client.runQuery("BEGIN; DECLARE earlier CURSOR FOR " + formatSelect(2) + "; SAVEPOINT a; SAVEPOINT b");
        client.runQuery("DECLARE later CURSOR WITH HOLD FOR " + formatSelect(2) + "; RELEASE b");
        client.addParse("", formatSelect(2)).addBind("portal", "").addExecute("portal", 1);
        assertThat(client.runPipeline("ROLLBACK TO a", "FETCH 1 FROM earlier"))
                .isEqualTo("D(1) s C(ROLLBACK) D(1) C(FETCH 1) Z(T)");
        assertThat(client.addExecute("portal", 1).sync()).isEqualTo("E(34000) Z(E)");
        assertThat(client.runQuery("ROLLBACK TO a; COMMIT; FETCH 1 FROM later")).endsWith("E(34000) Z(I)");
    }
}
