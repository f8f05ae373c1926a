package dev.tidemark.sql.parser;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.SqlType;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LiteralNormalizerTest {
    @Test
    void keepsTheTypeOfEachLiteral() {
        assertThat(LiteralNormalizer.normalize(
                        "UPDATE t SET a = a - 1.50, b = 'it''s' WHERE c IN (1_000, 3000000000);"))
                .isEqualTo(new LiteralNormalizer.Normalized(
                        "UPDATE t SET a = a - $1 , b = $2 WHERE c IN ( $3 , $4 ) ",
                        List.of(SqlType.NUMERIC, SqlType.UNKNOWN, SqlType.INT4, SqlType.INT8),
                        List.of("1.50", "it's", "1000", "3000000000")));
    }

    @Test
    void replacesEveryRowOfValues() {
        assertThat(LiteralNormalizer.normalize("INSERT INTO t VALUES (1, round(2, 3)), (4, 'x'::varchar(5))")
                        .text())
                .isEqualTo("INSERT INTO t VALUES ( $1 , round ( 2 , 3 ) ) , ( $2 , $3 :: varchar ( 5 ) ) ");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT a, 1 FROM t GROUP BY 1, 2 ORDER BY 2 LIMIT 3",
                "SELECT a FROM t WHERE b < now() - interval '6 hours'",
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
