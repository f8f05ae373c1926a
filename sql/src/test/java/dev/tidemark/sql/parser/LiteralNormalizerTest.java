package dev.tidemark.sql.parser;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.SqlType;
import dev.tidemark.sql.syntax.ParsedStatement;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LiteralNormalizerTest {
    @Test
    void keepsTheTypeOfEachLiteral() {
        assertThat(LiteralNormalizer.normalize(
                        "UPDATE t SET a = a - 1.50, b = 'it''s' WHERE c IN (1_000, 3000000000);"))
                .isEqualTo(new LiteralNormalizer.Normalized(
                        "UPDATE t SET a = a - 1.50, b = 'it''s' WHERE c IN (1_000, 3000000000)",
                        "UPDATE t SET a = a - $1 , b = $2 WHERE c IN ( $3 , $4 ) ",
                        List.of(SqlType.NUMERIC, ParsedStatement.STRING_LITERAL_TYPE, SqlType.INT4, SqlType.INT8),
                        List.of("1.50", "it's", "1000", "3000000000")));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            INSERT INTO t VALUES (1, round(2, 3)), (4, 'x'::varchar(5))  | INSERT INTO t VALUES ( $1 , round ( $2 , $3 ) ) , ( $4 , $5 :: varchar ( 5 ) )
            DELETE FROM t WHERE b < now() - interval '6 hours'           | DELETE FROM t WHERE b < now ( ) - CAST ( $1 AS interval )
            SELECT a FROM t WHERE (a, b) > (5, 'x') ORDER BY 1, b LIMIT 9 OFFSET 20 | SELECT a FROM t WHERE ( a , b ) > ( $1 , $2 ) ORDER BY 1 , b LIMIT 9 OFFSET $3
            SELECT a % 2 FROM t WHERE b LIKE 'x%' GROUP BY a % 2 HAVING sum(c) > 7  | SELECT a % 2 FROM t WHERE b LIKE $1 GROUP BY a % 2 HAVING sum ( c ) > $2
            SELECT DISTINCT ON (1) a, 5 FROM t WHERE b = ANY (ARRAY[7, 8])          | SELECT DISTINCT ON ( 1 ) a , $1 FROM t WHERE b = ANY ( ARRAY [ $2 , $3 ] )
            UPDATE t SET a = CASE WHEN b = 1 THEN 'x' ELSE 'y' END WHERE c = ('5'::int) | UPDATE t SET a = CASE WHEN b = $1 THEN $2 ELSE $3 END WHERE c = ( $4 :: int )
            """)
    void replacesOperands(String text, String expected) {
        assertThat(LiteralNormalizer.normalize(text).text()).isEqualTo(expected + " ");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT a, 1 FROM t GROUP BY 1, 2 ORDER BY 2 LIMIT 3",
                "SELECT a FROM t WHERE b < now() - interval '6' hour",
                "SELECT extract('year' FROM a), CAST(b AS numeric(8, 2)) FROM t",
                "SELECT a FROM t WHERE b = -2147483648",
                "SELECT a FROM t WHERE b = 1 AND c = $1",
                "SELECT a = 1; SELECT a = 2",
                "CREATE VIEW v AS SELECT a = 1",
                "SELECT a = 'unterminated",
                ""
            })
    void leavesAloneWhatWouldChangeItsMeaning(String text) {
        assertThat(LiteralNormalizer.normalize(text)).isNull();
    }
}
