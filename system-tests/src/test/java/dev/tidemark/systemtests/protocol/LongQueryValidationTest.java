package dev.tidemark.systemtests.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** COMMIT validates the queries of a transaction with much query text. */
class LongQueryValidationTest extends ProtocolFixture {
    private static final String COMMENT = "/* " + "x".repeat(400_000) + " */";

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
                    CREATE TABLE unrelated (id int)                                | C(COMMIT)
                    CREATE INDEX ON source (b)                                     | C(COMMIT)
                    UPDATE source SET b = 5                                        | C(COMMIT)
                    UPDATE source SET a = 5                                        | E(40001)
                    CREATE OR REPLACE VIEW alias AS SELECT id, b AS a FROM source  | E(40001)
                    DROP VIEW alias                                                | E(40001)
                    """)
    void commitFailsOnlyIfTheResultMayHaveChanged(String concurrentStatement, String expectedResponse) {
        for (String clause : new String[] {"", "WHERE id = 1"}) {
            resetTable();
            assertThat(observer.runQuery("""
                            DROP TABLE IF EXISTS source, unrelated CASCADE;
                            CREATE TABLE source (id int PRIMARY KEY, a int, b int);
                            CREATE VIEW alias AS SELECT id, a FROM source;
                            INSERT INTO source VALUES (1, 2, 3)""")).endsWith("C(INSERT 0 1) Z(I)");
            client.runQuery("BEGIN");
            assertThat(client.queryRow("SELECT a " + COMMENT + " FROM alias " + clause))
                    .isEqualTo("2");
            client.runQuery(formatInsert(1));
            assertThat(observer.runQuery(concurrentStatement)).doesNotContain("E(4", "E(0", "E(2");
            assertThat(client.runQuery("COMMIT")).isEqualTo(expectedResponse + " Z(I)");
        }
    }

    @ParameterizedTest
    @CsvSource({
        "v = 0, DROP INDEX t_v, C(COMMIT)",
        "to_regclass('archive') IS NULL, CREATE TABLE archive (id int), E(40001)"
    })
    void commitPlansAQueryAgainAfterManyOthers(String expression, String concurrentStatement, String expectedResponse) {
        observer.runQuery("DROP TABLE IF EXISTS archive; CREATE INDEX IF NOT EXISTS t_v ON t (v)");
        client.runQuery("BEGIN");
        client.runQuery("SELECT v FROM t WHERE id = 0;".repeat(1_500));
        assertThat(client.queryRow("SELECT " + expression + " FROM t WHERE id = 0"))
                .isEqualTo("t");
        client.runQuery(formatInsert(1));
        assertThat(observer.runQuery(concurrentStatement)).endsWith(") Z(I)").startsWith("C(");
        assertThat(client.runQuery("COMMIT")).isEqualTo(expectedResponse + " Z(I)");
    }
}
